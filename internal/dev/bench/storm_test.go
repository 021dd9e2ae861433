package bench_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/cli"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestEachStartingState(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1, HostCount: 3})
	const storm = "storm --files 300 --git-jobs 0 --jobs 12 --duration 300ms --working-set 50 --state "

	wiped := cluster.runBench(t, storm+"wiped")
	requireCounts(t, wiped, map[string]int{"ready": 12, "first_job.ready": 2, "host_start": 3, "read_back": 12})
	require.Zero(t, wiped.Values["cached_bytes_at_start"])
	require.Positive(t, wiped.Values["store_read_bytes"])

	joining := cluster.runBench(t, storm+"joining")
	requireCounts(t, joining, map[string]int{"first_job.ready": 1, "joining_host.first_job.ready": 1, "host_start": 1})
	require.Equal(t, 12, joining.FindSeries("ready").Count+joining.FindSeries("joining_host.ready").Count)

	moving := cluster.runBench(t, storm+"moving --warm-up 600ms --commit-interval 100ms")
	requireCounts(t, moving, map[string]int{"ready": 12, "warm_up.ready": 24, "commit": 9, "read_back": 36})

	known := cluster.runBench(t, storm+"known --warm-up 600ms --commit-interval 100ms")
	requireCounts(t, known, map[string]int{"ready": 12, "warm_up.ready": 24, "host_start": 3, "host_warm": 2})
	cluster.requireNoWorkspaces(t)
}

func TestRecordedStormStartsAtALabel(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Options{ServerCount: 1})
	tree := filepath.Join(t.TempDir(), "tree")
	recordings := t.TempDir()
	mustRunTine(t, "bench generate --files 300", tree)
	require.NoError(t, os.WriteFile(filepath.Join(tree, "main.c"), []byte("#include \"main.h\"\n"), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(tree, "main.h"), []byte("int count;\n"), 0o644))
	for name, command := range map[string][]string{
		"search":  {"grep", "-r", "-c", "e", tree},
		"compile": {"gcc", "-fsyntax-only", filepath.Join(tree, "main.c")},
	} {
		arguments := append([]string{"bench", "record", tree, filepath.Join(recordings, name), "--"}, command...)
		var output strings.Builder
		require.Zero(t, cli.Run(arguments, &output, &output), output.String())
	}

	imported := make(chan int)
	go func() {
		status := cli.Run([]string{"import", tree, "main", "--socket", cluster.getSocket(0)}, t.Output(), t.Output())
		label := fmt.Sprintf("start=%d", time.Now().Add(5*time.Second).Unix())
		imported <- status + cli.Run(
			[]string{"set", "main", "--label", label, "--socket", cluster.getSocket(0)}, t.Output(), t.Output(),
		)
	}()
	summary := cluster.runBench(
		t, "storm --ref main --jobs 10 --duration 100ms --start-label start", "--recordings", recordings,
	)
	require.Zero(t, <-imported)
	requireCounts(t, summary, map[string]int{"ready": 10, "checkpoint": 10, "read_back": 10})
	require.Positive(t, summary.Values["needed_stored_bytes"])
}
