package pause

import (
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// trappedCode is CLD_TRAPPED, the si_code of a ptrace stop.
const trappedCode = 4

type threadState uint8

// A thread moves through these states in order, and can go to stateIgnored from any of them.
const (
	stateWatched threadState = iota
	stateInterrupted
	stateStopped
	stateIgnored
)

// thread is a job's thread. Only the thread that called interrupt may call the other methods.
type thread struct {
	id    int
	state threadState
	// switchCounts is empty if the thread is known to have run.
	switchCounts  string
	interruptedAt time.Time
}

// threadStatus is the part of /proc/TID/status that a pause needs. pid is 0 if the thread is gone.
type threadStatus struct {
	pid                      int
	tracer, switchCounts     string
	isSleeping, isRingWorker bool
}

func readStatus(tid int) threadStatus {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(tid) + "/status") // The thread may have exited.
	getField := func(name string) string {
		_, value, _ := strings.Cut(string(text), "\n"+name+":\t")
		value, _, _ = strings.Cut(value, "\n")
		return value
	}
	status := threadStatus{
		tracer:       getField("TracerPid"),
		switchCounts: getField("voluntary_ctxt_switches") + " " + getField("nonvoluntary_ctxt_switches"),
		isSleeping:   !strings.HasPrefix(getField("State"), "R"),
		isRingWorker: strings.HasPrefix(string(text), "Name:\tiou-wrk-"),
	}
	if !strings.HasPrefix(getField("State"), "Z") {
		status.pid, _ = strconv.Atoi(getField("Tgid"))
	}
	return status
}

func (s threadStatus) isTracedByDaemon() bool {
	return s.pid == 0 || unix.Access("/proc/self/task/"+s.tracer, unix.F_OK) == nil
}

func (t *thread) interrupt() error {
	if err := unix.PtraceSeize(t.id); err != nil {
		return err
	}
	t.state = stateInterrupted
	t.interruptedAt = time.Now()
	_ = unix.PtraceInterrupt(t.id) // It fails only if the thread has exited, which poll finds.
	return nil
}

// poll notices a stop or an exit. It does not consume a stop, so the kernel still delivers the signal that caused
// one if this process dies.
func (t *thread) poll() {
	if t.state != stateInterrupted && t.state != stateStopped {
		return
	}
	const options = unix.WEXITED | unix.WNOHANG | unix.WALL
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, t.id, &info, options|unix.WSTOPPED|unix.WNOWAIT, nil)
	switch {
	case err == nil && info.Signo == 0:
		t.state = stateInterrupted // A stopped thread gets here once it is killed.
	case err != nil || info.Code != trappedCode:
		_ = unix.Waitid(unix.P_PID, t.id, &info, options, nil) // This passes the exit status on to the parent.
		t.state = stateIgnored
	case t.state == stateInterrupted:
		RestartInterruptedCall(t.id)
		t.state = stateStopped
	}
}

// detach resumes a stopped thread, with its signal if it stopped for one before the interrupt.
func (t *thread) detach() {
	if t.state != stateStopped {
		return
	}
	var info unix.Siginfo
	_, _, _ = unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(t.id), 0, uintptr(unsafe.Pointer(&info)),
		0, 0)
	if info.Code>>8 == unix.PTRACE_EVENT_STOP {
		info.Signo = 0
	}
	t.state = stateIgnored
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(t.id), 0, uintptr(info.Signo), 0, 0)
	if errno != 0 {
		t.state = stateInterrupted // It was killed, and poll must reap it.
	}
}
