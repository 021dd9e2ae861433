package storage

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	minCompactionBytesPerSecond = 24 << 20
	compactionBurstBytes        = 1 << 20
	// debtDrainSeconds makes the limit grow with the outstanding work, so that no load can outrun compaction.
	debtDrainSeconds  = 600
	debtCheckInterval = time.Second
	// compactionCategory is how Pebble labels the tables that a compaction creates. Those of a flush have another
	// label.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
)

// compactionLimiter is a vfs.FS that limits the write rate of compactions. Without it they saturate the disk, on all
// replicas at the same moment, and each sync of the log waits behind them.
type compactionLimiter struct {
	vfs.FS
	limiter  *rate.Limiter
	lifetime context.Context //nolint:containedctx // It ends the waits in Write, which takes no context.
	// removeLimit lets the running compactions finish at full speed, since closing a database waits for them.
	removeLimit context.CancelFunc
	checkedAt   time.Time
}

func newCompactionLimiter(fs vfs.FS) *compactionLimiter {
	l := &compactionLimiter{FS: fs, limiter: rate.NewLimiter(minCompactionBytesPerSecond, compactionBurstBytes)}
	l.lifetime, l.removeLimit = context.WithCancel(context.Background())
	return l
}

// adjustLimit calls readDebtBytes at most once per debtCheckInterval. It is not safe for concurrent use.
func (l *compactionLimiter) adjustLimit(readDebtBytes func() uint64) {
	if time.Since(l.checkedAt) >= debtCheckInterval {
		l.checkedAt = time.Now()
		l.limiter.SetLimit(rate.Limit(minCompactionBytesPerSecond + readDebtBytes()/debtDrainSeconds))
	}
}

func (l *compactionLimiter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := l.FS.Create(name, category)
	if err != nil || category != compactionCategory {
		return file, err
	}
	return limitedFile{File: file, owner: l}, nil
}

func (l *compactionLimiter) Unwrap() vfs.FS { return l.FS }

type limitedFile struct {
	vfs.File
	owner *compactionLimiter
}

func (f limitedFile) Write(data []byte) (int, error) {
	for remaining := len(data); remaining > 0; remaining -= compactionBurstBytes {
		// It fails only after removeLimit.
		_ = f.owner.limiter.WaitN(f.owner.lifetime, min(remaining, compactionBurstBytes))
	}
	return f.File.Write(data)
}
