package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	dialTimeout           = 3 * time.Second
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
	// minio-go signs for this region, and also sends each request to its endpoint if address is one of Amazon's.
	region = cmp.Or(region, s3utils.GetRegionFromURL(*parsed), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
	return minio.NewCore(parsed.Host, &minio.Options{
		Creds: provider, Secure: parsed.Scheme == "https", Region: region, Transport: transport, MaxRetries: 1,
	})
}
