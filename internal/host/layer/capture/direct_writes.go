package capture

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// moveExtentsRequest is EXT4_IOC_MOVE_EXT.
const moveExtentsRequest = 0xc028660f

// moveExtentsArguments is struct move_extent. Its offsets and lengths count blocks.
type moveExtentsArguments struct {
	_, donor                               uint32
	start, donorStart, length, movedLength uint64
}

// waitForDirectWrites reports true once every direct write that has set the ctime of file is complete. It reports false
// if it cannot wait, as for an immutable file or with no free inode.
//
// Every other call that waits for them changes the ctime. A request to exchange extents with a donor file takes the
// inode lock, waits, and only then rejects a range that no file can have. It rejects an empty donor before the wait.
func (t *Tracker) waitForDirectWrites(file int) (isComplete bool) {
	donor, err := unix.Openat(t.config.Root, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return false
	}
	defer fd.Close(donor)
	writable, err := unix.Open(fd.GetPath(file), unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(writable)
	if unix.Ftruncate(donor, 1) != nil {
		return false
	}
	arguments := moveExtentsArguments{
		donor: uint32(donor), start: math.MaxUint32, donorStart: math.MaxUint32, length: 1,
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(writable), moveExtentsRequest,
		uintptr(unsafe.Pointer(&arguments)))
	return errno == unix.EINVAL
}
