package lowerfs

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestModifiedFileOutlivesTheCollectionOfAnotherSnapshot(t *testing.T) {
	m, source, base := startWithFiles(t, snapshottest.Files{
		"top/file": snapshottest.NewFile("old\n"), "top/link": {Type: tree.Symlink, Mode: 0o777, Data: "file"},
	}, Config{})
	layerPath := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", layerPath, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(layerPath, unix.MNT_DETACH)) }()
	runShell(t, layerPath, "mkdir upper work merged")
	merged := layerPath + "/merged"
	require.NoError(t, m.mountWithIndex(base, layerPath, false))
	runShell(t, merged, "echo new > top/file; touch -h top/link")

	collected := commitVersion(t, &source.Packs, base, 1)
	lower := m.attachSnapshot(collected)
	for _, name := range []string{"file", "link"} {
		held, err := unix.Open(lower+"/top/"+name, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		defer fd.Close(held)
	}
	source.Delete(collected.Ref.Locator.Pack)
	m.restart()
	m.sweepRetained()
	evictUnusedInodes(t, merged)

	// Overlayfs decodes each copy's origin to the dentry in the collected snapshot, and later lookups revalidate that.
	const script = "cat top/file top/link top/link; echo more >> top/file; rm top/link top/file"
	require.Equal(t, "new\nnew\nnew\n", runShell(t, merged, script))
	require.Zero(t, testutil.ToFloat64(m.metrics.errors))
}
