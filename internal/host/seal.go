package host

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

const (
	// minSealLead exceeds the supervisor's longest pause between two workers.
	minSealLead       = 3 * time.Second
	workerLockTimeout = time.Second
)

func (c *Config) getLayerDirectory() string { return filepath.Join(c.DataDirectory, "layers") }

// sealBeforeDeadline keeps the grace deadline for a worker that cannot start, whose successors may fail too.
// isExclusive is true if the worker has already waited for the previous ones.
func sealBeforeDeadline(ctx context.Context, config *Config, worker *supervisor.Worker, isExclusive bool) {
	saved := record.LoadDeadline(config.getRuntimePath(deadlineFileName))
	if lease.Instant(saved.SinceBoot).GetRemaining() > max(saved.Grace/2, minSealLead) {
		return
	}
	var err error
	if !isExclusive {
		waitCtx, cancel := context.WithTimeout(ctx, workerLockTimeout)
		defer cancel()
		err = worker.WaitForPreviousWorkers(waitCtx)
	}
	if err == nil {
		err = layer.SealMounted(ctx, config.getLayerDirectory())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Error("mounts may stay writable past the grace window", "error", err)
	}
}
