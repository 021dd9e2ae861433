// Package traffic drives one host daemon with the fault suite's workload, and records it. It reaches no verdict.
//
// The recorders of a cluster share a seed and nothing else: they find each other's workspaces by label.
// A recorder that is started again continues from its history file.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const (
	// callTimeout is shorter than many faults, so that those leave outcomes unknown.
	callTimeout = 3 * time.Second
	retryDelay  = 50 * time.Millisecond
	// serviceAgent is the Operation.Agent of imports, cold reads and probes.
	serviceAgent = -1
)

// Config configures Record.
type Config struct {
	Socket string
	// Directory holds the history file and the mount points. It must survive a power loss.
	Directory string
	Seed      uint64
	// Shard is unique among a cluster's recorders. Shard 0 imports the trees that all of them use.
	Shard      int
	AgentCount int
	// RestoresPaths limits half of the restores to chosen paths.
	RestoresPaths bool
	// Duration counts from the shard's first start.
	Duration time.Duration
	// DrainTimeout is how long the agents then have to resolve their calls, and to save and remove their mounts.
	DrainTimeout time.Duration
	// Disk is history.OldDisk or history.EmptyDisk if the host has returned on one since the last start.
	Disk string
	// OnStart is called once this start is durable in the history.
	OnStart func()
}

// GetHistoryPath returns where the recorder of shard writes in directory.
func GetHistoryPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("shard%d.jsonl", shard))
}

type recorder struct {
	Config
	client  *client.Client
	writer  *history.Writer
	catalog liveWorkspaces
}

// Record runs the workload until Config.Duration has passed or ctx ends, and then drains it.
func Record(ctx context.Context, config Config) (err error) {
	config.Directory, err = filepath.Abs(config.Directory)
	if err != nil {
		return err
	}
	r := &recorder{Config: config, client: client.New(client.Config{Socket: config.Socket, Timeout: callTimeout})}
	defer r.client.Close()
	if err := os.MkdirAll(r.getMountPath(""), 0o755); err != nil {
		return err
	}
	var earlier []*history.Operation
	r.writer, earlier, err = history.OpenWriter(GetHistoryPath(config.Directory, config.Shard), config.Shard)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.writer.Close()) }()
	start := &history.Operation{
		Kind:      history.Start,
		Agent:     serviceAgent,
		Seed:      config.Seed,
		Disk:      config.Disk,
		WallClock: time.Now().UnixNano(),
		Time:      r.writer.GetTime(),
	}
	if len(earlier) > 0 && (earlier[0].Seed != config.Seed || earlier[0].Shard != config.Shard) {
		return fmt.Errorf(
			"%s holds a history of seed %d, not %d: use another directory",
			config.Directory, earlier[0].Seed, config.Seed,
		)
	}
	if err := r.writer.Begin(start); err != nil {
		return err
	}
	config.OnStart()
	return r.runAgents(ctx, append(earlier, start))
}

func (r *recorder) runAgents(ctx context.Context, earlier []*history.Operation) error {
	start := earlier[len(earlier)-1]
	drainCtx, abort := context.WithCancelCause(context.WithoutCancel(ctx))
	defer abort(nil)
	group, drainCtx := errgroup.WithContext(drainCtx)
	loadCtx, stop := context.WithTimeout(ctx, r.Duration-getElapsedTime(earlier))
	defer stop()
	context.AfterFunc(drainCtx, stop)
	context.AfterFunc(loadCtx, func() {
		if sleep(drainCtx, r.DrainTimeout) {
			abort(fmt.Errorf("shard %d did not drain within %s", r.Shard, r.DrainTimeout))
		}
	})

	newRandom := func(agentIndex int) *rand.Rand {
		stream := uint64(r.Shard)<<40 | uint64(start.Time.StartIndex)<<16 | uint64(uint16(agentIndex))
		return rand.New(rand.NewPCG(r.Seed, stream))
	}
	var agents []*agent
	ownedMountIDs := map[string]bool{}
	for index := range r.AgentCount {
		a := &agent{recorder: r, index: index, random: newRandom(index)}
		a.replay(earlier)
		agents = append(agents, a)
		ownedMountIDs[a.getMountID()] = true
	}
	if err := r.discardUnownedMounts(drainCtx, ownedMountIDs); err != nil {
		return err
	}
	for _, a := range agents {
		group.Go(func() error { return a.run(drainCtx, loadCtx) })
	}
	if r.Shard == 0 {
		group.Go(func() error { return r.importTrees(loadCtx, earlier) })
	}
	group.Go(func() error { return r.runColdReads(drainCtx, loadCtx, newRandom(serviceAgent)) })
	group.Go(func() error { return r.runReinstalls(drainCtx, loadCtx, newRandom(r.AgentCount)) })
	group.Go(func() error { return r.runProbes(drainCtx, loadCtx) })
	group.Go(func() error { return r.runCollections(loadCtx) })
	return group.Wait()
}

// getElapsedTime adds up the time that operations span in each boot.
func getElapsedTime(operations []*history.Operation) (elapsed time.Duration) {
	for index := 1; index < len(operations); index++ {
		previous := operations[index-1].Time
		next := operations[index].Time
		if previous.Boot == next.Boot {
			elapsed += next.SinceBoot - previous.SinceBoot
		}
	}
	return elapsed
}

func (r *recorder) getMountPath(mountID string) string {
	return filepath.Join(r.Directory, fmt.Sprint("mounts", r.Shard), mountID)
}

// getName returns a workspace name or label that no run with another seed has.
func (r *recorder) getName(suffix string) string { return formatName(r.Seed, suffix) }

func formatName(seed uint64, suffix string) string { return fmt.Sprintf("fault%d-%s", seed, suffix) }

// GetBulkName returns the workspace that shard 0 imports last.
func GetBulkName(seed uint64) string { return formatName(seed, "bulk") }

// sleep reports whether ctx is still live after duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
