package validate

import (
	"strings"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/model"
)

// getSteps returns what an operation tells about its workspace. The steps happen at any times within the operation.
func (c *checker) getSteps(o *history.Operation) []model.Step {
	if o.IsAcknowledged() {
		return getAcknowledgedSteps(o)
	}
	var steps []model.Step
	addOptional := func(action model.Action, sequence uint64) {
		steps = append(steps, model.Step{Action: action, Sequence: sequence, IsOptional: true})
	}
	isRejected := c.isRejected(o)
	switch o.Kind {
	case history.Log, history.FinalLog:
		if o.HasFailedWith(client.NotFound) {
			return []model.Step{{Action: model.ReadAbsent}}
		}
	case history.Fork:
		switch {
		case o.HasFailedWith(client.LeaseHeld):
			// The client repeated a fork whose first try had created the workspace,
			// and another mount has taken that since.
			return []model.Step{{Action: model.Create}}
		case !isRejected:
			// A fork that cannot be mounted deletes its workspace again.
			addOptional(model.Create, 0)
			addOptional(model.Delete, 0)
		case strings.Contains(o.Result.Message, "the configured store is not this cluster's"):
			// The host may learn that only after it has created the workspace, which must be gone at the reply.
			return []model.Step{{Action: model.Create}, {Action: model.Undo}}
		}
	case history.Rescue:
		if !isRejected {
			addOptional(model.Create, 1)
		}
		return steps
	case history.Delete:
		if !isRejected {
			addOptional(model.Delete, 0)
		}
	case history.Save:
		if !isRejected {
			addOptional(model.Publish, 0)
		}
	case history.Restore:
		// A restore first saves unsaved changes, and that checkpoint stays if the restore itself is rejected.
		addOptional(model.Publish, 0)
		if !isRejected {
			addOptional(model.Publish, 0)
		}
	case history.Unmount:
		if o.IsSaving {
			addOptional(model.Publish, 0)
		}
	}
	if o.HasFailedWith(client.Fenced) {
		steps = append(steps, model.Step{Action: model.Release})
	}
	return steps
}

func getAcknowledgedSteps(o *history.Operation) []model.Step {
	checkpoint, hasCheckpoint := o.GetCheckpoint()
	newStep := func(action model.Action) model.Step { return model.Step{Action: action, Sequence: checkpoint.Sequence} }
	saved := newStep(model.Confirm)
	if o.HasPublished() {
		saved = newStep(model.Publish)
	}
	switch o.Kind {
	case history.Fork:
		if checkpoint.Sequence >= history.MinRestoredSequence {
			return []model.Step{newStep(model.Create), newStep(model.Acquire)}
		}
		return []model.Step{{Action: model.Create}, newStep(model.Acquire)}
	case history.Mount:
		return []model.Step{newStep(model.Acquire)}
	case history.Rescue:
		return []model.Step{newStep(model.Create)}
	case history.Save:
		return []model.Step{saved}
	case history.Restore:
		return []model.Step{{Action: model.Publish, IsOptional: true}, saved}
	case history.Unmount:
		if o.HasPublished() {
			return []model.Step{saved}
		}
	case history.Status:
		if o.Result.State == "fenced" {
			return []model.Step{{Action: model.Release}}
		}
	case history.Delete:
		return []model.Step{{Action: model.Delete}}
	case history.Log, history.FinalLog:
		if !hasCheckpoint {
			return []model.Step{{Action: model.ReadAbsent}}
		}
		return []model.Step{newStep(model.Read)}
	}
	return nil
}
