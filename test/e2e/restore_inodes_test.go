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
