// Package stall lets a test discard a timing that a stall of the machine has invalidated.
package stall

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	maxTryCount    = 4
	sampleInterval = 20 * time.Millisecond
	// minDuration is half of the time for which a client awaits the daemon's error after its timeout.
	minDuration = 250 * time.Millisecond
)

// RepeatIfLate calls try again if it was late and a processor stalled meanwhile, up to maxTryCount calls in all.
// The caller then asserts the result of the last call, so a try that is late without a stall fails the test.
func RepeatIfLate(t testing.TB, try func() (isLate bool)) {
	t.Helper()
	for tryCount := 1; ; tryCount++ {
		var isLate bool
		hasStalled := detectStall(t, func() { isLate = try() })
		if !isLate || !hasStalled || tryCount == maxTryCount {
			return
		}
		t.Logf("try %d of %d was late, and a processor stalled for at least %v", tryCount, maxTryCount, minDuration)
	}
}

// detectStall calls run, and reports whether a thread on any processor waited for minDuration meanwhile.
func detectStall(t testing.TB, run func()) bool {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var isDone, hasStalled atomic.Bool
	var samplers sync.WaitGroup
	stopSamplers := func() {
		isDone.Store(true)
		samplers.Wait()
	}
	defer stopSamplers() // run may end the goroutine.
	startTime := time.Now()
	for processor, remainingCount := 0, allowed.Count(); remainingCount > 0; processor++ {
		if !allowed.IsSet(processor) {
			continue
		}
		remainingCount--
		samplers.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			var selected unix.CPUSet
			selected.Set(processor)
			assert.NoError(t, unix.SchedSetaffinity(0, &selected))
			for previous, isLast := startTime, false; !isLast; {
				isLast = isDone.Load()
				time.Sleep(sampleInterval)
				now := time.Now()
				if now.Sub(previous) >= sampleInterval+minDuration {
					hasStalled.Store(true)
				}
				previous = now
			}
			assert.NoError(t, unix.SchedSetaffinity(0, &allowed))
		})
	}
	run()
	stopSamplers()
	return hasStalled.Load()
}
