package store

import (
	"context"
	"iter"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Operation names a kind of request.
type Operation string

// OperationList covers List and ListUploads, and OperationDelete covers Delete and AbortUpload.
const (
	OperationPut    Operation = "put"
	OperationGet    Operation = "get"
	OperationDelete Operation = "delete"
	OperationList   Operation = "list"
)

// Interceptor runs around one call, which it makes by calling proceed at most once.
// key is the key of the call, the first key of a Delete, or the prefix of a listing.
type Interceptor func(ctx context.Context, operation Operation, key string, proceed func() error) error

// WithInterceptor returns a Store that passes each call to inner through intercept.
func WithInterceptor(inner Store, intercept Interceptor) Store {
	return &interceptedStore{inner: inner, intercept: intercept}
}

// WithLatency returns a Store that delays each call by latency, so that a local store behaves like a remote one.
func WithLatency(inner Store, latency time.Duration) Store {
	return WithInterceptor(inner, func(
		ctx context.Context, operation Operation, key string, proceed func() error,
	) error {
		select {
		case <-time.After(latency):
			return proceed()
		case <-ctx.Done():
			return errcode.Unavailable.Errorf("%s %q: %w", operation, key, ctx.Err())
		}
	})
}

type interceptedStore struct {
	inner     Store
	intercept Interceptor
}

func (s *interceptedStore) Put(ctx context.Context, key string, data []byte) error {
	return s.intercept(ctx, OperationPut, key, func() error { return s.inner.Put(ctx, key, data) })
}

func (s *interceptedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	var data []byte
	err := s.intercept(ctx, OperationGet, key, func() (err error) {
		data, err = s.inner.Get(ctx, key, offset, length)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *interceptedStore) Delete(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return s.intercept(ctx, OperationDelete, keys[0], func() error { return s.inner.Delete(ctx, keys) })
}

func (s *interceptedStore) AbortUpload(ctx context.Context, upload Upload) error {
	return s.intercept(ctx, OperationDelete, upload.Key, func() error { return s.inner.AbortUpload(ctx, upload) })
}

func (s *interceptedStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	return interceptListing(ctx, s.intercept, prefix, s.inner.List(ctx, prefix, startAfter))
}

func (s *interceptedStore) ListUploads(ctx context.Context, prefix string) iter.Seq2[Upload, error] {
	return interceptListing(ctx, s.intercept, prefix, s.inner.ListUploads(ctx, prefix))
}

func interceptListing[Item any](
	ctx context.Context, intercept Interceptor, prefix string, items iter.Seq2[Item, error],
) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		isStopped := false
		err := intercept(ctx, OperationList, prefix, func() error {
			for item, err := range items {
				if err != nil {
					return err
				}
				isStopped = !yield(item, nil)
				if isStopped {
					break
				}
			}
			return nil
		})
		if err != nil && !isStopped {
			yield(*new(Item), err)
		}
	}
}
