package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// A host has a backlog while this many small publications are under way.
	minBacklogCount = 4
	// A backlog younger than this is a burst, whose rate is not known yet.
	minBacklogDuration = 2 * time.Second
	// maxOverloadDelay is the longest expected wait of an admitted publication while the servers report an overload,
	// and so the time in which a host recovers.
	maxOverloadDelay = 3 * time.Second
	// Without that report the host itself or its store may just be slow, so only a longer backlog rejects.
	maxBacklogDelay     = 8 * time.Second
	minLongBacklogCount = 16
	// successSampleCount is the number of successes from which the rate is estimated.
	successSampleCount = 16
)

// Backlog rejects a host's new publications while those under way would take too long at their recent rate. The
// servers and the store serve the hosts in turn, so under overload each host gets an equal rate, and only one that asks
// for more rejects. If nothing succeeds, that is an outage and no overload, and publications wait for their timeouts.
// The zero value is ready for concurrent use.
type Backlog struct {
	// IsOverloaded, which may be nil, reports that the servers are busy or full. It is called without mutex,
	// because the staging client calls GetRunningCount under its own.
	IsOverloaded func() bool

	mutex        sync.Mutex
	runningCount int
	// startedAt is when runningCount reached minBacklogCount, and successTimes has the last successes since then.
	startedAt    time.Time
	successTimes []time.Time
}

// Run calls publish, unless mayBeRejected is set and the host is overloaded. It then returns errcode.Unavailable.
func (b *Backlog) Run(mayBeRejected bool, publish func() error) (err error) {
	if err := b.admitPublication(mayBeRejected); err != nil {
		return err
	}
	defer func() { b.finishPublication(err == nil) }()
	return publish()
}

// GetRunningCount returns the number of publications under way.
func (b *Backlog) GetRunningCount() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.runningCount
}

func (b *Backlog) admitPublication(mayBeRejected bool) error {
	isOverloaded := b.IsOverloaded != nil && b.IsOverloaded()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if delay := b.estimateDelay(); mayBeRejected && b.isTooLong(delay, isOverloaded) {
		return errcode.Unavailable.Errorf("nothing was saved, because the cluster is overloaded: the %d checkpoints "+
			"that this host has begun need about %v; retry later", b.runningCount, delay.Round(time.Second))
	}
	b.runningCount++
	if b.runningCount == minBacklogCount {
		b.startedAt = time.Now()
		b.successTimes = nil
	}
	return nil
}

// isTooLong requires b.mutex.
func (b *Backlog) isTooLong(delay time.Duration, isOverloaded bool) bool {
	if delay > maxBacklogDelay && b.runningCount >= minLongBacklogCount {
		return true
	}
	return delay > maxOverloadDelay && isOverloaded
}

// estimateDelay returns 0 unless there is a backlog with a known rate. It requires b.mutex.
func (b *Backlog) estimateDelay() time.Duration {
	if b.runningCount < minBacklogCount || len(b.successTimes) == 0 {
		return 0
	}
	if time.Since(b.startedAt) < minBacklogDuration {
		return 0
	}
	return time.Since(b.successTimes[0]) * time.Duration(b.runningCount) / time.Duration(len(b.successTimes))
}

func (b *Backlog) finishPublication(isSuccess bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isSuccess && b.runningCount >= minBacklogCount {
		b.successTimes = append(b.successTimes[max(len(b.successTimes)+1-successSampleCount, 0):], time.Now())
	}
	b.runningCount--
}

type sheddingPublisher struct {
	base    Publisher
	backlog *Backlog
}

// NewSheddingPublisher runs the small publications of mounts in backlog. A large one is slow with no overload.
func NewSheddingPublisher(base Publisher, backlog *Backlog) Publisher {
	return &sheddingPublisher{base: base, backlog: backlog}
}

func (s *sheddingPublisher) Publish(ctx context.Context, p *Publication) (outcome Outcome, err error) {
	if p.GetSource() != SourceCapture || p.ContentBytes > maxSmallCheckpointBytes {
		return s.base.Publish(ctx, p)
	}
	err = s.backlog.Run(p.MayBeRejected, func() (err error) {
		outcome, err = s.base.Publish(ctx, p)
		return err
	})
	return outcome, err
}
