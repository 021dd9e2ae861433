package job

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

var errParentExited = errors.New("tine run has exited")

// ExecIfHelper returns at once unless a Job has started this process. It then carries out its helperPlan and
// supervises the command, and exits. Call it first in main.
func ExecIfHelper() {
	if len(os.Args) < 4 || os.Args[1] != helperMarker {
		return
	}
	DelayFirstCollection()
	runtime.LockOSThread() // Capabilities and the parent-death signal belong to the thread that forks.
	var plan helperPlan
	var listeners []int
	err := json.Unmarshal([]byte(os.Args[2]), &plan)
	if err == nil {
		listeners, err = plan.prepareProcess()
	}
	if errors.Is(err, errParentExited) { // A parent that has only shut the socket down has its own reason.
		os.Exit(1)
	} else if err != nil {
		_ = fd.SendMessage(plan.Socket, helperReport{Failure: err.Error()}) // Nobody else can be told.
		os.Exit(1)
	}
	if plan.IsDryRun {
		os.Exit(0)
	}
	path, err := plan.findCommand(os.Args[3])
	if err == nil {
		os.Exit(plan.runInit(path, os.Args[3:], listeners))
	}
	ignoreStopSignals()
	os.Exit(reportStartError(os.Stderr, err))
}

// findCommand is exec.LookPath with the permissions of the user that runs the command.
func (p *helperPlan) findCommand(name string) (path string, err error) {
	if p.Credential == nil {
		return exec.LookPath(name)
	}
	uid, gid := int(p.Credential.Uid), int(p.Credential.Gid)
	var lookup sync.WaitGroup
	lookup.Go(func() {
		runtime.LockOSThread() // These calls change only this thread, which ends with the goroutine.
		err = errors.Join(unix.Setgroups(nil), unix.Setfsgid(gid), unix.Setfsuid(uid))
		if err != nil {
			err = fmt.Errorf("change to the owner %d:%d: %w", uid, gid, err)
			return
		}
		path, err = exec.LookPath(name)
	})
	lookup.Wait()
	return path, err
}

// ignoreStopSignals keeps the terminal from stopping the helper, for which no shell waits. A command that starts
// afterwards would ignore them too.
func ignoreStopSignals() { signal.Ignore(syscall.SIGTSTP, syscall.SIGTTIN, syscall.SIGTTOU) }

// prepareProcess sets up the command's namespaces and working directory. It returns the listeners to publish.
func (p *helperPlan) prepareProcess() (listeners []int, err error) {
	syscall.CloseOnExec(p.Socket)
	if !p.HasNamespace {
		if _, err := p.waitForParent(new(helperInput)); err != nil {
			return nil, err
		}
		return nil, os.Chdir(p.Directory)
	}
	if err := p.sendNamespaces(); err != nil {
		return nil, fmt.Errorf("pass the namespaces to tine run: %w", err)
	}
	// The host's later mounts and unmounts still arrive, and the job's own do not leave.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, fmt.Errorf("stop the propagation of mounts: %w", err)
	}
	if err := p.maskMountDirectory(); err != nil {
		return nil, err
	}
	var input helperInput
	descriptors, err := p.waitForParent(&input)
	if err != nil {
		return nil, err
	}
	input.setDescriptors(descriptors)
	sockets, err := p.isolateProcess(input.device)
	if err != nil {
		return nil, err
	}
	if err := p.showFork(input.fork, input.overlays); err != nil {
		return nil, err
	}
	watched, err := openWatchedFiles(input.fork)
	if err != nil {
		return nil, err
	}
	descriptors = slices.Concat(watched, sockets)
	if err := fd.SendMessage(p.Socket, helperReport{}, descriptors...); err != nil {
		return nil, err
	}
	fd.CloseAll(descriptors)
	_, err = p.waitForParent(new(helperInput)) // Without those descriptors, nothing would protect the job.
	return input.listeners, err
}

func (p *helperPlan) sendNamespaces() error {
	mounts, mountErr := fd.OpenNamespace("/proc/self/ns/mnt", unix.CLONE_NEWNS)
	defer fd.Close(mounts)
	network, networkErr := fd.OpenNamespace("/proc/self/ns/net", unix.CLONE_NEWNET)
	defer fd.Close(network)
	if err := errors.Join(mountErr, networkErr); err != nil {
		return err
	}
	return fd.SendMessage(p.Socket, helperReport{}, mounts, network)
}

func (p *helperPlan) waitForParent(input *helperInput) (descriptors []int, err error) {
	descriptors, err = fd.ReceiveMessage(p.Socket, input)
	if errors.Is(err, io.EOF) {
		return nil, errParentExited
	} else if err != nil {
		return nil, fmt.Errorf("wait for tine run: %w", err)
	}
	return descriptors, nil
}

// isolateProcess sets up the PID and network namespaces of an isolated job, and returns the sockets for its relay.
func (p *helperPlan) isolateProcess(device int) (sockets []int, err error) {
	if p.Isolation == nil {
		return nil, nil
	}
	defer fd.Close(device)
	if err := unix.Mount("proc", "/proc", "proc", inertMountFlags, ""); err != nil {
		return nil, fmt.Errorf("mount /proc for the job's PID namespace: %w", err)
	}
	return p.Isolation.Network.Configure(device)
}

// showFork mounts fork on Directory, enters it, and hides every other workspace.
func (p *helperPlan) showFork(fork int, overlays []int) error {
	if err := p.prepareDirectory(overlays); err != nil {
		return err
	}
	const flags = unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_SYMLINKS
	if err := unix.MoveMount(fork, "", unix.AT_FDCWD, p.Directory, flags); err != nil {
		return fmt.Errorf("mount on the directory: %w", err)
	}
	if err := p.showAtMountPath(fork); err != nil {
		return fmt.Errorf("mount on %q: %w", p.MountPath, err)
	}
	if err := unix.Fchdir(fork); err != nil {
		return os.NewSyscallError("fchdir", err)
	}
	// A namespace that the job creates gets the host's mounts through this one, and so with the daemon's covers.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""); err != nil {
		return fmt.Errorf("share the mounts within the job: %w", err)
	}
	return nil
}
