// Package s3 stores objects in an S3-compatible bucket that one or more endpoints serve.
//
// Each call goes to the healthy endpoint with the fewest requests in flight. A GET that is slower than usual is
// hedged, a failed call is retried, and an endpoint that fails or stays silent is avoided until a probe succeeds.
package s3

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/hedge"
)

const (
	defaultTimeout  = 10 * time.Second
	defaultEndpoint = "https://s3.amazonaws.com"
)

// Config configures a Store. Package backend documents the fields that it shares.
type Config struct {
	Bucket          string
	Endpoints       []string
	Region          string
	CredentialsFile string
	// Timeout bounds a small call with all of its retries; a large one gets more in proportion. Zero means 10 s.
	Timeout time.Duration

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store implements store.Store.
type Store struct {
	bucket    string
	timeout   time.Duration
	endpoints []*endpoint
	transport *http.Transport
	logger    *slog.Logger

	getLatency      latencyBySize
	hedgeBudget     *hedge.Budget
	hedges, retries prometheus.Counter
}

// Open checks config and returns its store. It sends no request.
func Open(config Config) (*Store, error) {
	if err := s3utils.CheckValidBucketNameStrict(config.Bucket); err != nil {
		return nil, errcode.InvalidArgument.Errorf("S3 bucket %q: %w", config.Bucket, err)
	}
	credentials, err := loadCredentials(config.CredentialsFile)
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Registerer)
	s := &Store{
		bucket:      config.Bucket,
		timeout:     cmp.Or(config.Timeout, defaultTimeout),
		transport:   newTransport(),
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		hedgeBudget: hedge.NewBudget(hedgeRatio, hedgeBurst),
		hedges:      factory.NewCounter(prometheus.CounterOpts{Name: "tine_store_hedges_total", Help: "Second requests sent because the first was slow."}),
		retries:     factory.NewCounter(prometheus.CounterOpts{Name: "tine_store_retries_total", Help: "Requests sent again after an error."}),
	}
	health := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tine_store_endpoint_healthy", Help: "1 if the S3 endpoint is in use, 0 while it is avoided.",
	}, []string{"endpoint"})
	if len(config.Endpoints) == 0 {
		config.Endpoints = []string{defaultEndpoint}
	}
	for index, address := range config.Endpoints {
		client, err := newClient(address, config.Region, credentials, s.transport)
		if err != nil {
			return nil, errcode.InvalidArgument.Errorf("S3 endpoint %d of %d: %w", index+1, len(config.Endpoints), err)
		}
		e := &endpoint{address: address, client: client, healthGauge: health.WithLabelValues(address)}
		e.healthGauge.Set(1)
		s.endpoints = append(s.endpoints, e)
	}
	return s, nil
}

// CloseIdleConnections closes the connections that no call uses. They also expire by themselves.
func (s *Store) CloseIdleConnections() { s.transport.CloseIdleConnections() }
