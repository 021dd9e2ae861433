package devcluster_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// forkJob imports a tree as "main", and returns the path on host0 of its fork "job".
func forkJob(t *testing.T, cluster *devclustertest.Cluster) string {
	source := filepath.Join(cluster.ScratchDirectory, "source")
	require.NoError(t, os.CopyFS(source, os.DirFS("devclustertest")))
	_, err := cluster.NewClient(0).Import(t.Context(), &tinev1.ImportRequest{Name: "main", Path: source})
	require.NoError(t, err)
	forked, err := cluster.NewClient(0).Fork(t.Context(), &tinev1.ForkRequest{
		Ref:  "main",
		Name: "job",
		Path: filepath.Join(cluster.ScratchDirectory, "job"),
	})
	require.NoError(t, err)
	return forked.GetMount().GetPath()
}

func getPIDs(t *testing.T, cluster *devclustertest.Cluster) map[string]int {
	nodes, err := cluster.GetStatus()
	require.NoError(t, err)
	pids := map[string]int{}
	for _, node := range nodes {
		if node.PID != nil && *node.PID != 0 {
			pids[node.Name] = *node.PID
		}
	}
	return pids
}

// findLeftovers returns the mounts, loop devices and processes that name the directory.
func findLeftovers(directory string) (leftovers []string) {
	loopFiles, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	commandLines, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range append(append(loopFiles, commandLines...), "/proc/self/mountinfo") {
		content, _ := os.ReadFile(path)
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, directory+"/") {
				leftovers = append(leftovers, path+": "+line)
			}
		}
	}
	return leftovers
}

func TestDownLeavesOnlyDataAndUpRestoresMounts(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			t.Parallel()
			cluster := devclustertest.Start(t, devcluster.Options{HostCount: 1})
			ctx := newContext(t)
			unsavedPath := filepath.Join(forkJob(t, cluster), "unsaved")
			require.NoError(t, os.WriteFile(unsavedPath, []byte("kept"), 0o644))
			_, err := cluster.NewClient(0).MountWorkspace(ctx, &tinev1.MountWorkspaceRequest{
				Ref: "main", ReadOnly: true, Path: filepath.Join(cluster.ScratchDirectory, "read only"),
			})
			require.NoError(t, err)
			require.NotEmpty(t, findLeftovers(cluster.ScratchDirectory))
			if isKilled {
				require.NoError(t, cluster.Kill(ctx, "host0"))
				require.NoError(t, cluster.Pause(ctx, "server1"))
			}

			require.NoError(t, cluster.Down(ctx))
			require.Empty(t, getPIDs(t, cluster))
			require.Empty(t, findLeftovers(cluster.ScratchDirectory))

			restarted, err := devcluster.Up(ctx, cluster.Directory(), devcluster.Options{HostCount: 2})
			require.NoError(t, err)
			require.Len(t, restarted.ListNodes(devcluster.RoleHost), 2)
			content, err := os.ReadFile(unsavedPath)
			require.NoError(t, err)
			require.Equal(t, "kept", string(content))
		})
	}
}

func TestNodesStartOnEmptiedDisks(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{HostCount: 1, Store: devcluster.StoreGarage})
	ctx := newContext(t)
	forkJob(t, cluster)
	before, err := cluster.NewClient(0).GetHostStatus(ctx, nil)
	require.NoError(t, err)
	for _, role := range []string{devcluster.RoleServer, devcluster.RoleStore, devcluster.RoleHost} {
		node := cluster.ListNodes(role)[0]
		require.NoError(t, cluster.Kill(ctx, node.Name))
		require.NotContains(t, getPIDs(t, cluster), node.Name)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, cluster.Start(ctx, node.Name))
	}
	require.NoError(t, cluster.WaitUntilReady(ctx))
	after, err := cluster.NewClient(0).GetHostStatus(ctx, nil)
	require.NoError(t, err)
	require.NotEqual(t, before.GetHostId(), after.GetHostId())
	mounted, err := cluster.NewClient(0).MountWorkspace(ctx, &tinev1.MountWorkspaceRequest{Ref: "job", Force: true})
	require.NoError(t, err)
	require.NoError(t, exec.Command("diff", "-r", "devclustertest", mounted.GetMount().GetPath()).Run())
}

func TestHostPIDFollowsWorker(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{ServerCount: 1, HostCount: 1})
	ctx := newContext(t)
	first := getPIDs(t, cluster)["host0"]
	require.NoError(t, cluster.Pause(ctx, "host0"))
	_, err := client.New(client.Config{
		Socket:  cluster.ListNodes(devcluster.RoleHost)[0].Socket,
		Timeout: 100 * time.Millisecond,
	}).GetHostStatus(ctx, nil)
	require.ErrorIs(t, err, client.Unavailable)
	require.NoError(t, cluster.Resume("host0"))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	require.Equal(t, first, getPIDs(t, cluster)["host0"])

	require.NoError(t, syscall.Kill(first, syscall.SIGKILL))
	require.Eventually(t, func() bool {
		status, err := cluster.NewClient(0).GetHostStatus(ctx, nil)
		return err == nil && int(status.GetWorkerPid()) != first &&
			int(status.GetWorkerPid()) == getPIDs(t, cluster)["host0"]
	}, waitTimeout, 10*time.Millisecond)
}

func TestFailedUpReportsLogAndStopsNodes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := devcluster.Up(newContext(t), directory, devcluster.Options{
		Binary:        devclustertest.GetBinary(),
		HostArguments: []string{"--bogus"},
	})
	require.ErrorContains(t, err, "unknown flag: --bogus")
	require.Empty(t, findLeftovers(directory))
	_, err = devcluster.Up(newContext(t), directory, devcluster.Options{ServerCount: 5})
	require.ErrorIs(t, err, errcode.InvalidArgument)
}
