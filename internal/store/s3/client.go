package s3

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	dialTimeout           = 3 * time.Second
	credentialsTimeout    = 5 * time.Second
	idleTimeout           = 90 * time.Second
	maxIdleConnections    = 128
	connectionBufferBytes = 32 << 10
)

func newTransport() *http.Transport {
	dialer := &net.Dialer{Timeout: dialTimeout}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return enableQuickAck(connection), nil
		},
		TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)},
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleTimeout,
		WriteBufferSize:     connectionBufferBytes,
		DisableCompression:  true,
	}
}

// newClient returns a client that never retries. Its errors do not quote address, which may hold a password.
func newClient(address, region string, provider *credentials.Credentials, transport http.RoundTripper) (*minio.Core, error) {
	parsed, err := url.Parse(address)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" ||
		parsed.User != nil || strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, errors.New("expected http://HOST[:PORT] or https://HOST[:PORT], without credentials or a path")
	}
	return minio.NewCore(parsed.Host, &minio.Options{
		Creds: provider, Secure: parsed.Scheme == "https", Region: region, Transport: transport, MaxRetries: 1,
	})
}

// loadCredentials returns the default profile of file, or the standard chain if file is empty.
func loadCredentials(file string) (*credentials.Credentials, error) {
	if file == "" {
		providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
		if !isRoleDisabled() {
			providers = append(providers, &credentials.IAM{Client: &http.Client{Timeout: credentialsTimeout}})
		}
		return credentials.NewChainCredentials(providers), nil
	}
	if _, err := os.ReadFile(file); err != nil {
		return nil, errcode.InvalidArgument.Errorf("S3 credentials: %w", err)
	}
	provider := credentials.NewFileAWSCredentials(file, "default")
	// The parser's error is left out because it quotes the offending line.
	if value, err := provider.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, errcode.InvalidArgument.Errorf("S3 credentials file %s needs a [default] section with aws_access_key_id and aws_secret_access_key", file)
	}
	return provider, nil
}

// isRoleDisabled reports whether the instance metadata service is turned off and no other role is configured.
func isRoleDisabled() bool {
	return strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") && os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") == "" &&
		os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") == "" && os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") == ""
}
