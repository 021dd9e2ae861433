// Package bench runs Tine's benchmarks against a live cluster.
// Each Scenario measures one thing and checks every result.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

const (
	// minProcessorCount is the least GOMAXPROCS of a run. A goroutine in a system call keeps its processor until the
	// runtime notices, for up to 10 ms, and on a small machine that would delay other jobs and the arrivals.
	minProcessorCount = 32
	// setupConcurrency bounds the untimed calls in flight: preparing, reading back and removing mounts.
	setupConcurrency = 8
	cleanupTimeout   = 10 * time.Minute
)

// Scenario is a benchmark with its parameters.
type Scenario interface {
	// execute returns an error only if it cannot measure. Failed operations go into the report.
	execute(ctx context.Context, r *run) error
}

// Config holds what all scenarios share.
type Config struct {
	// Sockets are the host daemons on this machine. The first one imports.
	Sockets []string
	// Backend is optional. Without it a scenario omits the figures that need it, or fails if those are its purpose.
	Backend *Backend
	Tree    TreeConfig
	// Seed determines arrivals, working sets and edits.
	Seed  uint64
	Shard measure.Shard
	// StartAt is the time of the first arrival. If it is zero, arrivals start as soon as the run is prepared.
	StartAt time.Time
	// StartLabel replaces StartAt where that is not known in advance. It is the key of a label of Tree.Ref's
	// workspace, whose value is that time. The run waits until the label exists.
	StartLabel string
	// HostControl is set only for a scenario that stops and starts hosts.
	HostControl HostControl
	// Timeout bounds one job or operation.
	Timeout time.Duration
	Faults  []Fault
	// WorkDirectory is where the run creates its scratch directory. Empty means the system's temporary directory.
	WorkDirectory string
	// Keep leaves the run's workspaces, and those of its mounts that last until its end.
	Keep bool
	// LedgerPath, if set, is a file to which the run appends the checkpoints that are acknowledged to its jobs.
	LedgerPath string
	// ReportPhase, if set, is told what the run does next.
	ReportPhase func(description string)
}

// run is the state of one execution of a Scenario.
type run struct {
	Config
	*measure.Report
	hosts []*host
	// control is nil without a Backend.
	control *control.Client
	// ledger is nil without a LedgerPath.
	ledger *os.File
	// id is in the name and the label of every workspace of the run.
	id               string
	scratchDirectory string
	nameCount        atomic.Int64
	// keepLast is the retention of the forks that the run creates.
	keepLast uint64
	// mounts holds each *mount that may exist as a key, and scratchKeys each store key that the run must delete.
	mounts, scratchKeys sync.Map
	// timelineOrigin is set once the arrivals have an origin.
	timelineOrigin atomic.Pointer[time.Time]
}

// Run executes scenario and removes what it created. The caller names the report's scenario and parameters.
// If only the removal fails, the report has a note.
// After another error the report, unless nil, holds what was measured.
func Run(ctx context.Context, config Config, scenario Scenario) (*measure.Report, error) {
	if config.Shard.Count > 1 && config.StartAt.IsZero() && config.StartLabel == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"--shard needs --start-at or --start-label, with the same value on every machine",
		)
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), minProcessorCount))
	r := &run{
		Config: config, id: strings.ToLower(rand.Text()[:10]),
		Report: &measure.Report{Shards: []measure.Shard{config.Shard}, Origin: time.Now(), Timeout: config.Timeout},
	}
	for _, socket := range config.Sockets {
		h, err := connectHost(ctx, socket, config.Timeout, config.HostControl != nil)
		if err != nil {
			return nil, err
		}
		defer h.Close()
		r.hosts = append(r.hosts, h)
	}
	if config.Backend != nil {
		var err error
		r.control, err = config.Backend.newControlClient()
		if err != nil {
			return nil, err
		}
		defer r.control.Close()
	}
	if config.LedgerPath != "" {
		var err error
		r.ledger, err = os.OpenFile(config.LedgerPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return nil, err
		}
		defer r.ledger.Close() //nolint:errcheck // Every write was checked.
	}
	directory, err := os.MkdirTemp(config.WorkDirectory, "tine-bench-")
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err == nil {
		// The daemon knows a mount by its resolved path.
		r.scratchDirectory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("create the scratch directory (see --work-dir): %w", err)
	}
	err = scenario.execute(ctx, r)
	if err != nil {
		r.AddNote("incomplete: the run ended early: " + err.Error())
	}
	if cleanupErr := r.cleanUp(context.WithoutCancel(ctx)); cleanupErr != nil {
		r.AddNote(fmt.Sprintf("the cleanup of the run with the label %s failed: %v", r.getSelector(), cleanupErr))
	}
	return r.Report, cmp.Or(err, ctx.Err())
}

func (r *run) cleanUp(ctx context.Context) error {
	r.announcePhase("cleaning up")
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	var err error
	if r.Keep {
		r.AddNote("workspaces were kept, with the label " + r.getSelector())
	} else {
		err = errors.Join(r.discardMounts(ctx), r.deleteWorkspaces(ctx))
	}
	return errors.Join(err, r.deleteScratchObjects(ctx), os.RemoveAll(r.scratchDirectory))
}

func (r *run) announcePhase(format string, arguments ...any) {
	if r.ReportPhase != nil {
		r.ReportPhase(fmt.Sprintf(format, arguments...))
	}
}

func (r *run) generateName() string { return fmt.Sprintf("bench-%s-%d", r.id, r.nameCount.Add(1)) }

func (r *run) generateScratchPath() string {
	return filepath.Join(r.scratchDirectory, r.generateName())
}

func (r *run) withTimeout(ctx context.Context, start time.Time) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, start.Add(r.Config.Timeout))
}

// recordCall runs operation under the run's timeout, records it in the named series and returns its error.
func (r *run) recordCall(ctx context.Context, name string, operation func(ctx context.Context) error) error {
	ctx, cancel := r.withTimeout(ctx, time.Now())
	defer cancel()
	return r.RecordCall(name, func() error { return operation(ctx) })
}

// runBounded calls process for each index below count, setupConcurrency at a time, until the first error.
func runBounded(ctx context.Context, count int, process func(ctx context.Context, index int) error) error {
	return runConcurrently(ctx, setupConcurrency, count, process)
}

func runConcurrently(
	ctx context.Context, concurrency, count int, process func(ctx context.Context, index int) error,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return process(groupContext, index) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func newWrongResultError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), measure.ErrWrongResult)
}
