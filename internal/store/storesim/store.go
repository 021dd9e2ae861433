// Package storesim simulates an object store of limited capacity, which slows down as requests accumulate and keeps
// working on those that its clients have abandoned. It runs in real time, and on the virtual clock of testing/synctest.
package storesim

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Capacity describes a store. A request costs its share of the request rate plus its share of the byte rate.
type Capacity struct {
	// Latency is added to every request, and uses no capacity.
	Latency time.Duration
	// GetsPerSecond and PutsPerSecond are the rates of empty requests. A deleted key costs a GET.
	GetsPerSecond, PutsPerSecond float64
	BytesPerSecond               float64
	// WorkerCount concurrent requests saturate the store.
	WorkerCount int
	// ThrashingCount concurrent requests halve its throughput. With 0 the throughput never falls.
	ThrashingCount int
}

var (
	// SmallCapacity resembles four MinIO nodes with 90 MB/s links.
	SmallCapacity = Capacity{
		Latency: 2 * time.Millisecond, GetsPerSecond: 1500, PutsPerSecond: 640, BytesPerSecond: 300e6,
		WorkerCount: 8, ThrashingCount: 20_000,
	}
	// TinyCapacity resembles three Garage nodes that sync one disk.
	TinyCapacity = Capacity{
		Latency: 2 * time.Millisecond, GetsPerSecond: 1000, PutsPerSecond: 80, BytesPerSecond: 100e6,
		WorkerCount: 3, ThrashingCount: 20_000,
	}
	// AmpleCapacity resembles Amazon S3: about 25 ms and 80 MB/s for each request, however many there are.
	AmpleCapacity = Capacity{
		Latency: 20 * time.Millisecond, GetsPerSecond: 20e6, PutsPerSecond: 10e6, BytesPerSecond: 8e12,
		WorkerCount: 100_000,
	}
)

// Statistics counts the requests that a Store has received, including abandoned ones.
type Statistics struct {
	GetCount, PutCount, DeleteCount int64
	ReadBytes, WrittenBytes         int64
	// AbandonedCount requests lost their client before they finished.
	AbandonedCount int64
	// ActiveCount requests are in progress, and PeakActiveCount is the maximum so far.
	ActiveCount, PeakActiveCount int
}

// Store implements store.Store. Listings use no capacity.
type Store struct {
	store.Store
	capacity Capacity
	resource *Resource
	requests sync.WaitGroup

	mutex      sync.Mutex
	random     *rand.Rand
	statistics Statistics
}

// New returns a Store that keeps its objects in contents.
func New(contents store.Store, capacity Capacity) *Store {
	return &Store{
		Store: contents, capacity: capacity, random: rand.New(rand.NewPCG(1, 1)),
		resource: NewResource(capacity.WorkerCount, capacity.ThrashingCount),
	}
}

// Get implements store.Store.
func (s *Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, offset, length)
	s.updateStatistics(func(statistics *Statistics) {
		statistics.GetCount++
		statistics.ReadBytes += int64(len(data))
	})
	if err := s.serve(ctx, 1/s.capacity.GetsPerSecond, len(data), func() error { return err }); err != nil {
		return nil, err
	}
	return data, nil
}

// Put implements store.Store. An abandoned Put still stores its object.
func (s *Store) Put(ctx context.Context, key string, data []byte) error {
	if ctx.Err() != nil {
		return errcode.Unavailable.Errorf("put %q: %w", key, ctx.Err())
	}
	s.updateStatistics(func(statistics *Statistics) {
		statistics.PutCount++
		statistics.WrittenBytes += int64(len(data))
	})
	data = bytes.Clone(data)
	err := s.serve(ctx, 1/s.capacity.PutsPerSecond, len(data), func() error {
		return s.Store.Put(context.WithoutCancel(ctx), key, data)
	})
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w (%w)", err, errcode.ErrWriteInDoubt)
	}
	return err
}

// Delete implements store.Store.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	err := s.Store.Delete(ctx, keys)
	s.updateStatistics(func(statistics *Statistics) { statistics.DeleteCount++ })
	return s.serve(ctx, float64(len(keys))/s.capacity.GetsPerSecond, 0, func() error { return err })
}

// serve uses the store for about requestSeconds plus the time of size bytes, and then calls finish, even if ctx ends.
func (s *Store) serve(ctx context.Context, requestSeconds float64, size int, finish func() error) error {
	s.mutex.Lock()
	seconds := requestSeconds*(0.5+s.random.Float64()) + float64(size)/s.capacity.BytesPerSecond
	s.mutex.Unlock()
	result := make(chan error, 1)
	s.requests.Go(func() {
		time.Sleep(s.capacity.Latency)
		<-s.resource.Submit(time.Duration(seconds * float64(time.Second)))
		result <- finish()
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		s.updateStatistics(func(statistics *Statistics) { statistics.AbandonedCount++ })
		return errcode.Unavailable.Errorf("wait for the simulated store: %w", ctx.Err())
	}
}

// SetPaused stops or resumes all requests, as the pause of one node does on MinIO.
func (s *Store) SetPaused(isPaused bool) { s.resource.SetPaused(isPaused) }

// WaitUntilIdle returns when the abandoned requests have finished too. A synctest bubble needs it before it ends.
func (s *Store) WaitUntilIdle() { s.requests.Wait() }

// GetStatistics returns the present counts.
func (s *Store) GetStatistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statistics := s.statistics
	statistics.ActiveCount, statistics.PeakActiveCount = s.resource.GetJobCounts()
	return statistics
}

func (s *Store) updateStatistics(update func(*Statistics)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.statistics)
}
