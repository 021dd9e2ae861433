package layer

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// submitDirectWrite starts a write of data to the start of file with Linux AIO, and leaves file without O_DIRECT.
func submitDirectWrite(t *testing.T, file *os.File, data []byte) (waitForWrite func()) {
	buffer, err := unix.Mmap(-1, 0, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	copy(buffer, data)
	var queue uint64
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue)), 0)
	require.Zero(t, errno)
	t.Cleanup(func() {
		_, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, uintptr(queue), 0, 0)
		require.Zero(t, errno)
		require.NoError(t, unix.Munmap(buffer))
	})
	const writeCommand = 1 // IOCB_CMD_PWRITE
	request := &struct {   // struct iocb
		_          [2]uint64
		command, _ uint16
		descriptor uint32
		buffer     *byte
		length     uint64
		_          [3]uint64
	}{command: writeCommand, descriptor: uint32(file.Fd()), buffer: &buffer[0], length: uint64(len(buffer))}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	require.NoError(t, err)
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(queue), 1, uintptr(unsafe.Pointer(&request)))
	require.Zero(t, errno)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	require.NoError(t, err)
	return func() {
		var event struct{ _, _, result, _ int64 }
		errno := unix.EINTR
		for errno == unix.EINTR {
			_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, uintptr(queue), 1, 1,
				uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		require.Zero(t, errno)
		require.EqualValues(t, len(data), event.result)
	}
}

// The write sets the ctime at its start, and /proc shows only a buffered descriptor.
func TestDirectWriteInFlightIsSaved(t *testing.T) {
	f, disk := startSmallDiskFixture(t, "512M")
	file := f.openFile("table", os.O_RDWR|os.O_CREATE)
	require.NoError(t, errors.Join(fd.Fallocate(int(file.Fd()), 0, 0, 8<<20), f.layer.Sync(1)))
	runCommand(t, "fsfreeze", "--freeze", disk.path)
	thawDisk := sync.OnceFunc(func() { assert.NoError(t, exec.Command("fsfreeze", "--unfreeze", disk.path).Run()) })
	defer thawDisk()
	// The duration is the fault: a capture that does not wait for the write ends during it.
	defer time.AfterFunc(2*time.Second, thawDisk).Stop()
	data := bytes.Repeat([]byte{1}, 64<<10)
	waitForWrite := submitDirectWrite(t, file, data)
	f.saveCheckpoint()
	thawDisk()
	waitForWrite()

	f.saveCheckpoint()
	require.True(t, f.readHead()["table"].Data[:len(data)] == string(data), "the checkpoint lacks the write")
	f.requireNoChange() // The idle file is not read again.
}
