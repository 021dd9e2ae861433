package bench

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// Store measures the object store itself, with no limit on its requests, as the reference for other benchmarks.
type Store struct {
	// Operation is "get", which reads each pack of the ref's workspace once, or "put", which writes for Duration.
	Operation string
	// Concurrency is the number of requests that each shard keeps in flight.
	Concurrency int
	ObjectBytes int64
	Duration    time.Duration
}

func (s *Store) execute(ctx context.Context, r *run) error {
	if err := r.requireBackend(); err != nil {
		return err
	}
	series := "store." + s.Operation
	switch {
	case s.Operation == "get":
		keys, err := s.listShardKeys(ctx, r)
		if err != nil {
			return err
		}
		return s.runClosedLoop(ctx, r, series, len(keys), math.MaxInt64,
			func(ctx context.Context, index int) (int, error) {
				data, err := r.Backend.UnlimitedStore.Get(ctx, keys[index], 0, store.ToEnd)
				return len(data), err
			})
	case s.Operation != "put" || s.ObjectBytes > pack.MaxSize:
		return errcode.InvalidArgument.Errorf(
			"--operation %q with --bytes %d: expected get or put, and at most %d bytes",
			s.Operation, s.ObjectBytes, pack.MaxSize)
	}
	data := generateRandomBytes(int(s.ObjectBytes))
	return s.runClosedLoop(ctx, r, series, math.MaxInt, s.Duration, func(ctx context.Context, _ int) (int, error) {
		return len(data), r.Backend.UnlimitedStore.Put(ctx, r.newScratchKey(), data)
	})
}

// listShardKeys returns this shard's part of the packs that the ref's workspace has uploaded.
// It imports a tree only if there is no ref.
func (s *Store) listShardKeys(ctx context.Context, r *run) ([]string, error) {
	ref := r.Tree.Ref
	if ref == "" {
		source, err := r.prepareSource(ctx, false)
		if err != nil {
			return nil, err
		}
		ref = source.ref
	}
	name, _, _ := strings.Cut(ref, "@")
	response, err := r.control.Resolve(ctx, &controlv1.ResolveRequest{Ref: name})
	if err != nil {
		return nil, err
	}
	prefix := pack.GetWorkspaceKeyPrefix(r.Backend.getClusterID(), response.GetWorkspace().GetId())
	var keys []string
	var packCount int
	for object, err := range r.Backend.Store.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		if packCount%max(r.Shard.Count, 1) == r.Shard.Index {
			keys = append(keys, object.Key)
		}
		packCount++
	}
	if packCount == 0 {
		return nil, errcode.FailedPrecondition.Errorf("workspace %q has no pack of its own: name an imported one", name)
	}
	return keys, nil
}

// runClosedLoop calls send, which returns the bytes that it moved, until maxCount calls or maxDuration have passed.
func (s *Store) runClosedLoop(
	ctx context.Context, r *run, series string, maxCount int, maxDuration time.Duration,
	send func(ctx context.Context, index int) (int, error),
) error {
	origin, err := r.findStartTime(ctx)
	if err != nil {
		return err
	}
	r.SetOrigin(origin)
	r.DeclarePrimarySeries(series)
	if err := measure.SleepUntil(ctx, origin); err != nil {
		return err
	}
	var clients sync.WaitGroup
	for client := range s.Concurrency {
		clients.Go(func() {
			for index := client; index < maxCount && time.Since(origin) < maxDuration && ctx.Err() == nil; {
				_ = r.recordCall(ctx, series, func(ctx context.Context) error { // The report has the error.
					byteCount, err := send(ctx, index)
					if err == nil {
						r.AddSum("store_bytes", float64(byteCount))
					}
					return err
				})
				index += s.Concurrency
			}
		})
	}
	clients.Wait()
	r.AddMaximum("elapsed_seconds", time.Since(origin).Seconds())
	r.AddRatio("store_bytes", "elapsed_seconds")
	return nil
}
