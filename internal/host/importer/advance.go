package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// advancedTTL is for how long the jobs of one commit share its advanced snapshot.
const advancedTTL = time.Hour

// Advance asks for a snapshot with the tracked files of Target and the other files of Checkout.
type Advance struct {
	Checkout, Target *controlv1.Checkpoint
	// Author is set if a digest has named Checkout. The result then derives from it, not from Checkout's workspace.
	Author *controlv1.SnapshotAuthor
	// Force and IsExcluded are those of gitrepo.AdvanceRequest.
	Force      bool
	IsExcluded func(path string) bool
	// Settings may be nil.
	Settings *tinev1.GitSettings
	// IsPrivate gives the result a workspace of its own, which the caller deletes. Otherwise equal calls share one.
	IsPrivate bool
}

func (a Advance) getSettings() gitconfig.Settings {
	return gitconfig.Settings{
		Defaults: a.Settings.GetDefaults(), Overrides: a.Settings.GetOverrides(),
		Attributes: a.Settings.GetAttributes(),
	}
}

func (a Advance) getMountPath() string {
	if a.Author != nil {
		return a.Author.GetMountPath()
	}
	return a.Checkout.GetMountPath()
}

// CheckTarget fails unless target, which ref names, is an import from git.
func CheckTarget(ref string, target *controlv1.Checkpoint) error {
	if target.GetGitCommit() == "" {
		return errcode.FailedPrecondition.Errorf("cannot advance to %q: checkpoint %s is no import from git; "+
			"name the workspace of `tine import --git`, or use `tine restore`", ref, checkpoint.FormatRef(target))
	}
	return nil
}

// FindCheckout returns the checkpoint from which a fork of ref advances to target. For a bare name it is the newest
// that was advanced to target's commit or to an ancestor. If there is none, any checkpoint gives the right files:
// the oldest advanced one is probably the nearest, or else the head. The author is nil unless ref is a digest.
func (i *Importer) FindCheckout(
	ctx context.Context, c *call.Call, ref string, target *controlv1.Checkpoint,
) (*controlv1.Checkpoint, *controlv1.SnapshotAuthor, error) {
	if parsed, _ := naming.ParseRef(ref); parsed.Digest != nil {
		response, err := call.Control(ctx, c, i.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: ref})
		return response.GetCheckpoint(), response.GetAuthor(), err
	}
	named, err := i.Resolve(ctx, c, ref)
	if err != nil || limits.CheckName(ref) != nil {
		return named, nil, err
	}
	var history gitrepo.History
	err = i.Catalog.ReadPinned(ctx, c, checkpoint.FormatRef(target),
		func(_ *controlv1.Checkpoint, root tree.Entry) (err error) {
			history, err = gitrepo.ReadHistory(ctx, i.Reader, root)
			return err
		})
	if err != nil {
		return nil, nil, err
	}
	var oldest *controlv1.Checkpoint
	found, err := i.findCheckpoint(ctx, c, ref, func(candidate *controlv1.Checkpoint) bool {
		if candidate.GetCheckoutCommit() != "" && candidate.GetCheckoutCommit() != oldest.GetCheckoutCommit() {
			oldest = candidate // The newest checkpoint of a commit has its build.
		}
		return history.Contains(candidate.GetCheckoutCommit())
	})
	return cmp.Or(found, oldest, named), nil, err
}

// PublishAdvance returns the checkpoint that request asks for, in a workspace that expires.
func (i *Importer) PublishAdvance(ctx context.Context, c *call.Call, request Advance) (*controlv1.Checkpoint, error) {
	checkout := request.Checkout
	key := fmt.Sprintf("%x %x %q", checkout.GetDigest(), request.Target.GetDigest(), request.getMountPath())
	source := checkout.GetWorkspace()
	var options *controlv1.WorkspaceOptions
	if request.Author != nil {
		source = naming.GetAuthorName(request.Author)
		if request.Author.GetWorkspace() == "" { // No workspace can pass the patterns on, so the result keeps them.
			digestRef := naming.Ref{Digest: checkout.GetDigest()}.String()
			options = &controlv1.WorkspaceOptions{
				ExcludePatterns: request.Author.GetExcludePatterns(),
				Labels:          map[string]string{naming.DerivedFromLabel: digestRef},
			}
			key += fmt.Sprintf(" %q", options.GetExcludePatterns())
		}
	}
	// A caller must not get a result that its own settings would reject.
	if settings := request.getSettings(); !settings.IsEmpty() {
		key += fmt.Sprintf(" %q", settings)
	}
	if request.IsPrivate {
		key = control.NewRequestID()
	}
	digest := sha256.Sum256([]byte(key))
	w := &sharedWorkspace{
		source: source, options: options, suffix: naming.FormatAdvanceSuffix(digest[:]),
		commit: request.Target.GetGitCommit(), ttl: advancedTTL,
		listPins: func() ([]*controlv1.Checkpoint, error) {
			return []*controlv1.Checkpoint{checkout, request.Target}, nil
		},
		publish: func(p *checkpoint.Publication) (checkpoint.Outcome, error) {
			return i.buildAdvance(ctx, p, request)
		},
	}
	outcome, err := i.ensureShared(ctx, c, w)
	if err != nil {
		return nil, fmt.Errorf("advance %s to commit %.12s: %w", checkpoint.FormatRef(checkout), w.commit, err)
	}
	return outcome.Checkpoint, nil
}

func (i *Importer) buildAdvance(
	ctx context.Context, p *checkpoint.Publication, request Advance,
) (checkpoint.Outcome, error) {
	p.Parent = p.References[0]
	p.Base = p.References[1]
	checkout, checkoutErr := checkpoint.DecodeRoot(p.Parent)
	target, targetErr := checkpoint.DecodeRoot(p.Base)
	if err := errors.Join(checkoutErr, targetErr); err != nil {
		return checkpoint.Outcome{}, err
	}
	if err := i.Budget.Acquire(ctx, p.Call, i.gitSlots, 1); err != nil {
		return checkpoint.Outcome{}, err
	}
	defer i.gitSlots.Release(1)
	changes, err := gitrepo.PrepareAdvance(ctx, gitrepo.AdvanceRequest{
		Reader: i.Reader, Checkout: *checkout, Target: *target, Force: request.Force, IsExcluded: request.IsExcluded,
		Settings:           request.getSettings(),
		KeepsEqualCheckout: p.Parent.GetCheckoutCommit() == p.Base.GetGitCommit(),
		ReportActivity:     func() { i.Budget.ReportProgress(p.Call, 1, 0) },
	})
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	p.Changes = changes
	p.CheckoutCommit = p.Base.GetGitCommit()
	p.GetMountPath = request.getMountPath
	p.Message = "advance of " + checkpoint.FormatRef(p.Parent)
	return i.Publisher.Publish(ctx, p)
}
