package host

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/gitrepo"
)

func (d *daemon) importCommit(ctx context.Context, p *publication, request *tinev1.ImportRequest) (outcome, error) {
	head, err := decodeRoot(p.attempt.Head)
	if err != nil {
		return outcome{}, err
	}
	if err := d.builds.acquire(ctx, d.gitImportSlots, 1); err != nil {
		return outcome{}, err
	}
	defer d.gitImportSlots.Release(1)
	scratchDirectory, err := os.MkdirTemp(d.getGitScratchPattern())
	if err == nil {
		defer func() { _ = os.RemoveAll(scratchDirectory) }() // The next worker tries again.
		err = os.Chmod(scratchDirectory, 0o711)
	}
	if err != nil {
		return outcome{}, fmt.Errorf("create a scratch directory; the daemon's TMPDIR selects another: %w", err)
	}
	gitRequest := gitrepo.Request{
		Repository: request.GetPath(), Revision: request.GetRevision(), Force: request.GetForce(),
		Head: head, HeadCommit: p.attempt.Head.GetGitCommit(), Reader: d.reader,
		ScratchDirectory: scratchDirectory, ReportActivity: func() { d.builds.reportProgress(ctx, 0, 1) },
	}
	if identity := getCall(ctx).identity; !identity.IsRoot() {
		gitRequest.Credential = identity.GetCredential()
	}
	prepared, err := gitrepo.Prepare(ctx, gitRequest)
	if err != nil {
		return outcome{}, err
	}
	defer func() { _ = prepared.Close() }()
	if prepared.IsNoOp {
		return outcome{checkpoint: p.attempt.Head}, nil
	}
	p.changes, p.gitCommit = prepared.Changes, prepared.Commit
	return d.publish(ctx, p)
}

// getGitScratchPattern returns where this host's imports keep their files. The data directory will not do, because git
// runs as the caller, and /tmp is often in memory.
func (d *daemon) getGitScratchPattern() (directory, pattern string) {
	return cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "tine-import-" + d.getHost().ID + "-*"
}

// removeGitScratch removes what the imports of a killed worker left behind.
func (d *daemon) removeGitScratch() {
	directory, pattern := d.getGitScratchPattern()
	paths, _ := filepath.Glob(filepath.Join(directory, pattern)) // It fails only for a malformed pattern.
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			d.logger.Warn("cannot remove the files of an interrupted import", "error", err)
		}
	}
}
