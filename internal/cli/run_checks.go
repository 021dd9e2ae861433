package cli

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/job"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// checkStart fails if the command must not start in mount, and then gives the mount up.
func (r *runCommand) checkStart(ctx context.Context, command job.Job, mount *tinev1.Mount) error {
	if err := r.claimRequestID(ctx, command, mount.GetCheckpoint()); err != nil {
		// The mount may be that of the first run, which stays if it is in use or has unsaved changes.
		_, unmountErr := r.getClient().Unmount(ctx, &tinev1.UnmountRequest{Mount: getSelector(mount)})
		if unmountErr != nil {
			r.printNotice("tine: the mount at %q stays: %s", mount.GetPath(), errcode.Classify(unmountErr))
		}
		return err
	}
	options := r.fork.GetMountOptions()
	if !options.GetInheritJobPath() || mount.GetJobPath() == options.GetJobPath() {
		return nil
	}
	err := command.CheckInheritedDirectory()
	if err != nil {
		_, discardErr := r.getClient().Discard(ctx,
			&tinev1.DiscardRequest{Mount: getSelector(mount), DeleteWorkspace: true})
		err = errors.Join(err, discardErr)
	}
	return err
}

// claimRequestID succeeds for only one of the processes that repeat --request-id, on any host. A repeated fork mounts
// its workspace again, and cannot tell whether the command has started. So each process sends an update that changes
// nothing, under one request id and with arguments of its own, and the catalog accepts only the first.
// It leaves the id unused if command cannot start.
func (r *runCommand) claimRequestID(ctx context.Context, command job.Job, head *tinev1.Checkpoint) error {
	id := r.fork.GetRequestId()
	if id == "" {
		return nil
	}
	if err := command.CheckStart(); err != nil {
		return err
	}
	_, err := r.getClient().UpdateWorkspace(ctx, &tinev1.UpdateWorkspaceRequest{
		RequestId: naming.GetRunClaimID(id), Name: head.GetWorkspace(),
		RemoveLabels: []string{rand.Text()},
	})
	switch {
	case errors.Is(err, client.InvalidArgument) || head.GetSequence() > 0 && head.ForkedFrom == nil:
		return contract.NewRunStartedError(id, head.GetWorkspace())
	case errors.Is(err, client.OutcomeUnknown):
		// Its request id is not one that the user could repeat.
		return errcode.Unavailable.Errorf("the command has not started, but request id %q may count as used: %s",
			id, err.Error())
	default:
		return err
	}
}
