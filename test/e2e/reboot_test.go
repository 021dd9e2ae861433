package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// killForReboot kills the daemon, and gives its data directory a new inode. The next daemon then has another instance
// id, as on a new boot.
func (h host) killForReboot() {
	h.Helper()
	require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
	require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
	h.runScript(h.node.Directory, `mv data old; mkdir -m 700 data
		find old -mindepth 1 -maxdepth 1 -exec mv -t data {} +; rmdir old`)
}

// requireNoPins waits for the host's first reconciliation.
func (h host) requireNoPins() {
	h.Helper()
	h.waitForHealth(h.node, "200", "")
	require.NotContains(h, h.runScript("", "tine cluster status"), "replaced-")
	h.runScript("", "tine delete --selector kind=job")
	h.waitForNames([]string{"main"})
}

// killDuring runs tine with arguments, and at the failpoint stepName kills it and calls killForReboot.
func (h host) killDuring(stepName string, arguments ...string) {
	h.Helper()
	step := h.pauseAt(stepName)
	command := h.newCommand("", append([]string{devclustertest.GetBinary()}, arguments...)...)
	require.NoError(h, command.Start())
	step.waitUntilReached()
	require.NoError(h, command.Process.Kill())
	require.Error(h, command.Wait())
	h.killForReboot()
	step.resume()
}

func (h host) waitForNoRecords() {
	h.Helper()
	h.waitUntil("the deletion of the records", func() bool {
		return h.runScript(h.node.DataDirectory, "ls mounts") == ""
	})
}

func TestRebootFinishesAForkInFlightExactlyIfItHasItsLease(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	fork := []string{"fork", "main", "--name", "job", "--label", "kind=job", "--exclude", "*.tmp"}
	h.killDuring("mount-before-lease", fork...)
	require.NoError(t, h.startDaemon())
	h.waitForNoRecords()
	h.waitForNames([]string{"main"})

	h.killDuring("mount-after-lease", fork...)
	require.NoError(t, h.startDaemon())
	h.waitForNames([]string{"job"}, "--local")
	h.runScript(h.runTine("status", "job").Path, "test -e file; touch saved excluded.tmp")
	h.runTine("unmount", "job", "--checkpoint", "--discard-excluded")
	require.Equal(t, []change{{"saved", "added"}}, h.runTine("diff", "job").Changes)
	h.requireNoPins()
}

func TestForkInFlightThatARebootCannotFinishIsListedUntilItIsDiscarded(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.newDirectory()
	h.killDuring("mount-after-lease", "fork", "main", path, "--label", "kind=job")
	h.runScript(path, "touch obstacle")
	require.NoError(t, h.startDaemon())
	h.waitUntil("the failure", func() bool { return h.tryTine("status", path).Error.Code == "failed_precondition" })
	require.Equal(t, "unrecovered", h.runTine("list", "--local").Workspaces[0].State)
	h.runTine("discard", path)
	require.FileExists(t, path+"/obstacle")
	h.requireNoPins()
}

func TestRebootReleasesAMountThatWasDiscardedInAnOutage(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job", "--label", "kind=job")
	h.applyToRole(devcluster.RoleServer, h.cluster.Kill)
	h.waitForHealth(h.node, "503", "")
	h.runTine("discard", "job")
	h.killForReboot()
	h.applyToRole(devcluster.RoleServer, h.cluster.Start)
	require.NoError(t, h.startDaemon())
	h.requireNoPins()
	h.waitForNoRecords()
}

func TestCatalogRestoreReleasesAMountThatEndedBeforeAReboot(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job")
	rollBack := h.saveCatalog("restore")
	h.runTine("discard", "job")
	h.waitForNoRecords()
	h.killForReboot()
	require.NoError(t, h.startDaemon())
	rollBack()
	h.runTine("fork", "main") // This needs a session of the restored catalog.
	require.NotContains(t, h.runScript("", "tine cluster status"), "replaced-", "the ended mount has kept its pins")
}
