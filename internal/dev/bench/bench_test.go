package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/cli"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

type testCluster struct{ *devclustertest.Cluster }

func startCluster(t *testing.T, options devcluster.Options) testCluster {
	options.CollectionInterval = 24 * time.Hour
	return testCluster{devclustertest.Start(t, options)}
}

func (c testCluster) getSocket(index int) string {
	return c.ListNodes(devcluster.RoleHost)[index].Socket
}

// runTine runs a command line, whose first part is split at spaces,
// and returns its exit status and its output as a summary.
func runTine(t *testing.T, commandLine string, arguments ...string) (status int, summary measure.Summary, text string) {
	var stdout, stderr bytes.Buffer
	status = cli.Run(append(strings.Fields(commandLine+" --json"), arguments...), &stdout, &stderr)
	text = stdout.String() + stderr.String()
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &summary), text)
	return status, summary, text
}

func mustRunTine(t *testing.T, commandLine string, arguments ...string) measure.Summary {
	status, summary, text := runTine(t, commandLine, arguments...)
	require.Zero(t, status, text)
	return summary
}

func (c testCluster) runBench(t *testing.T, commandLine string, arguments ...string) measure.Summary {
	return mustRunTine(t, "bench "+commandLine, append(arguments, "--seed", "1", "--dir", c.Directory())...)
}

// requireCounts checks that each named series has that many samples, none of them failed.
func requireCounts(t *testing.T, summary measure.Summary, expected map[string]int) {
	actual := map[string]int{}
	for name := range expected {
		actual[name] = summary.FindSeries(name).Count - summary.FindSeries(name).ErrorCount
	}
	require.Equal(t, expected, actual)
}

func (c testCluster) requireNoWorkspaces(t *testing.T) {
	for _, node := range c.ListNodes(devcluster.RoleHost) {
		daemon := client.New(client.Config{Socket: node.Socket})
		for _, isLocal := range []bool{false, true} {
			listing, err := daemon.ListWorkspaces(t.Context(), &tinev1.ListWorkspacesRequest{Local: isLocal})
			require.NoError(t, err)
			require.Empty(t, listing.GetWorkspaces())
		}
		daemon.Close()
	}
}

func TestGatewayScenarioMeasuresAndCleansUp(t *testing.T) {
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	var token bytes.Buffer
	arguments := []string{"token", "create", "--dir", cluster.Directory(), "--write", "bench-*"}
	require.Zero(t, cli.Run(arguments, &token, t.Output()))
	t.Setenv("TINE_ENDPOINT", cluster.ListNodes(devcluster.RoleGateway)[0].GetURL())
	t.Setenv("TINE_TOKEN", token.String())
	requireCounts(t, cluster.runBench(t, "gateway --files 100 --jobs 4 --duration 100ms --lifetime 1ms"),
		map[string]int{"gateway.fork": 4, "gateway.checkpoint_by_name": 4, "gateway.unmount": 4, "no_second_mount": 1})
	cluster.requireNoWorkspaces(t)
}

func TestEachScenarioMeasuresAndCleansUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{})
	const storm = " --jobs 4 --duration 100ms --working-set 50"
	for _, test := range []struct {
		commandLine    string
		counts         map[string]int
		positiveValues []string
	}{
		{"storm --git-jobs 1" + storm,
			map[string]int{
				"fork":                    4,
				"ready":                   4,
				"checkpoint":              4,
				"read_back":               4,
				"local.ready":             4,
				"git_clone.checkpoint":    1,
				"git_worktree.checkpoint": 1,
			},
			[]string{"store_write_requests", "needed_stored_bytes"}},
		{"fork --forks 3 --rate 100", map[string]int{"fork": 3, "first_read": 3, "unmount": 3}, nil},
		{
			"read",
			map[string]int{"cold.ready": 1, "warm.ready": 1, "local.ready": 1},
			[]string{"cold.needed_stored_bytes"},
		},
		{"crawl", map[string]int{"cold.crawl": 1, "warm.crawl": 1, "check": 1}, []string{"cold.peak_resident_bytes"}},
		{"build --repeats 1 --command ls>listing", map[string]int{"fork.build": 1, "local.build": 1}, nil},
		{"git --commits 2 --forks 1",
			map[string]int{"import": 1, "import_commit": 2, "first_status": 1, "checkpoint": 1, "child_status": 1},
			[]string{"checkpoint.max_uploaded_bytes", "child_status.max_examined_count"}},
		{"trunk --commits 2 --working-set 50", map[string]int{"commit": 2, "ready": 2}, []string{"fetched_bytes"}},
		{
			"aged --commits 3 --via import --clear-caches true" + storm,
			map[string]int{"commit": 3, "aged.ready": 4, "fresh.ready": 4},
			nil,
		},
		{"store --operation put --duration 100ms --concurrency 2", map[string]int{}, []string{"store_bytes"}},
		{"store --operation get", map[string]int{}, []string{"store_bytes"}},
		{"aged --commits 3 --via fork" + storm, map[string]int{"commit": 3, "aged.ready": 4, "fresh.ready": 4}, nil},
		{
			"aged --commits 3 --via checkpoint" + storm,
			map[string]int{"commit": 3, "aged.ready": 4, "fresh.ready": 4},
			nil,
		},
		{
			"mounts --mounts 4 --crawlers 2 --working-set 50",
			map[string]int{"ready": 4, "crawl": 2},
			[]string{"idle_resident_bytes"},
		},
		{
			"import --repeats 2",
			map[string]int{"import": 2, "unchanged_import": 1, "read_back": 1},
			[]string{"import.uploaded_bytes"},
		},
		{"checkpoint --mounts 3 --rate 20 --duration 500ms --probe-rate 4 --layer-files 50 --history 3 " +
			"--working-set 50",
			map[string]int{
				"checkpoint":              10,
				"bare.put_and_commit":     2,
				"unchanged.checkpoint":    2,
				"large_layer.checkpoint":  2,
				"long_history.checkpoint": 2,
				"read_back":               18,
			}, nil},
		{"checkpoint --mounts 1 --rate 20 --duration 600ms --probe-rate 0 --collect --keep-last 1 --working-set 50",
			map[string]int{"edit": 12, "read_back": 1}, []string{"store_bytes", "live_stored_bytes"}},
		{"checkpoint --mounts 3 --rate 20 --duration 200ms --probe-rate 0 --working-set 50" +
			" --burst 6 --burst-at 100ms --burst-duration 10ms", map[string]int{"burst.checkpoint": 6, "read_back": 10},
			nil},
		{"neighbours --neighbours 2 --neighbour-bytes 2MB --bytes 100kB --repeats 2",
			map[string]int{"idle.checkpoint": 2, "neighbour.checkpoint": 2, "read_back": 3}, nil},
		{"restore --rounds 3", map[string]int{"diff": 3, "adopt": 3, "roll_back": 3, "check": 6}, nil},
		{"stall --checkpoints 3", map[string]int{"writer_stall": 3, "control.writer_stall": 3, "read_back": 3}, nil},
		{"layers --mounts 3 --write-size 4MiB --allocation-size 16MiB --log-size 8MiB --new-files 50 " +
			"--edited-files 20 --repeats 1 --calls 3 --burst 4 --idle 100ms",
			map[string]int{
				"among_3.layer.discard":             3,
				"among_3.burst.write":               4,
				"among_3.fallocate":                 1,
				"among_3.touch.fork":                1,
				"among_3.busy_writer.stall":         3,
				"among_3.beside_discard.checkpoint": 3,
				"read_back":                         3,
			},
			[]string{"among_3.df_available_bytes"}},
		{
			"bulk --new-files 100 --bytes 1MB --repeats 1",
			map[string]int{"checkpoint": 1, "bare.upload": 1, "read_back": 1},
			[]string{"uploaded_bytes"},
		},
		{"fleet --simulated-hosts 4 --mounts 200 --rate 20,40 --duration 500ms --backlog 30 --backlog-at 100ms " +
			"--catalog-checkpoints 100 --upload",
			map[string]int{"publish_at_20": 10, "publish_at_40": 20, "backlog": 30, "read_back": 200},
			[]string{"server_peak_resident_bytes"}},
		{
			"gc --retained 20,60 --garbage 50",
			map[string]int{"small_cycle_among_60": 5, "large_cycle": 1, "read_back": 1},
			[]string{"freed_checkpoints_per_second"},
		},
	} {
		t.Run(strings.Fields(test.commandLine)[0], func(t *testing.T) {
			summary := cluster.runBench(t, test.commandLine+" --files 300")
			requireCounts(t, summary, test.counts)
			for _, name := range test.positiveValues {
				require.Positive(t, summary.Values[name], name)
			}
			cluster.requireNoWorkspaces(t)
		})
	}
}

func TestShardsOnARealTreeMerge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1})
	directory := t.TempDir()
	tree := filepath.Join(directory, "tree")
	manifest := filepath.Join(directory, "manifest")
	mustRunTine(t, "bench generate --files 500", tree)
	mustRunTine(t, "bench manifest", tree, manifest)
	mustRunTine(t, "import", tree, "main", "--socket", cluster.getSocket(0))

	startAt := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	statuses := make(chan int)
	samples := []string{filepath.Join(directory, "0.samples"), filepath.Join(directory, "1.samples")}
	for index := range 2 {
		const commandLine = "bench storm --ref main --jobs 12 --duration 200ms --working-set 50 --git-jobs 1 --seed 3"
		arguments := append(
			strings.Fields(commandLine), "--shard", fmt.Sprintf("%d/2", index), "--start-at", startAt,
			"--socket", cluster.getSocket(index), "--samples", samples[index], "--manifest", manifest,
		)
		if index == 0 {
			arguments = append(arguments, "--tree", tree)
		}
		go func() { statuses <- cli.Run(arguments, t.Output(), t.Output()) }()
	}
	require.Equal(t, []int{0, 0}, []int{<-statuses, <-statuses})
	plot := filepath.Join(directory, "plot.svg")
	summary := mustRunTine(t, "bench merge", "--plot", plot, samples[0], samples[1])
	requireCounts(t, summary, map[string]int{"ready": 12, "read_back": 12, "git_clone.checkpoint": 1})
	require.FileExists(t, plot)
}

func TestOtherContentIsAWrongResult(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, HostCount: 1})
	tree := filepath.Join(t.TempDir(), "tree")
	mustRunTine(t, "bench generate --files 100 --tree-seed 2", tree)
	status, summary, text := runTine(
		t, "bench fork --forks 2 --rate 100 --files 100 --tree-seed 3 --allow-errors --timeout 40s", "--tree", tree,
		"--dir", cluster.Directory(),
	)
	require.Equal(t, 1, status, text)
	require.Equal(t, "wrong_answer", summary.Failures[0].Class)
	require.GreaterOrEqual(t, summary.FindSeries("first_read").P50Milliseconds, 40_000.0)
	cluster.requireNoWorkspaces(t)
}

func TestFleetReplacesDepartedHosts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, HostCount: 1})
	summary := cluster.runBench(t,
		"fleet --files 10 --simulated-hosts 3 --mounts 60 --rate 20 --duration 500ms --churn 5 --upload")
	requireCounts(t, summary, map[string]int{
		"replace_host": 5, "joined.fork": 100, "publish_at_20": 10, "read_back": 60, "departed.read_back": 100,
		"departed.hosts": 1, "departed.unmount": 40,
	})
	require.EqualValues(t, 5, summary.Values["listed_departed_host_count"])
	require.EqualValues(t, 60, summary.Values["abandoned_mount_count"])
	cluster.requireNoWorkspaces(t)
}

func TestFleetRecoversFromAnOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, HostCount: 1, Grace: 3 * time.Second})
	executable := devclustertest.GetBinary()
	summary := cluster.runBench(
		t, "fleet --files 10 --simulated-hosts 3 --mounts 300 --rate 10 --duration 6s --allow-errors",
		"--fault", fmt.Sprintf("500ms='%s' dev kill server0 --dir '%s' && sleep 3", executable, cluster.Directory()),
		"--fault", fmt.Sprintf("4s='%s' dev start server0 --dir '%s'", executable, cluster.Directory()),
	)
	requireCounts(t, summary, map[string]int{"fault_command": 2, "read_back": 300})
	recoveries := summary.FindSeries("writable_again")
	require.GreaterOrEqual(t, recoveries.Count-recoveries.ErrorCount, 3)
}

func TestMixedLoadFollowsRealMountsThroughAnOutage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, Grace: 3 * time.Second})
	const formatFault = "%s='%s' dev %s server0 --dir '%s'"
	summary := cluster.runBench(
		t,
		"mixed --files 300 --working-set 50 --mounts 4 --rate 2 --duration 11s --jobs 3 --storm-at 1ms "+
			"--storm-duration 100ms --outage-at 4s --outage-duration 6s --backlog 2 --allow-errors",
		"--fault", fmt.Sprintf(formatFault, "4s", devclustertest.GetBinary(), "kill", cluster.Directory()),
		"--fault", fmt.Sprintf(formatFault, "10s", devclustertest.GetBinary(), "start", cluster.Directory()),
	)
	requireCounts(t, summary, map[string]int{"storm.ready": 3, "read_only": 4, "writable_again": 4, "backlog": 2})
	// A turn in the outage fails, which counts as the timeout, or waits for its end. On a slow disk every turn waits.
	outage := summary.FindSeries("outage.checkpoint")
	require.Equal(t, 14, outage.Count)
	require.GreaterOrEqual(t, outage.MaxMilliseconds, 3000.0)
	// Eight of the turns begin at least 3 s before the end of the outage.
	require.GreaterOrEqual(t, outage.P50Milliseconds, 1500.0)
	require.Zero(t, summary.FindSeries("read_back").ErrorCount)
}
