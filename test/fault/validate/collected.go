package validate

import (
	"slices"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// maxExemptCount is the documented number of overwritten checkpoints that --keep-last does not count.
const maxExemptCount = 16

// retention is what decides which checkpoints a workspace keeps.
type retention struct {
	keepLast int
	// restores are all calls, whatever their outcome. Each may have exempted one checkpoint from keepLast.
	restores []*history.Operation
}

func findRetentions(operations []*history.Operation) map[string]retention {
	retentions := map[string]retention{}
	for _, o := range operations {
		r := retentions[o.Workspace]
		switch o.Kind {
		case history.Fork:
			r.keepLast = int(o.KeepLast)
		case history.Restore:
			r.restores = append(r.restores, o)
		}
		retentions[o.Workspace] = r
	}
	return retentions
}

// mayFollow reports whether log, which is newest first, may have its entry at index after the one before.
func (r retention) mayFollow(log []history.Checkpoint, index int) bool {
	isExempt := r.keepLast > 0 && index >= r.keepLast && len(r.restores) > 0
	return log[index-1].Sequence == log[index].Sequence+1 || (isExempt && log[index-1].Sequence > log[index].Sequence)
}

// countFailedTargets returns how many entries of log, beyond keepLast, are the target of a restore that failed.
func (r retention) countFailedTargets(log []history.Checkpoint) (count int) {
	for _, listed := range log[min(r.keepLast, len(log)):] {
		if slices.ContainsFunc(r.restores, func(restore *history.Operation) bool {
			return !restore.IsAcknowledged() && restore.Ref == history.FormatRef(listed.Workspace, listed.Sequence)
		}) {
			count++
		}
	}
	return min(count, maxExemptCount)
}

// checkCollected requires that retention trimmed each log, and that no fault left a pin or a pack behind.
func (c *checker) checkCollected() {
	for _, o := range c.operations {
		log := c.finalLogs[o.Workspace]
		if o.Kind == history.Fork && o.KeepLast > 0 && log != nil && log.IsAcknowledged() {
			c.checkTrimmed(o, log.Result.Checkpoints)
		}
		if o.Kind == history.Leftovers && !o.IsAcknowledged() {
			c.fail(Collected, "%s", o.Result.Message)
		}
	}
}

// checkTrimmed requires that finalLog has what each restore overwrote, and beyond keep-last no more than that and the
// targets of failed restores.
func (c *checker) checkTrimmed(fork *history.Operation, finalLog []history.Checkpoint) {
	r := c.retentions[fork.Workspace]
	if len(finalLog) > r.keepLast+min(len(r.restores), maxExemptCount)+r.countFailedTargets(finalLog) {
		c.fail(Collected, "%v keeps the last %d checkpoints and had %d restores, but its final log has %d",
			fork, r.keepLast, len(r.restores), len(finalLog))
	}
	for _, restore := range r.restores {
		restored, hasCheckpoint := restore.GetCheckpoint()
		hasPublished := restore.IsAcknowledged() && hasCheckpoint && restored.Message == restore.ID
		if len(r.restores) > maxExemptCount || !hasPublished || !c.isBeforeBackup(restore) {
			continue
		}
		isOverwritten := func(listed history.Checkpoint) bool { return listed.Sequence+1 == restored.Sequence }
		if !slices.ContainsFunc(finalLog, isOverwritten) {
			c.fail(Durable, "the checkpoint that %v overwrote is not in the final log", restore)
		}
	}
}
