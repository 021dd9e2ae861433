package job

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
)

// renameCheckInterval is how often a forkWatch looks without a mount event, since a rename causes none.
const renameCheckInterval = 100 * time.Millisecond

// forkWatch notices that the job's path has stopped leading to its fork. Its descriptors keep the job's mount
// namespace, so it can still tell after the command has exited.
type forkWatch struct {
	path                             string
	root, fork, mountinfo, namespace int
}

// sendForkWatch passes the descriptors of a forkWatch from the helper to its parent, with one byte.
func sendForkWatch(socket, fork int) error {
	root, rootErr := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	mountinfo, err := unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err := errors.Join(rootErr, err); err != nil {
		return fmt.Errorf("open the root directory and the mount table: %w", err)
	}
	return sendDescriptors(socket, root, fork, mountinfo)
}

// receiveForkWatch is receiveDescriptors for those of sendForkWatch.
func receiveForkWatch(socket int, path string, namespace int) (watch *forkWatch, text []byte) {
	received, text := receiveDescriptors(socket)
	if len(received) != 3 {
		return nil, text
	}
	return &forkWatch{
		path: path, root: received[0], fork: received[1], mountinfo: received[2], namespace: namespace,
	}, nil
}

func sendDescriptors(socket int, descriptors ...int) error {
	return os.NewSyscallError("sendmsg", unix.Sendmsg(socket, []byte{0}, unix.UnixRights(descriptors...), nil, 0))
}

// receiveDescriptors reads one byte from the helper. Unless sendDescriptors has sent it, it is returned as text.
// If the kernel has dropped a descriptor, it returns none, and the text says so.
func receiveDescriptors(socket int) (descriptors []int, text []byte) {
	text = make([]byte, 1)
	control := make([]byte, unix.CmsgSpace(3*4))
	var textLength, controlLength, flags int
	if fd.Retry(func() (err error) {
		textLength, controlLength, flags, _, err = unix.Recvmsg(socket, text, control, unix.MSG_CMSG_CLOEXEC)
		return err
	}) != nil {
		return nil, nil
	}
	messages, _ := unix.ParseSocketControlMessage(control[:controlLength]) // The kernel has written it.
	for _, message := range messages {
		rights, _ := unix.ParseUnixRights(&message)
		descriptors = append(descriptors, rights...)
	}
	if flags&unix.MSG_CTRUNC != 0 {
		for _, descriptor := range descriptors {
			fd.Close(descriptor)
		}
		return nil, []byte("tine run cannot receive its descriptors; raise the limit of `ulimit -n`")
	} else if len(descriptors) > 0 {
		return descriptors, nil
	}
	return nil, text[:textLength]
}

// checkPath fails if the job's path is missing, or leads to another directory than the fork.
func (w *forkWatch) checkPath() error {
	directory, err := unix.Openat2(w.root, w.path,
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

// start returns a channel that is closed once checkPath has failed. finish checks a last time, returns the failure,
// and closes w. A nil forkWatch never fails.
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
		w.close()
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
