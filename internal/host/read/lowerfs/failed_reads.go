package lowerfs

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// A read of an inode that failed less than failedReadLifetime ago waits at most repeatedReadTimeout. Each one that
	// times out divides that by timeoutDivisor, so that a thousand of them fit into failedReadLifetime.
	failedReadLifetime  = 3 * time.Second
	repeatedReadTimeout = time.Second
	minReadTimeout      = time.Millisecond
	timeoutDivisor      = 4
	// maxRepetitionGap ends the memory early. The requests that waited in the kernel follow each other at once, so one
	// that comes this much later is new, and the store may have returned.
	maxRepetitionGap = time.Second
)

// failedReads remembers the inodes whose read has just waited in vain for the store. The kernel asks for a page again
// after a failed read-ahead, and sends the requests of jobs that need the same page or name one after another. Each
// would otherwise wait for the whole timeout.
type failedReads struct {
	// failures maps a node id to a *readFailure.
	failures sync.Map
}

type readFailure struct {
	// timeout is the time.Duration of the next repetition.
	timeout atomic.Int64
	// failedAt is when the read, or its latest repetition, failed.
	failedAt atomic.Pointer[time.Time]
}

// runRead calls read for the file or directory nodeID.
func runRead[Result any](
	ctx context.Context, f *failedReads, nodeID uint64, read func(context.Context) (Result, error),
) (Result, error) {
	if value, hasFailed := f.failures.Load(nodeID); hasFailed {
		failure := value.(*readFailure)
		if gap := time.Since(*failure.failedAt.Load()); gap < maxRepetitionGap {
			return repeatRead(ctx, failure, gap, read)
		}
	}
	result, err := read(ctx)
	if errors.Is(err, errcode.Unavailable) && ctx.Err() == nil {
		failure := &readFailure{}
		failure.timeout.Store(int64(repeatedReadTimeout))
		failure.setFailedNow()
		f.failures.Store(nodeID, failure)
		time.AfterFunc(failedReadLifetime, func() { f.failures.CompareAndDelete(nodeID, failure) })
	}
	return result, err
}

// repeatRead lets read wait for at least gap, the time in which no request has failed.
func repeatRead[Result any](
	ctx context.Context, failure *readFailure, gap time.Duration, read func(context.Context) (Result, error),
) (Result, error) {
	duration := failure.timeout.Load()
	ctx, cancel := context.WithTimeout(ctx, max(time.Duration(duration), gap, minReadTimeout))
	defer cancel()
	result, err := read(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		failure.timeout.CompareAndSwap(duration, duration/timeoutDivisor)
		failure.setFailedNow()
	}
	return result, err
}

func (r *readFailure) setFailedNow() {
	now := time.Now()
	r.failedAt.Store(&now)
}
