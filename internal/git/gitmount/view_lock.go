package gitmount

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// viewTimeout bounds the wait for commands that see the mount at another path. One may be waiting for its pager.
	viewTimeout      = 5 * time.Second
	viewPollInterval = 2 * time.Millisecond
)

// viewLock keeps the paths in a mount's gitdir files valid for the running `git worktree` commands. If they were
// rewritten for a command that sees the mount at another path, `prune` would take every worktree for deleted.
type viewLock struct {
	// queueMutex is held during a wait, so that later commands do not prolong it. It is taken before mutex.
	queueMutex sync.Mutex

	mutex sync.Mutex
	// holders are the processes that see the mount at mountPath. Each holds the lock until it exits.
	mountPath string
	holders   []processIdentity
}

// processIdentity stays unique when a process ID is reused.
type processIdentity struct {
	processID int
	startTime uint64
}

// identifyProcess returns the zero value if the process has exited.
func identifyProcess(processID int) processIdentity {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return processIdentity{}
	}
	status, err := process.Stat()
	if err != nil || status.State == "Z" {
		return processIdentity{}
	}
	return processIdentity{processID, status.Starttime}
}

// acquire makes a process a holder. It first waits, for at most timeout, for the holders with another mountPath.
func (l *viewLock) acquire(ctx context.Context, processID int, mountPath string, timeout time.Duration) error {
	caller := identifyProcess(processID)
	l.mutex.Lock()
	isHolder := slices.Contains(l.holders, caller)
	l.mutex.Unlock()
	if isHolder { // git opens a file more than once, and the head of the queue may be waiting for it.
		return nil
	}
	l.queueMutex.Lock()
	defer l.queueMutex.Unlock()
	deadline := time.Now().Add(timeout)
	for !l.addHolder(caller, mountPath, !time.Now().Before(deadline)) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(viewPollInterval):
		}
	}
	return nil
}

// addHolder returns false if a holder has another mountPath. With isForced it drops those holders instead.
func (l *viewLock) addHolder(caller processIdentity, mountPath string, isForced bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isOtherView := l.mountPath != mountPath
	l.holders = slices.DeleteFunc(l.holders, func(holder processIdentity) bool {
		return isOtherView && isForced || holder.processID == 0 || identifyProcess(holder.processID) != holder
	})
	if isOtherView && len(l.holders) > 0 {
		return false
	}
	l.mountPath = mountPath
	l.holders = append(l.holders, caller)
	return true
}
