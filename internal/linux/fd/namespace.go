package fd

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"

	"golang.org/x/sys/unix"
)

// RunInMountNamespace calls run on a thread of its own, which has joined the mount namespace of process.
// run may change its working directory. Goroutines that it starts are in this process's namespace.
func RunInMountNamespace(process string, run func() error) error {
	return RunInLinkedMountNamespace("/proc/"+process+"/ns/mnt", run)
}

// RunInLinkedMountNamespace is RunInMountNamespace for a link in /proc that leads to the namespace.
func RunInLinkedMountNamespace(link string, run func() error) error {
	namespace, err := OpenNamespace(link, unix.CLONE_NEWNS)
	if err != nil {
		return err
	}
	defer Close(namespace)
	return RunOnDisposableThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(namespace, unix.CLONE_NEWNS)); err != nil {
			return fmt.Errorf("join the mount namespace %s: %w", link, err)
		}
		return run()
	})
}

// OpenNamespace opens the namespace that a link in /proc, or a mount of one, leads to. It opens no other file, although
// a process may have reused the descriptor that link names. kind is a flag such as CLONE_NEWNET.
func OpenNamespace(link string, kind int) (int, error) {
	pinned, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open the namespace %s: %w", link, err)
	}
	defer Close(pinned)
	var filesystem unix.Statfs_t
	if unix.Fstatfs(pinned, &filesystem) != nil || filesystem.Type != unix.NSFS_MAGIC {
		return -1, fmt.Errorf("%s is no namespace: %w", link, fs.ErrNotExist)
	}
	namespace, err := unix.Open(GetPath(pinned), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open the namespace %s: %w", link, err)
	}
	if actual, _ := unix.IoctlRetInt(namespace, unix.NS_GET_NSTYPE); actual != kind {
		Close(namespace)
		return -1, fmt.Errorf("%s is a namespace of kind %#x, expected %#x: %w", link, actual, kind, fs.ErrNotExist)
	}
	return namespace, nil
}

// RunOnDisposableThread calls run on a thread that then exits, which ends its namespaces and detaches its tracees.
func RunOnDisposableThread(run func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread stays locked, so it ends with this goroutine.
		if unix.Gettid() != unix.Getpid() {
			done <- run()
			return
		}
		// The main thread never ends, and /proc/self shows its namespace.
		defer runtime.UnlockOSThread()
		done <- RunOnDisposableThread(run)
	}()
	return <-done
}
