package gitrepo

import (
	"regexp"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

var (
	// operationNames are the entries of .git that stand for an unfinished command, and would shape the next commit.
	operationNames = []string{
		"CHERRY_PICK_HEAD", "MERGE_AUTOSTASH", "MERGE_HEAD", "REVERT_HEAD", "rebase-apply", "rebase-merge", "sequencer",
	}
	// auxiliaryNames belong to such a command, and can outlast it.
	auxiliaryNames = []string{"AUTO_MERGE", "MERGE_MODE", "MERGE_MSG", "MERGE_RR", "REBASE_HEAD", "SQUASH_MSG"}

	// rootRefPattern matches the names under which git keeps the state of its commands. git ignores any other unknown
	// name, such as a tool's directory, and announces a new layout in its configuration.
	rootRefPattern = regexp.MustCompile(`^[A-Z_]+$`)
	// keptRootRefPattern matches those of them that `git checkout` leaves alone.
	keptRootRefPattern = regexp.MustCompile(
		`^(HEAD|FETCH_HEAD|ORIG_HEAD|EDIT_DESCRIPTION|REPLACE_EDITOBJ|(BISECT|NOTES_MERGE|GITGUI)_.*|.*MSG)$`)
)

func newUnsupportedStateError(state string) error {
	return errcode.FailedPrecondition.Errorf(
		"an advance does not support the repository's %.300q; undo that, or move the checkout with git", state)
}

// inspectGitDirectory rejects a .git in which `git checkout` would do more than an advance does, whatever Force is.
// It deletes the state of an unfinished command, which is a conflict.
func (a *advance) inspectGitDirectory() error {
	git, err := a.Reader.ResolvePath(a.ctx, a.Checkout, ".git")
	if err != nil {
		return err
	}
	for entry, err := range a.Reader.ListEntries(a.ctx, git.Ref) {
		if err != nil {
			return err
		}
		entryPath := ".git/" + entry.Name
		switch name := entry.Name; {
		case slices.Contains(operationNames, name):
			a.addConflict(entryPath, "belongs to an unfinished git command")
			a.edits.deleteEntry(entryPath)
		case slices.Contains(auxiliaryNames, name):
			a.edits.deleteEntry(entryPath)
		case name == "commondir", entry.Type == tree.Symlink && slices.Contains(stateNames, name),
			rootRefPattern.MatchString(name) && !keptRootRefPattern.MatchString(name):
			return newUnsupportedStateError(entryPath)
		}
	}
	return a.checkConfig()
}
