package validate

import (
	"slices"
	"time"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// checkGraceDeadline compares writes with the daemon's own deadline, and with the recorded isolations of their host.
// Faults are recorded only where they share a clock with the traffic.
func (c *checker) checkGraceDeadline() {
	var isolations []*history.Operation
	for _, o := range c.operations {
		if o.Fault != nil && len(o.Fault.IsolatedShards) > 0 && o.Result != nil {
			isolations = append(isolations, o)
		}
	}
	for _, write := range c.operations {
		isLateIn := func(isolation *history.Operation) bool { return isLate(write, isolation) }
		isFailedProbe := write.Kind == history.Probe && write.Result != nil && !write.IsAcknowledged()
		if isFailedProbe && !write.Result.IsPastDeadline && slices.ContainsFunc(isolations, isLateIn) {
			c.report.RejectedIsolatedWriteCount++
		}
		if !write.IsAcknowledged() ||
			write.Kind != history.Probe && (write.Kind != history.Edit || !write.Files.HasContent()) {
			continue
		}
		if write.Result.IsPastDeadline {
			c.fail(
				GraceDeadline, "%v succeeded at %s, while its daemon reported no remaining grace",
				write, write.Time.SinceBoot,
			)
			continue
		}
		for _, isolation := range isolations {
			if isLate(write, isolation) {
				deadline := isolation.Time.SinceBoot + isolation.Fault.Grace
				c.fail(
					GraceDeadline, "%v succeeded %s after the deadline of fault %s",
					write, write.Time.SinceBoot-deadline, isolation.ID,
				)
			}
		}
	}
}

// isLate reports whether write began after the grace window of isolation, and ended within isolation. Only such a write
// is known to have had no new lease.
func isLate(write, isolation *history.Operation) bool {
	return slices.Contains(isolation.Fault.IsolatedShards, write.Shard) &&
		write.Time.SinceBoot > isolation.Time.SinceBoot+isolation.Fault.Grace &&
		write.Result.Time.SinceBoot < isolation.Result.Time.SinceBoot
}

// checkOutages requires that no call which needs the control service succeeds within an isolation of its host.
func (c *checker) checkOutages() {
	for _, isolation := range c.operations {
		if isolation.Fault == nil || len(isolation.Fault.IsolatedShards) == 0 || isolation.Result == nil {
			continue
		}
		for _, o := range c.operations {
			needsServer := slices.Contains([]history.Kind{
				history.Fork, history.Mount, history.Save, history.Restore, history.Rescue, history.Delete, history.Log,
			}, o.Kind)
			if needsServer && o.IsAcknowledged() && slices.Contains(isolation.Fault.IsolatedShards, o.Shard) &&
				o.Time.SinceBoot > isolation.Time.SinceBoot &&
				o.Result.Time.SinceBoot < isolation.Result.Time.SinceBoot {
				c.fail(Outage, "%v succeeded during fault %s, while its host reached no server", o, isolation.ID)
			}
		}
	}
}

// checkRejectedForks allows lease_held for a fork only if another mount may have taken its new workspace before that
// reply. A host that lost its disk during the call is such a competitor itself: its former identity holds the lease.
func (c *checker) checkRejectedForks() {
	for _, fork := range c.operations {
		if fork.Kind != history.Fork || !fork.HasFailedWith(client.LeaseHeld) ||
			c.hasLostDisk(fork.Shard, fork.Time, fork.Result.Time) {
			continue
		}
		clock := c.getTimeline(fork.Result.Time.Boot)
		if !slices.ContainsFunc(c.operations, func(competitor *history.Operation) bool {
			call, _, _ := clock.convert(competitor.Time)
			return competitor.Workspace == fork.Workspace && mayHaveAcquired(competitor) &&
				call <= int64(fork.Result.Time.SinceBoot)
		}) {
			c.fail(Progress, "%v was rejected with lease_held, but nobody had mounted its workspace", fork)
		}
	}
}

// mayHaveAcquired is true for a mount that failed too: it may have held the lease briefly, unless another had that.
func mayHaveAcquired(o *history.Operation) bool {
	return o.Kind == history.Mount && (o.Result == nil || o.Result.WasUnknown || !o.HasFailedWith(client.LeaseHeld))
}

func wasStopped(stops []*history.Operation, shard int, from, to time.Duration) bool {
	return slices.ContainsFunc(stops, func(stop *history.Operation) bool {
		return slices.Contains(stop.Fault.StoppedShards, shard) && stop.Time.SinceBoot <= to &&
			(stop.Result == nil || stop.Result.Time.SinceBoot >= from)
	})
}

// checkProgress requires that every agent finished, and that each fenced mount has a cause.
func (c *checker) checkProgress() {
	lastOperations := map[[2]int]*history.Operation{}
	competitors := map[string][]*history.Operation{}
	for _, o := range c.operations {
		if o.Shard >= 0 && o.Agent >= 0 {
			lastOperations[[2]int{o.Shard, o.Agent}] = o
		}
		if mayHaveAcquired(o) || o.Kind == history.Delete && !c.isRejected(o) {
			competitors[o.Workspace] = append(competitors[o.Workspace], o)
		}
	}
	for _, last := range lastOperations {
		if last.Kind != history.Finish {
			c.fail(Progress, "an agent did not finish: its last operation is %v, with result %+v", last, last.Result)
		}
	}
	for _, o := range c.operations {
		opening := c.byID[o.MountID]
		if opening == nil || o.Result == nil || o.Result.Code != client.Fenced && o.Result.State != "fenced" ||
			c.hasLostDisk(o.Shard, opening.Time, o.Result.Time) {
			continue
		}
		if !c.isBeforeBackup(o) && !c.isAfterCatalogRestore(opening) {
			continue
		}
		if !slices.ContainsFunc(competitors[opening.Workspace], func(competitor *history.Operation) bool {
			return mayFence(competitor, opening)
		}) {
			c.fail(Progress, "%v found its mount fenced, but nobody took the workspace: %+v", o, o.Result)
		}
	}
}

// mayFence is false if epochs show that competitor took the lease before opening did.
func mayFence(competitor, opening *history.Operation) bool {
	competitorHead, hasCompetitorHead := competitor.GetCheckpoint()
	head, _ := opening.GetCheckpoint()
	return competitor != opening && (!hasCompetitorHead || competitorHead.Epoch > head.Epoch)
}
