// Package gitrepo turns a git commit into the changes that make a snapshot its checkout, with a .git directory that
// stock git can use at once in every fork. docs/git.md describes the result.
package gitrepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Request says which commit to import, and on top of what.
type Request struct {
	// Repository is the absolute path of a bare repository or of the top of a worktree. It is only read.
	Repository string
	// Revision defaults to HEAD.
	Revision string
	// Force allows a commit that does not descend from HeadCommit, and so also a move back to an ancestor.
	Force bool
	// Head is the root that the changes will apply to, or nil. HeadCommit is set only if an import of that commit
	// produced exactly that root. Without one, the import replaces everything.
	Head       *tree.Entry
	HeadCommit string
	// IsHeadCorrupt makes Changes list every file, for a Build with no head. IsNoOp is then never set.
	IsHeadCorrupt bool
	// IsBase says that Head is another workspace's checkpoint, which the import starts from whatever its commit is.
	// Build must then get it as the base.
	IsBase bool
	// IsDetached, with IsBase, leaves the branch at HeadCommit and detaches HEAD, as in the checkout of a pull request.
	IsDetached bool
	Reader     *snapshot.Reader
	// Credential is the user that git runs as. If it is nil, git runs as this process.
	Credential *syscall.Credential
	// ScratchDirectory defaults to os.TempDir. That user must be able to reach it,
	// and it needs room for the new objects.
	ScratchDirectory string
	// ReportActivity, if set, is called concurrently whenever Prepare has advanced.
	ReportActivity func()
}

// Import is a prepared commit. It holds processes and temporary files until Close.
type Import struct {
	// Commit is the full hexadecimal ID of the revision.
	Commit string
	// IsNoOp says that the head is this commit or a descendant of it. Changes is then not set.
	IsNoOp bool
	// Changes is the input of one snapshot.Build on Request.Head. It is valid until Prepare's context ends.
	Changes snapshot.Change
	// UnappliedFilters names, in order, the external filters that `git checkout` would run on files in Changes.
	UnappliedFilters []string
	// LacksOrigin says that the remote "origin" has no URL, because that of the source may hold a secret.
	LacksOrigin bool

	scratchDirectory string
	objects          *objectPool
	indexFile        *os.File
}

// Prepare resolves the revision, and packs and indexes what the head lacks. It runs no hook and no filter.
// It fails with errcode.FailedPrecondition if the commit is not a fast-forward of the head's and Force is not set.
func Prepare(ctx context.Context, request Request) (*Import, error) {
	if request.ReportActivity == nil {
		request.ReportActivity = func() {}
	}
	result := &Import{}
	if err := result.prepare(ctx, request); err != nil {
		return nil, errors.Join(fmt.Errorf("git repository %q: %w", request.Repository, err), result.Close())
	}
	return result, nil
}

// Close stops git and removes the temporary files.
func (i *Import) Close() error {
	if i.objects != nil {
		i.objects.close()
	}
	if i.indexFile != nil {
		_ = i.indexFile.Close() // The build has read it, or has failed.
	}
	return os.RemoveAll(i.scratchDirectory)
}

func (i *Import) prepare(ctx context.Context, request Request) error {
	source, err := inspectSource(ctx, request)
	if err != nil {
		return err
	}
	i.Commit = source.commit
	i.LacksOrigin = source.originURL == ""
	if source.commit == request.HeadCommit && !request.IsBase && !request.IsHeadCorrupt {
		i.IsNoOp = true
		return nil
	}
	i.scratchDirectory, err = os.MkdirTemp(request.ScratchDirectory, "tine-git-")
	if err != nil {
		return err
	}
	repository, err := createScratchRepository(ctx, i.scratchDirectory, source)
	if err != nil {
		return err
	}
	repository.reportActivity = request.ReportActivity
	isFastForward := request.HeadCommit != "" && repository.isAncestor(ctx, request.HeadCommit, source.commit)
	if request.HeadCommit != "" && !isFastForward && !request.Force && !request.IsBase {
		isAncestor := repository.isAncestor(ctx, source.commit, request.HeadCommit)
		if !isAncestor && !request.IsHeadCorrupt {
			// The repository may lack the head's commit, as that of an upload does.
			history, err := ReadHistory(ctx, request.Reader, *request.Head)
			if err != nil {
				return err
			}
			isAncestor = history.Contains(source.commit)
		}
		if isAncestor {
			if request.IsHeadCorrupt {
				return errcode.Corrupt.Errorf("the store has lost data of the workspace's later commit %s; "+
					"import that commit again, or use --force to go back to commit %s", request.HeadCommit,
					source.commit)
			}
			i.IsNoOp = true
			return nil
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		return errcode.FailedPrecondition.Errorf("commit %s does not descend from the workspace's commit %s, "+
			"or the repository lacks the history between them; use --force to import it anyway", source.commit,
			request.HeadCommit)
	}
	i.indexFile, err = os.CreateTemp(i.scratchDirectory, "new-index-")
	if err != nil {
		return err
	}
	i.objects = newObjectPool(ctx, repository)
	importer := &importer{
		request: request, source: source, repository: repository, objects: i.objects,
		modTime: chooseModTime(request.Head),
	}
	return importer.buildChanges(ctx, isFastForward, i)
}

// chooseModTime returns the mtime of the files that an import writes. It lies a second back, because git compares
// whole seconds: it reads every file that is as new as the index, and would miss an edit with the file's old ctime.
// An import sets it on the root too, so it is later than that of every imported file even if this host's clock is
// behind the last importer's.
func chooseModTime(head *tree.Entry) tree.Timestamp {
	chosen := time.Now().Add(-time.Second)
	if head != nil && !chosen.After(head.ModTime.Time()) {
		chosen = head.ModTime.Time().Add(time.Millisecond)
	}
	return tree.NewTimestamp(chosen)
}

// importer holds what the steps of one import share.
type importer struct {
	request    Request
	source     *source
	repository *scratchRepository
	objects    *objectPool
	modTime    tree.Timestamp
}

// buildChanges sets result's Changes and UnappliedFilters.
func (m *importer) buildChanges(ctx context.Context, isFastForward bool, result *Import) error {
	previous, err := m.readPreviousState(ctx)
	if err != nil {
		return err
	}
	state := importState{Version: stateVersion, Commit: m.source.commit, Branch: m.source.chooseBranch(previous.Branch)}
	branchCommit := state.Commit
	if m.request.IsDetached {
		state.Branch = cmp.Or(previous.Branch, state.Branch)
		branchCommit = m.request.HeadCommit
		if !isFastForward {
			branchCommit = "" // The packs lack that commit.
		}
	}
	var packChanges []snapshot.Change
	var index snapshot.Change
	worktree := &checkout{importer: m, index: gitindex.NewWriter(result.indexFile, m.source.format)}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		packChanges, err = m.updatePacks(groupContext, previous, &state, isFastForward)
		return err
	})
	group.Go(func() (err error) {
		index, err = worktree.prepare(groupContext, previous, result.indexFile.Name())
		return err
	})
	group.Go(func() (err error) {
		state.History, err = m.repository.listHistory(groupContext, m.source.commit)
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	state.Tree = worktree.treeID
	state.setAttributeFiles(worktree.delta.attributeFiles)
	gitDirectory, err := m.buildGitDirectory(state, branchCommit, index, packChanges)
	if err != nil {
		return err
	}
	gitDirectory.IsLast = true // The index holds the stat data of the other files.
	result.Changes = worktree.convertDirectory("", worktree.delta.root, gitDirectory)
	if m.request.IsBase && previous.Commit != "" {
		result.Changes.Origin.Kind = snapshot.FromBase
	}
	result.UnappliedFilters = slices.Sorted(maps.Keys(worktree.filters))
	return nil
}
