package validate

import (
	"slices"
	"time"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// remountAllowance is how long after a daemon's restart its mounts may still be missing.
const remountAllowance = 5 * time.Second

// checkReadsAreServed lets a cold read fail only while its whole daemon is down. Every other fault, a dead worker and an outage
// of the control service included, may only delay it. That needs a history with its faults.
func (c *checker) checkReadsAreServed() {
	faults := slices.DeleteFunc(slices.Clone(c.operations), func(o *history.Operation) bool { return o.Kind != history.Fault })
	if len(faults) == 0 {
		return
	}
	for _, read := range c.operations {
		if read.Kind == history.ColdRead && read.HasFailedWith(history.FileError) && !wasStopped(faults, read.Shard, read.Time.SinceBoot-remountAllowance, read.Result.Time.SinceBoot) {
			c.fail(ServedReads, "%v failed while its daemon was running: %s", read, read.Result.Message)
		}
	}
}
