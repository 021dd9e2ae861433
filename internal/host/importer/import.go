// Package importer publishes the checkpoints that come from no mount: a local directory, a git commit, or a checkout
// that is advanced to a commit.
package importer

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// maxGitImportCount bounds git's processes, and the list of changes that an import prepares before its build.
const maxGitImportCount = 8

// Config configures an Importer.
type Config struct {
	HostID    string
	Catalog   *checkpoint.Catalog
	Publisher checkpoint.Publisher
	// Budget is the one within which Publisher builds.
	Budget *checkpoint.Budget
	Reader *snapshot.Reader
	// ReuseChecker is needed for an import that has a head or a base.
	ReuseChecker *verify.ReuseChecker
	// Lower shows git the repository of an import.
	Lower  *lowerfs.Filesystem
	Logger *slog.Logger
}

// Importer runs a host's imports. It is safe for concurrent use.
type Importer struct {
	Config
	gitSlots *semaphore.Weighted
	// uploadBytes is the scratch space of the running uploads.
	uploadBytes atomic.Int64
	// sharedCalls maps the name of a sharedWorkspace to its *sharedCall.
	sharedCalls sync.Map
	// missedCommits spares the jobs that wait for a commit from running git until the head moves.
	missedCommits *lru.Cache[missedCommit, struct{}]
}

// New removes what the imports of an earlier worker left behind, so that worker must have exited.
func New(config Config) *Importer {
	i := &Importer{Config: config, gitSlots: semaphore.NewWeighted(maxGitImportCount)}
	i.missedCommits, _ = lru.New[missedCommit, struct{}](maxMissedCommitCount) // It fails only for a size below 1.
	i.removeGitScratch()
	return i
}

// Import publishes the source that message names. options are the converted options of message.
// callerPaths are the caller's names for a directory. The checkpoint records the first that its files mention.
func (i *Importer) Import(
	ctx context.Context, c *call.Call, message *tinev1.ImportRequest, options *controlv1.WorkspaceOptions,
	callerPaths ...string,
) (checkpoint.Outcome, error) {
	return i.importSource(ctx, c, message, options, callerPaths, false)
}

// importSource is Import. With isPruned, the source may lack what the patterns of message exclude.
func (i *Importer) importSource(
	ctx context.Context, c *call.Call, message *tinev1.ImportRequest, options *controlv1.WorkspaceOptions,
	callerPaths []string, isPruned bool,
) (checkpoint.Outcome, error) {
	switch {
	case !filepath.IsAbs(message.GetPath()):
		return checkpoint.Outcome{}, errcode.InvalidArgument.Errorf("source path %q is not absolute", message.GetPath())
	case !message.GetGit() && (message.GetRevision() != "" || message.GetDetached()):
		return checkpoint.Outcome{}, errcode.InvalidArgument.Errorf(
			"revision and detached apply only to an import from git")
	case message.GetDetached():
		return i.importDetached(ctx, c, message)
	}
	runImport := func(acquire checkpoint.AcquireFunc) (checkpoint.Outcome, error) {
		held, err := acquire(&controlv1.AcquireRequest{Options: options})
		if err == nil && isPruned {
			err = checkPruning(message, held.GetState().Options.GetExcludePatterns())
		}
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		return i.importWithLease(ctx, c, held, message, callerPaths)
	}
	result, err := i.Catalog.RunWithNewLease(ctx, c, message.GetName(), runImport)
	if err == nil {
		err = i.applyImportOptions(ctx, c, result.Checkpoint, options)
	}
	return result, err
}

// applyImportOptions does what `tine set` does. It follows the checkpoint, so a failed import trims no history.
func (i *Importer) applyImportOptions(
	ctx context.Context, c *call.Call, imported *controlv1.Checkpoint, options *controlv1.WorkspaceOptions,
) error {
	if len(options.GetLabels()) == 0 && options.GetKeepLast() == 0 && options.GetTtl().AsDuration() == 0 {
		return nil
	}
	c.MayHaveCommitted = true
	name := imported.GetWorkspace()
	request := &controlv1.SetOptionsRequest{
		RequestId: c.RequestID + "/options", Name: name, WorkspaceId: imported.GetWorkspaceId(),
		SetLabels: options.GetLabels(),
	}
	if options.GetKeepLast() != 0 {
		request.KeepLast = new(options.GetKeepLast())
	}
	if options.GetTtl().AsDuration() != 0 {
		request.Ttl = options.GetTtl()
	}
	if _, err := call.Control(ctx, c, i.Catalog.Control.SetOptions, request); err != nil {
		return fmt.Errorf("the import is saved, but setting the options of workspace %q failed: %w", name, err)
	}
	return nil
}

func (i *Importer) importWithLease(
	ctx context.Context, c *call.Call, held checkpoint.Lease, request *tinev1.ImportRequest, callerPaths []string,
) (checkpoint.Outcome, error) {
	// Ignoring a new pattern would upload the files that it names, and adding it would change every later fork.
	for _, pattern := range exclude.TrimLineEnds(request.GetWorkspaceOptions().GetExclude()) {
		if !slices.Contains(exclude.TrimLineEnds(held.GetState().Options.GetExcludePatterns()), pattern) {
			return checkpoint.Outcome{}, errcode.FailedPrecondition.Errorf(
				"workspace %q exists and does not exclude %q: run `tine set --exclude` with that pattern and "+
					"the present ones",
				request.GetName(), pattern)
		}
	}
	var references []*controlv1.Checkpoint
	if request.GetBase() != "" {
		base, err := i.Catalog.AddPin(ctx, c, held, request.GetBase())
		if err != nil {
			return checkpoint.Outcome{}, err
		}
		references = append(references, base)
	}
	return checkpoint.RunAttempts(ctx, c, held, func(attempt lease.Attempt, _ error) (checkpoint.Outcome, error) {
		p := &checkpoint.Publication{
			Call: c, Lease: held, Attempt: attempt, RequestID: request.GetRequestId(), Message: request.GetMessage(),
			References: references,
		}
		if request.GetGit() {
			return i.importCommit(ctx, p, request)
		}
		check := i.selectReuseCheck(p, request)
		return publishIntact(p, check, i.ReuseChecker.GetProgressCount, func() (checkpoint.Outcome, error) {
			return i.importDirectory(ctx, p, request.GetPath(), c.Identity, callerPaths)
		})
	})
}

func (i *Importer) importDirectory(
	ctx context.Context, p *checkpoint.Publication, path string, identity caller.Identity, callerPaths []string,
) (checkpoint.Outcome, error) {
	excluded, err := exclude.Compile(p.Attempt.Options.GetExcludePatterns())
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	scan, err := localdir.NewScan(path, identity, excluded.IsOmitted)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer scan.Close()
	scan.ReportSearch = func() error {
		i.Budget.ReportProgress(p.Call, 0, 1)
		return ctx.Err()
	}
	defer func() { p.Call.AddWarnings(scan.Losses.FormatWarnings()...) }()
	p.Changes = gitmount.RemoveRecord(gitrepo.RequireIsolation(scan.Root, &scan.Losses))
	finder := newPathFinder(callerPaths)
	finder.watch(&p.Changes)
	p.GetMountPath = finder.getPath
	return i.Publisher.Publish(ctx, p)
}
