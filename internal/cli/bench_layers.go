package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/node/config"
)

func newLayersBenchmark(a *application) *cobra.Command {
	layers := &bench.Layers{WriteBytes: 1 << 30, AllocationBytes: 4 << 30, LogBytes: 4 << 30}
	c := newScenarioCommand(a, layers, "layers", "A job's own writes beside a plain directory, and the cost of mounts",
		"  tine bench layers --files 5000 --timeout 5m")
	c.flags.addCountList(&layers.MountCounts, "mounts", []int{67, 500},
		"idle mounts among which to measure, in rising order")
	c.flags.StringVar(&layers.PlainDirectory, "plain-dir", "",
		"`directory` on a journaled ext4 filesystem, for the baseline (default: an image in --work-dir)")
	c.flags.Var((*config.ByteSize)(&layers.WriteBytes), "write-size", "size of the large write")
	c.flags.Var((*config.ByteSize)(&layers.AllocationBytes), "allocation-size", "size of the fallocate call")
	c.flags.Var((*config.ByteSize)(&layers.LogBytes), "log-size", "size of the open log")
	c.flags.addCount(&layers.NewFileCount, "new-files", 20_000, 1, "small files to create")
	c.flags.addCount(&layers.EditedFileCount, "edited-files", 2000, 1,
		"files of the snapshot for touch, chmod and cp -al")
	c.flags.addCount(&layers.RepeatCount, "repeats", 3, 1, "runs of each workload")
	c.flags.addCount(&layers.SampleCount, "calls", 200, 1, "forks, fsync calls and checkpoints in each series")
	c.flags.addCount(&layers.BurstCount, "burst", 300, 1, "forks that arrive at once and write")
	c.flags.addDuration(&layers.IdleDuration, "idle", 10*time.Second,
		"time over which the idle mounts' CPU is measured")
	return c.Command
}
