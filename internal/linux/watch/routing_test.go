package watch

import (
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
