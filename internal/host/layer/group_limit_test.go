//go:build guest

package layer

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// exhaustGroups takes every fanotify group that root has left on the machine, until the test ends.
func exhaustGroups(t *testing.T) {
	for {
		group, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC, unix.O_RDONLY)
		if errors.Is(err, unix.EMFILE) {
			return
		}
		require.NoError(t, err)
		t.Cleanup(func() { fd.Close(group) })
	}
}

func TestLayerIsSavedWithNoFanotifyGroup(t *testing.T) {
	exhaustGroups(t)
	f := startMemoryFixture(t, nil)
	require.Nil(t, f.manager.group)
	f.writeFile("closed", "data")
	f.writeFile("mapped", "0")
	memory := f.mapFile("mapped", 1)
	startWriter(t, func(int64) error {
		file, err := unix.Open(f.getPath("closed"), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		return errors.Join(err, unix.Close(file))
	})
	for _, value := range []byte("123") {
		memory[0] = value
		f.saveCheckpoint()
		f.requireHeadEqualsMount()
	}
	_, err := f.layer.HasWriter("closed")
	require.ErrorIs(t, err, errcode.Unavailable)
	require.ErrorContains(t, err, "fs.fanotify.max_user_groups")
}

func TestReadOnlySwitchIsCompleteAfterGroupsRunOut(t *testing.T) {
	f := startReadOnlyFixture(t)
	f.createFiles("many", maxAwaitedFileCount+1)
	f.openFile("upper/file", os.O_WRONLY)
	exhaustGroups(t)
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	entries, err := os.ReadDir(f.getPath("many"))
	require.NoError(t, err)
	for _, entry := range entries {
		_, err := os.OpenFile(f.getPath("many/"+entry.Name()), os.O_WRONLY, 0)
		require.ErrorIs(t, err, unix.EPERM)
	}
}
