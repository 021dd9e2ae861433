// Package s3 stores objects in an S3-compatible bucket that one or more endpoints serve.
//
// Each call goes to the healthy endpoint with the fewest requests in flight. A slow request continues for as long as
// its endpoint is alive. It is sent again only on evidence that its endpoint has stopped or its connection is stuck,
// or as a hedge that the limiter's budget permits.
package s3

import (
	"cmp"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

// Config configures a Store. Package backend documents the fields that it shares.
type Config struct {
	Bucket              string
	Endpoints           []string
	Region              string
	CredentialsFile     string
	CredentialsCopyPath string
	// Limiter learns of progress and throttling, and holds the budget for hedges. It is required.
	// The Store has no timeout for a whole call, so use it through Limiter.Wrap.
	Limiter *limit.Limiter
	// Transport replaces the network, for simulations. It may be nil.
	Transport http.RoundTripper

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store implements store.Store.
type Store struct {
	bucket    string
	endpoints []*endpoint
	// readEndpoints is endpoints, as a store.Round takes them.
	readEndpoints []store.Endpoint
	transport     http.RoundTripper
	signers       signerCache
	credentials   *credentialSource
	limiter       *limit.Limiter
	logger        *slog.Logger

	getLatency latencyBySize
	// promptlyServedAt is when the last request that was served within promptLatency was sent.
	promptlyServedAt atomicTime
	// responseDelay has the longestIdleTime of successful attempts.
	responseDelay   peakDelay
	hedges, retries prometheus.Counter
	attempts        *prometheus.CounterVec
}

// Open checks config and returns its store. It sends no request.
func Open(config Config) (*Store, error) {
	if err := checkBucketName(config.Bucket); err != nil {
		return nil, err
	}
	factory := promauto.With(config.Registerer)
	s := &Store{
		bucket: config.Bucket, transport: config.Transport, limiter: config.Limiter,
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		attempts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tine_store_attempts_total", Help: "S3 requests sent, with hedges and retries, but without probes.",
		}, []string{"operation"}),
		hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_store_hedges_total", Help: "Second requests sent because the first was slow.",
		}),
		retries: factory.NewCounter(prometheus.CounterOpts{
			Name: "tine_store_retries_total", Help: "Requests sent again after an error.",
		}),
	}
	if s.transport == nil {
		s.transport = newTransport()
	}
	health := factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "tine_store_endpoint_healthy", Help: "1 if the S3 endpoint is in use, 0 while it is avoided.",
	}, []string{"endpoint"})
	corruptReplies := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tine_store_corrupt_replies_total", Help: "Replies with wrong bytes of an object that is intact.",
	}, []string{"endpoint"})
	if len(config.Endpoints) == 0 {
		config.Endpoints = []string{globalEndpoint}
	}
	for index, name := range config.Endpoints {
		address, err := parseAddress(name, config.Region, config.Bucket)
		if err != nil {
			return nil, errcode.InvalidArgument.Errorf("S3 endpoint %d of %d: %w", index+1, len(config.Endpoints), err)
		}
		e := &endpoint{
			name: name, address: address, logger: s.logger,
			healthGauge: health.WithLabelValues(name), corruptReplies: corruptReplies.WithLabelValues(name),
		}
		e.healthGauge.Set(1)
		s.endpoints = append(s.endpoints, e)
		s.readEndpoints = append(s.readEndpoints, e)
	}
	var err error
	s.credentials, err = openCredentials(
		config.CredentialsFile, config.CredentialsCopyPath, s.endpoints[0].address.region, s.logger)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// CloseIdleConnections closes the connections that no call uses. They also expire by themselves.
func (s *Store) CloseIdleConnections() { (&http.Client{Transport: s.transport}).CloseIdleConnections() }

// recordOutcome notes the result of a request that was sent to e at sentAt. An S3 error is a reply too.
func (s *Store) recordOutcome(e *endpoint, sentAt time.Time, err error) {
	if err == nil || getResponse(err).StatusCode != 0 {
		e.repliedAt.advance(time.Now())
	}
	if isServed(err) && time.Since(sentAt) < promptLatency {
		s.promptlyServedAt.advance(sentAt)
	}
}

func isServed(err error) bool { return err == nil || classifyError(err) == errcode.NotFound }
