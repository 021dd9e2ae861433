package watch

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newSharedGroup returns a group with one layer, on a filesystem where every open_by_handle_at fails with EBADF.
func newSharedGroup() (*Group, *Subscription) {
	group, subscription := newTestGroup()
	owner := group.filesystems[filesystemID{7, 0}]
	owner.root = -1
	owner.subscriptions = map[Inode]*Subscription{11: subscription}
	return group, subscription
}

func TestFailedLookupOfDirectoryMakesHintsIncomplete(t *testing.T) {
	t.Parallel()
	group, subscription := newSharedGroup()
	group.deliverEvents(encodeEvent(unix.FAN_CREATE, 12, "created", 13))
	require.True(t, subscription.hints.Incomplete)
}

func TestWalkToALayerCachesAndUsesAncestors(t *testing.T) {
	t.Parallel()
	root, err := os.MkdirTemp("/dev/shm", "tine-watch-") // Every tmpfs has file handles.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(root)) })
	getInode := func(path string) Inode {
		require.NoError(t, os.MkdirAll(root+path, 0o700))
		inode, err := ReadInode(unix.AT_FDCWD, root+path)
		require.NoError(t, err)
		return inode
	}
	owner := &filesystem{rootInode: getInode(""), layers: map[Inode]Inode{}}
	requireLayer := func(expected Inode, path string) {
		directory := getInode(path)
		descriptor, err := unix.Open(root+path, unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		layer, err := owner.walkToLayer(descriptor, directory)
		require.NoError(t, err)
		require.Equal(t, expected, layer, path)
		require.Equal(t, expected, owner.layers[directory], path)
	}
	requireLayer(0, "")
	requireLayer(0, "/layers")
	requireLayer(getInode("/layers/first"), "/layers/first/a/b/c")
	requireLayer(getInode("/layers/second"), "/layers/second")
	requireLayer(getInode("/layers/second"), "/layers/second/a")
	require.Zero(t, owner.layers[getInode("/layers")])
	require.Equal(t, getInode("/layers/first"), owner.layers[getInode("/layers/first/a/b")])

	const cachedLayer = 99 // A walk that passes the cached ancestor gives another result.
	owner.layers[getInode("/layers/first/a/b")] = cachedLayer
	requireLayer(cachedLayer, "/layers/first/a/b/d/e")
}

func TestLinkCountChangeSurvivesEvictionOfItsThread(t *testing.T) {
	t.Parallel()
	group, subscription := newSharedGroup()
	group.routeEvent(&event{mask: unix.FAN_ATTRIB, thread: 1, filesystem: filesystemID{7, 0}, object: 13})
	for id := range maxThreadCount {
		group.getThread(id + 2)
	}
	require.Contains(t, subscription.hints.Inodes, Inode(13))
}

func TestWriterOutsidePIDNamespaceIsNoticed(t *testing.T) {
	t.Parallel()
	group, _ := newTestGroup()
	id := filesystemID{7, 0}
	group.routeEvent(&event{mask: unix.FAN_MODIFY, thread: 1, filesystem: id, directory: 12, object: 13})
	group.routeEvent(&event{mask: unix.FAN_CLOSE_WRITE, filesystem: id, directory: 12, object: 13})
	require.False(t, group.filesystems[id].hasHiddenWriter)
	group.routeEvent(&event{mask: unix.FAN_MODIFY, filesystem: id, directory: 12, object: 13})
	require.True(t, group.filesystems[id].hasHiddenWriter)
}
