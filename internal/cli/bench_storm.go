package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func addStormFlags(c *scenarioCommand, storm *bench.Storm) {
	c.flags.addCount(&storm.JobCount, "jobs", 100, 1, "arrivals, over all shards")
	c.flags.addDuration(&storm.Duration, "duration", 10*time.Second, "time within which the jobs arrive")
	c.flags.addWorkingSet(&storm.WorkingSet, 1000)
}

func addRecordingsFlag(c *scenarioCommand, storm *bench.Storm) {
	c.flags.StringVar(&storm.RecordingDirectory, "recordings", "",
		"`directory` of files from tine bench record, which the jobs replay in place of generated working sets")
}

func newStormCommand(a *application) *cobra.Command {
	storm := &bench.Storm{}
	c := newScenarioCommand(a, storm, "storm", "The main job under open-loop arrivals: fork, read, edit, checkpoint",
		`  tine bench storm --dir /var/lib/tine-dev --state wiped
  tine bench storm --ref main --files 2000000 --jobs 5000 --duration 30s --seed 7 \
    --shard 3/600 --start-at 1900000000 --samples 3.samples`)
	addStormFlags(c, storm)
	addRecordingsFlag(c, storm)
	c.addTimelineFlags()
	flags := c.flags
	flags.StringVar(
		&storm.State, "state", bench.StateFresh, "the starting `state`: fresh, wiped, known, joining or moving",
	)
	flags.addDuration(
		&storm.Moving.CommitInterval, "commit-interval", 2*time.Second, "time between the commits of a moving trunk",
	)
	flags.addDuration(
		&storm.Moving.WarmUp, "warm-up", 10*time.Second,
		"how long jobs fork a moving or known trunk before the storm",
	)
	flags.StringVar(
		&storm.Moving.WarmUpRecordingDirectory, "warm-up-recordings", "",
		"`directory` of other recordings, for those jobs",
	)
	flags.BoolVar(&storm.StayMounted, "stay-mounted", false, "keep every fork mounted until the end")
	flags.BoolVar(
		&storm.SkipsNeededBytes, "skip-needed-bytes", false, "do not trace the working sets in the store afterwards",
	)
	flags.addCount(&storm.FaultyHostCount, "faulty-hosts", 0, 0,
		"hosts, at the end of the list, whose jobs are reported apart because --fault stops them")
	flags.addCount(&storm.GitJobCount, "git-jobs", 3, 0, "jobs for each git baseline, if this machine has the tree")
	var commands bench.HostCommands
	flags.StringVar(
		&commands.WipeCommand, "wipe-host", "", "shell `command` that stops host number $1 and deletes its caches",
	)
	flags.StringVar(
		&commands.StartCommand, "start-host", "",
		"shell `command` that starts host number $1 and returns when it can mount",
	)
	c.finishConfig = func() (err error) {
		if storm.ControlsHosts() {
			c.config.HostControl, err = newHostControl(commands, c.cluster.directory, c.config.Sockets)
		}
		return err
	}
	return c.Command
}

func newHostControl(commands bench.HostCommands, clusterDirectory string, sockets []string) (bench.HostControl, error) {
	if commands.WipeCommand != "" && commands.StartCommand != "" {
		return commands, nil
	}
	if commands != (bench.HostCommands{}) || clusterDirectory == "" {
		return nil, errcode.InvalidArgument.Errorf(
			"this --state stops and starts hosts: give both --wipe-host and --start-host, or --dir",
		)
	}
	cluster, err := devcluster.Open(clusterDirectory)
	if err != nil {
		return nil, err
	}
	control := localHostControl{cluster: cluster}
	nodes := cluster.ListNodes(devcluster.RoleHost)
	for _, socket := range sockets {
		index := slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Socket == socket })
		if index < 0 {
			return nil, errcode.InvalidArgument.Errorf(
				"socket %q is not that of a host in %s", socket, clusterDirectory,
			)
		}
		control.nodes = append(control.nodes, nodes[index])
	}
	return control, nil
}

// localHostControl stops and starts the hosts of a cluster from `tine dev up`.
type localHostControl struct {
	cluster *devcluster.Cluster
	nodes   []devcluster.Node
}

func (c localHostControl) Wipe(ctx context.Context, index int) error {
	return c.cluster.WipeCache(ctx, c.nodes[index].Name)
}

func (c localHostControl) Start(ctx context.Context, index int) error {
	return c.cluster.Start(ctx, c.nodes[index].Name)
}
