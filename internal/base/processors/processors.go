// Package processors sets the number of the Go runtime's processors, GOMAXPROCS, for a process that serves FUSE.
//
// A thread that waits for a request, or inside the mount for a reply, keeps its processor until the runtime's monitor
// takes it, 0.5 to 10 ms later. The thread that it waits for needs another one, so with one processor for each core,
// requests queue while cores are idle.
package processors

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// A process gets countPerCore processors for each core, but at least minCount, and none is added beyond maxCount.
	countPerCore = 2
	minCount     = 8
	maxCount     = 16
)

var (
	raiseOnce sync.Once
	// parallelism is 0 until RaiseCount has run.
	parallelism atomic.Int64
)

// RaiseCount adds processors for threads that block. Only its first call has an effect.
func RaiseCount() {
	raiseOnce.Do(func() {
		coreCount := runtime.GOMAXPROCS(0)
		if count := computeCount(coreCount); count > coreCount {
			parallelism.Store(int64(coreCount))
			runtime.GOMAXPROCS(count)
		}
	})
}

func computeCount(coreCount int) int {
	return max(min(countPerCore*coreCount, maxCount), coreCount, minCount)
}

// GetParallelism returns how many tasks an estimate may assume to run at once. It is GOMAXPROCS without the processors
// that RaiseCount has added.
func GetParallelism() int {
	count := runtime.GOMAXPROCS(0)
	if stored := parallelism.Load(); stored > 0 {
		return min(count, int(stored))
	}
	return count
}
