package capture

import (
	"sync/atomic"
	"time"
)

const (
	progressInterval = 10 * time.Millisecond
	// progressNameCount examined names are one step.
	progressNameCount = 32
)

// progress shows whether a tracker's work advances, also to the calls that wait for its lock.
type progress struct {
	stepCount atomic.Uint64
	// isComputing is true during a step that only uses memory, and so cannot stall.
	isComputing atomic.Bool
}

func (p *progress) addStep() { p.stepCount.Add(1) }

func (p *progress) beginComputation() (end func()) {
	p.isComputing.Store(true)
	return func() { p.isComputing.Store(false) }
}

// startReports calls report after each interval in which the work has advanced, until stop is called.
func (p *progress) startReports(report func()) (stop func()) {
	stopped := make(chan struct{})
	seenCount := p.stepCount.Load()
	go func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(progressInterval):
			}
			if count := p.stepCount.Load(); count != seenCount || p.isComputing.Load() {
				seenCount = count
				report()
			}
		}
	}()
	return func() { close(stopped) }
}
