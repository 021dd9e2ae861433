package search

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// On a busy machine a goroutine sleeps pauseFactor times as long as it has worked, after each workInterval.
	workInterval = 10 * time.Millisecond
	pauseFactor  = 19
	maxPause     = 5 * time.Second
	// mountQuietPeriod follows each new mount. A storm of forks is over before Config.IsIdle would notice it.
	mountQuietPeriod = time.Second
)

// ObserveMount makes background work yield to a new mount. It never blocks.
func (s *Service) ObserveMount() { s.lastMountTime.Store(new(time.Now())) }

func (s *Service) isHostIdle() bool {
	last := s.lastMountTime.Load()
	return (last == nil || time.Since(*last) >= mountQuietPeriod) && s.config.IsIdle()
}

// newPacer returns a function that keeps its goroutine to a twentieth of the time while mayRun is false.
func newPacer(mayRun func() bool) func(context.Context) error {
	start := time.Now()
	return func(ctx context.Context) error {
		if worked := time.Since(start); worked >= workInterval {
			if !mayRun() {
				tick.Sleep(ctx, min(worked*pauseFactor, maxPause))
			}
			start = time.Now()
		}
		return ctx.Err()
	}
}
