package lowerfs

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func runShell(t *testing.T, directory, script string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func createLayerDirectory(t *testing.T) string {
	layerPath := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", layerPath, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(layerPath, unix.MNT_DETACH)) })
	runShell(t, layerPath, "mkdir upper work merged")
	return layerPath
}

// mountWithIndex mounts the layer in the directory layerPath at its subdirectory "merged", with a host's options.
func (m *mount) mountWithIndex(root tree.Entry, layerPath string, shouldLoadLinks bool) error {
	lower, err := m.Attach(root, 0, 0)
	require.NoError(m.t, err)
	directory, err := fd.OpenDirectory(unix.AT_FDCWD, layerPath)
	require.NoError(m.t, err)
	defer fd.Close(directory)
	if nodeIDs, err := overlay.ListIndex(directory); shouldLoadLinks {
		require.NoError(m.t, err)
		require.NoError(m.t, m.LoadLinks(m.t.Context(), lower, nodeIDs))
	}
	_ = unix.Removexattr(layerPath+"/upper", "trusted.overlay.origin") // A new layer has none.
	options := fmt.Sprintf("lowerdir=%s:%s,upperdir=%s/upper,workdir=%[3]s/work,", lower, m.GetEmptyPath(), layerPath)
	return unix.Mount(
		"overlay", layerPath+"/merged", "overlay", 0, options+"redirect_dir=on,index=on,metacopy=off,xino=on",
	)
}

func TestHandlesOutlastEvictionAndTheConnection(t *testing.T) {
	source := t.TempDir()
	runShell(t, source, "mkdir d; for name in a b c plain; do echo $name > $name; done; ln a b c d")
	scan, err := localdir.NewScan(source, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(t, err)
	defer scan.Close()
	packs := &snapshottest.Packs{}
	root := buildSnapshot(t, packs, scan.Root, nil)

	layerPath := createLayerDirectory(t)
	merged := layerPath + "/merged"
	m := startMount(t, packs, Config{})
	require.NoError(t, m.mountWithIndex(root, layerPath, true))
	const listNumbers = "stat -c %i d/a d/b d/c plain"
	numbers := runShell(t, merged, listNumbers)
	require.Less(t, getStatus(t, merged+"/plain").Ino, uint64(1<<63))
	runShell(t, merged, "for name in a b plain; do echo 1 >> $name; done; rm a; mv c moved")

	const printLinks = "echo $(cat d/a b d/b moved; stat -c %h d/a b d/c; stat -c %i b d/b moved d/c | uniq | wc -l)"
	const expected = "a 1 b 1 b 1 c 1 2 2 2\n"
	evictUnusedInodes(t, merged)
	evictUnusedInodes(t, m.connection.MountPoint)
	require.Equal(t, expected, runShell(t, merged, printLinks))
	require.Equal(t, numbers, runShell(t, merged, listNumbers))

	require.NoError(t, unix.Unmount(merged, 0))
	m.close()
	m = startMount(t, packs, Config{})
	require.Error(t, m.mountWithIndex(root, layerPath, false), "an unknown link must not count as stale")
	entries, err := os.ReadDir(layerPath + "/" + overlay.IndexDirectory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(entries), 3)
	require.NoError(t, m.mountWithIndex(root, layerPath, true))
	require.Equal(t, expected, runShell(t, merged, printLinks))
	require.NoError(t, unix.Unmount(merged, 0))
}

func TestOldHandleWithTheIDOfAHolderIsStale(t *testing.T) {
	m := startMount(t, &snapshottest.Packs{}, Config{})
	holderID, err := m.inodes.Acquire(&inode.Key{Type: inode.HolderType}, 0)
	require.NoError(t, err)
	header := &fuse.InHeader{NodeId: uint64(holderID)}
	require.Equal(t, fuse.ENOENT, (&handler{Filesystem: m.Filesystem}).decodeHandle(header, &fuse.EntryOut{}))
}

func TestChangedHardLinkWithOneNameIsReadWhileLinksCannotBeCounted(t *testing.T) {
	root, source := buildWithoutRemovedName(t,
		"mkdir warm cold; echo base > removed; ln removed warm/a; touch cold/b; ln cold/b cold/c")
	layerPath := createLayerDirectory(t)
	merged := layerPath + "/merged"
	m := startMount(t, source, Config{})
	require.NoError(t, m.mountWithIndex(root, layerPath, true))
	runShell(t, merged, "echo edit >> warm/a")
	require.NoError(t, unix.Unmount(merged, 0))
	m.close()

	source.isDown.Store(true)
	require.NoError(t, startMount(t, source, Config{}).mountWithIndex(root, layerPath, true))
	defer func() { require.NoError(t, unix.Unmount(merged, 0)) }()
	require.Equal(t, "a\nbase\nedit\n1\n", runShell(t, merged, "ls warm; cat warm/a; stat -c %h warm/a"))
}

func TestChangedHardLinkStaysOneFileWhileLinksCannotBeCounted(t *testing.T) {
	root, source := buildPartialLink(t)
	layerPath := createLayerDirectory(t)
	merged := layerPath + "/merged"
	m := startMount(t, source, Config{})
	require.NoError(t, m.mountWithIndex(root, layerPath, true))
	defer func() { require.NoError(t, unix.Unmount(merged, 0)) }()
	runShell(t, merged, "echo first >> warm/a")
	evictUnusedInodes(t, merged)
	evictUnusedInodes(t, m.connection.MountPoint)

	source.isDown.Store(true)
	m.restart()
	m.sweepRetained()
	_, err := m.Attach(root, 0, 0)
	require.NoError(t, err)
	runShell(t, merged, "echo second >> warm/a")
	source.isDown.Store(false)
	require.Equal(t, "base\nfirst\nsecond\n2\n", runShell(t, merged, "cat cold/b; stat -c %h warm/a"))
}
