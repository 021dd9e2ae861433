package gitrepo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const maxListedConflictCount = 5

// AdvanceRequest asks for a checkout to be moved to the commit of an import.
type AdvanceRequest struct {
	Reader *snapshot.Reader
	// Checkout is any snapshot that descends from an import. Target is the unchanged result of one.
	Checkout, Target tree.Entry
	// Force replaces local changes to tracked files and to HEAD, and untracked files that are in the way.
	// It also ends an unfinished git command, such as a merge.
	Force bool
	// KeepsEqualCheckout leaves a clean checkout of the target's commit as it is. Otherwise its .git gets new mtimes.
	KeepsEqualCheckout bool
	// IsExcluded, if set, selects the files that the advance must not need to change.
	IsExcluded func(path string) bool
	// Settings are those of the caller's git.
	Settings gitconfig.Settings
	// ReportActivity is called whenever PrepareAdvance has made progress.
	ReportActivity func()
}

// advance computes what `git checkout` would do, on snapshots and without git. The checkout's index says which files
// are tracked, and the target's worktree what they must become.
type advance struct {
	AdvanceRequest
	ctx                context.Context
	checkout, target   storedRepository
	oldState, newState importState
	oldIndex, newIndex *gitindex.File
	edits              *directoryEdit
	modTime            tree.Timestamp
	// config is the checkout's configuration, together with Settings.
	config gitconfig.File
	// newRefs has the commit of each ref that the target sets.
	newRefs map[string]string

	// removed has the paths that only the old index lists, and each directory above one with a final slash.
	removed      map[string]bool
	removedBytes int64
	// changedBlobs has the paths that both indexes list, with different objects or modes.
	changedBlobs map[string]bool
	// replaced has the checkout's entry, which may be nil, for each file that is written or deleted.
	replaced map[string]*tree.Entry
	// written has the target's entry of each file that is written.
	written map[string]*tree.Entry
	// kept has the checkout's entry of each tracked file that has the target's content and other metadata.
	kept map[string]*tree.Entry
	// untracked lists what stays besides the commit's files. A directory has a final slash.
	untracked []string
	// conflicts describes the first of the conflictCount local changes that only Force may replace, in sorted order.
	conflicts     []string
	conflictCount int
}

// PrepareAdvance returns the input of a snapshot.Build with Checkout as its head and Target as its base. The result is
// a clean checkout of the target's commit with every untracked file of Checkout. A file that it writes has the present
// time as its mtime, and every other file keeps its own. The changes are valid until ctx ends.
func PrepareAdvance(ctx context.Context, request AdvanceRequest) (snapshot.Change, error) {
	a := &advance{
		AdvanceRequest: request, ctx: ctx, edits: &directoryEdit{},
		checkout: storedRepository{request.Reader, request.Checkout},
		target:   storedRepository{request.Reader, request.Target},
		removed:  map[string]bool{}, replaced: map[string]*tree.Entry{},
		written: map[string]*tree.Entry{}, kept: map[string]*tree.Entry{}, changedBlobs: map[string]bool{},
	}
	err := a.computeEdits()
	if errors.Is(err, gitindex.ErrUnsupported) && !errors.Is(err, errcode.LimitExceeded) {
		err = errcode.FailedPrecondition.Errorf(
			"cannot tell which files are tracked, because .git/index is missing, corrupt or split; " +
				"`git -c core.splitIndex=false reset` writes it again")
	}
	return a.convertEdit("", &request.Checkout, a.edits), err
}

func (a *advance) computeEdits() error {
	if err := a.openRepositories(); err != nil {
		return err
	}
	if err := errors.Join(a.inspectGitDirectory(), a.readTargetRefs()); err != nil {
		return err
	}
	hasSameEntries, err := a.compareIndexes()
	if err != nil {
		return err
	}
	if err := a.mergeChildren(snapshot.Difference{Old: &a.Checkout, New: &a.Target}); err != nil {
		return err
	}
	if err := a.checkConversions(); err != nil {
		return err
	}
	for path, entry := range a.written {
		a.edits.copyEntry(path, entry)
	}
	if a.KeepsEqualCheckout && hasSameEntries && a.edits.isEmpty() {
		if isEqual, err := a.hasTargetRefs(); isEqual || err != nil {
			return err
		}
	}
	if err := errors.Join(a.checkExcludedFiles(), a.checkLinkedWorktrees()); err != nil {
		return err
	}
	if !a.Force {
		if err := a.checkLocalChanges(); err != nil {
			return err
		}
	}
	a.modTime = a.waitForModTime()
	return a.editGitDirectory()
}

func (a *advance) openRepositories() (err error) {
	a.oldState, err = a.checkout.readState(a.ctx)
	if err != nil {
		return err
	}
	a.newState, err = a.target.readState(a.ctx)
	if err != nil {
		return err
	}
	switch {
	case a.oldState.Version != stateVersion:
		return errcode.FailedPrecondition.Errorf("the files are not a checkout that `tine import --git` made: " +
			".git/" + stateFileName + " is missing, malformed, or of release 0.1.0; start from a fork of a new import")
	case a.newState.Version != stateVersion:
		return errcode.FailedPrecondition.Errorf(
			"commit %s was imported by release 0.1.0; advance to a commit that was imported since", a.newState.Commit)
	case len(a.oldState.Commit) != len(a.newState.Commit):
		return errcode.FailedPrecondition.Errorf(
			"commits %.64q and %q have different object formats", a.oldState.Commit, a.newState.Commit)
	}
	a.oldIndex, err = a.checkout.openIndex(a.ctx)
	if err != nil {
		return err
	}
	a.newIndex, err = a.target.openIndex(a.ctx)
	return err
}

// checkExcludedFiles ignores Force, because a mount would keep the old file, and its builds would be stale.
func (a *advance) checkExcludedFiles() error {
	if a.IsExcluded == nil {
		return nil
	}
	for _, path := range append(slices.Collect(maps.Keys(a.replaced)), ".git/HEAD", ".git/index") {
		if a.IsExcluded(path) {
			return errcode.FailedPrecondition.Errorf("%.300q would change, but the workspace excludes it; "+
				"change the patterns with `tine set --exclude`, and mount the workspace again", path)
		}
	}
	return nil
}

func (a *advance) addConflict(path, problem string) {
	a.conflicts = append(a.conflicts, fmt.Sprintf("%.300q %s", path, problem))
	slices.Sort(a.conflicts)
	a.conflicts = a.conflicts[:min(len(a.conflicts), maxListedConflictCount)]
	a.conflictCount++
}

func (a *advance) checkLocalChanges() error {
	head, err := a.checkout.resolveHead(a.ctx)
	if err != nil {
		return err
	}
	if head != a.oldState.Commit {
		a.addConflict("HEAD", fmt.Sprintf("has moved from commit %.12s", a.oldState.Commit))
	}
	if err := errors.Join(a.findBranchConflict(), a.findFileConflicts()); err != nil || len(a.conflicts) == 0 {
		return err
	}
	listed := strings.Join(a.conflicts, ", ")
	if count := a.conflictCount - maxListedConflictCount; count > 0 {
		listed += fmt.Sprintf(", and %d more", count)
	}
	return errcode.FailedPrecondition.Errorf("local changes would be replaced: %s; stash or revert them, "+
		"or use --force, which leaves them in the checkpoint before the advance", listed)
}

// waitForModTime returns a time that is later than every output of the checkout. Python and Ruby cache bytecode under
// the source's size and its mtime in whole seconds, so such a source of equal size needs a new second.
func (a *advance) waitForModTime() tree.Timestamp {
	for path, entry := range a.written {
		old := a.replaced[path]
		if old != nil && old.Ref.Size == entry.Ref.Size &&
			(strings.HasSuffix(path, ".py") || strings.HasSuffix(path, ".rb")) {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			break
		}
	}
	return tree.NewTimestamp(time.Now())
}
