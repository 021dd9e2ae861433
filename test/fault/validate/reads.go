package validate

import (
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// remountTolerance is how long after a reboot a host's mounts may still be missing.
const remountTolerance = 5 * time.Second

// minFailedReadDelay is the earliest that a read fails in an outage of the store. It starts no attempt that would end
// after its timeout.
const minFailedReadDelay = limit.ReadStallTimeout / 2

// checkReadsAreServed lets a cold read fail only while its host is off or has the wrong store, or once it has timed out
// on a store that nobody reaches. Every other fault, a dead or paused daemon and an outage of the control service
// included, may only delay it. That needs a history with its faults.
func (c *checker) checkReadsAreServed() {
	faults := slices.DeleteFunc(slices.Clone(c.operations), func(o *history.Operation) bool {
		return o.Kind != history.Fault
	})
	if len(faults) == 0 {
		return
	}
	for _, read := range c.operations {
		if read.Kind != history.ColdRead || !read.HasFailedWith(history.FileError) || hasTimedOutOnStore(faults, read) {
			continue
		}
		if !wasStopped(faults, read.Shard, read.Time.SinceBoot-remountTolerance, read.Result.Time.SinceBoot) {
			c.fail(ServedReads, "%v failed while its host was running: %s", read, read.Result.Message)
		}
	}
}

// hasTimedOutOnStore reports whether read overlaps an outage of the store after that has lasted minFailedReadDelay.
func hasTimedOutOnStore(faults []*history.Operation, read *history.Operation) bool {
	return slices.ContainsFunc(faults, func(outage *history.Operation) bool {
		if !outage.Fault.CutsOffStore || outage.Result == nil {
			return false
		}
		end := outage.Result.Time.SinceBoot
		return read.Time.SinceBoot < end &&
			min(read.Result.Time.SinceBoot, end) > outage.Time.SinceBoot+minFailedReadDelay
	})
}
