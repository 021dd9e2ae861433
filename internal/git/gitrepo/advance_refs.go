package gitrepo

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// readTargetRefs sets a.newRefs.
func (a *advance) readTargetRefs() error {
	text, err := a.target.readText(a.ctx, "packed-refs")
	a.newRefs = map[string]string{}
	for line := range strings.Lines(text) {
		commit, name := parsePackedRef(line)
		a.newRefs[name] = commit
	}
	return err
}

// hasTargetRefs reports whether the checkout has the target's import, HEAD and refs.
func (a *advance) hasTargetRefs() (bool, error) {
	for _, name := range []string{"HEAD", stateFileName} {
		oldText, oldErr := a.checkout.readText(a.ctx, name)
		newText, newErr := a.target.readText(a.ctx, name)
		if err := errors.Join(oldErr, newErr); err != nil || oldText != newText {
			return false, err
		}
	}
	for name, expected := range a.newRefs {
		if commit, err := a.checkout.resolveRef(a.ctx, name); err != nil || commit != expected {
			return false, err
		}
	}
	return true, nil
}

// findBranchConflict adds a conflict if the branch that the target sets may have local commits.
func (a *advance) findBranchConflict() error {
	name := "refs/heads/" + a.newState.Branch
	if a.newRefs[name] == "" {
		return nil
	}
	commit, err := a.checkout.resolveRef(a.ctx, name)
	if err != nil || commit == "" || a.oldState.History.Contains(commit) || a.newState.History.Contains(commit) {
		return err
	}
	// An import or an advance packs both refs at one commit, which may be in neither history, as in a bisection.
	upstream, err := a.checkout.findPackedRef(a.ctx, "refs/remotes/origin/"+a.newState.Branch)
	if commit != upstream {
		a.addConflict(name, "has other commits")
	}
	return err
}

// checkLinkedWorktrees fails, as `git checkout --force` does, if another worktree uses a branch that the target sets.
func (a *advance) checkLinkedWorktrees() error {
	worktrees, err := a.checkout.findEntry(a.ctx, "worktrees")
	if !isDirectory(worktrees) {
		return err
	}
	for worktree, err := range a.Reader.ListEntries(a.ctx, worktrees.Ref) {
		if err != nil {
			return err
		}
		a.ReportActivity()
		for _, name := range []string{"HEAD", "rebase-merge/head-name", "rebase-apply/head-name", "BISECT_START"} {
			text, err := a.checkout.readText(a.ctx, path.Join("worktrees", worktree.Name, name))
			if err != nil {
				return err
			}
			branch := strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(text), "ref: "), "refs/heads/")
			if a.newRefs["refs/heads/"+branch] != "" {
				return errcode.FailedPrecondition.Errorf("the advance sets branch %q, which the linked worktree %q "+
					"uses; run `git switch --detach` there, or remove that worktree", branch, worktree.Name)
			}
		}
	}
	return nil
}

// checkRefName fails if one of name and a ref of the target is a directory of the other, which git forbids.
func (a *advance) checkRefName(name string) error {
	for newName := range a.newRefs {
		if strings.HasPrefix(name, newName+"/") || strings.HasPrefix(newName, name+"/") {
			return errcode.FailedPrecondition.Errorf(
				"the advance sets %q, which cannot exist beside %.300q; rename or delete that ref", newName, name)
		}
	}
	return nil
}

// removeLooseRef deletes the file that would hide the packed ref name, and checks the files above and below it.
func (a *advance) removeLooseRef(name string) error {
	for parent := path.Dir(name); strings.Contains(parent, "/"); parent = path.Dir(parent) {
		entry, err := a.checkout.findEntry(a.ctx, parent)
		if err != nil {
			return err
		} else if entry != nil && !isDirectory(entry) {
			return a.checkRefName(parent)
		}
	}
	loose, err := a.checkout.findEntry(a.ctx, name)
	if loose == nil {
		return err
	}
	a.edits.deleteEntry(".git/" + name)
	if !isDirectory(loose) {
		return nil
	}
	empty := tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}
	return a.Reader.Diff(a.ctx, empty, *loose, func(d snapshot.Difference) error {
		if isDirectory(d.New) {
			return nil
		}
		return a.checkRefName(name + "/" + d.Path)
	})
}

// mergeRefs sets the target's refs in packed-refs.
func (a *advance) mergeRefs() error {
	oldText, oldErr := a.checkout.readText(a.ctx, "packed-refs")
	newText, newErr := a.target.readText(a.ctx, "packed-refs")
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	for name := range a.newRefs {
		if err := a.removeLooseRef(name); err != nil {
			return err
		}
	}
	// Without the header, git does not take the lines as sorted.
	var merged strings.Builder
	merged.WriteString(newText)
	for line := range strings.Lines(oldText) {
		_, name := parsePackedRef(line)
		if err := a.checkRefName(name); err != nil {
			return err
		}
		if !strings.HasPrefix(line, "#") && a.newRefs[name] == "" {
			merged.WriteString(line)
		}
	}
	a.edits.writeFile(".git/packed-refs", merged.String())
	return nil
}

// setUpstream makes a branch that the advance creates track origin, as `git checkout` does.
func (a *advance) setUpstream() error {
	branch := a.newState.Branch
	name := "refs/heads/" + branch
	if _, isSet := a.config.GetValue("branch." + branch + ".merge"); isSet || a.newRefs[name] == "" {
		return nil
	}
	commit, refErr := a.checkout.resolveRef(a.ctx, name)
	entry, entryErr := a.checkout.findEntry(a.ctx, "config")
	text, textErr := a.checkout.readText(a.ctx, "config")
	if err := errors.Join(refErr, entryErr, textErr); err != nil || commit != "" || entry == nil {
		return err
	}
	change := newTextFile(text + "\n" + fmt.Sprintf(branchSettings, quoteConfigValue(branch), quoteConfigValue(name)))
	change.Mode = entry.Mode // The file may hold credentials.
	a.edits.setEntry(".git/config", change)
	return nil
}
