package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/knownbug"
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

func TestRebootReleasesAForkThatWasInFlight(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	step := h.pauseAt("mount-after-lease")
	fork := h.newCommand("", devclustertest.GetBinary(), "fork", "main", "--label", "kind=job")
	require.NoError(t, fork.Start())
	step.waitUntilReached()
	require.NoError(t, fork.Process.Kill())
	require.Error(t, fork.Wait())
	h.killForReboot()
	step.resume()
	require.NoError(t, h.startDaemon())
	h.requireNoPins()
}

func TestRebootReleasesAMountThatWasDiscardedInAnOutage(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job", "--label", "kind=job")
	h.applyToRole(devcluster.RoleServer, h.cluster.Kill)
	h.waitForHealth(h.node, "503", "")
	h.runTine("discard", "job")
	dataDirectory := h.node.DataDirectory
	h.waitUntil("the end of the removal", func() bool { return h.runScript(dataDirectory, "ls mounts") == "" })
	h.killForReboot()
	h.applyToRole(devcluster.RoleServer, h.cluster.Start)
	require.NoError(t, h.startDaemon())
	h.requireNoPins()
	h.waitUntil("the tombstone's deletion", func() bool { return h.runScript(dataDirectory, "ls tombstones") == "" })
}

func TestCatalogRestoreReleasesAMountThatEndedBeforeAReboot(t *testing.T) {
	t.Parallel()
	const failure = "the ended mount has kept its pins"
	if knownbug.ExpectFailure(t, "restore-after-reboot-leaks-pins", failure) {
		return
	}
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job")
	rollBack := h.saveCatalog("restore")
	h.runTine("discard", "job")
	h.waitUntil("the deletion of the record and its tombstone", func() bool {
		return h.runScript(h.node.DataDirectory, "ls mounts; [ ! -d tombstones ] || ls tombstones") == ""
	})
	h.killForReboot()
	require.NoError(t, h.startDaemon())
	rollBack()
	h.runTine("fork", "main") // This needs a session of the restored catalog.
	require.NotContains(t, h.runScript("", "tine cluster status"), "replaced-", failure)
}
