package fd

import (
	"errors"
	"fmt"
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
	namespace, err := unix.Open(link, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open the mount namespace %s: %w", link, err)
	}
	defer Close(namespace)
	return RunOnDisposableThread(func() error {
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setns(namespace, unix.CLONE_NEWNS)); err != nil {
			return fmt.Errorf("join the mount namespace %s: %w", link, err)
		}
		return run()
	})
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
