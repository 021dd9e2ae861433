package e2e

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

func TestSymlinkCannotChangeAfterTheGraceWindow(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	run, _ := h.startShell(path)
	require.Equal(t, "0", run("ln -s target link && exec 3> log; echo $?"))
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitForState("job", "read_only")
	require.Error(t, os.Lchown(path+"/link", 7, 7), "lchown succeeded")
}

func TestReadOnlyMappingOfAnyFileSeesLaterWrites(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "read-only-mapping-keeps-old-bytes", "the mapping is stale") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "printf old > file")
	require.Equal(t, "new", h.readMappingAfterWrite(h.runTine("fork", "main").Path+"/file"), "the mapping is stale")
}

func TestParallelFirstChangesKeepTheirDirectorysMtime(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "parallel-edit-changes-directory-mtime", "directories have a new mtime") {
		return
	}
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir {1..100}; touch {1..100}/{1..16}; touch -d 2001-01-01 . *")
	for range 20 { // The race is the kernel's, and usually shows in the first fork.
		require.Empty(t, h.runScript(h.runTine("fork", "main").Path,
			"find . -type f | xargs -P8 -n2 chmod 600; find . -type d -newermt 2002-01-01"),
			"directories have a new mtime")
	}
}

func TestMountOffersTheFreeSpaceOfItsDisk(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "headroom-limits-df-and-fallocate", "fallocate beyond the headroom") {
		return
	}
	h, _, _ := startHostsWithSmallDisk(t, "--max-layer-headroom=64MiB")
	h.importScript("main", "true")
	path := h.runTine("fork", "main").Path
	var stat unix.Statfs_t
	file, err := os.Create(path + "/large")
	require.NoError(t, errors.Join(err, unix.Statfs(path, &stat)))
	defer func() { require.NoError(t, file.Close()) }()
	// A running daemon could add space during the call.
	require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	err = unix.Fallocate(int(file.Fd()), 0, 0, 128<<20)
	require.NoError(t, h.cluster.Resume(h.node.Name))
	require.NoError(t, err, "fallocate beyond the headroom")
	require.Greater(t, stat.Bfree, stat.Blocks/2)
}
