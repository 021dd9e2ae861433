package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

const (
	defaultDetachedTTL   = 7 * 24 * time.Hour
	maxMissedCommitCount = 4096
	// boundRepositoryPath is where a scratch directory shows the .git of an import.
	boundRepositoryPath = "source/repository"
)

// missedCommit is a commit that the history of the import with that digest lacks.
type missedCommit struct{ digest, prefix string }

// newDetachedWorkspace returns the workspace of a commit that is no checkpoint of trunk.
func newDetachedWorkspace(trunk, commit string) *sharedWorkspace {
	return &sharedWorkspace{source: trunk, suffix: naming.FormatDetachedSuffix(commit), commit: commit}
}

// Resolve returns the checkpoint that ref names. For NAME@git:COMMIT that may be a detached import, which it makes if
// COMMIT is an ancestor of the import at NAME's head.
func (i *Importer) Resolve(ctx context.Context, c *call.Call, ref string) (*controlv1.Checkpoint, error) {
	parsed, err := naming.ParseRef(ref)
	if err != nil {
		return nil, err
	}
	named, namedErr := i.Catalog.Resolve(ctx, c, ref)
	if parsed.GitCommit == "" || !needsImport(named, namedErr) {
		return named, namedErr
	}
	found, err := i.resolveDetached(ctx, c, parsed)
	if found == nil && err == nil {
		return named, namedErr
	}
	return found, err
}

// needsImport reports whether the result of resolving a commit is missing, or has lost packs.
func needsImport(found *controlv1.Checkpoint, err error) bool {
	return errors.Is(err, errcode.NotFound) || found.GetCorrupt()
}

// resolveDetached returns nil if the commit of ref has no detached import, and is no ancestor of the head's import.
func (i *Importer) resolveDetached(ctx context.Context, c *call.Call, ref naming.Ref) (*controlv1.Checkpoint, error) {
	head, err := i.Catalog.Resolve(ctx, c, ref.Name)
	if err != nil {
		return nil, err
	}
	if len(ref.GitCommit) >= naming.DetachedDigitCount {
		found, err := i.resolveShared(ctx, c, newDetachedWorkspace(ref.Name, ref.GitCommit))
		isOfEarlierTrunk := err == nil && found.GetWorkspaceId() < head.GetWorkspaceId()
		if !errors.Is(err, errcode.NotFound) && !isOfEarlierTrunk {
			return found, err
		}
	}
	// Only an import has a git_commit, so git never reads a repository that a job has written.
	isMissed := i.missedCommits.Contains(missedCommit{string(head.GetDigest()), ref.GitCommit})
	if head.GetGitCommit() == "" || head.GetCorrupt() || isMissed {
		return nil, nil
	}
	var found *controlv1.Checkpoint
	err = i.Catalog.ReadPinned(ctx, c, ref.Name, func(head *controlv1.Checkpoint, root tree.Entry) (err error) {
		if head.GetGitCommit() == "" {
			return nil
		}
		failureCount := i.Lower.GetFailureCount()
		found, err = i.importAncestor(ctx, c, ref, root)
		// git reports a failed read as a missing repository or commit, as corruption, or by its death.
		if found == nil && i.Lower.GetFailureCount() != failureCount {
			return errcode.Unavailable.Errorf(
				"reads from the store failed while git searched workspace %q for commit %s", ref.Name, ref.GitCommit)
		}
		if found == nil && err == nil {
			i.missedCommits.Add(missedCommit{string(head.GetDigest()), ref.GitCommit}, struct{}{})
		}
		return err
	})
	return found, err
}

// importAncestor imports the commit of ref from the .git of the import at root. It returns nil if that lacks it.
func (i *Importer) importAncestor(
	ctx context.Context, c *call.Call, ref naming.Ref, root tree.Entry,
) (*controlv1.Checkpoint, error) {
	history, err := gitrepo.ReadHistory(ctx, i.Reader, root)
	if err != nil || (history.IsComplete() && !history.Contains(ref.GitCommit)) {
		return nil, err
	}
	lowerPath, err := i.Lower.Attach(root, c.Identity.UID, c.Identity.GID)
	if err != nil {
		return nil, err
	}
	defer func() { _ = i.Lower.Detach(lowerPath) }() // A failure leaves only dentries in the kernel's cache.
	scratchDirectory, err := i.createScratchDirectory()
	if err != nil {
		return nil, err
	}
	defer i.removeScratchDirectory(scratchDirectory)
	request := &tinev1.ImportRequest{
		Name: ref.Name, Git: true, Detached: true, Revision: ref.GitCommit,
		Path: filepath.Join(scratchDirectory, boundRepositoryPath),
	}
	if err := bindForCaller(filepath.Join(lowerPath, ".git"), request.GetPath(), c.Identity); err != nil {
		return nil, fmt.Errorf("show the repository of workspace %q to git: %w", ref.Name, err)
	}
	commit, history, err := i.resolveRevision(ctx, c, request)
	// A branch can have a name of hexadecimal digits.
	if errors.Is(err, errcode.NotFound) || (err == nil && !strings.HasPrefix(commit, ref.GitCommit)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	outcome, err := i.ensureDetached(ctx, c, request, commit, history)
	return outcome.Checkpoint, err
}

// bindForCaller shows source at target, below a new directory that only identity can enter. That directory is handed
// over last, because its owner could replace target until it is a mount point.
func bindForCaller(source, target string, identity caller.Identity) error {
	if err := os.MkdirAll(target, 0o700); err != nil {
		return err
	}
	if err := unix.Mount(source, target, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	return os.Chown(filepath.Dir(target), int(identity.UID), int(identity.GID))
}

// importDetached makes a commit available as NAME@git:COMMIT, and leaves the head of NAME alone.
func (i *Importer) importDetached(
	ctx context.Context, c *call.Call, request *tinev1.ImportRequest,
) (checkpoint.Outcome, error) {
	options := request.GetWorkspaceOptions()
	if request.GetForce() || request.GetBase() != "" ||
		len(options.GetLabels())+len(options.GetExclude()) > 0 || options.GetKeepLast() != 0 {
		return checkpoint.Outcome{}, errcode.InvalidArgument.Errorf("a detached import leaves workspace %q as it is, "+
			"so force, base, labels, keep_last and exclude do not apply", request.GetName())
	}
	if err := limits.CheckName(request.GetName()); err != nil {
		return checkpoint.Outcome{}, err
	}
	commit, history, err := i.resolveRevision(ctx, c, request)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	w := newDetachedWorkspace(request.GetName(), commit)
	w.ttl = getDetachedTTL(request)
	for deadline := time.Now().Add(c.IdleTimeout); ; {
		outcome, err := i.ensureDetached(ctx, c, request, commit, history)
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		err = i.confirmIntact(ctx, c, outcome.Checkpoint)
		if err == nil {
			err = i.retainDetached(ctx, c, w, outcome.Checkpoint)
		}
		if !errors.Is(err, errcode.NotFound) {
			return outcome, err
		}
		if time.Now().After(deadline) || !tick.Sleep(ctx, maxSharedPollInterval) {
			return checkpoint.Outcome{}, newSharedTimeoutError(w)
		}
	}
}

// confirmIntact waits for the audit of found after a restore of the catalog, which a ref's resolution does not. The
// result is errcode.NotFound if found has lost packs or has gone, so that the caller imports its commit again.
func (i *Importer) confirmIntact(ctx context.Context, c *call.Call, found *controlv1.Checkpoint) error {
	request := &controlv1.ConfirmCheckpointRequest{Id: &controlv1.CheckpointID{
		WorkspaceId: found.GetWorkspaceId(), Sequence: found.GetSequence(), Epoch: found.GetEpoch(),
	}}
	response, err := call.Control(ctx, c, i.Catalog.Control.ConfirmCheckpoint, request)
	if err == nil && !response.GetIsIntact() {
		return errcode.NotFound.Errorf("checkpoint %s was unusable", checkpoint.FormatRef(found))
	}
	return err
}

func getDetachedTTL(request *tinev1.ImportRequest) time.Duration {
	return cmp.Or(request.GetWorkspaceOptions().GetTtl().AsDuration(), defaultDetachedTTL)
}

// retainDetached makes w hold its commit for at least w.ttl from now. found is the commit's checkpoint in w, or in the
// trunk, which may trim it. The result is errcode.NotFound if found has gone since, or another call is creating w.
func (i *Importer) retainDetached(
	ctx context.Context, c *call.Call, w *sharedWorkspace, found *controlv1.Checkpoint,
) error {
	if found.GetWorkspace() != w.getName() {
		w.sourceID = found.GetWorkspaceId()
		_, err := call.Control(ctx, c, i.Catalog.Control.Fork, &controlv1.ForkRequest{
			Ref: w.source + "@git:" + w.commit, Name: w.getName(), Options: w.getOptions(),
		})
		if err != nil && !errors.Is(err, errcode.AlreadyExists) {
			return err
		}
		found, err = i.resolveShared(ctx, c, w)
		if err != nil {
			return err
		}
	}
	// A fork inherits exclude patterns, and a shared workspace must have none.
	_, err := call.Control(ctx, c, i.Catalog.Control.SetOptions, &controlv1.SetOptionsRequest{
		Name: w.getName(), WorkspaceId: found.GetWorkspaceId(), Ttl: w.getOptions().GetTtl(), KeepLongerTtl: true,
		ClearExcludePatterns: true,
	})
	return err
}

func (i *Importer) resolveRevision(
	ctx context.Context, c *call.Call, request *tinev1.ImportRequest,
) (string, gitrepo.History, error) {
	if err := i.Budget.Acquire(ctx, c, i.gitSlots, 1); err != nil {
		return "", nil, err
	}
	defer i.gitSlots.Release(1)
	defer i.Budget.ReportProgress(c, 0, 1)
	return gitrepo.ResolveRevision(ctx, i.newGitRequest(c, request))
}

// ensureDetached imports commit on top of the trunk's newest import of one of its ancestors, or else of its head.
func (i *Importer) ensureDetached(
	ctx context.Context, c *call.Call, request *tinev1.ImportRequest, commit string, history gitrepo.History,
) (checkpoint.Outcome, error) {
	trunk := request.GetName()
	found, err := i.Catalog.Resolve(ctx, c, trunk+"@git:"+commit)
	if !needsImport(found, err) {
		return checkpoint.Outcome{Checkpoint: found}, err
	}
	head, err := i.Catalog.Resolve(ctx, c, trunk)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	w := newDetachedWorkspace(trunk, commit)
	w.sourceID = head.GetWorkspaceId()
	w.ttl = getDetachedTTL(request)
	w.listPins = func() ([]*controlv1.Checkpoint, error) {
		base, err := i.findCheckpoint(ctx, c, trunk, func(candidate *controlv1.Checkpoint) bool {
			return history.Contains(candidate.GetGitCommit())
		})
		base = cmp.Or(base, head)
		if err == nil && base.GetGitCommit() == "" {
			err = errcode.FailedPrecondition.Errorf(
				"the head of workspace %q is no import from git, so it cannot be the base of commit %s", trunk, commit)
		}
		return []*controlv1.Checkpoint{base}, err
	}
	w.publish = func(p *checkpoint.Publication) (checkpoint.Outcome, error) {
		p.Message = request.GetMessage()
		// The revision may have moved since it was resolved.
		exact := &tinev1.ImportRequest{Path: request.GetPath(), Revision: commit, Detached: true}
		return i.importCommit(ctx, p, exact)
	}
	return i.ensureShared(ctx, c, w)
}
