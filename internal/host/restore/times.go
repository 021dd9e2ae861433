package restore

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// assignTimes carries out Config.TimeMode. A live mtime is later than any output of the abandoned state, wherever that
// is. Live mtimes have the order of the stored ones, so that outputs in the target are as stale or fresh as they were.
func (p *plan) assignTimes(ctx context.Context) error {
	roles := map[tree.Timestamp]role{}
	var symlinks []snapshot.Difference
	addEntry := func(entryPath string, entry *tree.Entry) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		roles[entry.ModTime] |= getRole(entryPath)
		p.addPossibleOutput(entryPath, entry)
		if entry.Type == tree.Symlink && getRole(entryPath) != roleGit {
			symlinks = append(symlinks, snapshot.Difference{Path: entryPath, New: entry})
		}
	}
	var visit func(ctx context.Context, d snapshot.Difference) error
	visit = func(ctx context.Context, d snapshot.Difference) error {
		if p.omitUnsaved(d.Path, d.New) == nil {
			return nil
		}
		p.config.ReportProgress(1, 0)
		addEntry(d.Path, d.New)
		p.addStagedEntry(d.Path, d.New)
		if !isDirectory(d.New) {
			return nil
		}
		return p.stager.ForEachChild(ctx, d, visit)
	}
	for _, current := range p.nodes {
		if current.action == replaceEntry {
			previousCount := p.staged.inodeCount - p.stagedLinkCount
			if err := visit(ctx, snapshot.Difference{Path: current.Path, New: current.New}); err != nil {
				return err
			}
			current.createdCount = p.staged.inodeCount - p.stagedLinkCount - previousCount
		} else if current.New != nil && current.hasNewTime() {
			addEntry(current.Path, current.New)
		}
	}
	switch p.config.TimeMode {
	case StoredTimes:
		return p.keepStoredTimes(ctx)
	case CurrentTimes:
		return p.assignCurrentTimes(ctx, roles)
	case OrderedTimes:
		if err := p.findReferents(ctx, symlinks); err != nil {
			return err
		}
	case AdvanceTimes:
	}
	if err := p.keepOrder(ctx, roles); err != nil {
		return err
	}
	return p.assignLiveTimes(roles)
}

// assignCurrentTimes carries out CurrentTimes. The window of an earlier replay can push that of a replay past the
// writes that followed its restore, and those files then stay newer than the restored ones.
func (p *plan) assignCurrentTimes(ctx context.Context, roles map[tree.Timestamp]role) error {
	err := p.assignLiveTimes(roles)
	replay := p.config.Replay
	if err != nil || replay == nil || p.view.Start.Sub(replay.StartTime) < timeResolution {
		return err
	}
	search := &newerSearch{plan: p, thresholds: []tree.Timestamp{tree.NewTimestamp(replay.StartTime)}}
	if err := search.addEntry(ctx, p.root, "", p.root.New); err != nil {
		return err
	}
	for _, entry := range p.laterEntries {
		if entry.ModTime.Time().Before(p.view.GetEnd().Add(timeResolution)) {
			return p.assignLiveTimes(roles)
		}
	}
	return nil
}

// assignLiveTimes places the window for the mtimes in roles and p.laterEntries.
func (p *plan) assignLiveTimes(roles map[tree.Timestamp]role) error {
	for _, entry := range p.laterEntries {
		roles[entry.ModTime] |= roleAny
	}
	p.placeWindow(slices.SortedFunc(maps.Keys(roles), view.CompareTimes))
	return p.addLaterEntries()
}

// keepStoredTimes gives the plan a view with no live mtime, and ends those of earlier restores.
func (p *plan) keepStoredTimes(ctx context.Context) error {
	p.placeWindow(nil)
	if !p.mayResetTimes() {
		return nil
	}
	reset, err := p.resetLiveTimes(ctx, p.root)
	p.nodes = append(reset, p.nodes...)
	return err
}

// hasNewTime reports whether an edited entry gets a live mtime. Otherwise it keeps the one that it has in the mount.
func (n *node) hasNewTime() bool {
	return n.action == editFile || n.isReordered || !isDirectory(n.Old) || n.Old.ModTime != n.New.ModTime
}

// keepsStoredTime is true for a git index. git trusts the stat data of an entry only if the index is newer than the
// file, so a new mtime would hide an edit that was made in the second in which the index was written.
func keepsStoredTime(entryPath string, entry *tree.Entry) bool {
	return getRole(entryPath) == roleGit && entry.Link == nil && strings.HasSuffix(path.Base(entryPath), "index") &&
		!isRefName(entryPath)
}

// withLiveTime returns the entry for entryPath as the mount is to show it.
func (p *plan) withLiveTime(entryPath string, entry *tree.Entry) *tree.Entry {
	shown := *entry
	if !keepsStoredTime(entryPath, entry) {
		shown.ModTime = p.view.GetLiveTime(entry)
	}
	return &shown
}
