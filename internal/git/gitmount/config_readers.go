package gitmount

import (
	"errors"
	"maps"
	"sync"
)

var errOtherReader = errors.New("a process that sees the mount at another path may need the index lock")

// configReaders tracks the running processes that have opened a mount's configPath. git does not wait for the index
// lock, so the daemon must not take it for one command's speed while a command at another path runs.
// The zero value is ready, and it is safe for concurrent use.
type configReaders struct {
	// mutex is also held with the index lock, so a process that starts meanwhile goes on only once that is gone.
	mutex sync.Mutex
	// mountPaths has the path at which each process sees the mount.
	mountPaths map[processIdentity]string
}

func (r *configReaders) add(processID int, mountPath string) {
	process := identifyProcess(processID)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isKnown := r.mountPaths[process]; isKnown || process.processID == 0 {
		return
	}
	if r.mountPaths == nil {
		r.mountPaths = map[processIdentity]string{}
	}
	r.removeExited()
	r.mountPaths[process] = mountPath
}

// removeExited needs mutex.
func (r *configReaders) removeExited() {
	maps.DeleteFunc(r.mountPaths, func(process processIdentity, _ string) bool {
		return identifyProcess(process.processID) != process
	})
}

// runIfOnlyView returns errOtherReader if a running process sees the mount elsewhere than at mountPath. Otherwise it
// calls run, during which add waits.
func (r *configReaders) runIfOnlyView(mountPath string, run func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeExited()
	for _, otherPath := range r.mountPaths {
		if otherPath != mountPath {
			return errOtherReader
		}
	}
	return run()
}
