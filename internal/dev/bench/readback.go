package bench

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// savedCheckpoint is an acknowledged checkpoint and what it must hold.
type savedCheckpoint struct {
	ref    string
	writer *host
	files  workload.FileSet
}

// checkpointLog collects the checkpoints of concurrent jobs, to be read back after the timed part of a run.
type checkpointLog struct {
	mutex       sync.Mutex
	checkpoints []savedCheckpoint
}

func (l *checkpointLog) add(checkpoint savedCheckpoint) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.checkpoints = append(l.checkpoints, checkpoint)
}

// readBack checks each checkpoint on one of readers, and records the outcomes in the series "read_back".
func (r *run) readBack(ctx context.Context, readers []*host, checkpoints ...savedCheckpoint) error {
	r.announcePhase("reading back %d checkpoints", len(checkpoints))
	concurrency := setupConcurrency * min(len(readers), runtime.NumCPU())
	return runConcurrently(ctx, concurrency, len(checkpoints), func(ctx context.Context, index int) error {
		saved := checkpoints[index]
		reader := chooseOtherHost(readers, saved.writer)
		r.inspectSnapshot(ctx, reader, saved.ref, func(ctx context.Context, root string) error {
			return saved.files.ReadInParallel(ctx, root)
		})
		return nil
	})
}

// inspectSnapshot calls check on a read-only mount of ref, and records the outcome in the series "read_back".
func (r *run) inspectSnapshot(
	ctx context.Context, h *host, ref string, check func(ctx context.Context, root string) error,
) {
	_ = r.recordCall(ctx, "read_back", func(ctx context.Context) error { // The report has the error.
		m, err := r.mountReadOnly(ctx, h, ref)
		if err != nil {
			return err
		}
		return errors.Join(check(ctx, m.path), r.unmount(ctx, m))
	})
}

// chooseOtherHost returns the host after writer, whose cache would hide a missing upload.
func chooseOtherHost(hosts []*host, writer *host) *host {
	return hosts[(slices.Index(hosts, writer)+1)%len(hosts)]
}
