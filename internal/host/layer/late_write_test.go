package layer

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// tryStore increments the first byte of a mapping, and is false if that gets SIGBUS.
func tryStore(memory []byte) (isStored bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isStored = recover() == nil }()
	memory[0]++
	return true
}

func TestReadOnlySwitchStopsStoresThroughMappings(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"copied-up": "0"})
	f.writeFile("created", "0")
	mappings := [][]byte{f.mapFile("copied-up", 1), f.mapFile("created", 1)}
	for _, isWritable := range []bool{true, false, true} {
		setState := f.layer.SetReadOnly
		if isWritable {
			setState = f.layer.SetWritable
		}
		require.NoError(t, setState(t.Context()))
		for _, memory := range mappings {
			require.Equal(t, isWritable, tryStore(memory))
			require.NotZero(t, memory[0])
		}
	}
	f.verifyCheckpoint()
	require.Equal(t, "22", f.runShell("cat copied-up created"))
}

// rejectWrites makes the gate fail each open for writing with EPERM, until admitWrites is called.
func (f *fixture) rejectWrites() (admitWrites func()) {
	admitWrites, isActive := f.manager.gate.RejectWrites(f.layer.mount.GetDescriptor(),
		func(bool) unix.Errno { return unix.EPERM })
	require.True(f, isActive)
	return admitWrites
}

func TestRejectedCreationLeavesNothing(t *testing.T) {
	if knownbug.ExpectFailure(t, "rejected-create-leaves-file", "the rejected open left its file") {
		return
	}
	f := startMemoryFixture(t, nil)
	defer f.rejectWrites()()
	require.ErrorIs(t, os.WriteFile(f.getPath("new"), nil, 0o644), unix.EPERM)
	require.NoFileExists(t, f.getPath("new"), "the rejected open left its file")
}

func TestRejectedOpenKeepsAnEmptyFileThatItDidNotCreate(t *testing.T) {
	f := startMemoryFixture(t, nil)
	defer f.rejectWrites()()
	require.NoError(t, unix.Mknod(f.getPath("empty"), unix.S_IFREG|0o644, 0))
	require.ErrorIs(t, os.WriteFile(f.getPath("empty"), nil, 0o644), unix.EPERM)
	require.FileExists(t, f.getPath("empty"))
}

func TestRejectedExclusiveCreationLeavesNothing(t *testing.T) {
	f := startMemoryFixture(t, nil)
	defer f.rejectWrites()()
	_, err := os.OpenFile(f.getPath("index.lock"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.ErrorIs(t, err, unix.EPERM)
	require.NoFileExists(t, f.getPath("index.lock"))
}

func TestCreationDuringTheSwitchSucceedsOrLeavesNothing(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell("mkdir $(seq 300)")
	f.openFile("log", os.O_WRONLY|os.O_CREATE)
	for round := range 3 {
		getPath := func(index int) string { return f.getPath(fmt.Sprint(index%300+1, "/", round, "-", index)) }
		started := make(chan struct{})
		rejected := make(chan int)
		lastFile := -1
		go func() {
			for index := 0; ; index++ {
				file, err := unix.Open(getPath(index), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
				if index == 0 {
					close(started)
				}
				if err != nil {
					rejected <- index
					return
				}
				_ = unix.Close(lastFile) // The first is -1.
				lastFile = file
			}
		}()
		<-started
		require.NoError(t, f.layer.SetReadOnly(t.Context()))
		require.NoFileExists(t, getPath(<-rejected))
		require.ErrorIs(t, getError(unix.Write(lastFile, []byte("late"))), unix.EPERM)
		require.NoError(t, errors.Join(unix.Close(lastFile), f.layer.SetWritable(t.Context())))
	}
}
