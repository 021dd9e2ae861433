package job

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// renameCheckInterval is how often a forkWatch looks without a mount event, since a rename causes none.
const renameCheckInterval = 100 * time.Millisecond

// forkWatch notices that the job's path has stopped leading to its fork. Its descriptors keep the job's mount
// namespace, so it can still tell after the command has exited.
type forkWatch struct {
	path                             string
	root, fork, mountinfo, namespace int
}

// watchedFileCount is the length of the result of openWatchedFiles.
const watchedFileCount = 3

// openWatchedFiles runs in the helper, and returns the descriptors for newForkWatch.
func openWatchedFiles(fork int) ([]int, error) {
	root, rootErr := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	mountinfo, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err := errors.Join(rootErr, err); err != nil {
		return nil, fmt.Errorf("open the root directory and the mount table: %w", err)
	}
	return []int{root, fork, mountinfo}, nil
}

func newForkWatch(path string, namespace int, watched []int) *forkWatch {
	return &forkWatch{path: path, root: watched[0], fork: watched[1], mountinfo: watched[2], namespace: namespace}
}

// checkPath fails if the job's path is missing, or leads to another directory than the fork.
func (w *forkWatch) checkPath() error {
	directory, err := fd.OpenConfined(w.root, w.path,
		&unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err == nil {
		defer fd.Close(directory)
		device, inode := fd.GetIdentity(directory)
		if forkDevice, forkInode := fd.GetIdentity(w.fork); device == forkDevice && inode == forkInode {
			return nil
		}
	} else if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) {
		return nil // The job gets the same error, and so writes nowhere else.
	}
	return errcode.FailedPrecondition.Errorf("%q stopped leading to the fork while the command ran, because a process "+
		"has removed, renamed, unmounted or covered that directory or a parent: the command's later writes to that "+
		"path are in no checkpoint, so run it again", w.path)
}

// start returns a channel that is closed once checkPath has failed. finish checks a last time, and returns the failure.
// A nil forkWatch never fails.
func (w *forkWatch) start() (detached <-chan struct{}, finish func() error) {
	if w == nil {
		return nil, func() error { return nil }
	}
	failed := make(chan struct{})
	stopped := make(chan struct{})
	result := make(chan error, 1)
	stopEvent, _ := unix.Eventfd(0, unix.EFD_CLOEXEC) // Without it, finish waits for the end of an interval.
	go func() {
		events := []unix.PollFd{
			{Fd: int32(w.mountinfo), Events: unix.POLLPRI}, {Fd: int32(stopEvent), Events: unix.POLLIN},
		}
		var err error
		for isStopped := false; err == nil && !isStopped; err = w.checkPath() {
			_, _ = unix.Poll(events, int(renameCheckInterval.Milliseconds())) // EINTR only causes an early check.
			select {
			case <-stopped:
				isStopped = true
			default:
			}
		}
		if err != nil {
			close(failed)
		}
		result <- err
	}()
	return failed, func() error {
		close(stopped)
		_, _ = unix.Write(stopEvent, []byte{1, 0, 0, 0, 0, 0, 0, 0})
		err := <-result
		fd.Close(stopEvent)
		return err
	}
}

func (w *forkWatch) close() {
	if w != nil {
		fd.Close(w.root)
		fd.Close(w.fork)
		fd.Close(w.mountinfo)
		fd.Close(w.namespace)
	}
}
