package resources

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// templateNamespace is a private mount namespace with only the root filesystem and /proc. Before Linux 6.15, the
// layers of an overlay must be attached in its creator's namespace. A copy of this one takes them at a constant cost,
// and keeps no workspace busy. The zero value is ready for use.
type templateNamespace struct {
	mutex sync.Mutex
	// file is nil until the first use.
	file *os.File
}

// runInCopy calls run on a thread of its own, in a copy of the namespace that ends with it.
func (t *templateNamespace) runInCopy(run func() error) error {
	file, err := t.open()
	if err != nil {
		return fmt.Errorf("create the template mount namespace: %w", err)
	}
	return fd.RunInLinkedMountNamespace(fd.GetPath(int(file.Fd())), func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		return run()
	})
}

func (t *templateNamespace) open() (*os.File, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file != nil {
		return t.file, nil
	}
	err := fd.RunOnDisposableThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if err := detachMounts(); err != nil {
			return err
		}
		t.file, err = os.Open("/proc/thread-self/ns/mnt")
		return err
	})
	return t.file, err
}

// detachMounts empties this thread's new namespace.
func detachMounts() error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("stop the propagation of mounts: %w", err)
	}
	// Each pass reveals the mounts that those of the last one have hidden.
	for isDetached := true; isDetached; {
		table, err := mounttable.Read("thread-self")
		if err != nil {
			return err
		}
		isDetached = false
		for _, mount := range table {
			if mount.Mountpoint == "/" || mount.Mountpoint == "/proc" {
				continue
			}
			err := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
			if errors.Is(err, unix.ENOMEM) {
				return os.NewSyscallError("umount", err)
			}
			isDetached = isDetached || err == nil // Any other mount has gone with its parent.
		}
	}
	return nil
}
