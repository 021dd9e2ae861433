// Package memory is an in-memory store with fault injection, for tests and simulations.
package memory

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Store implements store.Store.
type Store struct {
	store.Store
	contents *contents
}

// Statistics counts the calls that took effect.
type Statistics struct {
	GetCount, PutCount, DeleteCount int64
	ReadBytes, WrittenBytes         int64
}

type contents struct {
	mutex       sync.Mutex
	objects     map[string][]byte
	uploads     []store.Upload
	uploadCount int
	statistics  Statistics
	intercept   store.Interceptor
}

// New returns an empty store.
func New() *Store {
	c := &contents{objects: map[string][]byte{}}
	return &Store{Store: store.WithInterceptor(c, c.runInterceptor), contents: c}
}

// SetInterceptor passes all later calls through intercept; nil removes it. An interceptor rejects a call by
// returning an error, delays it by blocking, and loses its reply by returning an error after it has proceeded.
func (s *Store) SetInterceptor(intercept store.Interceptor) {
	s.contents.mutex.Lock()
	defer s.contents.mutex.Unlock()
	s.contents.intercept = intercept
}

// SetError makes all later calls fail with err, as in an outage; nil ends that. It replaces the interceptor.
func (s *Store) SetError(err error) {
	if err == nil {
		s.SetInterceptor(nil)
		return
	}
	s.SetInterceptor(func(context.Context, store.Operation, string, func() error) error { return err })
}

// FlipByte inverts the byte at offset of an existing object. A second call repairs it.
func (s *Store) FlipByte(key string, offset int64) {
	s.contents.mutex.Lock()
	defer s.contents.mutex.Unlock()
	s.contents.objects[key][offset] ^= 0xff
}

// StartUpload records an incomplete upload of key.
func (s *Store) StartUpload(key string) {
	c := s.contents
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uploadCount++
	c.uploads = append(c.uploads, store.Upload{Key: key, ID: strconv.Itoa(c.uploadCount), StartedAt: time.Now()})
}

// GetKeys returns the keys of all objects in ascending order, without running the interceptor.
func (s *Store) GetKeys() []string {
	s.contents.mutex.Lock()
	defer s.contents.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.contents.objects))
}

// GetStatistics returns the totals since New.
func (s *Store) GetStatistics() Statistics {
	s.contents.mutex.Lock()
	defer s.contents.mutex.Unlock()
	return s.contents.statistics
}

func (c *contents) runInterceptor(
	ctx context.Context, operation store.Operation, key string, proceed func() error,
) error {
	if err := ctx.Err(); err != nil {
		return errcode.Unavailable.Errorf("%s %q: %w", operation, key, err)
	}
	c.mutex.Lock()
	intercept := c.intercept
	c.mutex.Unlock()
	if intercept == nil {
		return proceed()
	}
	return intercept(ctx, operation, key, proceed)
}

func (c *contents) Put(_ context.Context, key string, data []byte) error {
	if err := store.CheckKey(key); err != nil {
		return err
	}
	data = bytes.Clone(data)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.objects[key] = data
	c.statistics.PutCount++
	c.statistics.WrittenBytes += int64(len(data))
	return nil
}

func (c *contents) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	if err := store.CheckRange(key, offset, length); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.GetCount++
	data, exists := c.objects[key]
	if !exists {
		return nil, errcode.NotFound.Errorf("object %q is not in the store", key)
	}
	length = store.ClampLength(int64(len(data)), offset, length)
	if length == 0 {
		return nil, nil
	}
	c.statistics.ReadBytes += length
	return bytes.Clone(data[offset : offset+length]), nil
}

func (c *contents) Delete(_ context.Context, keys []string) error {
	if err := store.CheckKeys(keys); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statistics.DeleteCount++
	for _, key := range keys {
		delete(c.objects, key)
	}
	return nil
}

func (c *contents) List(_ context.Context, prefix, startAfter string) iter.Seq2[store.Object, error] {
	return yieldAll(c, prefix, func() (objects []store.Object) {
		for key, data := range c.objects {
			if strings.HasPrefix(key, prefix) && key > startAfter {
				objects = append(objects, store.Object{Key: key, Size: int64(len(data))})
			}
		}
		slices.SortFunc(objects, func(a, b store.Object) int { return strings.Compare(a.Key, b.Key) })
		return objects
	})
}

func (c *contents) ListUploads(_ context.Context, prefix string) iter.Seq2[store.Upload, error] {
	return yieldAll(c, prefix, func() []store.Upload {
		return slices.DeleteFunc(slices.Clone(c.uploads), func(upload store.Upload) bool {
			return !strings.HasPrefix(upload.Key, prefix)
		})
	})
}

func (c *contents) AbortUpload(_ context.Context, upload store.Upload) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uploads = slices.DeleteFunc(c.uploads, func(other store.Upload) bool { return other.ID == upload.ID })
	return nil
}

// yieldAll calls collect under the lock and yields its result outside, so that the consumer may call the store.
func yieldAll[Item any](c *contents, prefix string, collect func() []Item) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		if err := store.CheckPrefix(prefix); err != nil {
			yield(*new(Item), err)
			return
		}
		c.mutex.Lock()
		items := collect()
		c.mutex.Unlock()
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}
