package caller

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Process identifies a process for good, whatever later gets its id.
type Process struct {
	BootID string `json:"boot_id"`
	// Namespaces names the observer's PID and time namespaces, in which ID and StartTicks have their meaning.
	Namespaces string `json:"namespaces"`
	ID         int    `json:"id"`
	StartTicks uint64 `json:"start_ticks"`
}

// getObserver returns the BootID and Namespaces of this process. Each is empty if /proc does not tell.
var getObserver = sync.OnceValue(func() (observer Process) {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	observer.BootID = strings.TrimSpace(string(bootID))
	self, _ := os.Readlink("/proc/self")
	if pidNamespace, err := os.Readlink("/proc/self/ns/pid"); err == nil && self == strconv.Itoa(os.Getpid()) {
		timeNamespace, _ := os.Readlink("/proc/self/ns/time") // A kernel may have none.
		observer.Namespaces = pidNamespace + " " + timeNamespace
	}
	return observer
})

// FindProcess returns the process peerID, or the ancestor of it, that has the id localID in the PID namespace of
// peerID. It fails with errcode.Unsupported if this process cannot see one.
func FindProcess(peerID int, localID uint64) (Process, error) {
	found := getObserver()
	peerNamespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", peerID))
	for id := peerID; err == nil && found.BootID != "" && found.Namespaces != ""; {
		process, stat, statErr := readStat(id)
		namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", id))
		if statErr != nil || namespace != peerNamespace {
			break
		}
		var status procfs.ProcStatus
		status, err = process.NewStatus()
		if slices.Equal(status.NSpids[max(len(status.NSpids)-1, 0):], []uint64{localID}) {
			found.ID = id
			found.StartTicks = stat.Starttime
			return found, nil
		}
		id = stat.PPID
	}
	return Process{}, errcode.Unsupported.Errorf(
		"process %d is neither the caller nor one of its ancestors, or the daemon's PID namespace hides it", localID)
}

func readStat(id int) (procfs.Proc, procfs.ProcStat, error) {
	process, err := procfs.NewProc(id)
	if err != nil {
		return process, procfs.ProcStat{}, err
	}
	stat, err := process.Stat()
	return process, stat, err
}

// IsRunning reports whether it is certain that the process has not ended.
func (p Process) IsRunning() bool { return getObserver().Namespaces == p.Namespaces && !p.HasExited() }

// HasExited reports whether it is certain that the process has ended.
func (p Process) HasExited() bool {
	observer := getObserver()
	switch {
	case observer.BootID == "":
		return false
	case observer.BootID != p.BootID:
		return true
	case observer.Namespaces != p.Namespaces:
		return false
	}
	_, stat, err := readStat(p.ID)
	if err != nil {
		return errors.Is(unix.Kill(p.ID, 0), unix.ESRCH)
	}
	// A process whose first thread has ended is shown as a zombie too.
	return stat.Starttime != p.StartTicks || (stat.State == "Z" && stat.NumThreads <= 1)
}

// ListAncestors returns the parent of the peer, the parent of that, and so on, as far as it can read them.
func (p Peer) ListAncestors() (ancestors []Process, err error) {
	_, stat, err := readStat(p.ProcessID)
	for err == nil && stat.PPID != 0 {
		ancestor := getObserver()
		ancestor.ID = stat.PPID
		_, stat, err = readStat(ancestor.ID)
		if err == nil {
			ancestor.StartTicks = stat.Starttime
			ancestors = append(ancestors, ancestor)
		}
	}
	return ancestors, err
}
