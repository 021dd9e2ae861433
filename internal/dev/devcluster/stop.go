package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// terminationTimeout is the time from SIGTERM to SIGKILL.
	terminationTimeout = 15 * time.Second
	// blockedExitTimeout is how long a killed host may take to exit before it is taken to wait for itself.
	blockedExitTimeout = 2 * time.Second
	stopTimeout        = 2 * time.Minute
)

// Kill sends SIGKILL to all of a node's processes and waits for them to end. A host's overlays and watchdog stay, as
// after a crash. So does a worker that is blocked in its own mount, until the next Start or DetachMounts.
func (c *Cluster) Kill(ctx context.Context, name string) error {
	node, processes, err := c.findNodeProcesses(name)
	if err != nil {
		return err
	}
	return killProcesses(ctx, node, processes)
}

// WipeCache kills a host, and deletes its disk cache.
func (c *Cluster) WipeCache(ctx context.Context, name string) error {
	node, processes, err := c.findNodeProcesses(name)
	if err == nil {
		err = killProcesses(ctx, node, processes)
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(node.DataDirectory, "cache"))
}

// Pause stops all of a node's processes until Resume. If ctx ends first, a thread may still be in the kernel, but it
// stops before it runs any more of its program.
func (c *Cluster) Pause(ctx context.Context, name string) error {
	return waitUntil(ctx, func() (bool, error) {
		_, processes, err := c.findNodeProcesses(name)
		running := slices.DeleteFunc(processes, func(process procfs.ProcStat) bool { return process.State == "T" })
		if err != nil || len(running) == 0 {
			return true, err
		}
		// A supervisor replaces a stopped worker, so it has to stop first. It is the oldest.
		return false, stopThreads(running)
	})
}

// Resume continues a paused node.
func (c *Cluster) Resume(name string) error {
	_, processes, err := c.findNodeProcesses(name)
	if err != nil {
		return err
	}
	slices.Reverse(processes)
	return signalProcesses(processes, syscall.SIGCONT)
}

// Down stops every node and removes all mounts and loop devices. The data stays, unsaved changes included.
func (c *Cluster) Down(ctx context.Context) error {
	lock, err := lockDirectory(ctx, c.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return errors.Join(c.stopNodes(ctx, c.state.Nodes), c.stopWatchdogs(ctx))
}

// stopWatchdogs ends the hosts' grace watchdogs, which have sessions of their own. Each first seals what is left.
func (c *Cluster) stopWatchdogs(ctx context.Context) error {
	isWatchdog := func(process procfs.Proc) bool {
		arguments, _ := process.CmdLine() // It is empty once the process has exited.
		return len(arguments) > 1 && arguments[0] == "grace-watchdog" &&
			slices.ContainsFunc(c.state.Nodes, func(node *Node) bool { return node.DataDirectory == arguments[1] })
	}
	watchdogs, err := procfs.AllProcs()
	ctx, cancel := context.WithTimeout(ctx, terminationTimeout)
	defer cancel()
	// One that waits for a stalled disk exits by itself afterwards.
	_ = waitUntil(ctx, func() (bool, error) {
		watchdogs = slices.DeleteFunc(watchdogs, func(process procfs.Proc) bool { return !isWatchdog(process) })
		for _, process := range watchdogs {
			_ = syscall.Kill(process.PID, syscall.SIGTERM) // It may have just exited.
		}
		return len(watchdogs) == 0, nil
	})
	return err
}

func (c *Cluster) findNodeProcesses(name string) (*Node, []procfs.ProcStat, error) {
	node, err := c.getNode(name)
	if err != nil {
		return nil, nil, err
	}
	table, err := readProcessTable()
	return node, table.findProcesses(node), err
}

// stopNodes stops the hosts before the nodes that they depend on.
func (c *Cluster) stopNodes(ctx context.Context, nodes []*Node) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	table, err := readProcessTable()
	if err != nil {
		return err
	}
	for _, stopsHosts := range []bool{true, false} {
		var group sync.WaitGroup
		results := make([]error, len(nodes))
		for index, node := range nodes {
			if node.hasProcess() && (node.Role == RoleHost) == stopsHosts {
				group.Go(func() { results[index] = stopNode(ctx, node, table.findProcesses(node)) })
			}
		}
		group.Wait()
		err = errors.Join(err, errors.Join(results...))
	}
	return err
}

func stopNode(ctx context.Context, node *Node, processes []procfs.ProcStat) error {
	var err error
	if len(processes) > 0 {
		// Garage waits for idle connections when asked to stop, and it has synced all that it acknowledged.
		if node.Role != RoleStore && signalProcesses(processes, syscall.SIGCONT) == nil &&
			signalProcesses(processes[:1], syscall.SIGTERM) == nil {
			graceful, cancel := context.WithTimeout(ctx, terminationTimeout)
			defer cancel()
			// SIGKILL follows.
			_ = waitUntil(graceful, func() (bool, error) { return !isProcessAlive(processes[0].PID), nil })
		}
		err = killProcesses(ctx, node, processes)
	}
	if node.Role == RoleHost {
		_ = os.Remove(node.Socket) // Only a killed host leaves it.
		err = errors.Join(err, detachMounts(ctx, node))
	}
	return err
}

// killProcesses empties the session of processes. It kills on every poll, which catches a worker that was starting.
func killProcesses(ctx context.Context, node *Node, processes []procfs.ProcStat) error {
	if len(processes) == 0 {
		return nil
	}
	start := time.Now()
	err := waitUntil(ctx, func() (bool, error) {
		table, err := readProcessTable()
		remaining := table[processes[0].Session]
		if err != nil || len(remaining) == 0 {
			return true, err
		}
		err = signalProcesses(remaining, syscall.SIGKILL)
		switch elapsed := time.Since(start); {
		case err != nil || node.Role != RoleHost || elapsed < blockedExitTimeout:
			return false, err
		case remaining[0].PID != remaining[0].Session:
			return !slices.ContainsFunc(remaining, hasRunnableThread), nil
		case elapsed > terminationTimeout: // A blocked supervisor keeps the next one from starting.
			return false, releaseBlockedThreads(node)
		default:
			return false, nil
		}
	})
	if err != nil {
		return fmt.Errorf("kill %s: %w", node.Name, err)
	}
	return nil
}

func hasRunnableThread(process procfs.ProcStat) bool {
	threads, _ := procfs.AllThreads(process.PID) // It may have just ended.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, _ := thread.Stat() // A thread that has exited has no state.
		return stat.State == "R"
	})
}
