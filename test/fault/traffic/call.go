package traffic

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const logPageSize = 4

// resolveCall sends a recorded operation until it has a final reply, and records that. Once a try has had an unknown
// outcome, `unavailable` is not final, because it may come from a daemon that is down.
func (r *recorder) resolveCall(ctx context.Context, operation *history.Operation, wasUnknown bool) error {
	for {
		var result *history.Result
		if operation.UsesControlSocket {
			result = r.sendToControlSocket(ctx, operation)
		} else {
			result = r.sendCall(ctx, r.client, operation)
		}
		if result.Code != client.OutcomeUnknown && (result.Code != client.Unavailable || !wasUnknown) {
			result.WasUnknown = wasUnknown
			return r.writer.End(operation, result)
		}
		wasUnknown = true
		if !sleep(ctx, retryDelay) {
			return &unresolvedError{operation: operation, lastReply: result.Message, cause: context.Cause(ctx)}
		}
	}
}

type unresolvedError struct {
	operation *history.Operation
	lastReply string
	cause     error
}

func (e *unresolvedError) Error() string {
	return e.cause.Error() + ": " + e.operation.String() + " is unresolved: " + e.lastReply
}

func (r *recorder) sendCall(ctx context.Context, host *client.Client, o *history.Operation) *history.Result {
	path := r.getMountPath(o.MountID)
	mountOptions := &tinev1.MountOptions{}
	if o.Agent != socketlessAgent {
		mountOptions.ControlSocket = r.getControlSocketPath(o.MountID)
	}
	switch o.Kind {
	case history.Import:
		response, err := host.Import(ctx, &tinev1.ImportRequest{
			RequestId: o.ID, Message: o.ID, Name: o.Workspace, Path: r.getSourcePath(o.Workspace),
		})
		return history.NewResult(err, response.GetCheckpoint())
	case history.Fork:
		options := &tinev1.WorkspaceOptions{
			KeepLast: o.KeepLast, Labels: map[string]string{liveLabel: r.getName("live")},
			Exclude: history.ExcludePatterns,
		}
		response, err := host.Fork(ctx, &tinev1.ForkRequest{
			RequestId: o.ID, Ref: o.Ref, Name: o.Workspace, Path: path,
			WorkspaceOptions: options, MountOptions: mountOptions,
		})
		return newMountResult(err, response.GetMount())
	case history.Mount:
		response, err := host.MountWorkspace(ctx, &tinev1.MountWorkspaceRequest{
			RequestId: o.ID, Ref: o.Workspace, Path: path, Force: o.IsForced, MountOptions: mountOptions,
		})
		return newMountResult(err, response.GetMount())
	case history.Save:
		response, err := host.CreateCheckpoint(ctx, &tinev1.CreateCheckpointRequest{
			RequestId: o.ID, Message: o.ID, Mount: path,
		})
		return history.NewResult(err, response.GetCheckpoint())
	case history.Restore:
		response, err := host.Restore(ctx, &tinev1.RestoreRequest{
			RequestId: o.ID, Message: o.ID, Mount: path, Ref: o.Ref, FilePaths: o.Paths,
		})
		return history.NewResult(err, response.GetCheckpoint())
	case history.Unmount:
		response, err := host.Unmount(ctx, &tinev1.UnmountRequest{
			RequestId: o.ID, Message: o.ID, Mount: path, Checkpoint: o.IsSaving, DiscardExcluded: o.IsSaving,
		})
		return history.NewResult(err, response.GetCheckpoint())
	case history.Discard:
		_, err := host.Discard(ctx, &tinev1.DiscardRequest{RequestId: o.ID, Mount: path})
		return history.NewResult(err)
	case history.Rescue:
		response, err := host.Rescue(ctx, &tinev1.RescueRequest{
			RequestId: o.ID, Message: o.ID, Mount: path, Name: o.Workspace,
		})
		return history.NewResult(err, response.GetCheckpoint())
	case history.Delete:
		_, err := host.Delete(ctx, &tinev1.DeleteRequest{RequestId: o.ID, Name: o.Workspace})
		return history.NewResult(err)
	case history.Log, history.ForeignLog:
		response, err := host.ListCheckpoints(ctx, &tinev1.ListCheckpointsRequest{
			Name: o.Workspace, PageSize: logPageSize,
		})
		return history.NewResult(err, response.GetCheckpoints()...)
	case history.Status:
		response, err := host.GetStatus(ctx, &tinev1.GetStatusRequest{Mount: path})
		result := newMountResult(err, response.GetMount())
		result.IsForgotten = result.State == "fenced" && history.IsRestoreReason(response.GetReason())
		return result
	case history.Scan:
		return scanMount(path)
	default:
		panic("no call has kind " + o.Kind)
	}
}

func newMountResult(err error, mount *tinev1.Mount) *history.Result {
	result := history.NewResult(err, mount.GetCheckpoint())
	result.State = mount.GetState()
	return result
}
