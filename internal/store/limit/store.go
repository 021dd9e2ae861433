package limit

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// A call fails when the store has served nothing to this process for its stall timeout, however long it has waited.
const (
	// ReadStallTimeout ends before a job's read does.
	ReadStallTimeout = 25 * time.Second
	// WriteStallTimeout outlasts the 31 s for which MinIO waits for a paused node.
	WriteStallTimeout = 50 * time.Second
	// ProbedStallTimeout replaces a shorter timeout while the store replies to probes.
	ProbedStallTimeout = time.Minute
)

const (
	// assumedObjectSize stands for the size of a Get whose end is unknown.
	assumedObjectSize = 8 << 20
	// deleteBatchSize keys are one request, and each costs as much as deleteBytesPerKey bytes.
	deleteBatchSize   = 100
	deleteBytesPerKey = 256 << 10
	// listPageSize items are one request.
	listPageSize = 1000
)

var errStalled = errors.New("the object store makes no progress")

// Wrap returns a Store whose calls wait for l. The functions of package store give a call its class and its mount.
func (l *Limiter) Wrap(inner store.Store) store.Store { return &limitedStore{inner: inner, limiter: l} }

type limitedStore struct {
	inner   store.Store
	limiter *Limiter
}

// call describes one request to the inner store.
type call struct {
	operation    store.Operation
	defaultClass store.Class
	size         int64
	// send returns the number of bytes that it transferred.
	send func(ctx context.Context) (int64, error)
}

// Run calls send once l admits it as one small read. It is for a request that makes other nodes read the store.
func (l *Limiter) Run(ctx context.Context, send func(ctx context.Context) error) error {
	return (&limitedStore{limiter: l}).execute(ctx, call{
		operation: store.OperationGet, defaultClass: store.ClassSmallUpload,
		send: func(ctx context.Context) (int64, error) { return 0, send(ctx) },
	})
}

func (s *limitedStore) execute(parent context.Context, c call) error {
	stallTimeout := WriteStallTimeout
	if c.operation == store.OperationGet {
		stallTimeout = ReadStallTimeout
	}
	ctx, cancel := s.limiter.withStallTimeout(parent, stallTimeout)
	defer cancel()
	r := &request{
		operation: c.operation, class: store.GetClass(ctx, c.defaultClass), mount: store.GetMount(ctx),
		cost: getCost(c.size),
	}
	var err error
	if store.IsProbe(ctx) {
		err = s.limiter.sendProbe(ctx, c)
	} else if store.HasRemotePacing(ctx) {
		_, err = c.send(ctx)
	} else if err = s.limiter.acquire(ctx, r); err == nil {
		err = s.send(ctx, r, c)
	}
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		// The cause is not wrapped: this is neither the caller's cancellation, nor a write to repeat under a new key.
		return errcode.Unavailable.Errorf("the object store has served no request for %v: %s", stallTimeout,
			err.Error())
	}
	return err
}

func (s *limitedStore) send(ctx context.Context, r *request, c call) error {
	if r.wasQueueServed {
		store.ReportEvent(ctx, store.EventQueueServed)
	}
	store.ReportEvent(ctx, store.EventActive)
	size, err := c.send(ctx)
	hasFailed := err != nil && !errors.Is(err, errcode.NotFound)
	cost := r.cost
	if !hasFailed {
		s.limiter.RecordProgress()
		store.ReportEvent(ctx, store.EventServed)
		cost = getCost(size)
	}
	s.limiter.release(r, cost, hasFailed)
	return err
}

// withStallTimeout returns a context that ends with errStalled once l has recorded no progress for timeout.
// A reply to a probe counts as progress, until there has been no other for ProbedStallTimeout.
func (l *Limiter) withStallTimeout(parent context.Context, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		start := time.Now()
		timer := time.NewTimer(timeout)
		defer timer.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-timer.C:
			}
			idleTime := min(l.GetIdleTime(), time.Since(start))
			probedRemaining := min(time.Until(l.probedAt.Load().Add(timeout)), ProbedStallTimeout-idleTime)
			remaining := max(timeout-idleTime, probedRemaining)
			if remaining <= 0 {
				cancel(errStalled)
				return
			}
			timer.Reset(remaining)
		}
	}()
	return ctx, func() { cancel(nil) }
}

func (s *limitedStore) Put(ctx context.Context, key string, data []byte) error {
	size := int64(len(data))
	class := store.ClassSmallUpload
	if getCost(size) > maxSmallCost {
		class = store.ClassLargeUpload
	}
	return s.execute(ctx, call{
		operation: store.OperationPut, defaultClass: class, size: size,
		send: func(ctx context.Context) (int64, error) { return size, s.inner.Put(ctx, key, data) },
	})
}

func (s *limitedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := store.CheckRange(key, offset, length); err != nil {
		return nil, err
	}
	size := min(length, assumedObjectSize)
	if length == store.ToEnd {
		size = assumedObjectSize
	}
	var data []byte
	err := s.execute(ctx, call{
		operation: store.OperationGet, defaultClass: store.ClassDemandRead, size: size,
		send: func(ctx context.Context) (_ int64, err error) {
			data, err = s.inner.Get(ctx, key, offset, length)
			return int64(len(data)), err
		},
	})
	return data, err
}

func (s *limitedStore) Delete(ctx context.Context, keys []string) error {
	if err := store.CheckKeys(keys); err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, deleteBatchSize) {
		size := int64(len(batch)) * deleteBytesPerKey
		err := s.execute(ctx, call{
			operation: store.OperationDelete, defaultClass: store.ClassCollection, size: size,
			send: func(ctx context.Context) (int64, error) { return size, s.inner.Delete(ctx, batch) },
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *limitedStore) AbortUpload(ctx context.Context, upload store.Upload) error {
	return s.execute(ctx, call{
		operation: store.OperationDelete, defaultClass: store.ClassCollection,
		send: func(ctx context.Context) (int64, error) { return 0, s.inner.AbortUpload(ctx, upload) },
	})
}

func (s *limitedStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[store.Object, error] {
	return limitListing(ctx, s, func(ctx context.Context) iter.Seq2[store.Object, error] {
		return s.inner.List(ctx, prefix, startAfter)
	})
}

func (s *limitedStore) ListUploads(ctx context.Context, prefix string) iter.Seq2[store.Upload, error] {
	return limitListing(ctx, s, func(ctx context.Context) iter.Seq2[store.Upload, error] {
		return s.inner.ListUploads(ctx, prefix)
	})
}

// limitListing reads each page as one request, and yields its items afterwards, so the loop's body may call the store.
func limitListing[Item any](
	ctx context.Context, s *limitedStore, list func(context.Context) iter.Seq2[Item, error],
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		listContext, cancelList := context.WithCancel(ctx)
		defer cancelList()
		next, stop := iter.Pull2(list(listContext))
		defer stop()
		for {
			var page []Item
			err := s.execute(ctx, call{
				operation: store.OperationList, defaultClass: store.ClassCollection,
				send: func(ctx context.Context) (_ int64, err error) {
					defer context.AfterFunc(ctx, cancelList)()
					page, err = readPage(next)
					return int64(len(page)) * bytesPerCost / listPageSize, err
				},
			})
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
			if err != nil {
				yield(*new(Item), err)
			}
			if len(page) < listPageSize {
				return
			}
		}
	}
}

// readPage returns fewer than listPageSize items only at the end of the listing, or with an error.
func readPage[Item any](next func() (Item, error, bool)) ([]Item, error) {
	var page []Item
	for len(page) < listPageSize {
		item, err, exists := next()
		if err != nil || !exists {
			return page, err
		}
		page = append(page, item)
	}
	return page, nil
}
