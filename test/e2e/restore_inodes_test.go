package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

// restoreWithNoFreeInode rolls back a job that has edited fileCount files and taken every inode.
func restoreWithNoFreeInode(t *testing.T, fileCount int) {
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.importScript("main", fmt.Sprintf("for name in {1..%d}; do echo base > $name; done", fileCount))
	mount := h.runTine("fork", "main", "--max-bytes", "16MiB")
	getFreeInodeCount := func() uint64 {
		var status unix.Statfs_t
		require.NoError(t, unix.Statfs(mount.Path, &status))
		return status.Ffree
	}
	initialCount := getFreeInodeCount()
	h.runScript(mount.Path, `for name in *; do echo edited > $name; done
		mkdir many; seq -f many/%g 17000 | xargs touch 2>/dev/null || true`)
	require.Zero(t, getFreeInodeCount())
	h.requireRestore(mount, mount, source)
	require.Less(t, getFreeInodeCount(), initialCount, "the spare inodes were not set aside again")
}

func TestRestoreFitsInALimitedLayerWithNoFreeInode(t *testing.T) {
	t.Parallel()
	restoreWithNoFreeInode(t, 500)
}

func TestRestoreOfManyFilesFitsInALimitedLayerWithNoFreeInode(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-fails-without-inodes", "nothing was restored") {
		return
	}
	restoreWithNoFreeInode(t, volume.RestoreSpareCount)
}

// Both versions together have over 1.5 times the layer's limit, at which a job's files make a mount read-only.
func TestCrashedRestoreEndsInANearlyFullLayer(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, HostArguments: []string{"--max-layer-inodes=16384"}})
	h.importScript("main", "true")
	h.importScript("target", "mkdir new; cd new; seq 13000 | xargs touch")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "mkdir old; cd old; seq 13000 | xargs touch")
	staged := h.pauseAt("restore-before-swap")
	waitForReply := h.startTine("restore", "job", "target", "--request-id", "restore")
	staged.waitUntilReached()
	rollback := h.pauseAt("restore-before-rollback")
	h.killWorker()
	staged.resume()
	rollback.waitUntilReached()
	h.waitUntil("the layer's measurement", func() bool { return h.sumMetric("tine_layer_restrictions") > 0 })
	require.Equal(t, "writable", h.runTine("status", "job").State)
	rollback.resume()
	waitForReply()

	h.runTine("restore", "job", "target", "--request-id", "restore")
	require.Equal(t, "new\n13000\n", h.runScript(path, "ls -A; ls new | wc -l"))
	h.runScript(path, "echo data > later; tine checkpoint")
}
