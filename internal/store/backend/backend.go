// Package backend opens the object store that a configuration names.
package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/dir"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/s3"
)

// Config names a store. Exactly one of Directory and Bucket is set. It holds no secret, so it may be logged.
type Config struct {
	// Directory is the root of the embedded store, for a cluster on one machine.
	Directory string

	// Bucket is an existing S3 bucket.
	Bucket string
	// Endpoints are URLs such as https://s3.example.com:9000 that all serve Bucket. Empty means Amazon S3.
	Endpoints []string
	// Region is the bucket's region. Empty means that of an Amazon endpoint, then AWS_REGION, then AWS_DEFAULT_REGION,
	// then us-east-1.
	Region string
	// CredentialsFile is a file in the format of ~/.aws/credentials, and then the only source of credentials.
	// Empty means the standard chain: the environment, the shared file, then the role of the container or instance.
	CredentialsFile string
	// CredentialsCopyPath, if not empty, gets the last usable credentials other than those of a machine's role.
	// While that file exists, Open uses it in place of a configuration that has become unusable.
	CredentialsCopyPath string

	// AddedLatency delays every request. It is for benchmarks, in which 25 ms makes a local store resemble S3.
	AddedLatency time.Duration

	// Limiter admits the requests. Nil means one of its own, as for a process that has the store to itself.
	Limiter *limit.Limiter

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Open returns the store of config, with its limit and metrics. It sends no request, so it succeeds during an outage.
// The result needs no closing.
func Open(config Config) (store.Store, error) {
	if config.Limiter == nil {
		config.Limiter = limit.New(limit.Config{Registerer: config.Registerer})
	}
	opened, err := OpenUnlimited(config)
	if err != nil {
		return nil, err
	}
	return config.Limiter.Wrap(opened), nil
}

// OpenUnlimited is Open without the limit and its timeouts, for measurements of the store itself.
func OpenUnlimited(config Config) (store.Store, error) {
	opened, err := openBackend(config)
	if err != nil {
		return nil, err
	}
	if config.AddedLatency > 0 {
		opened = store.WithLatency(opened, config.AddedLatency)
	}
	return store.WithMetrics(opened, config.Registerer), nil
}

func openBackend(config Config) (store.Store, error) {
	switch {
	case config.AddedLatency < 0:
		return nil, errcode.InvalidArgument.Errorf(
			"the store's added latency is %v, and must not be negative", config.AddedLatency,
		)
	case config.Directory == "" && config.Bucket == "":
		return nil, errcode.InvalidArgument.Errorf(
			"no object store is configured: set a store directory or an S3 bucket",
		)
	case config.Directory != "" && (config.Bucket != "" || len(config.Endpoints) > 0):
		return nil, errcode.InvalidArgument.Errorf(
			"store directory %q is set together with an S3 bucket or endpoints: keep one of them", config.Directory,
		)
	case config.Directory != "":
		return dir.Open(config.Directory)
	default:
		return OpenBucket(config)
	}
}

// OpenBucket returns the S3 client of config, which neither waits for config.Limiter nor has a timeout.
func OpenBucket(config Config) (*s3.Store, error) {
	return s3.Open(s3.Config{
		Bucket: config.Bucket, Endpoints: config.Endpoints, Region: config.Region,
		CredentialsFile: config.CredentialsFile, CredentialsCopyPath: config.CredentialsCopyPath,
		Limiter: cmp.Or(config.Limiter, limit.New(limit.Config{})),
		Logger:  config.Logger, Registerer: config.Registerer,
	})
}

// CheckEndpoints returns an error unless each endpoint of config serves the bucket.
func CheckEndpoints(ctx context.Context, config Config) error {
	for _, endpoint := range config.Endpoints {
		config.Endpoints = []string{endpoint}
		client, err := OpenBucket(config)
		if err != nil {
			return err
		}
		// Opening a client can take seconds on a busy machine, which says nothing about the endpoint.
		probeCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
		_, err = client.Get(probeCtx, "readiness-probe", 0, 1)
		cancel()
		client.CloseIdleConnections()
		if err != nil && !errors.Is(err, errcode.NotFound) {
			return err
		}
	}
	return nil
}

// WriteCredentials creates or replaces a Config.CredentialsFile, which only its owner can read.
func WriteCredentials(file, accessKeyID, secretKey string) error {
	content := fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKeyID,
		secretKey)
	return renameio.WriteFile(file, content, 0o600)
}
