package gate

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// exclusiveFlags prove that an open which reaches the gate has created its file.
const exclusiveFlags = unix.O_CREAT | unix.O_EXCL

// undoCreation removes the name of file, which the thread tid has created, if that name still leads to it.
func undoCreation(file, tid int) {
	path, _ := os.Readlink(fd.GetPath(file)) // An empty path leads to no such file.
	parent, err := unix.Open("/proc/"+strconv.Itoa(tid)+"/root/"+filepath.Dir(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer fd.Close(parent)
	name := filepath.Base(path)
	var named unix.Stat_t
	device, inode := fd.GetIdentity(file)
	parentDevice, _ := fd.GetIdentity(parent)
	if parentDevice == device && unix.Fstatat(parent, name, &named, unix.AT_SYMLINK_NOFOLLOW) == nil &&
		named.Ino == inode {
		_ = unix.Unlinkat(parent, name, 0) // It fails in an immutable directory.
	}
}
