package workload

import (
	"fmt"
	"os"
	"runtime"
	"time"
)

// ThreadTimes is the scheduler's account of a thread. The rest of the elapsed time is sleep, as for a FUSE reply.
type ThreadTimes struct {
	// Running is the time on a processor, and Runnable the time in the queue for one.
	Running, Runnable time.Duration
}

// measureThread calls operation on one thread. The times are zero if the kernel keeps none.
func measureThread(operation func() error) (ThreadTimes, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := readThreadTimes()
	err := operation()
	after := readThreadTimes()
	return ThreadTimes{after.Running - before.Running, after.Runnable - before.Runnable}, err
}

func readThreadTimes() ThreadTimes {
	var times ThreadTimes
	content, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, _ = fmt.Sscan(string(content), &times.Running, &times.Runnable)
	return times
}
