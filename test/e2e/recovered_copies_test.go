package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// startWithStagedJob stops the store, and gives the workspace job, which second has mounted at jobPath, a staged head.
func startWithStagedJob(t *testing.T) (first, second host, jobPath string) {
	first, second = startHosts(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	first.importScript("main", "echo base > base")
	jobPath = second.runTine("fork", "main", "--name", "job").Path
	first.applyToRole(devcluster.RoleStore, first.cluster.Kill)
	second.runScript(jobPath, "seq 20000 > result")
	require.True(t, second.runTine("checkpoint", "job").Staged)
	return first, second, jobPath
}

// blockCopies deletes the copies of staged packs, and fails each further one until unblock is called.
func (h host) blockCopies() (unblock func()) {
	path := filepath.Join(h.node.DataDirectory, "staged-packs")
	require.NoError(h, os.RemoveAll(path))
	require.NoError(h, os.Symlink("missing/directory", path))
	return func() { require.NoError(h, os.Remove(path)) }
}

func TestHostThatCannotCopyStagedPacksFencesNobodyAndGainsNoWriteAccess(t *testing.T) {
	t.Parallel()
	first, second, jobPath := startWithStagedJob(t)
	unblock := first.blockCopies()
	first.requireError("unavailable", "not yet in the object store", "mount", "job", "--force", "--timeout", "5s")
	second.runScript(jobPath, "echo holder > later")
	second.runTine("checkpoint", "job")
	unblock()

	path := first.runTine("mount", "job", "--force").Path
	first.runTine("fork", "main", "--name", "complete")
	first.killForReboot()
	unblock = first.blockCopies()
	require.NoError(t, first.startDaemon())
	first.waitForState("complete", "writable") // One reply confirms the leases of both mounts.
	require.Equal(t, "read_only", first.runTine("status", "job").State)
	unblock()
	first.waitForState("job", "writable")
	first.runScript(path, "seq 20000 | cmp result && echo holder | cmp later")
}

func TestForkWhoseConnectionBreaksDuringItsCopiesCanBeRepeated(t *testing.T) {
	t.Parallel()
	first, _, _ := startWithStagedJob(t)
	unblock := first.blockCopies()
	fork := []string{"fork", "job", "--name", "child", "--request-id", "repeated"}
	step := first.pauseAt("mount-after-lease")
	caller := first.newCommand("", append([]string{devclustertest.GetBinary()}, fork...)...)
	require.NoError(t, caller.Start())
	step.waitUntilReached()
	require.NoError(t, caller.Process.Kill())
	require.Error(t, caller.Wait())
	step.resume()
	first.waitUntil("the end of the first try", func() bool {
		return first.runScript(first.node.DataDirectory, "ls mounts") == ""
	})
	unblock()
	first.runScript(first.runTine(fork...).Path, "seq 20000 | cmp result")
}

func TestRecoveredMountOfAStagedHeadReadsWithoutTheServers(t *testing.T) {
	t.Parallel()
	// Each function kills the daemon of h, and returns the path of a mount that has the files of the workspace job.
	crashes := map[string]func(h host) string{
		"before the copies": func(h host) string {
			path := h.newDirectory()
			h.killDuring("mount-after-lease", "fork", "job", path, "--name", "child")
			return path
		},
		"after the fork": func(h host) string {
			defer h.killForReboot()
			return h.runTine("fork", "job", "--name", "child").Path
		},
		"after a restore": func(h host) string {
			defer h.killForReboot()
			path := h.runTine("fork", "main", "--name", "child").Path
			h.runTine("restore", "child", "job")
			return path
		},
	}
	for name, crash := range crashes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, second, _ := startWithStagedJob(t)
			cluster := first.cluster
			require.NoError(t, cluster.Kill(t.Context(), second.node.Name))

			path := crash(first)
			copyDirectory := filepath.Join(first.node.DataDirectory, "staged-packs")
			require.NoError(t, os.RemoveAll(copyDirectory)) // A power loss can do this to unsynced files.
			require.NoError(t, first.startDaemon())
			first.waitUntil("a copy of the staged pack", func() bool {
				entries, _ := os.ReadDir(copyDirectory) // The directory is created with the first copy.
				if len(entries) == 0 {
					return false
				}
				info, err := entries[0].Info()
				return err == nil && info.Size() > 0
			})
			first.waitForNames([]string{"child"}, "--local")

			first.applyToRole(devcluster.RoleServer, cluster.Kill)
			require.NoError(t, cluster.WipeCache(t.Context(), first.node.Name))
			require.NoError(t, first.startDaemon())
			first.runScript(path, "seq 20000 | cmp result")
		})
	}
}
