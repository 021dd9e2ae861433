package cli

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// machineFlags may differ between the shards of a run, or do not affect its figures, so a report does not list them.
var machineFlags = []string{
	"json", "socket", "help", "dir", "hosts", "host-config", "server-metrics", "work-dir", "shard", "tree", "manifest",
	"fault", "keep", "samples", "plot", "series", "allow-errors", "git-jobs", "faulty-hosts", "clear-caches",
	"wipe-host", "start-host", "skip-needed-bytes", "skip-live-bytes", "ledger",
}

func newBenchCommand(a *application) *cobra.Command {
	command := newStormCommand(a)
	command.Use = "bench"
	command.Short = "Run the benchmarks against a cluster"
	command.Long = `Without a subcommand, runs the main job as "tine bench storm" does.

Every benchmark checks each result, counts a failed operation as at least --timeout in its percentiles, and removes
the workspaces and mounts that it created.`
	command.AddCommand(newStormCommand(a))
	command.AddCommand(newReadBenchmarks(a)...)
	command.AddCommand(newWriteBenchmarks(a)...)
	command.AddCommand(newFleetBenchmarks(a)...)
	command.AddCommand(newGitBenchmark(a), newStoreBenchmark(a), newGatewayBenchmark(a))
	command.AddCommand(newLayersBenchmark(a), newNeighboursBenchmark(a), newReadBackBenchmark(a))
	command.AddCommand(
		newBenchGenerateCommand(a), newBenchManifestCommand(a), newBenchRecordCommand(a), newBenchMergeCommand(a),
	)
	command.AddCommand(newBenchMonitorCommand(a), newBenchBreakdownCommand(a))
	return command
}

// scenarioCommand is a command that runs one benchmark.
type scenarioCommand struct {
	*cobra.Command
	flags   benchFlags
	config  bench.Config
	cluster benchCluster
	output  benchOutput
	// finishConfig, if set, runs once config has its cluster.
	finishConfig func() error
}

func newScenarioCommand(a *application, scenario bench.Scenario, name, short, example string) *scenarioCommand {
	c := &scenarioCommand{Command: &cobra.Command{Use: name, Short: short, Example: example, Args: cobra.NoArgs}}
	c.flags = benchFlags{c.Flags()}
	c.RunE = func(command *cobra.Command, _ []string) error {
		if err := c.completeConfig(a); err != nil {
			return err
		}
		report, err := bench.Run(command.Context(), c.config, scenario)
		if report == nil || err != nil && len(report.Summarize().Series) == 0 {
			return err
		}
		report.Scenario = name
		report.Parameters = map[string]string{}
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			text := flag.Value.String()
			if !slices.Contains([]string{"", "0", "0s", "false"}, text) && !slices.Contains(machineFlags, flag.Name) {
				report.Parameters[flag.Name] = text
			}
		})
		return c.output.writeReport(a, report, err)
	}
	c.cluster.addFlags(c.flags)
	c.output.addFlags(c.flags)
	c.flags.Uint64Var(
		&c.config.Seed, "seed", 0, "`number` that determines arrivals, working sets and edits (default: random)",
	)
	c.flags.addCount(
		&c.config.Tree.FileCount, "files", 0, 0,
		"size of the generated tree (default 50000, unless --tree or --manifest describes a real one)",
	)
	c.flags.Uint64Var(
		&c.config.Tree.Seed, "tree-seed", 0,
		"`number` that determines the generated tree (default: --seed, or 1 with --tree or --ref)",
	)
	c.flags.StringVar(
		&c.config.Tree.Directory, "tree", "",
		"`directory` with a real tree or, with --files, the output of tine bench generate",
	)
	c.flags.StringVar(
		&c.config.Tree.Manifest, "manifest", "", "`file` from tine bench manifest that describes a real tree",
	)
	c.flags.StringVar(&c.config.Tree.Ref, "ref", "", "`REF` of the tree, if it is imported already")
	c.flags.StringVar(
		&c.config.WorkDirectory, "work-dir", "", "`directory` for generated trees and baselines (default: TMPDIR)",
	)
	c.flags.BoolVar(&c.config.Keep, "keep", false, "leave the workspaces, and the mounts that last until the end")
	return c
}

// addTimelineFlags adds the flags of a benchmark with open-loop arrivals.
func (c *scenarioCommand) addTimelineFlags() {
	const shardUsage = "run part `I/N` of the arrivals; every machine gets the same other flags"
	c.flags.Func("shard", shardUsage, func(text string) (err error) {
		c.config.Shard, err = measure.ParseShard(text)
		return err
	})
	c.flags.Var((*startTime)(&c.config.StartAt), "start-at", "time of the first arrival, in Unix seconds or RFC 3339")
	c.flags.StringVar(
		&c.config.StartLabel, "start-label", "",
		"wait until the workspace of --ref has a label with this `key`, whose value is that time",
	)
	const faultUsage = "run a shell command at an offset from the first arrival: `OFFSET=COMMAND`; repeatable, in order"
	c.flags.Func("fault", faultUsage, func(text string) error {
		fault, err := bench.ParseFault(text)
		c.config.Faults = append(c.config.Faults, fault)
		return err
	})
}

func (c *scenarioCommand) completeConfig(a *application) error {
	config := &c.config
	if !c.flags.Changed("seed") {
		if config.Shard.Count > 1 {
			return errcode.InvalidArgument.Errorf("--shard needs --seed, with the same number on every machine")
		}
		config.Seed = 1 + rand.Uint64N(1e9)
	}
	isGenerated := config.Tree.Manifest == "" && (config.Tree.Directory == "" || config.Tree.FileCount > 0)
	if isGenerated && !c.flags.Changed("tree-seed") {
		config.Tree.Seed = config.Seed
		if config.Tree.Directory != "" || config.Tree.Ref != "" {
			config.Tree.Seed = 1
		}
	}
	config.Timeout = time.Duration(a.timeout)
	config.ReportPhase = func(description string) {
		a.printNotice("%s %s", time.Now().Format(time.TimeOnly), description)
	}
	if err := c.cluster.apply(a, config); err != nil || c.finishConfig == nil {
		return err
	}
	return c.finishConfig()
}
