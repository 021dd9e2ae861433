// Package procstat reads a thread's scheduling state from /proc.
package procstat

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Thread is the state of one thread.
type Thread struct {
	// State is the letter of proc_pid_stat(5): R, S, D, T, t, Z and so on.
	State byte
	// IsKilled means that a fatal signal is pending. The kernel marks each thread with SIGKILL,
	// whatever the signal was.
	IsKilled bool
}

// ReadThread reads directory, which is /proc/TID or /proc/PID/task/TID. It uses the status file, because reading stat
// takes a lock that a thread holds while it waits for a filesystem inside execve.
func ReadThread(directory string) (Thread, error) {
	status, err := os.ReadFile(directory + "/status")
	if err != nil {
		return Thread{}, err
	}
	return parseStatus(status)
}

func parseStatus(status []byte) (Thread, error) {
	state := findField(status, "State")
	pending := findField(status, "SigPnd")
	signals, err := strconv.ParseUint(string(pending), 16, 64)
	if err != nil || len(state) == 0 {
		return Thread{}, fmt.Errorf("thread status has State %q and SigPnd %q", state, pending)
	}
	return Thread{State: state[0], IsKilled: signals&(1<<(unix.SIGKILL-1)) != 0}, nil
}

// findField cannot be misled by the thread's name, in which the kernel escapes newlines.
func findField(status []byte, name string) []byte {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":\t"))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	return value
}
