package gitrepo

import (
	"cmp"
	"fmt"
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitconfig"
)

// formatReflogEntry returns the line for a ref that moves from oldCommit, which may be empty, to newCommit.
// Builds depend on logs/HEAD for their version stamps.
func formatReflogEntry(oldCommit, newCommit string, modTime tree.Timestamp, command string) string {
	if !fullCommitPattern.MatchString(oldCommit) {
		oldCommit = strings.Repeat("0", len(newCommit))
	}
	return fmt.Sprintf("%s %s Tine <tine@localhost> %d +0000\ttine %s: moving to %s\n",
		oldCommit, newCommit, modTime.Time().Unix(), command, newCommit)
}

// appendReflogs records the moves of HEAD and of the target's refs. It creates no reflog but that of HEAD.
func (a *advance) appendReflogs() error {
	head, err := a.checkout.resolveHead(a.ctx)
	value, isSet := a.config.GetValue("core.logallrefupdates")
	err = cmp.Or(err, a.appendReflog("HEAD", head, a.newState.Commit, !isSet || !gitconfig.IsFalse(value)))
	for name, newCommit := range a.newRefs {
		oldCommit, refErr := a.checkout.resolveRef(a.ctx, name)
		err = cmp.Or(err, refErr, a.appendReflog(name, oldCommit, newCommit, false))
	}
	return err
}

func (a *advance) appendReflog(name, oldCommit, newCommit string, mayCreate bool) error {
	logPath := "logs/" + name
	entry, entryErr := a.checkout.findEntry(a.ctx, logPath)
	parent, parentErr := a.checkout.findEntry(a.ctx, path.Dir(logPath))
	isWritable := mayCreate && (parent == nil || isDirectory(parent))
	if entry != nil {
		isWritable = entry.Type == tree.File
	}
	if err := cmp.Or(entryErr, parentErr); err != nil || !isWritable || oldCommit == newCommit {
		return err
	}
	text, err := a.checkout.readText(a.ctx, logPath)
	change := newTextFile(text + formatReflogEntry(oldCommit, newCommit, a.modTime, "advance"))
	if entry != nil {
		change.Mode = entry.Mode
	}
	a.edits.setEntry(".git/"+logPath, change)
	return err
}
