package processors

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// A sample holds for idleSampleTime, which is ten ticks of the kernel's accounting. On a busy machine, which has no
	// time to spare for samples, it holds for busySampleTime.
	idleSampleTime = 100 * time.Millisecond
	busySampleTime = 500 * time.Millisecond
	// A machine is idle while minIdleFraction of its cores are, or at least minIdleCoreCount. On two cores, one running
	// job so makes it busy.
	minIdleFraction  = 0.55
	minIdleCoreCount = 3
)

// IdleMeter tells background work whether it would take processor time from any process of the machine.
// The zero value is ready, and safe for concurrent use.
type IdleMeter struct {
	mutex     sync.Mutex
	expiresAt time.Time
	last      cpuTimes
	isIdle    bool
}

// cpuTimes has seconds since the boot, summed over coreCount cores.
type cpuTimes struct {
	idle, total float64
	coreCount   int
}

// IsIdle judges by the cores on which this process may run, between the last two samples. It takes a sample if the last
// has expired. It reports true if the kernel does not tell.
func (m *IdleMeter) IsIdle() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Now().After(m.expiresAt) {
		current := readCPUTimes()
		m.isIdle = current.isIdleSince(m.last)
		m.last = current
		m.expiresAt = time.Now().Add(busySampleTime)
		if m.isIdle {
			m.expiresAt = time.Now().Add(idleSampleTime)
		}
	}
	return m.isIdle
}

func (t cpuTimes) isIdleSince(earlier cpuTimes) bool {
	if t.total <= earlier.total || t.coreCount != earlier.coreCount {
		return true
	}
	fraction := (t.idle - earlier.idle) / (t.total - earlier.total)
	return fraction >= minIdleFraction || fraction*float64(t.coreCount) >= minIdleCoreCount
}

// readCPUTimes returns the zero value after a failure.
func readCPUTimes() (times cpuTimes) {
	var allowed unix.CPUSet
	filesystem, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	stat, _ := filesystem.Stat() // It has no cores after a failure.
	for index, core := range stat.CPU {
		if allowed.IsSet(int(index)) {
			times.idle += core.Idle + core.Iowait
			times.total += core.Idle + core.Iowait + core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ +
				core.Steal
			times.coreCount++
		}
	}
	return times
}
