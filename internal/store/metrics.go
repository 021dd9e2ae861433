package store

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// WithMetrics returns a Store that counts the calls to inner and their bytes. registerer may be nil.
// A call counts once, however many times the back end retries or hedges it.
func WithMetrics(inner Store, registerer prometheus.Registerer) Store {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	requests := map[Operation]prometheus.Counter{
		OperationGet:    newCounter("tine_store_read_requests_total", "Reads from the object store."),
		OperationPut:    newCounter("tine_store_write_requests_total", "Writes to the object store."),
		OperationDelete: newCounter("tine_store_delete_requests_total", "Batches of deletions in the object store."),
		OperationList:   newCounter("tine_store_list_requests_total", "Listings of the object store."),
	}
	readBacks := newCounter("tine_store_read_back_requests_total", "Reads that check a write to the object store.")
	failures := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "tine_store_errors_total",
		Help: "Failed calls to the object store, without those that the caller cancelled.",
	}, []string{"operation", "code"})
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tine_store_request_duration_seconds", Help: "Duration of calls to the object store, with retries.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
	}, []string{"operation"})

	return &meteredStore{
		Store: WithInterceptor(inner, func(
			ctx context.Context, operation Operation, _ string, proceed func() error,
		) error {
			if operation == OperationGet && isReadBack(ctx) {
				readBacks.Inc()
			} else {
				requests[operation].Inc()
			}
			start := time.Now()
			err := proceed()
			durations.WithLabelValues(string(operation)).Observe(time.Since(start).Seconds())
			if err != nil && !errors.Is(err, context.Canceled) {
				failures.WithLabelValues(string(operation), string(errcode.Classify(err))).Inc()
			}
			return err
		}),
		readBytes:     newCounter("tine_store_read_bytes_total", "Bytes read from the object store."),
		readBackBytes: newCounter("tine_store_read_back_bytes_total", "Bytes read to check writes."),
		writtenBytes:  newCounter("tine_store_write_bytes_total", "Bytes written to the object store."),
	}
}

// isReadBack reports whether a Get checks a write. No other read needs the marker.
func isReadBack(ctx context.Context) bool { return GetMarker(ctx) != "" }

type meteredStore struct {
	Store
	readBytes, readBackBytes, writtenBytes prometheus.Counter
}

func (s *meteredStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, offset, length)
	counter := s.readBytes
	if isReadBack(ctx) {
		counter = s.readBackBytes
	}
	counter.Add(float64(len(data)))
	return data, err
}

func (s *meteredStore) Put(ctx context.Context, key string, data []byte) error {
	err := s.Store.Put(ctx, key, data)
	if err == nil {
		s.writtenBytes.Add(float64(len(data)))
	}
	return err
}
