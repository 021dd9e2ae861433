package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// A node's processes form one session, whose id is in the node's directory. They also run in that directory, which
// tells them from a session that reused the id after they ended.

const sessionFileName = "session"

// processTable is a snapshot of the machine's live processes, by session id.
type processTable map[int][]procfs.ProcStat

func readProcessTable() (processTable, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, fmt.Errorf("list processes: %w", err)
	}
	table := processTable{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && isAlive(stat) {
			table[stat.Session] = append(table[stat.Session], stat)
		}
	}
	for _, members := range table {
		slices.SortFunc(members, func(a, b procfs.ProcStat) int {
			return cmp.Or(cmp.Compare(a.Starttime, b.Starttime), a.PID-b.PID)
		})
	}
	return table, nil
}

// isAlive counts a zombie with other threads left, because they still hold its ports and file locks.
func isAlive(stat procfs.ProcStat) bool { return stat.State != "Z" || stat.NumThreads > 1 }

func isProcessAlive(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && isAlive(stat)
}

// readSessionID returns -1 for a node that never ran.
func readSessionID(node *Node) int {
	content, _ := os.ReadFile(filepath.Join(node.Directory, sessionFileName))
	sessionID, err := strconv.Atoi(string(content))
	if err != nil {
		return -1
	}
	return sessionID
}

// isRunning reports whether the process that was launched still runs.
func (t processTable) isRunning(node *Node) bool {
	processes := t.findProcesses(node)
	return len(processes) > 0 && processes[0].PID == processes[0].Session
}

// findProcesses returns the node's processes, oldest first.
func (t processTable) findProcesses(node *Node) []procfs.ProcStat {
	members := t[readSessionID(node)]
	if !slices.ContainsFunc(members, func(member procfs.ProcStat) bool {
		directory, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", member.PID)) // An exiting process has none.
		return directory == node.Directory
	}) {
		return nil
	}
	return members
}

// waitForExitingLeader waits for a node's process that has just died. It has no working directory any more,
// so findProcesses misses it, but it may still hold its ports.
func waitForExitingLeader(ctx context.Context, node *Node) error {
	pid := readSessionID(node)
	return waitUntil(ctx, func() (bool, error) {
		_, err := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid))
		return err == nil || !isProcessAlive(pid), nil
	})
}

// findMainPID returns the process that does the node's work, which on a host is the newest worker, or else 0.
func (t processTable) findMainPID(node *Node) int {
	for _, process := range slices.Backward(t.findProcesses(node)) {
		if node.Role != RoleHost && process.PID == process.Session {
			return process.PID
		}
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.PID)) // It may have just ended.
		if node.Role == RoleHost && strings.Contains(string(commandLine), "\x00host\x00worker\x00") {
			return process.PID
		}
	}
	return 0
}

// launchProcess starts arguments in a new session that outlives the caller.
func launchProcess(node *Node, arguments []string) error {
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // Only the child writes to it.
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = node.Directory
	command.Stdout = log
	command.Stderr = log
	command.Env = getNodeEnvironment(node)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	err = os.WriteFile(filepath.Join(node.Directory, sessionFileName), []byte(strconv.Itoa(command.Process.Pid)), 0o600)
	if err != nil {
		err = errors.Join(err, command.Process.Kill())
	}
	go func() { _ = command.Wait() }() // This only reaps it, and ends with it; the log has the cause.
	return err
}

func signalProcesses(processes []procfs.ProcStat, signal syscall.Signal) error {
	for _, process := range processes {
		if err := syscall.Kill(process.PID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
			return fmt.Errorf("send signal %d to process %d: %w", signal, process.PID, err)
		}
	}
	return nil
}

// stopThreads sends SIGSTOP to each thread. One signal for a process may go to a thread that is blocked in the kernel,
// and the others would run until that one returns.
func stopThreads(processes []procfs.ProcStat) error {
	for _, process := range processes {
		threads, _ := procfs.AllThreads(process.PID) // It may have just ended.
		for _, thread := range threads {
			err := syscall.Tgkill(process.PID, thread.PID, syscall.SIGSTOP)
			if err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("stop thread %d of process %d: %w", thread.PID, process.PID, err)
			}
		}
	}
	return nil
}
