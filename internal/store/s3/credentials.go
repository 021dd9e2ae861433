package s3

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	credentialsTimeout = 5 * time.Second
	// minRefreshInterval spaces the reads of a source that states no expiry, such as a file, or that is failing.
	minRefreshInterval = time.Second
)

// The sources' own errors are left out, because the file parser's quotes the offending line.
var errNoCredentials = errors.New("found no S3 credentials: set a credentials file, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or a role")

// loadCredentials returns the default profile of file, or the standard chain if file is empty.
func loadCredentials(file string) (*credentials.Credentials, error) {
	if file == "" {
		providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
		if !isRoleDisabled() {
			providers = append(providers, &credentials.IAM{Client: &http.Client{Timeout: credentialsTimeout}})
		}
		return credentials.New(&cachedProvider{source: &credentials.Chain{Providers: providers}}), nil
	}
	if _, err := os.ReadFile(file); err != nil {
		return nil, errcode.InvalidArgument.Errorf("S3 credentials: %w", err)
	}
	loaded := credentials.New(&cachedProvider{source: &credentials.FileAWSCredentials{Filename: file, Profile: "default"}})
	if _, err := loaded.GetWithContext(nil); err != nil {
		return nil, errcode.InvalidArgument.Errorf("S3 credentials file %s needs a [default] section with aws_access_key_id and aws_secret_access_key", file)
	}
	return loaded, nil
}

// isRoleDisabled reports whether the instance metadata service is turned off and no other role is configured.
func isRoleDisabled() bool {
	return strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") && os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") == "" &&
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") == "" && os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") == ""
}

// cachedProvider keeps the last credentials until they expire, and has an error if there are none. By itself, minio-go
// answers a failed refresh by sending anonymous requests, whose refusal is final. Its Credentials serializes the calls.
type cachedProvider struct {
	source        credentials.Provider
	value         credentials.Value
	nextRefreshAt time.Time
}

// RetrieveWithCredContext implements credentials.Provider.
func (p *cachedProvider) RetrieveWithCredContext(credContext *credentials.CredContext) (credentials.Value, error) {
	value, err := p.source.RetrieveWithCredContext(credContext)
	p.nextRefreshAt = time.Now().Add(minRefreshInterval)
	if err == nil && value.AccessKeyID != "" {
		p.value = value
	} else if !p.isValid() {
		return credentials.Value{}, errNoCredentials
	}
	return p.value, nil
}

// Retrieve implements credentials.Provider.
func (p *cachedProvider) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

// IsExpired implements credentials.Provider.
func (p *cachedProvider) IsExpired() bool {
	return !p.isValid() || (time.Now().After(p.nextRefreshAt) && p.source.IsExpired())
}

func (p *cachedProvider) isValid() bool {
	return p.value.AccessKeyID != "" && (p.value.Expiration.IsZero() || time.Now().Before(p.value.Expiration))
}
