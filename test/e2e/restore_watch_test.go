package e2e

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestLastInotifyEventOfAReplacedFileIsItsArrival(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir watched; echo old > watched/file")
	mount := h.runTine("fork", "main")
	h.runScript(mount.Path, "echo new > watched/file")
	watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(watcher)) }()
	_, err = unix.InotifyAddWatch(watcher, mount.Path+"/watched", unix.IN_MOVE|unix.IN_CREATE|unix.IN_DELETE)
	require.NoError(t, err)

	h.runTine("restore", mount.Workspace, "main")
	buffer := make([]byte, 4096)
	length, err := unix.Read(watcher, buffer)
	require.NoError(t, err)
	var masks []uint32
	for events := buffer[:length]; len(events) > 0; {
		masks = append(masks, binary.NativeEndian.Uint32(events[4:]))
		events = events[unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:]):]
	}
	require.Equal(t, []uint32{unix.IN_MOVED_FROM, unix.IN_MOVED_TO}, masks)
}
