package restore

import (
	"context"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// TimeMode selects the mtimes that a restore leaves in the mount. Its values are stored in the records of mounts.
type TimeMode string

const (
	// AdvanceTimes is for a target whose changed files are its newest, so that they can get new mtimes in any case.
	AdvanceTimes TimeMode = ""
	// OrderedTimes gives new mtimes to the restored files and to every file that is newer in the target, in order.
	// A restore that cannot do that fails.
	OrderedTimes TimeMode = "ordered"
	// CurrentTimes gives new mtimes to the restored files only, as git checkout does.
	CurrentTimes TimeMode = "now"
	// StoredTimes gives every regular file the mtime that it has in the target.
	StoredTimes TimeMode = "stored"
)

// timeModeAdvice ends the error of a restore that cannot have OrderedTimes.
const timeModeAdvice = "--mtimes=now, which is like `git checkout`, or --mtimes=stored, which is like a fork"

// ParseTimeMode returns the mode of a restore that a caller has named, or the default for "".
func ParseTimeMode(name string) (TimeMode, error) {
	switch mode := TimeMode(name); mode {
	case "":
		return OrderedTimes, nil
	case OrderedTimes, CurrentTimes, StoredTimes:
		return mode, nil
	default:
		return "", errcode.InvalidArgument.Errorf(
			"mtimes is %q, expected %q, %q or %q", name, OrderedTimes, CurrentTimes, StoredTimes)
	}
}

// resetLiveTimes adds a node for each unchanged file below parent that has a live mtime of an earlier restore. Such a
// file is in the layer or in a graft, whose directories have live mtimes too.
func (p *plan) resetLiveTimes(ctx context.Context, parent *node) (nodes []*node, err error) {
	for entry, err := range p.config.Reader.ListEntries(ctx, parent.New.Ref) {
		if err != nil {
			return nil, err
		}
		p.config.ReportProgress(1, 0)
		entryPath := snapshot.JoinPath(parent.Path, entry.Name)
		child := parent.findChild(entryPath)
		if getRole(entryPath) == roleGit || p.isOmitted(entryPath, entry) {
			continue
		}
		if child == nil {
			if child, err = p.planLiveEntry(entryPath, entry); child == nil {
				if err != nil {
					return nil, err
				}
				continue
			} else if child.action == editFile {
				nodes = append(nodes, child)
			}
		}
		if child.action == editDirectory {
			below, err := p.resetLiveTimes(ctx, child)
			if err != nil {
				return nil, err
			}
			nodes = append(nodes, below...)
		}
	}
	return nodes, nil
}

// planLiveEntry returns a node for an unchanged file with a live mtime, or a directory that may hold one, or else nil.
func (p *plan) planLiveEntry(entryPath string, entry *tree.Entry) (*node, error) {
	oldPath := p.renames.getOldPath(entryPath)
	status, err := readPathStatus(p.config.Root, oldPath)
	if getType(status) != entry.Type || entry.Type == tree.Symlink {
		return nil, err
	}
	modTime := getModTime(status)
	hasLiveTime := p.config.Views.GetStoredTime(modTime) != modTime
	found := &node{Difference: snapshot.Difference{Path: entryPath, Old: entry, New: entry}, action: editDirectory}
	if isDirectory(entry) {
		// An mtime in the future has no live one.
		if hasLiveTime || view.CompareTimes(modTime, p.config.Views.GetFirstStart()) > 0 {
			return found, nil
		}
		if names, err := p.config.Layer.ListUpper(oldPath); len(names) == 0 {
			return nil, err
		}
		return found, nil
	}
	if !hasLiveTime {
		return nil, nil
	}
	found.action = editFile
	if err := p.readLiveFile(found); found.live == nil {
		return nil, err
	}
	return found, nil
}
