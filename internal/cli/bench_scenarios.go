package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
	"github.com/nuvola-labs/tine/internal/node/config"
)

const viaUsage = "how the trunk gets each commit: `git` import, directory import, checkpoint of one mount, " +
	"or a nested fork"

func newReadBenchmarks(a *application) []*cobra.Command {
	fork := &bench.Fork{}
	read := &bench.Read{}
	crawl := &bench.Crawl{}
	build := &bench.Build{}
	trunk := &bench.Trunk{}
	aged := &bench.Aged{}
	mounts := &bench.Mounts{}

	forkCommand := newScenarioCommand(
		a, fork, "fork", "Fork and mount on an idle cluster", "  tine bench fork --files 2000000",
	)
	forkCommand.flags.addCount(&fork.Count, "forks", 200, 1, "arrivals")
	forkCommand.flags.addNumber(&fork.Rate, "rate", 10, 0.01, "arrivals per second")
	forkCommand.addTimelineFlags()

	readCommand := newScenarioCommand(
		a, read, "read", "One large serial working set: cold, warm and local", "  tine bench read --working-set 50000",
	)
	readCommand.flags.addWorkingSet(&read.WorkingSet, 50_000)

	crawlCommand := newScenarioCommand(
		a, crawl, "crawl", "rg over the whole tree: cold, warm and local",
		"  tine bench crawl --files 2000000 --timeout 20m",
	)
	crawlCommand.flags.StringVar(
		&crawl.Pattern, "pattern", "[Ee]rror", "regular `expression`, which must match somewhere",
	)

	buildCommand := newScenarioCommand(a, build, "build", "A command in warm forks against local copies",
		`  tine bench build --tree ./repository --command 'make -j test' --timeout 20m`)
	buildCommand.flags.StringVar(&build.Command, "command", "", "shell `command` to run at the root of the tree")
	cobra.CheckErr(buildCommand.MarkFlagRequired("command"))
	buildCommand.flags.addCount(&build.RepeatCount, "repeats", 3, 1, "timed runs on each side, after one that warms up")

	trunkCommand := newScenarioCommand(
		a, trunk, "trunk", "What a warm host fetches for each next trunk commit", "  tine bench trunk --commits 100",
	)
	trunkCommand.flags.addCount(&trunk.CommitCount, "commits", 50, 1, "commits to import and fork")
	trunkCommand.flags.StringVar(&trunk.Via, "via", bench.ViaGit, viaUsage)
	trunkCommand.flags.addWorkingSet(&trunk.WorkingSet, 1000)

	agedCommand := newScenarioCommand(
		a, aged, "aged", "The storm after many commits or nested forks, against a fresh import",
		"  tine bench aged --commits 10000\n  tine bench aged --commits 1000 --via fork",
	)
	agedCommand.flags.addCount(&aged.CommitCount, "commits", 10_000, 1, "commits before the storm")
	agedCommand.flags.StringVar(&aged.Via, "via", bench.ViaGit, viaUsage)
	agedCommand.flags.StringVar(
		&aged.ClearCachesCommand, "clear-caches", "",
		"shell `command` that restarts the hosts with empty caches, before each storm",
	)
	addStormFlags(agedCommand, &aged.Storm)

	mountsCommand := newScenarioCommand(
		a, mounts, "mounts", "The daemon's memory with many mounts on one host", "  tine bench mounts --mounts 500",
	)
	mountsCommand.flags.addCount(&mounts.Count, "mounts", 500, 1, "forks, each of which reads its working set")
	mountsCommand.flags.addCount(&mounts.CrawlerCount, "crawlers", 8, 0, "forks that then read the whole tree")
	mountsCommand.flags.addWorkingSet(&mounts.WorkingSet, 1000)

	return []*cobra.Command{
		forkCommand.Command, readCommand.Command, crawlCommand.Command, buildCommand.Command, trunkCommand.Command,
		agedCommand.Command, mountsCommand.Command,
	}
}

func newWriteBenchmarks(a *application) []*cobra.Command {
	imports := &bench.Import{}
	checkpoint := &bench.Checkpoint{}
	stall := &bench.Stall{}
	bulk := &bench.Bulk{ByteCount: 300e6}

	importCommand := newScenarioCommand(
		a, imports, "import", "Import time and the daemon's memory", "  tine bench import --files 2000000 --repeats 1",
	)
	importCommand.flags.addCount(&imports.RepeatCount, "repeats", 3, 1, "imports, each into a new workspace")

	checkpointCommand := newScenarioCommand(a, checkpoint, "checkpoint",
		"Small checkpoints under steady load on real mounts, against a bare PUT and commit",
		`  tine bench checkpoint --mounts 200 --rate 250 --layer-files 200000 --history 1000
  tine bench checkpoint --duration 2m --collect --keep-last 3 --plot timeline.svg`)
	flags := checkpointCommand.flags
	flags.addCount(&checkpoint.MountCount, "mounts", 50, 1, "mounts, over all shards")
	flags.addNumber(&checkpoint.Rate, "rate", 50, 0.01, "checkpoints per second, over all shards")
	flags.addDuration(&checkpoint.Duration, "duration", 30*time.Second, "length of the load")
	flags.addWorkingSet(&checkpoint.WorkingSet, 1000)
	flags.addNumber(
		&checkpoint.ProbeRate, "probe-rate", 10, 0, "operations per second for the floor and for each special mount",
	)
	flags.addCount(
		&checkpoint.LayerFileCount, "layer-files", 0, 0, "also probe a mount with this many saved files in its layer",
	)
	flags.addCount(&checkpoint.HistoryLength, "history", 0, 0, "also probe a mount that has made this many checkpoints")
	flags.addCount(&checkpoint.CommitPercent, "commit-percent", 0, 0,
		"turns in 100 that also make a git commit; --ref must be an import from git")
	flags.BoolVar(&checkpoint.Collect, "collect", false, "collect garbage without pause during half of the run")
	flags.BoolVar(&checkpoint.SkipsLiveBytes, "skip-live-bytes", false,
		"do not trace the live data after --collect, which takes a GET for every directory")
	flags.Uint64Var(&checkpoint.KeepLast, "keep-last", 0, keepLastUsage)
	flags.addCount(
		&checkpoint.Burst.Count, "burst", 0, 0, "further checkpoints, over all shards, to overload the store",
	)
	flags.addDuration(&checkpoint.Burst.Offset, "burst-at", 5*time.Second, "when the burst begins")
	flags.addDuration(&checkpoint.Burst.Duration, "burst-duration", 3*time.Second, "time within which it arrives")
	checkpointCommand.addTimelineFlags()
	checkpointCommand.addLedgerFlag()

	stallCommand := newScenarioCommand(
		a, stall, "stall", "How long a checkpoint delays a busy writer", "  tine bench stall",
	)
	stallCommand.flags.addCount(&stall.CheckpointCount, "checkpoints", 200, 1, "checkpoints under the writer")
	stallCommand.flags.addDuration(
		&stall.WriteInterval, "write-interval", 200*time.Microsecond, "the writer's pause between appends",
	)

	bulkCommand := newScenarioCommand(
		a, bulk, "bulk", "Creating and checkpointing many new files",
		"  tine bench bulk --new-files 20000 --bytes 300MB",
	)
	bulkCommand.flags.addCount(&bulk.FileCount, "new-files", 20_000, 1, "files to create in each fork")
	bulkCommand.flags.Var((*config.ByteSize)(&bulk.ByteCount), "bytes", "their total size")
	bulkCommand.flags.addCount(&bulk.RepeatCount, "repeats", 3, 1, "forks")
	bulkCommand.flags.BoolVar(
		&bulk.SameFiles, "same-files", false, "create the same files in every fork, to show deduplication",
	)

	restore := &bench.Restore{}
	restoreCommand := newScenarioCommand(
		a, restore, "restore", "Diff and restore of a few edited files",
		"  tine bench restore --files 2000000 --timeout 20m",
	)
	restoreCommand.flags.addCount(&restore.RoundCount, "rounds", 100, 1, "attempts to compare, adopt and roll back")

	return []*cobra.Command{
		restoreCommand.Command,
		importCommand.Command,
		checkpointCommand.Command,
		stallCommand.Command,
		bulkCommand.Command,
	}
}

func newNeighboursBenchmark(a *application) *cobra.Command {
	s := &bench.Neighbours{NeighbourBytes: 1e9, ByteCount: 6 << 20}
	c := newScenarioCommand(a, s, "neighbours", "A small checkpoint while other forks of its host upload large ones",
		"  tine bench neighbours --files 1000 --timeout 10m")
	c.flags.addCount(&s.NeighbourCount, "neighbours", 8, 1, "forks that upload at once")
	c.flags.Var((*config.ByteSize)(&s.NeighbourBytes), "neighbour-bytes", "size of the checkpoint of each")
	c.flags.Var((*config.ByteSize)(&s.ByteCount), "bytes", "size of the measured checkpoint")
	c.flags.addCount(&s.IdleCount, "repeats", 9, 1, "checkpoints before the neighbours start")
	return c.Command
}

func newFleetBenchmarks(a *application) []*cobra.Command {
	fleet := &bench.Fleet{}
	collection := &bench.Collection{}

	fleetCommand := newScenarioCommand(a, fleet, "fleet",
		"The control service under simulated hosts: load, saturation, outage and backlog",
		`  tine bench fleet --files 1000 --rate 2500,10000,40000 --allow-errors
  tine bench fleet --files 1000 --backlog 20000 --backlog-at 10s`)
	flags := fleetCommand.flags
	flags.addCount(&fleet.HostCount, "simulated-hosts", 1000, 1, "hosts, over all shards")
	flags.addCount(&fleet.MountCount, "mounts", 100_000, 1, "mounts, over all shards")
	flags.addCountList(
		&fleet.Rates, "rate", []int{2500}, "checkpoints per second, over all shards; each rate lasts for --duration",
	)
	flags.addDuration(&fleet.Duration, "duration", 30*time.Second, "length of each rate's step")
	flags.addCount(&fleet.CatalogCheckpointCount, "catalog-checkpoints", 0, 0, "checkpoints to make first")
	flags.addCount(&fleet.BacklogCount, "backlog", 0, 0, "further checkpoints that arrive at once")
	flags.addDuration(&fleet.BacklogOffset, "backlog-at", 10*time.Second, "when the backlog arrives")
	flags.addCount(&fleet.ChurnCount, "churn", 0, 0, "hosts that leave for good and are replaced, over all shards")
	flags.BoolVar(&fleet.Upload, "upload", false, "PUT or stage a pack before each publication")
	flags.addCount(&fleet.PackSize, "pack-bytes", simulated.PackSize, 1, "bytes in each pack of --upload")
	flags.StringSliceVar(
		&fleetCommand.cluster.serverMetricsURLs, "server-metrics", nil,
		"`URL,...` of the servers' metrics, to report their memory (default: those of --dir)",
	)
	fleetCommand.addTimelineFlags()

	collectionCommand := newScenarioCommand(
		a, collection, "gc", "The garbage collector's throughput, and a small cycle as the catalog grows",
		"  tine bench gc --files 1000 --retained 10000,1000000",
	)
	collectionCommand.flags.addCountList(
		&collection.RetainedCounts, "retained", []int{10_000, 1_000_000},
		"retained checkpoints among which to time a small cycle",
	)
	collectionCommand.flags.addCount(
		&collection.GarbageCount, "garbage", 20_000, 1, "checkpoints that the large cycle frees",
	)

	return []*cobra.Command{fleetCommand.Command, collectionCommand.Command, newMixedCommand(a)}
}

func newMixedCommand(a *application) *cobra.Command {
	mixed := &bench.Mixed{}
	c := newScenarioCommand(a, mixed, "mixed", "Real mounts that checkpoint, through a fork storm and then an outage",
		`  tine bench mixed --duration 60s --outage-at 30s --outage-duration 15s --backlog 25 --allow-errors \
    --fault '30s=for n in 0 1 2; do tine dev pause server$n; done' `+
			`--fault '45s=for n in 0 1 2; do tine dev resume server$n; done'`)
	c.flags.addCount(&mixed.MountCount, "mounts", 50, 1, "long-lived mounts, over all shards")
	c.flags.addNumber(&mixed.Rate, "rate", 50, 0.01, "their checkpoints per second, over all shards")
	c.flags.addDuration(&mixed.Duration, "duration", 30*time.Second, "length of that load")
	c.flags.Uint64Var(&mixed.KeepLast, "keep-last", 0, keepLastUsage)
	c.flags.addWorkingSet(&mixed.Storm.WorkingSet, 1000)
	addRecordingsFlag(c, &mixed.Storm)
	c.flags.addCount(&mixed.Storm.JobCount, "jobs", 100, 1, "arrivals of the storm, over all shards")
	c.flags.addDuration(&mixed.StormOffset, "storm-at", 10*time.Second, "when the storm begins")
	c.flags.addDuration(&mixed.Storm.Duration, "storm-duration", 10*time.Second, "time within which its jobs arrive")
	c.flags.StringVar(
		&mixed.StormRef, "storm-ref", "",
		"`REF` of a second import of the tree, on which the storm is cold (default: that of the mounts)",
	)
	c.flags.DurationVar(&mixed.Outage.Offset, "outage-at", 0, "when you, or --fault, stop the control service")
	c.flags.DurationVar(
		&mixed.Outage.Duration, "outage-duration", 0,
		"for how long, which must exceed the grace window; 0 for no outage",
	)
	c.flags.addCount(
		&mixed.Outage.BacklogCount, "backlog", 0, 0,
		"mounts, over all shards, that checkpoint as soon as they are writable again",
	)
	c.addLedgerFlag()
	c.addTimelineFlags()
	return c.Command
}
