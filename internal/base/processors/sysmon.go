package processors

import (
	"context"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

// sysmonTimerSlack is how late the kernel may wake sysmon, the Go runtime's monitor thread.
// sysmon also takes the processor from a blocked thread, two polls later, so a request waits that long if blocked
// threads have all processors.
const sysmonTimerSlack = time.Millisecond

const (
	defaultTimerSlack = 50 * time.Microsecond
	// threadCheckInterval is how long a new thread can have the slack of sysmon.
	threadCheckInterval = 250 * time.Millisecond
)

// findSysmonThread returns the /proc directory of sysmon, which is the first thread that the runtime creates.
func findSysmonThread() (string, error) {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer func() { _ = tasks.Close() }()
	names, err := tasks.Readdirnames(2) // The kernel lists threads in the order of their creation.
	if err != nil {
		return "", err
	}
	return "/proc/" + names[len(names)-1], nil
}

// RunSysmonSlack makes sysmon poll less often. Whenever a thread has blocked in a system call it sleeps for 20 µs at a
// time, which is a sixth of a busy worker's CPU time, and most of an idle daemon's.
//
// sysmon starts some threads, which inherit its slack. Their timers would be late, and so would the scheduler, which
// sleeps for 3 µs before it steals a goroutine. So RunSysmonSlack resets each new thread until ctx ends.
// It needs CAP_SYS_NICE, and a failure costs only CPU time.
func RunSysmonSlack(ctx context.Context) {
	sysmon, err := findSysmonThread()
	if err != nil || setTimerSlack(sysmon, sysmonTimerSlack) != nil {
		return
	}
	known := map[string]bool{sysmon: true}
	for previousCount := 0; ; {
		if count := pprof.Lookup("threadcreate").Count(); count != previousCount {
			previousCount = count
			known = resetNewThreads(known)
		}
		select {
		case <-tick.After(threadCheckInterval):
		case <-ctx.Done():
			return
		}
	}
}

// resetNewThreads gives the default slack to each thread that is not in known, and returns all threads.
func resetNewThreads(known map[string]bool) map[string]bool {
	tasks, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return known
	}
	threads := map[string]bool{}
	for _, task := range tasks {
		thread := "/proc/" + task.Name()
		threads[thread] = true
		if !known[thread] {
			_ = setTimerSlack(thread, defaultTimerSlack) // The thread may have ended.
		}
	}
	return threads
}

func setTimerSlack(thread string, slack time.Duration) error {
	return os.WriteFile(thread+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
}
