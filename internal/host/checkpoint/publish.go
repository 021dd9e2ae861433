package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Publisher appends a checkpoint.
type Publisher interface {
	// Publish uploads first and publishes second, so a head never refers to an object that is not durable.
	Publish(ctx context.Context, p *Publication) (Outcome, error)
}

type leasePublisher struct {
	builder Builder
	reader  *snapshot.Reader
	keeper  *lease.Keeper
}

// NewPublisher returns a Publisher that publishes builder's snapshot under the publication's lease.
func NewPublisher(builder Builder, reader *snapshot.Reader, keeper *lease.Keeper) Publisher {
	return &leasePublisher{builder: builder, reader: reader, keeper: keeper}
}

func (l *leasePublisher) Publish(ctx context.Context, p *Publication) (Outcome, error) {
	if err := limits.CheckMessage(p.Message); err != nil {
		return Outcome{}, err
	}
	var syncs errgroup.Group
	syncs.Go(p.getRequest().RecordIntent)
	if p.SyncLocalState != nil {
		syncs.Go(func() error {
			defer p.Call.Steps.Start("sync")()
			return p.SyncLocalState()
		})
	}
	result, head, err := l.buildSnapshot(ctx, p)
	if err == nil && p.CheckResult != nil {
		err = p.CheckResult(ctx, result)
	}
	if err := errors.Join(err, syncs.Wait()); err != nil {
		return Outcome{}, l.explainFailedBuild(ctx, p, err)
	}
	if p.Attempt.Head != nil && !p.ReusesNothing && !p.StoresAllChanges && len(p.Labels) == 0 &&
		result.Root.IsEquivalent(head) {
		return ConfirmHead(ctx, p.Call, p.Lease, p.RequestID)
	}
	l.preferTarget(ctx, p, result)
	request := newPublishRequest(p, result)
	if p.CheckoutCommit != "" && gitrepo.IsCheckedOut(ctx, l.reader, result.Root, p.CheckoutCommit) {
		request.CheckoutCommit = p.CheckoutCommit
	}
	failpoint.Reach("checkpoint-before-publish")
	ctx, cancel := p.Call.WithIdleTimeout(ctx)
	defer cancel()
	response, isPublished, err := sendRequest(ctx, p, request, result.Packs)
	if err != nil {
		return Outcome{}, err
	}
	if !isPublished && !p.getRequest().AcceptsMessage(response.GetCheckpoint().GetMessage()) {
		return Outcome{}, requestlog.NewReuseError(p.RequestID)
	}
	failpoint.Reach("checkpoint-after-publish")
	p.getRequest().MarkResolvable()
	return Outcome{
		Checkpoint: response.GetCheckpoint(), UploadedBytes: response.GetUploadedBytes(), IsReplayed: !isPublished,
	}, nil
}

func (l *leasePublisher) buildSnapshot(
	ctx context.Context, p *Publication,
) (result *snapshot.BuildResult, head *tree.Entry, err error) {
	if !p.RepeatsHead {
		defer p.Call.Steps.Start("build")()
		return l.builder.Build(ctx, p)
	}
	if head, err = DecodeRoot(p.Attempt.Head); err != nil {
		return nil, nil, err
	}
	return &snapshot.BuildResult{Root: *head}, head, nil
}

// sendRequest adds to request what is known of the location of packs, and sends it.
func sendRequest(
	ctx context.Context, p *Publication, request *controlv1.PublishRequest, packs []pack.Info,
) (response *controlv1.PublishResponse, isPublished bool, err error) {
	defer p.Call.Steps.Start("publish")()
	err = staging.PublishPacks(ctx, p.staged.listHedged(packs), func(staged []*controlv1.Staging) (err error) {
		request.Staging = nil
		request.FurtherStaging = nil
		if len(staged) > 0 {
			request.Staging = staged[0]
			request.FurtherStaging = staged[1:]
		}
		response, isPublished, err = p.Lease.Publish(ctx, p.Attempt, request)
		if errors.Is(err, errcode.Corrupt) {
			return fmt.Errorf("%w: %w", ErrRepairNeeded, err)
		}
		return err
	})
	return response, isPublished, err
}

// explainFailedBuild returns errcode.Fenced in place of err after a takeover, since the collector then aborts the
// uploads.
func (l *leasePublisher) explainFailedBuild(ctx context.Context, p *Publication, err error) error {
	if code := errcode.Classify(err); (code == errcode.Unavailable || code == errcode.FailedPrecondition) &&
		l.keeper.GetStatus().IsReachable && !errors.Is(err, unconfirmed.ErrNoConfirmation) {
		if _, confirmErr := ConfirmHead(ctx, p.Call, p.Lease, ""); errors.Is(confirmErr, errcode.Fenced) {
			return confirmErr
		}
	}
	return err
}

func newPublishRequest(p *Publication, result *snapshot.BuildResult) *controlv1.PublishRequest {
	digest := tree.HashRoot(result.Root)
	request := &controlv1.PublishRequest{
		RequestId: p.RequestID, Root: tree.EncodeRoot(result.Root), Digest: digest[:], Message: p.Message,
		GitCommit: p.GitCommit, IsRepair: p.isRepair(), Labels: p.Labels, IsUncounted: p.IsUncounted,
	}
	// The path of a directory need not be valid UTF-8, and the checkpoint matters more.
	if p.GetMountPath != nil && limits.CheckMountPath(p.GetMountPath()) == nil {
		request.MountPath = p.GetMountPath()
	}
	if p.RestoreTarget != nil {
		request.RestoreTarget = getCheckpointID(p.RestoreTarget)
	}
	request.Fingerprint = p.getRequest().GetFingerprint()
	for _, info := range result.Packs {
		request.Packs = append(request.Packs, &controlv1.Pack{
			Id: contract.EncodePackID(info.ID), Size: uint64(info.Size), Crc32C: new(info.Checksum),
		})
	}
	for _, source := range []*controlv1.Checkpoint{p.Parent, p.Base} {
		if source != nil {
			request.Sources = append(request.Sources, getCheckpointID(source))
		}
	}
	for index, reference := range p.References {
		if slices.Contains(result.UsedReferences, index) {
			request.Sources = append(request.Sources, getCheckpointID(reference))
		}
	}
	return request
}

// preferTarget replaces the result of a restore by its target if only git's record differs, which is true of both.
func (l *leasePublisher) preferTarget(ctx context.Context, p *Publication, result *snapshot.BuildResult) {
	if !p.IsRestore || len(p.References) != 1 {
		return
	}
	target, err := DecodeRoot(p.References[0])
	if err == nil && !result.Root.IsEquivalent(target) && l.isOnlyGitRecordChanged(ctx, p, *target, result) {
		result.Root = *target
		result.UsedReferences = []int{0}
	}
}

// isOnlyGitRecordChanged looks only at a result that is small enough to be in the cache.
func (l *leasePublisher) isOnlyGitRecordChanged(
	ctx context.Context, p *Publication, head tree.Entry, result *snapshot.BuildResult,
) bool {
	return p.Git != nil && result.GetUploadedBytes() <= maxCachedPackBytes &&
		gitmount.IsOnlyRecordChanged(ctx, l.reader.WithRetryTimeout(0), head, result.Root)
}
