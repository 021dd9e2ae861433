package processors

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// ReadRunDelay returns how long the calling thread has been runnable without a processor, since its start. It returns
// 0 on a kernel without CONFIG_SCHED_INFO.
func ReadRunDelay() (delay time.Duration) {
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	var runTime time.Duration
	_, _ = fmt.Sscan(string(text), &runTime, &delay)
	return delay
}

// getMachineProcessorCount includes the processors outside this process's CPU set, as /proc/loadavg does.
var getMachineProcessorCount = sync.OnceValue(func() int {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return runtime.NumCPU()
	}
	statistics, _ := filesystem.Stat() // It has no processors after an error.
	return max(len(statistics.CPU), runtime.NumCPU())
})

// HasNarrowCPUSet reports whether this process started with fewer processors than the machine has.
func HasNarrowCPUSet() bool { return runtime.NumCPU() < getMachineProcessorCount() }

// openLoadFile returns nil after an error. The file stays open, because opening costs several times as much as reading.
var openLoadFile = sync.OnceValue(func() *os.File {
	file, _ := os.Open("/proc/loadavg")
	return file
})

// IsMachineBusy reports whether more threads are runnable than the machine has processors. The caller is one of them.
func IsMachineBusy() bool {
	var text [64]byte
	length, _ := openLoadFile().ReadAt(text[:], 0) // It is 0 after any error but the end of the file.
	var average float64
	var runnableCount int
	_, _ = fmt.Sscanf(string(text[:length]), "%f %f %f %d/", &average, &average, &average, &runnableCount)
	return runnableCount > getMachineProcessorCount()
}
