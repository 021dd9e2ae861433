package host

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// maxAttemptCount bounds how often a checkpoint starts again after a writer, a new epoch or a collection interfered.
const maxAttemptCount = 4

// publication is one attempt to append a checkpoint to a workspace.
type publication struct {
	lease                         *lease.Lease
	attempt                       lease.Attempt
	requestID, message, gitCommit string
	changes                       snapshot.Change
	// contentBytes is the size of the files in changes, or 0 if that is unknown.
	contentBytes int64
	// git is set if changes were captured from a mount.
	git *gitmount.Monitor
	// base is what changes may name as an origin. references are other checkpoints to share data with.
	base       *controlv1.Checkpoint
	references []*controlv1.Checkpoint
	// shouldWarm makes the new packs' owners load them, so that the first storm waits for peers instead of the store.
	// It is off by default because the store then serves every byte, needed or not. Turn it on for a trunk that storms
	// follow. See journal/prefetch.md.
	shouldWarm bool
	// syncLocalState, if set, runs beside the upload, and must succeed before the checkpoint is published.
	syncLocalState func() error
}

// outcome is the result of a publication.
type outcome struct {
	checkpoint    *controlv1.Checkpoint
	uploadedBytes uint64
	// isReplayed is true if checkpoint is an earlier call's, and so need not hold the publication's changes.
	isReplayed bool
}

// publish uploads first and publishes second, so a head never refers to an object that is not durable.
func (d *daemon) publish(ctx context.Context, p *publication) (outcome, error) {
	if err := catalog.CheckMessage(p.message); err != nil {
		return outcome{}, err
	}
	var syncs errgroup.Group
	if p.requestID != "" {
		syncs.Go(func() error { return d.requests.Add(p.requestID) })
	}
	if p.syncLocalState != nil {
		syncs.Go(p.syncLocalState)
	}
	result, head, err := d.build(ctx, p)
	if err := errors.Join(err, syncs.Wait()); err != nil {
		return outcome{}, d.explainFailedBuild(ctx, p.lease, err)
	}
	if head != nil && (result.Root.IsEquivalent(head) || d.isOnlyGitRecordChanged(ctx, p, *head, result)) {
		return confirmHead(ctx, p.lease, p.requestID)
	}
	failpoint.Reach("checkpoint-before-publish")
	ctx, cancel := withIdleTimeout(ctx)
	defer cancel()
	response, isPublished, err := p.lease.Publish(ctx, p.attempt, newPublishRequest(p, result))
	if err != nil {
		return outcome{}, err
	}
	failpoint.Reach("checkpoint-after-publish")
	if p.shouldWarm {
		for _, info := range result.Packs {
			d.peers.Warm(pack.Extent{Pack: info.ID, Length: uint32(info.Size)})
		}
	}
	return outcome{checkpoint: response.GetCheckpoint(), uploadedBytes: response.GetUploadedBytes(), isReplayed: !isPublished}, nil
}

// explainFailedBuild returns errcode.Fenced in place of err after a takeover, since the collector then aborts the uploads.
func (d *daemon) explainFailedBuild(ctx context.Context, held *lease.Lease, err error) error {
	if code := errcode.Classify(err); (code == errcode.Unavailable || code == errcode.FailedPrecondition) && d.keeper.GetStatus().IsReachable {
		if _, confirmErr := confirmHead(ctx, held, ""); errors.Is(confirmErr, errcode.Fenced) {
			return confirmErr
		}
	}
	return err
}

func confirmHead(ctx context.Context, held *lease.Lease, requestID string) (outcome, error) {
	response, err := callControl(ctx, held.Confirm, requestID)
	return outcome{checkpoint: response.GetCheckpoint(), uploadedBytes: response.GetUploadedBytes(), isReplayed: response.GetReplayed()}, err
}

func newPublishRequest(p *publication, result *snapshot.BuildResult) *controlv1.PublishRequest {
	digest := tree.HashRoot(result.Root)
	request := &controlv1.PublishRequest{RequestId: p.requestID, Root: tree.EncodeRoot(result.Root), Digest: digest[:], Message: p.message, GitCommit: p.gitCommit}
	for _, info := range result.Packs {
		request.Packs = append(request.Packs, &controlv1.Pack{Id: catalog.EncodePackID(info.ID), Size: uint64(info.Size)})
	}
	if p.base != nil {
		request.Sources = append(request.Sources, getCheckpointID(p.base))
	}
	for index, reference := range p.references {
		if slices.Contains(result.UsedReferences, index) {
			request.Sources = append(request.Sources, getCheckpointID(reference))
		}
	}
	return request
}

// runAttempts calls try with a new attempt until one fails for a reason that another would not remove.
// earlierErrors joins the errors of the attempts before.
func runAttempts(ctx context.Context, held *lease.Lease, try func(attempt lease.Attempt, earlierErrors error) (outcome, error)) (outcome, error) {
	var history error
	for count := 1; ; count++ {
		waitCtx, cancel := withIdleTimeout(ctx)
		attempt, err := held.BeginAttempt(waitCtx)
		cancel()
		if err != nil {
			return outcome{}, err
		}
		result, err := try(attempt, history)
		if !errors.Is(err, snapshot.ErrChanged) && !errors.Is(err, lease.ErrAttemptOutdated) && !errors.Is(err, errcode.SourceGone) {
			return result, err
		}
		if history = errors.Join(history, err); count == maxAttemptCount {
			return outcome{}, errcode.Unavailable.Errorf("nothing was saved after %d attempts: %s", count, err.Error())
		}
	}
}

// findPublished returns the checkpoint that an earlier call with this call's request id published, if there is one.
func (d *daemon) findPublished(ctx context.Context, workspace string) (result outcome, isFound bool, err error) {
	c := getCall(ctx)
	response, err := callControl(ctx, d.control.LookupRequest, &controlv1.LookupRequestRequest{RequestId: c.requestID})
	switch {
	case errors.Is(err, errcode.NotFound):
		return outcome{}, false, nil
	case err != nil:
		return outcome{}, false, err
	case response.GetKind() != "publish" || (workspace != "" && response.GetWorkspace() != workspace):
		return outcome{}, false, errcode.InvalidArgument.Errorf("request id %q was used for a %s of workspace %q: choose a new one", c.requestID, response.GetKind(), response.GetWorkspace())
	}
	return outcome{checkpoint: response.GetCheckpoint(), uploadedBytes: response.GetUploadedBytes(), isReplayed: true}, true, nil
}
