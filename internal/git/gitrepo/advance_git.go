package gitrepo

import (
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const packDirectory = "objects/pack"

// editGitDirectory gives .git the target's HEAD, refs, objects and index. The checkout keeps its configuration, hooks,
// other refs, stash and own objects.
func (a *advance) editGitDirectory() error {
	for _, name := range []string{"HEAD", stateFileName} {
		text, err := a.target.readText(a.ctx, name)
		if err != nil {
			return err
		}
		a.edits.writeFile(".git/"+name, text)
	}
	// The target's index says that no directory has an untracked file, so git must be told of each.
	a.edits.setEntry(gitmount.RecordPath, gitmount.NewRecord(formatToken(a.newState.Commit), a.untracked))
	return errors.Join(
		a.writeIndex(), a.mergeRefs(), a.appendReflogs(), a.setUpstream(), a.mergePacks(), a.mergeShallowCommits())
}

// mergePacks adds the target's packs. It deletes those of the old import only if the target's have all their objects,
// because a branch, the stash or a reflog may need any of them.
func (a *advance) mergePacks() error {
	oldPacks, oldErr := a.checkout.findEntry(a.ctx, packDirectory)
	newPacks, newErr := a.target.findEntry(a.ctx, packDirectory)
	sharedIndex, indexErr := a.checkout.findEntry(a.ctx, packDirectory+"/multi-pack-index")
	indexChain, chainErr := a.checkout.findEntry(a.ctx, packDirectory+"/multi-pack-index.d")
	if err := errors.Join(oldErr, newErr, indexErr, chainErr); err != nil {
		return err
	}
	if oldPacks != nil && !isDirectory(oldPacks) {
		return newUnsupportedStateError(".git/" + packDirectory)
	}
	_, isPrecious := a.config.GetValue("extensions.preciousobjects")
	isSuperset := a.newState.History.Contains(a.oldState.Commit) && a.newState.Shallow == a.oldState.Shallow
	mayDelete := isSuperset && sharedIndex == nil && indexChain == nil && !isPrecious
	packs := snapshot.Difference{Path: ".git/" + packDirectory, Old: oldPacks, New: newPacks}
	return a.Reader.DiffChildren(a.ctx, packs, func(d snapshot.Difference) error {
		switch {
		case d.Old == nil:
			a.edits.copyEntry(d.Path, d.New)
		case d.New == nil && mayDelete && a.oldState.hasPackFile(d.Old.Name):
			a.edits.deleteEntry(d.Path)
		}
		return nil
	})
}

func (s *importState) hasPackFile(name string) bool {
	packName := strings.TrimSuffix(name, path.Ext(name))
	return slices.ContainsFunc(s.Packs, func(pack packState) bool { return pack.Name == packName })
}
