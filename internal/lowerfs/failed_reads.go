package lowerfs

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// A read of an inode that failed less than failedReadLifetime ago waits at most repeatedReadTimeout. Each one that
	// times out divides that by timeoutDivisor, so that a thousand of them fit into failedReadLifetime.
	failedReadLifetime  = 3 * time.Second
	repeatedReadTimeout = time.Second
	minReadTimeout      = time.Millisecond
	timeoutDivisor      = 4
)

// failedReads remembers the inodes whose read has just waited in vain for the store. The kernel asks for a page again
// after a failed read-ahead, and sends the requests of jobs that need the same page or name one after another. Each
// would otherwise wait for the whole timeout.
type failedReads struct {
	// timeouts maps a node id to an *atomic.Int64 with a time.Duration.
	timeouts sync.Map
}

// runRead calls read for the file or directory nodeID.
func runRead[Result any](
	ctx context.Context, f *failedReads, nodeID uint64, read func(context.Context) (Result, error),
) (Result, error) {
	if value, hasFailed := f.timeouts.Load(nodeID); hasFailed {
		timeout := value.(*atomic.Int64)
		duration := timeout.Load()
		ctx, cancel := context.WithTimeout(ctx, max(time.Duration(duration), minReadTimeout))
		defer cancel()
		result, err := read(ctx)
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			timeout.CompareAndSwap(duration, duration/timeoutDivisor)
		}
		return result, err
	}
	result, err := read(ctx)
	if errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
		timeout := &atomic.Int64{}
		timeout.Store(int64(repeatedReadTimeout))
		f.timeouts.Store(nodeID, timeout)
		time.AfterFunc(failedReadLifetime, func() { f.timeouts.CompareAndDelete(nodeID, timeout) })
	}
	return result, err
}
