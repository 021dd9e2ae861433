package job

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/fd"
)

// helperMarker is argument 1 of the process that prepares a job and then becomes the command.
// Go cannot run code between fork and exec, so that process is this program again. Any program that does not call
// ExecIfHelper rejects the marker as an unknown option.
const helperMarker = "--tine-job-helper"

// helperPlan is argument 2 of that process. The command follows it.
type helperPlan struct {
	MountID, MountPath, Directory string
	// HasNamespace is true if the helper has a private mount namespace, in which it mounts the fork on Directory.
	HasNamespace bool
	// Tree is the descriptor of a detached copy of the mount, or 0 if the helper can see the mount at MountPath.
	Tree int
	// Socket is the descriptor of a connection to the parent. The helper sends its namespace, if any, waits for one
	// byte, and writes why it failed. With a namespace it then sends a forkWatch, and waits for another byte.
	// A successful exec closes it.
	Socket int
	// Credential is the user that runs the command, if that is not the helper's.
	Credential *syscall.Credential
	// IsDryRun makes the helper exit in place of executing the command.
	IsDryRun bool
}

// startedCommand is what supervises a command besides its process id.
type startedCommand struct {
	// killGroup is the result of killGroupOnExit, and is never nil.
	killGroup func()
	// watch is nil for a command with no mount namespace of its own.
	watch *forkWatch
}

// CheckStart returns the error with which Run would fail before the command. It does not execute the command.
func (j Job) CheckStart() error {
	command := j.newCommand(syscall.Getpgrp())
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	defer runtime.UnlockOSThread()
	started, err := j.startCommand(command, true)
	defer started.killGroup()
	if err != nil {
		return err
	}
	started.watch.close()
	return command.Wait()
}

// startCommand starts command through the helper, and returns once that has executed it or has exited with the status
// of a command that cannot be started.
func (j Job) startCommand(command *exec.Cmd, isDryRun bool) (started startedCommand, err error) {
	isVisible := j.isMountVisible()
	plan := helperPlan{
		MountID: j.MountID, MountPath: j.MountPath, Directory: j.Directory, Credential: command.SysProcAttr.Credential,
		HasNamespace: j.Directory != j.MountPath || !isVisible, IsDryRun: isDryRun,
	}
	command.SysProcAttr.Credential = nil
	if !plan.HasNamespace {
		return j.runHelper(command, plan)
	}
	if !isVisible {
		plan.Tree, err = openDaemonMount(j.HostSocket, j.MountPath, unix.OPEN_TREE_CLONE)
		if err != nil {
			return startedCommand{killGroup: func() {}}, errcode.FailedPrecondition.Errorf(
				"the fork at %q is not visible in this mount namespace, and only root can take it from the daemon's: "+
					"run in that namespace, or let mounts propagate with `mount --make-rshared /`: %w",
				j.MountPath, err)
		}
		defer fd.Close(plan.Tree)
	}
	requestNamespaces(command.SysProcAttr)
	started, err = j.runHelper(command, plan)
	if err != nil {
		err = j.newNamespaceError(err)
	}
	return started, err
}

// runHelper is startCommand for a complete plan. The helper waits until killGroupOnExit has returned, so the command
// never has a child that would survive this process.
func (j Job) runHelper(command *exec.Cmd, plan helperPlan) (started startedCommand, err error) {
	started.killGroup = func() {}
	connection, err := j.startHelper(command, plan)
	if err != nil {
		return started, err
	}
	defer connection.Close() //nolint:errcheck // A socket has nothing to flush.
	if hasOwnGroup(command) {
		started.killGroup, err = killGroupOnExit(command.Process.Pid)
		if err != nil {
			fmt.Fprintf(j.Stderr, "tine: if this process is killed, the command's children keep running: %s\n", err)
		}
	}
	watch, reason := startPreparation(int(connection.Fd()), plan)
	rest, _ := io.ReadAll(connection)
	reason = append(reason, rest...)
	if len(reason) == 0 {
		started.watch = watch
		return started, nil
	}
	watch.close()
	_ = command.Wait() // It failed, and has said why.
	return started, errors.New(string(reason))
}

// startPreparation lets the helper go on. It returns the watch of a helper that has a namespace, or else the start of
// the reason for its failure, if any. A helper that a signal has ended gives neither.
func startPreparation(socket int, plan helperPlan) (watch *forkWatch, reason []byte) {
	defer unix.Shutdown(socket, unix.SHUT_WR) //nolint:errcheck // It ends a helper that still waits for a byte.
	if !plan.HasNamespace {
		_ = unix.Send(socket, []byte{0}, unix.MSG_NOSIGNAL)
		return nil, nil
	}
	// The daemon finds the job's namespace among this process's descriptors, to hide later workspaces in it.
	// The helper lists the earlier ones only after that.
	namespace, reason := receiveDescriptors(socket)
	if len(namespace) == 0 {
		return nil, reason
	}
	_ = unix.Send(socket, []byte{0}, unix.MSG_NOSIGNAL)
	watch, reason = receiveForkWatch(socket, plan.Directory, namespace[0])
	if watch == nil {
		fd.Close(namespace[0])
		return nil, reason
	}
	_ = unix.Send(socket, []byte{0}, unix.MSG_NOSIGNAL)
	return watch, nil
}

// startHelper starts the helper in place of command, and returns the other end of helperPlan.Socket.
func (j Job) startHelper(command *exec.Cmd, plan helperPlan) (*os.File, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	plan.Socket = ends[1]
	defer fd.Close(plan.Socket)
	// ExtraFiles would replace the caller's descriptors from 3 on, such as those of make's job server.
	_, inheritErr := unix.FcntlInt(uintptr(plan.Socket), unix.F_SETFD, 0)
	encodedPlan, err := json.Marshal(plan)
	err = errors.Join(err, inheritErr)
	if err == nil {
		command.Path = "/proc/self/exe"
		command.Dir = "/"
		command.Err = nil // The helper looks for the command.
		command.Args = append([]string{os.Args[0], helperMarker, string(encodedPlan)}, j.Arguments...)
		err = command.Start()
	}
	if err != nil {
		fd.Close(ends[0])
		return nil, err
	}
	return os.NewFile(uintptr(ends[0]), "job helper"), nil
}
