package gc

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// slots bounds how many goroutines do one kind of work at a time.
type slots chan struct{}

func (s slots) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s slots) release() { <-s }

// slotPool is slots or elasticSlots.
type slotPool interface {
	// acquireAny returns the slots that the caller must release.
	acquireAny(ctx context.Context) (slots, error)
}

func (s slots) acquireAny(ctx context.Context) (slots, error) { return s, s.acquire(ctx) }

// elasticSlots is for work that waits for commits.
//
// A fixed number cannot suit both cases: few calls already saturate the applier if commits are fast, and more would
// only queue there ahead of checkpoints, while the same few leave it idle if commits are slow. So base has no limit on
// its rate, and extra is taken only at a fixed rate, which fills it in proportion to the latency.
type elasticSlots struct {
	base, extra slots
	ticks       <-chan time.Time
}

func newElasticSlots(baseCount, extraCount int, extraInterval time.Duration) elasticSlots {
	return elasticSlots{base: make(slots, baseCount), extra: make(slots, extraCount), ticks: time.Tick(extraInterval)}
}

func (e elasticSlots) acquireAny(ctx context.Context) (slots, error) {
	var extra slots // It is nil, and so blocks, until a tick.
	for ticks := e.ticks; ; {
		select {
		case e.base <- struct{}{}:
			return e.base, nil
		case extra <- struct{}{}:
			return extra, nil
		case <-ticks:
			ticks = nil
			extra = e.extra
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// runWithSlots calls run for each index below count, each call with a slot of pool, and returns the first error.
func runWithSlots(
	ctx context.Context, pool slotPool, count int, run func(ctx context.Context, index int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		acquired, err := pool.acquireAny(ctx)
		if err != nil {
			group.Go(func() error { return err }) // The error of a call precedes it.
			break
		}
		group.Go(func() error {
			defer acquired.release()
			return run(ctx, index)
		})
	}
	return group.Wait()
}
