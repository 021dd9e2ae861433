package minio

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
)

// SetQuota limits the bucket to maxBytes, or with 0 removes the limit.
func (c *Cluster) SetQuota(ctx context.Context, maxBytes int64) error {
	config := c.GetStoreConfig()
	profile, err := awsconfig.LoadSharedConfigProfile(ctx, "default", func(options *awsconfig.LoadSharedConfigOptions) {
		options.CredentialsFiles = []string{config.CredentialsFile}
		options.ConfigFiles = []string{}
	})
	if err != nil {
		return err
	}
	body := fmt.Appendf(nil, `{"size": %d, "quotatype": "hard"}`, maxBytes)
	target := config.Endpoints[0] + "/minio/admin/v3/set-bucket-quota?bucket=" + config.Bucket
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := fmt.Sprintf("%x", sha256.Sum256(body))
	request.Header.Set("X-Amz-Content-Sha256", digest)
	err = v4.NewSigner().SignHTTP(ctx, profile.Credentials, request, digest, "s3", config.Region, time.Now())
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("set MinIO's quota to %d bytes: %s: %.300q", maxBytes, response.Status, reply)
	}
	return err
}
