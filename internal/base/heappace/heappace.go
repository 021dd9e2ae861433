// Package heappace keeps the garbage collections of a busy process seconds apart, and leaves an idle one small.
//
// The runtime collects whenever the heap has doubled, so a process with a small heap and many calls collects several
// times a second. Each collection scans the stack of every connection, and makes the goroutines that allocate assist.
package heappace

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The heap may grow by what the process allocates in targetCycleSeconds, up to maxHeadroomBytes.
	targetCycleSeconds = 4
	maxHeadroomBytes   = 384 << 20
	// Each second the headroom falls by at most 1/decayDivisor. The runtime returns the pages of a falling heap goal to
	// the kernel, and would fault them in again at the next burst.
	decayDivisor   = 16
	defaultPercent = 100
	// minLiveBytes is the runtime's smallest heap goal at defaultPercent, which grows with the percentage too.
	minLiveBytes = 4 << 20
)

// Run sets the collector's percentage once a second until ctx ends. An operator's GOGC or GOMEMLIMIT turns it off.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"},
	}
	metrics.Read(samples)
	p := pacer{allocatedBytes: samples[0].Value.Uint64()}
	for percent := defaultPercent; ; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		next := p.computePercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64())
		if next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

type pacer struct{ allocatedBytes, headroomBytes uint64 }

// computePercent takes the total of all allocations, a second after its last call, and the live heap with the stacks.
func (p *pacer) computePercent(allocatedBytes, liveBytes uint64) int {
	neededBytes := min((allocatedBytes-p.allocatedBytes)*targetCycleSeconds, maxHeadroomBytes)
	p.allocatedBytes = allocatedBytes
	p.headroomBytes = max(neededBytes, p.headroomBytes-p.headroomBytes/decayDivisor)
	// Whole multiples keep the calls of SetGCPercent rare, since each stops the world.
	return defaultPercent * int(max(p.headroomBytes/max(liveBytes, minLiveBytes), 1))
}
