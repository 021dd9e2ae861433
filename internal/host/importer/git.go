package importer

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/git/gitrepo"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func (i *Importer) importCommit(
	ctx context.Context, p *checkpoint.Publication, request *tinev1.ImportRequest,
) (checkpoint.Outcome, error) {
	check := i.selectReuseCheck(p, request)
	return publishIntact(p, check, i.ReuseChecker.GetProgressCount, func() (checkpoint.Outcome, error) {
		return i.publishCommit(ctx, p, request)
	})
}

func (i *Importer) publishCommit(
	ctx context.Context, p *checkpoint.Publication, request *tinev1.ImportRequest,
) (checkpoint.Outcome, error) {
	// Starting from the base, the import shares its packs and mtimes, and so costs only the commits' difference.
	start := p.Attempt.Head
	if start.GetGitCommit() == "" && len(p.References) > 0 && p.References[0].GetGitCommit() != "" {
		start = p.References[0]
		p.Base = start
	}
	head, err := checkpoint.DecodeRoot(start)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	if err := i.Budget.Acquire(ctx, p.Call, i.gitSlots, 1); err != nil {
		return checkpoint.Outcome{}, err
	}
	defer i.gitSlots.Release(1)
	scratchDirectory, err := i.createScratchDirectory()
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer i.removeScratchDirectory(scratchDirectory)
	gitRequest := i.newGitRequest(p.Call, request)
	gitRequest.Head = head
	gitRequest.HeadCommit = start.GetGitCommit()
	gitRequest.IsHeadCorrupt = p.ReusesNothing
	gitRequest.IsBase = p.Base != nil
	gitRequest.ScratchDirectory = scratchDirectory
	prepared, err := gitrepo.Prepare(ctx, gitRequest)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	defer func() { _ = prepared.Close() }()
	if prepared.IsNoOp {
		if p.CheckResult != nil {
			err = p.CheckResult(ctx, &snapshot.BuildResult{Root: *head})
		}
		return checkpoint.Outcome{Checkpoint: p.Attempt.Head}, err
	}
	if prepared.LacksOrigin {
		p.Call.AddWarnings("the source's origin URL has a form that may hold a secret, so the import's origin has no " +
			"URL; set a plain one in the source, or run `git remote set-url origin URL` in each fork")
	}
	p.Changes = prepared.Changes
	p.GitCommit = prepared.Commit
	outcome, err := i.Publisher.Publish(ctx, p)
	outcome.UnappliedFilters = prepared.UnappliedFilters
	return outcome, err
}

func (i *Importer) newGitRequest(c *call.Call, request *tinev1.ImportRequest) gitrepo.Request {
	gitRequest := gitrepo.Request{
		Repository: request.GetPath(), Revision: request.GetRevision(), Force: request.GetForce(),
		IsDetached: request.GetDetached(), Reader: i.Reader,
		ReportActivity: func() { i.Budget.ReportProgress(c, 0, 1) },
	}
	if !c.Identity.IsRoot() {
		gitRequest.Credential = c.Identity.GetCredential()
	}
	return gitRequest
}

func (i *Importer) createScratchDirectory() (string, error) {
	directory, err := os.MkdirTemp(i.getGitScratchPattern())
	if err == nil {
		err = os.Chmod(directory, 0o711)
		if err == nil {
			return directory, nil
		}
		i.removeScratchDirectory(directory)
	}
	return "", fmt.Errorf("create a scratch directory; the daemon's TMPDIR selects another: %w", err)
}

// removeScratchDirectory only logs a failure, because the next worker tries again.
func (i *Importer) removeScratchDirectory(directory string) {
	// Any user can create a name that matches the pattern, and must not get the daemon to unmount through a symlink.
	var status unix.Stat_t
	if unix.Lstat(directory, &status) == nil && status.Uid == 0 && status.Mode&unix.S_IFMT == unix.S_IFDIR {
		// Most scratch directories have no such mount.
		_ = unix.Unmount(filepath.Join(directory, boundRepositoryPath), unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	if err := os.RemoveAll(directory); err != nil {
		i.Logger.Warn("cannot remove the files of an import", "error", err)
	}
}

// getGitScratchPattern returns where this host's imports keep their files. The data directory will not do, because git
// runs as the caller, and /tmp is often in memory.
func (i *Importer) getGitScratchPattern() (directory, pattern string) {
	return cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "tine-import-" + i.HostID + "-*"
}

// removeGitScratch removes what the imports of a killed worker left behind.
func (i *Importer) removeGitScratch() {
	directory, pattern := i.getGitScratchPattern()
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // It fails only for a malformed pattern.
	for _, path := range paths {
		i.removeScratchDirectory(path)
	}
}
