package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// process is one worker, from its start until it is reaped.
type process struct {
	command *exec.Cmd
	control *controlSocket
	// holdListener takes ownership of a listener that the worker sent.
	holdListener func(p *process, name string, file *os.File)

	hasHeartbeat         atomic.Bool
	hasConfirmedDeadline atomic.Bool
	isKilled             atomic.Bool
	isReady              atomic.Bool
	// ready gets a value when isReady becomes true.
	ready chan struct{}
	// upgrades carries the path of a requested executable. The worker has at most one request outstanding.
	upgrades chan string
	// exited is closed after the process is reaped and every message from it is handled.
	exited chan struct{}
}

// startProcess must run on a thread that lives as long as the supervisor, because Pdeathsig follows the thread.
func (s *supervisor) startProcess(binary *executable) (*process, error) {
	s.kept.mutex.Lock()
	defer s.kept.mutex.Unlock()
	var keptFiles []*os.File
	s.parameters.KeptNames, keptFiles = s.kept.listLocked()
	s.parameters.Generation++
	s.parameters.InstalledPath = s.WorkerCommand[0]
	parameters, err := json.Marshal(s.parameters)
	if err != nil {
		return nil, err
	}
	device := s.connection.Device
	if !s.connection.CanResend {
		device, err = s.connection.CloneDevice()
		if err != nil {
			return nil, err
		}
		defer func() { _ = device.Close() }()
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	workerEnd := os.NewFile(uintptr(pair[1]), "worker-control")
	defer func() { _ = workerEnd.Close() }()
	control, err := newControlSocket(pair[0])
	if err != nil {
		return nil, err
	}
	p := &process{
		command: &exec.Cmd{
			Path:        binary.resolvePath(),
			Args:        append([]string{binary.file.Name()}, s.WorkerCommand[1:]...),
			Env:         append(os.Environ(), "NOTIFY_SOCKET=", startupVariable+"="+string(parameters)),
			Stdout:      os.Stdout,
			Stderr:      os.Stderr,
			ExtraFiles:  slices.Concat([]*os.File{workerEnd, device, s.connection.InodeTable}, s.listeners, keptFiles),
			SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
		},
		control: control, holdListener: s.holdListener,
		ready:    make(chan struct{}, 1),
		upgrades: make(chan string, 1),
		exited:   make(chan struct{}),
	}
	if err := p.command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start worker %q: %w", binary.file.Name(), err), control.Close())
	}
	s.background.Go(p.waitForExit)
	// A full or stalled disk must not delay or prevent the replacement of a worker.
	s.background.Go(func() { s.publishPID(p) })
	return p, nil
}

func (s *supervisor) publishPID(p *process) {
	s.pidFileMutex.Lock()
	defer s.pidFileMutex.Unlock()
	if p.isKilled.Load() {
		return
	}
	if err := writeWorkerPID(s.DataDirectory, p.command.Process.Pid); err != nil {
		s.Logger.Error("cannot write the worker's pid file", "error", err)
	}
}

func (p *process) waitForExit() {
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		p.receiveMessages()
	}()
	_ = p.command.Wait()      // The status is in ProcessState.
	_ = p.control.CloseRead() // Queued messages are still read. A child of the worker may hold the other end.
	<-drained
	_ = p.control.Close() // Nothing is buffered.
	close(p.exited)
}

func (p *process) receiveMessages() {
	for {
		m, err := p.control.receive()
		if errors.Is(err, unix.ECONNRESET) {
			continue // Reported once if the worker left a reply unread; its own messages are still queued.
		}
		if err != nil {
			return
		}
		switch m.Kind {
		case heartbeatMessage:
			p.hasHeartbeat.Store(true)
			p.hasConfirmedDeadline.Store(m.KeepsDeadline)
		case readyMessage:
			if !p.isReady.Swap(true) {
				p.ready <- struct{}{}
			}
		case listenerMessage:
			if m.file != nil {
				p.holdListener(p, m.Name, m.file)
			}
		case upgradeMessage:
			p.upgrades <- string(m.Path)
		}
	}
}

func (p *process) sendSignal(signal syscall.Signal) {
	if signal == syscall.SIGKILL {
		p.isKilled.Store(true)
	}
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
}
