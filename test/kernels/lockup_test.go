package kernels

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// heartbeatScript writes to the second serial port for as long as the guest's kernel runs processes.
	heartbeatScript  = "while echo >/dev/ttyS1; do sleep 5; done &\n"
	heartbeatTimeout = 90 * time.Second
	// These are files in qemu's working directory.
	heartbeatName, monitorName, exceptionLogName = "heartbeat", "monitor", "exceptions"
	// The exceptions of a guest that has locked up are logged up to this size or time.
	exceptionLogBytes   = 1 << 20
	exceptionLogTimeout = 5 * time.Second
	// minBreakpointCount is the number of logged int3 exceptions that shows a loop.
	minBreakpointCount = 100
	// backtraceTimeout is how long the kernel may take to print every processor's stack.
	backtraceTimeout = 20 * time.Second
)

var (
	errGuestLockedUp = errors.New("the guest's kernel has stopped running processes")
	// errStaleBreakpoint is a fault of qemu 7.2 with several processors. Linux patches its own code through a temporary
	// int3, and qemu can keep its translation of that int3 after the kernel has replaced it. The kernel then panics, or
	// takes the exception endlessly. See journal/bugs/guest-locks-up.md.
	errStaleBreakpoint = errors.New("qemu executes an int3 that the guest's kernel has removed")
)

func hasBreakpointPanic(console string) bool { return strings.Contains(console, " int3: 0000 [#1]") }

// watchHeartbeat calls cancel once the heartbeat in directory has begun, and then has stopped for heartbeatTimeout.
func watchHeartbeat(ctx context.Context, directory string, cancel context.CancelCauseFunc) {
	for sleep(ctx, time.Second) {
		info, err := os.Stat(filepath.Join(directory, heartbeatName))
		if err == nil && info.Size() > 0 && time.Since(info.ModTime()) > heartbeatTimeout {
			cause := diagnoseLockup(ctx, directory)
			if !errors.Is(cause, errStaleBreakpoint) {
				cause = errors.Join(cause, sendMonitorCommand(ctx, directory, "nmi"))
				sleep(ctx, backtraceTimeout)
			}
			cancel(cause)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) (isComplete bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// diagnoseLockup returns errStaleBreakpoint or errGuestLockedUp, by the exceptions that the processors take.
func diagnoseLockup(ctx context.Context, directory string) error {
	path := filepath.Join(directory, exceptionLogName)
	err := sendMonitorCommand(ctx, directory, "log int")
	for deadline := time.Now().Add(exceptionLogTimeout); time.Now().Before(deadline) && sleep(ctx, time.Millisecond); {
		if info, err := os.Stat(path); err == nil && info.Size() > exceptionLogBytes {
			break
		}
	}
	err = errors.Join(err, sendMonitorCommand(ctx, directory, "log none"))
	log, readErr := os.ReadFile(path)
	if bytes.Count(log, []byte(" v=03 e=0000 i=1 cpl=0 ")) >= minBreakpointCount {
		return errStaleBreakpoint
	}
	return errors.Join(errGuestLockedUp, err, readErr)
}

// sendMonitorCommand returns once qemu has run command.
func sendMonitorCommand(ctx context.Context, directory, command string) error {
	parent, err := os.Open(directory) // The path may be too long for a socket's address.
	if err != nil {
		return err
	}
	defer parent.Close() //nolint:errcheck // It is only read.
	monitor, err := (&net.Dialer{}).DialContext(ctx, "unix", fd.GetPath(int(parent.Fd()))+"/"+monitorName)
	if err != nil {
		return err
	}
	defer monitor.Close()
	if _, err := fmt.Fprintln(monitor, command); err != nil {
		return err
	}
	var reply []byte
	for buffer := make([]byte, os.Getpagesize()); bytes.Count(reply, []byte("(qemu) ")) < 2; {
		length, err := monitor.Read(buffer)
		if err != nil {
			return err
		}
		reply = append(reply, buffer[:length]...)
	}
	return nil
}
