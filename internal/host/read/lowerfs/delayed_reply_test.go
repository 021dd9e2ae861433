package lowerfs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplyIsDelayedOnlyWhileTaskProgresses(t *testing.T) {
	for name, test := range map[string]struct{ progressTime, minDelay, maxDelay time.Duration }{
		"stalled at once": {0, progressCheckPeriod, 2 * progressCheckPeriod},
		"stalled later":   {maxReplyDelay / 2, maxReplyDelay / 2, maxReplyDelay/2 + 2*progressCheckPeriod},
		"never stalled":   {2 * maxReplyDelay, maxReplyDelay, maxReplyDelay + progressCheckPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(progressCheckPeriod - time.Microsecond) // The first check is then due at once.
				start := time.Now()
				delays := make(chan time.Duration, 2)
				reply := delayReply(func() { delays <- time.Since(start) })
				defer reply.cancel()
				for time.Since(start) < test.progressTime {
					reply.recordProgress()
					time.Sleep(time.Millisecond)
				}
				delay := <-delays
				require.GreaterOrEqual(t, delay, test.minDelay)
				require.LessOrEqual(t, delay, test.maxDelay)
				reply.send()
				require.Empty(t, delays)
			})
		})
	}
}

func TestCancelledReplyIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSent atomic.Bool
		reply := delayReply(func() { isSent.Store(true) })
		reply.cancel()
		reply.send()
		time.Sleep(2 * maxReplyDelay)
		require.False(t, isSent.Load())
	})
}
