package call

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

// maxProgressPollInterval bounds the delay with which a waiting call sees progress.
const maxProgressPollInterval = time.Second

// ReportActivity tells the client that work advances which has neither files nor bytes to count.
func (p *Progress) ReportActivity() { p.ReportProgress(0, 1) }

// WithSharedProgress bounds a wait in a queue. The result ends once getProgressCount, which measures the work ahead in
// that queue, has not changed for IdleTimeout. Each change counts as one byte of progress, so the client waits too.
func (c *Call) WithSharedProgress(
	parent context.Context, getProgressCount func() uint64,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	seenCount := getProgressCount()
	go func() {
		timeout := time.AfterFunc(c.IdleTimeout, cancel)
		defer timeout.Stop()
		for tick.Sleep(ctx, min(c.IdleTimeout/10, maxProgressPollInterval)) {
			if count := getProgressCount(); count != seenCount {
				seenCount = count
				timeout.Reset(c.IdleTimeout)
				c.ReportActivity()
			}
		}
	}()
	return ctx, cancel
}
