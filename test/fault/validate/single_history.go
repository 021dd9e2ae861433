package validate

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/test/fault/history"
)

// checkSingleHistory compares every description of a checkpoint with every other. It uses no clock.
// It returns the checkpoint that each operation id published, acknowledged or not.
func (c *checker) checkSingleHistory() map[string]history.Checkpoint {
	byRef := map[string]history.Checkpoint{}
	published := map[string]history.Checkpoint{}
	for _, o := range c.operations {
		if !o.IsAcknowledged() {
			continue
		}
		for index, seen := range o.Result.Checkpoints {
			if index > 0 && !c.isJumpOfRestore(o.Result.Checkpoints[index-1], seen) &&
				!c.retentions[seen.Workspace].mayFollow(o.Result.Checkpoints, index) {
				c.fail(
					SingleHistory, "%v lists %s right after %s",
					o, seen.GetRef(), o.Result.Checkpoints[index-1].GetRef(),
				)
			}
			if o.Result.State != "" {
				seen.Epoch = 0 // A mount is described with the epoch of its lease.
			}
			first, exists := byRef[seen.GetRef()]
			hasOtherEpoch := first.Epoch != 0 && seen.Epoch != 0 && first.Epoch != seen.Epoch
			if exists && (first.Digest != seen.Digest || first.Message != seen.Message || hasOtherEpoch) {
				c.fail(SingleHistory, "%v saw %+v, and another operation saw %+v", o, seen, first)
			}
			if !exists || first.Epoch == 0 {
				byRef[seen.GetRef()] = seen
			}
		}
	}
	checkpoints := slices.SortedFunc(maps.Values(byRef), func(a, b history.Checkpoint) int {
		return cmp.Or(cmp.Compare(a.Workspace, b.Workspace), cmp.Compare(a.Sequence, b.Sequence))
	})
	var previous history.Checkpoint
	for _, checkpoint := range checkpoints {
		if checkpoint.Epoch != 0 {
			if previous.Workspace == checkpoint.Workspace && previous.Epoch > checkpoint.Epoch {
				c.fail(SingleHistory, "%+v has a lower epoch than the earlier %+v", checkpoint, previous)
			}
			previous = checkpoint
		}
		// Checkpoint 0 of a fork is not a publication.
		o := c.byID[checkpoint.Message]
		if o != nil && checkpoint.Sequence > 0 && !c.isForkAfterRestore(checkpoint, o) {
			c.checkPublisher(o, checkpoint, published)
			published[o.ID] = checkpoint
		}
	}
	return published
}

// checkEpochs requires that no two mounts of a workspace hold or publish under the same epoch. It uses no clock.
func (c *checker) checkEpochs() {
	type lease struct {
		workspace string
		epoch     uint64
	}
	holders := map[lease]*history.Operation{}
	for _, o := range c.operations {
		checkpoint, exists := o.GetCheckpoint()
		if !exists || o.MountID == "" || o.Kind == history.Rescue || o.Result.State == "" && !o.HasPublished() {
			continue
		}
		key := lease{checkpoint.Workspace, checkpoint.Epoch}
		if first := holders[key]; first == nil {
			holders[key] = o
		} else if first.MountID != o.MountID {
			c.fail(SingleHistory, "%v and %v, of different mounts, both have epoch %d", first, o, checkpoint.Epoch)
		}
	}
}

func (c *checker) checkPublisher(
	o *history.Operation, checkpoint history.Checkpoint, published map[string]history.Checkpoint,
) {
	if first, exists := published[o.ID]; exists {
		c.fail(SingleHistory, "%v published both %s and %s", o, first.GetRef(), checkpoint.GetRef())
	}
	// `unmount --checkpoint` saves first, and may then reject the unmount.
	if c.isRejected(o) && o.Kind != history.Unmount && !c.isUndoneByCatalogRestore(o, checkpoint) {
		c.fail(
			RejectedCall, "%v was rejected with %s (%s), but published %s",
			o, o.Result.Code, o.Result.Message, checkpoint.GetRef(),
		)
	}
}
