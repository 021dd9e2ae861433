package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
)

func newGatewayBenchmark(a *application) *cobra.Command {
	scenario := &bench.Gateway{}
	c := newScenarioCommand(a, scenario, "gateway", "A storm through the gateways in TINE_ENDPOINT, beside the sockets",
		`  tine bench gateway --dir /var/lib/tine-dev --jobs 2000 --direct-jobs 1000 --duration 40s
  tine bench gateway --dir /var/lib/tine-dev --jobs 5000 --duration 30s --fault '15s=tine dev kill gateway0'`)
	c.addTimelineFlags()
	c.flags.addCount(&scenario.JobCount, "jobs", 100, 1, "arrivals, over all shards")
	c.flags.addCount(&scenario.DirectJobCount, "direct-jobs", 0, 0, "about how many of them use a host's socket")
	c.flags.addDuration(&scenario.Duration, "duration", 10*time.Second, "time within which the jobs arrive")
	c.flags.addDuration(&scenario.Lifetime, "lifetime", time.Second, "time for which each job keeps its mount")
	return c.Command
}
