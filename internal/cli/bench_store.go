package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/node/config"
)

func newStoreBenchmark(a *application) *cobra.Command {
	scenario := &bench.Store{ObjectBytes: 47_000}
	command := newScenarioCommand(a, scenario, "store", "The object store's own throughput, with no limit on requests",
		`  tine bench store --operation put --concurrency 64
  tine bench store --operation get --ref main --concurrency 4`)
	flags := command.flags
	flags.StringVar(&scenario.Operation, "operation", "put",
		"`NAME`: get reads each pack of a workspace once, put writes")
	flags.addCount(&scenario.Concurrency, "concurrency", 16, 1, "requests in flight on each shard")
	flags.Var((*config.ByteSize)(&scenario.ObjectBytes), "bytes", "size of each PUT")
	flags.addDuration(&scenario.Duration, "duration", 10*time.Second, "length of the PUTs")
	command.addTimelineFlags()
	return command.Command
}
