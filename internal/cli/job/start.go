package job

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/job/resources"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// startedCommand is what supervises a command besides its process id.
type startedCommand struct {
	// socket is the other end of helperPlan.Socket, or -1.
	socket int
	// killGroup is the result of killGroupOnExit, and is never nil.
	killGroup func()
	// waitForGrant and watch are nil for a command with no mount namespace of its own. fork is set by the first, which
	// also gives isolation its views. It is -1 once the helper has it.
	waitForGrant func() error
	fork         int
	watch        *forkWatch
	// isolation is nil unless the job is isolated. commandPID is the helper's child, or 0 if that did not start.
	isolation  *isolationSession
	commandPID int
}

// close ends what remains of the command, and starts the release of its namespaces, which the result waits for.
func (s *startedCommand) close() (waitForRelease func()) {
	s.killGroup()
	fd.Close(s.socket)
	var release sync.WaitGroup
	release.Go(func() {
		if s.waitForGrant != nil {
			_ = s.waitForGrant() // The command's start has reported a failure that matters.
		}
		fd.Close(s.fork)
		s.watch.close() // If the mount namespace came last, it would end the overlays one after another.
		s.isolation.close()
	})
	return release.Wait
}

// startFetch asks the daemon for the job's mounts while the helper starts.
func (j Job) startFetch(started *startedCommand) {
	request := resources.Request{MountID: j.MountID}
	if started.isolation != nil {
		request.Directories = started.isolation.plan.Files.ListPaths()
	}
	started.waitForGrant = sync.OnceValue(func() error {
		grant, err := resources.Fetch(j.HostSocket, request)
		if err != nil {
			return err
		}
		started.fork = grant.Fork
		if started.isolation != nil {
			started.isolation.acceptOverlays(grant.Overlays)
		}
		return nil
	})
	go func() { _ = started.waitForGrant() }() // Each later call returns the same error.
}

// CheckStart returns the error with which Run would fail before the command. It does not execute the command.
func (j Job) CheckStart() error {
	command := j.newCommand(syscall.Getpgrp())
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	defer runtime.UnlockOSThread()
	started, err := j.startCommand(command, true)
	defer func() { started.close()() }()
	if err != nil {
		return err
	}
	return command.Wait()
}

// startCommand starts command through the helper, and returns once that has started it or has exited with the status
// of a command that cannot be started. The result needs closing after an error too.
func (j Job) startCommand(command *exec.Cmd, isDryRun bool) (started *startedCommand, err error) {
	plan := helperPlan{
		MountPath: j.MountPath, Directory: j.Directory, Credential: command.SysProcAttr.Credential,
		HasNamespace: j.Directory != j.MountPath || !j.isMountVisible(), HasOwnGroup: hasOwnGroup(command),
		KillTimeout: j.KillTimeout, IsDryRun: isDryRun,
	}
	started = &startedCommand{socket: -1, fork: -1, killGroup: func() {}}
	command.SysProcAttr.Credential = nil
	command.SysProcAttr.Pdeathsig = syscall.SIGCONT // A stopped helper would not see that the socket has closed.
	if !plan.HasNamespace {
		return started, j.runHelper(command, plan, started)
	}
	if j.Isolation != nil {
		started.isolation, err = j.newIsolationSession(command.Env, plan.Credential)
		if err != nil {
			return started, err
		}
		plan.Isolation = &started.isolation.plan
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL // The end of an init process takes every other with it.
		if !plan.HasOwnGroup && (isTypedCommand() || isInteractiveShell(j.Arguments)) {
			plan.HasOwnGroup, plan.TakesTerminal = true, true
		}
	}
	j.startFetch(started)
	requestNamespaces(command.SysProcAttr, plan.Isolation != nil)
	if err := j.runHelper(command, plan, started); err != nil {
		return started, j.newNamespaceError(err)
	}
	return started, nil
}

// runHelper is startCommand for a complete plan.
func (j Job) runHelper(command *exec.Cmd, plan helperPlan, started *startedCommand) (err error) {
	started.socket, err = j.startHelper(command, plan)
	if err != nil {
		return err
	}
	err = j.prepareHelper(plan, started)
	if started.commandPID > 0 && plan.HasOwnGroup && plan.Isolation == nil {
		started.killGroup, _ = killGroupOnExit(started.commandPID) // It matters only if the helper is killed too.
	}
	if err == nil || errors.Is(err, io.EOF) { // The helper's exit status says why it has closed the socket.
		return nil
	}
	_ = unix.Shutdown(started.socket, unix.SHUT_WR) // That ends a helper which still waits.
	_ = command.Wait()                              // It has failed, and err says why.
	return err
}

// prepareHelper takes the runner's side of the steps that helperPlan.Socket lists, up to the command's start.
// A send fails only if the helper has exited, which the next receive reports.
func (j Job) prepareHelper(plan helperPlan, started *startedCommand) (err error) {
	if plan.HasNamespace {
		if err := j.prepareNamespaces(started); err != nil {
			return err
		}
	}
	started.commandPID, err = startInitCommand(started.socket)
	return err
}

func (j Job) prepareNamespaces(started *startedCommand) error {
	// The daemon finds the job's mount namespace among this process's descriptors, to hide later workspaces in it.
	// The helper lists the earlier ones only after that.
	namespaces, err := receiveReport(started.socket)
	if err != nil {
		return err
	}
	mountNamespace, networkNamespace := namespaces[0], namespaces[1]
	defer fd.Close(networkNamespace)
	descriptors, err := j.sendResources(started, networkNamespace)
	if err != nil {
		fd.Close(mountNamespace)
		return err
	}
	started.watch = newForkWatch(j.Directory, mountNamespace, descriptors)
	if started.isolation != nil {
		started.isolation.startRelay(descriptors[watchedFileCount:])
	}
	return nil
}

// sendResources passes the daemon's grant on to the helper, and returns the descriptors of the helper's answer.
func (j Job) sendResources(started *startedCommand, networkNamespace int) ([]int, error) {
	if err := started.waitForGrant(); err != nil {
		return nil, err
	}
	input := helperInput{fork: started.fork, device: -1}
	started.fork = -1
	defer fd.Close(input.fork)
	if started.isolation != nil {
		if err := started.isolation.fetchDevice(j.MountID, networkNamespace); err != nil {
			return nil, err
		}
		started.isolation.extendInput(&input)
		defer fd.CloseAll(input.listeners)
	}
	descriptors := input.takeDescriptors()
	if err := fd.SendMessage(started.socket, input, descriptors...); err != nil && !errors.Is(err, unix.EPIPE) {
		return nil, err
	}
	return receiveReport(started.socket)
}

// receiveReport returns the descriptors of the helper's next report, or its failure.
func receiveReport(socket int) (descriptors []int, err error) {
	var report helperReport
	descriptors, err = fd.ReceiveMessage(socket, &report)
	if errors.Is(err, unix.ECONNRESET) { // The helper has exited without reading. Its last report follows.
		descriptors, err = fd.ReceiveMessage(socket, &report)
	}
	if err != nil {
		return nil, err
	}
	return descriptors, report.getError()
}

// startHelper starts the helper in place of command, and returns the other end of helperPlan.Socket, or -1.
func (j Job) startHelper(command *exec.Cmd, plan helperPlan) (socket int, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("socketpair", err)
	}
	plan.Socket = ends[1]
	defer fd.Close(plan.Socket)
	// ExtraFiles would replace the caller's descriptors from 3 on, such as those of make's job server.
	_, inheritErr := unix.FcntlInt(uintptr(plan.Socket), unix.F_SETFD, 0)
	encodedPlan, err := json.Marshal(plan)
	if err := errors.Join(err, inheritErr); err != nil {
		return ends[0], err
	}
	command.Path = "/proc/self/exe"
	command.Dir = "/"
	command.Err = nil // The helper looks for the command.
	command.Args = append([]string{os.Args[0], helperMarker, string(encodedPlan)}, j.Arguments...)
	return ends[0], command.Start()
}
