package server

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	minTaskRetryDelay = 100 * time.Millisecond
	maxTaskRetryDelay = 10 * time.Second

	maxRequestExpiryInterval = 10 * time.Second
	// maxWatermarkSpeed is the multiple of real time at which the request watermark may advance. A leader whose clock
	// is stepped forward would otherwise expire every result, and reject every new id until real time caught up.
	maxWatermarkSpeed = 4
)

// runLeaderTasks runs the periodic tasks during each term in which this server leads.
func (s *server) runLeaderTasks(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(s.exclusivity.lifetime, stop)()
	for ctx.Err() == nil {
		leadership, changed := s.node.GetLeadership()
		termCtx, cancel := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		if leadership.IsLeader {
			tasks.Go(func() { s.runLeaseClocks(termCtx, leadership.Term) })
			tasks.Go(func() { s.runRequestExpiry(termCtx) })
			tasks.Go(func() { s.runIndexing(termCtx) })
			tasks.Go(func() { s.runRetention(termCtx) })
			tasks.Go(func() { s.runCollection(termCtx) })
			tasks.Go(func() { s.collector.RunFullStoreRetries(termCtx) })
			tasks.Go(func() { s.runBackups(termCtx) })
			tasks.Go(func() { s.runLogShipping(termCtx) })
			tasks.Go(func() { s.runStoreBinding(termCtx) })
			tasks.Go(func() { s.runRestoreRecording(termCtx) })
			tasks.Go(func() { s.runRemovalRecording(termCtx) })
			tasks.Go(func() { s.runRevocationRecording(termCtx) })
			tasks.Go(func() { s.runAudits(termCtx) })
			tasks.Go(func() { s.runScrub(termCtx) })
			tasks.Go(func() { s.staging.RunFlusher(termCtx) })
			tasks.Go(func() { s.runHostExpiry(termCtx) })
			tasks.Go(func() { s.events.Run(termCtx) })
		}
		// The tasks must not restart within a term: the lease clocks would forget a lapse that may still commit.
		latest := leadership
		for ctx.Err() == nil && latest.Term == leadership.Term && latest.IsLeader == leadership.IsLeader {
			select {
			case <-changed:
				latest, changed = s.node.GetLeadership()
			case <-ctx.Done():
			}
		}
		cancel()
		tasks.Wait()
	}
}

// repeatTask calls task after each pause of interval until ctx ends. A negative interval switches the task off.
func (s *server) repeatTask(ctx context.Context, description string, interval time.Duration, task func() error) {
	for interval >= 0 && tick.Sleep(ctx, interval) {
		if err := task(); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("a periodic task failed, and will be repeated", "task", description, "error", err)
		}
	}
}

// retryTask calls task, with backoff, until it succeeds or ctx ends.
func (s *server) retryTask(ctx context.Context, description string, task func() error) {
	for delay := minTaskRetryDelay; ; delay = min(2*delay, maxTaskRetryDelay) {
		err := task()
		if err == nil || ctx.Err() != nil {
			return
		}
		s.config.Logger.Warn("a task failed, and will be retried", "task", description, "error", err)
		if !tick.Sleep(ctx, delay) {
			return
		}
	}
}

func (s *server) runRequestExpiry(ctx context.Context) {
	interval := min(s.config.RequestRetention/8, maxRequestExpiryInterval)
	s.repeatTask(ctx, "expire request ids", interval, func() error {
		cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
		if err != nil {
			return err
		}
		expiry := &catalogv1.ExpireRequests{Watermark: time.Now().Add(-s.config.RequestRetention).UnixNano()}
		if previous := cluster.GetRequestWatermark(); previous != 0 {
			expiry.Watermark = min(expiry.Watermark, previous+maxWatermarkSpeed*int64(interval))
		}
		for {
			count, err := s.proposeCommand(ctx, 0, &catalogv1.Command{
				Operation: &catalogv1.Command_ExpireRequests{ExpireRequests: expiry},
			})
			if err != nil || count != uint64(catalog.MaxExpiredRequestCount) {
				return err
			}
		}
	})
}
