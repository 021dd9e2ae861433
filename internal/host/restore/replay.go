package restore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Replay repeats the effect that a restore in an earlier mount had on mtimes.
//
// Checkpoints have stored mtimes, so in a new mount a restored file would again be older than the outputs of the
// abandoned state, which may have survived outside the mount. A replay plans a restore from that state, and runs it
// on a mount that equals the target already. It changes no content.
type Replay struct {
	// Abandoned and Restored are the trees before and after the earlier restore. Restored may be a later one.
	Abandoned, Restored tree.Entry
	// StartTime is when the earlier restore was requested. Live mtimes follow it, and so precede those of later builds.
	StartTime time.Time
}

// ErrReplayTooLarge rejects a replay before it has changed anything.
var ErrReplayTooLarge = errcode.NoSpace.Errorf("the replay needs over half of the layer's free space")

// addReplayedCopies adds to p.staged the files of the base that a replay edits, and thereby copies up.
func (p *plan) addReplayedCopies() error {
	copies := newCopyCounter()
	err := p.countEditedFiles(copies)
	p.staged.byteCount += copies.byteCount - p.replayedCopies.byteCount
	p.staged.inodeCount += copies.inodeCount - p.replayedCopies.inodeCount
	p.replayedCopies = copies.space
	return err
}

// deferLaterEntry adds entry to p.laterEntries if it is newer than the restore that the plan replays, and reports
// whether it is.
func (p *plan) deferLaterEntry(entryPath string, entry *tree.Entry) bool {
	isLater := p.config.Replay != nil && entry.ModTime.Time().After(p.config.Replay.StartTime)
	if isLater {
		p.laterEntries[entryPath] = entry
	}
	return isLater
}

// addLaterEntries adds a node for each of p.laterEntries that the window has overtaken. A replay's window can end
// after that of its restore, because the job may have added files with old mtimes since.
func (p *plan) addLaterEntries() error {
	var overtaken []*node
	for entryPath, entry := range p.laterEntries {
		if p.view.GetLiveTime(entry) == entry.ModTime {
			continue
		}
		candidate := &node{Difference: snapshot.Difference{Path: entryPath, Old: entry, New: entry}, action: editFile}
		if err := p.readLiveFile(candidate); err != nil {
			return err
		}
		if candidate.live != nil {
			overtaken = append(overtaken, candidate)
		}
	}
	if len(overtaken) == 0 {
		return nil
	}
	p.nodes = append(overtaken, p.nodes...)
	return p.addReplayedCopies()
}

// countEditedFiles adds to copies each further file that the plan copies up.
func (p *plan) countEditedFiles(copies *copyCounter) error {
	edited := slices.DeleteFunc(slices.Clone(p.nodes), func(current *node) bool {
		return current.action != editFile || copies.hasFile(current.Path)
	})
	needsCopy, err := newOrderSearch(p).findCopies(edited)
	for current := range needsCopy {
		copies.addFile(current.Path, current.New)
	}
	return err
}

// ReplayUsage predicts the space that successive replays take in one layer.
type ReplayUsage struct{ copies *copyCounter }

// NewReplayUsage returns the usage of no replay.
func NewReplayUsage() *ReplayUsage { return &ReplayUsage{copies: newCopyCounter()} }

// Add plans config.Replay, and changes nothing in the mount. It returns ErrReplayTooLarge if that replay may not fit
// after those that were added before.
func (u *ReplayUsage) Add(ctx context.Context, config Config) error {
	p, err := newPlan(ctx, config)
	if err != nil {
		return err
	}
	if err := p.checkReplaySpace(u.copies.space); err != nil {
		return err
	}
	u.copies.byteCount += p.staged.byteCount - p.replayedCopies.byteCount
	u.copies.inodeCount += p.staged.inodeCount - p.replayedCopies.inodeCount
	return p.countEditedFiles(u.copies)
}

// UndoReplays gives the regular files their stored mtimes again. From must equal To. That copies up the files of
// grafts, so it can return ErrReplayTooLarge.
func UndoReplays(ctx context.Context, config Config) error {
	config.Replay = nil
	config.TimeMode = StoredTimes
	p, err := newPlan(ctx, config)
	if err == nil {
		err = p.addReplayedCopies()
	}
	if err == nil {
		err = p.checkReplaySpace(space{})
	}
	if err == nil {
		_, err = Apply(ctx, config, func() error { return nil })
	}
	return err
}

// checkReplaySpace leaves the other half of the layer to the job. No rollback can undo a copy-up, and new mtimes for
// only some files could make a stale output in the mount look fresh. reserved does not count as free.
func (p *plan) checkReplaySpace(reserved space) error {
	freeBytes, freeInodeCount, err := p.config.Layer.GetFreeSpace()
	freeBytes -= reserved.byteCount
	freeInodeCount -= reserved.inodeCount
	if err != nil || p.staged.fitsIn(space{max(freeBytes, 0) / 2, max(freeInodeCount, 0) / 2}) {
		return err
	}
	return fmt.Errorf("%w: %d bytes in %d files, of %d and %d", ErrReplayTooLarge,
		p.staged.byteCount, p.staged.inodeCount, freeBytes, freeInodeCount)
}

// planReplayedEntry returns nil unless the earlier restore gave a live mtime to the entry, or to one below it.
func (p *plan) planReplayedEntry(ctx context.Context, at location, planned *node) (*node, error) {
	replay := p.config.Replay
	current := planned.New
	if current == nil || planned.live == nil {
		return nil, nil
	}
	// The names of a hard link must be replaced together, wherever they are.
	isInGit := getRole(planned.Path) == roleGit
	if isInGit && !current.HasLinks() && !mayHaveRefs(planned.Path, current) {
		return nil, nil
	}
	restored, err := p.config.Reader.ResolvePath(ctx, replay.Restored, planned.Path)
	if restored == nil || planned.Old != nil && planned.Old.IsEquivalent(restored) {
		return nil, err
	}
	isUnchanged := restored.IsEquivalent(current)
	isOlder := view.CompareTimes(current.ModTime, tree.NewTimestamp(replay.StartTime)) < 0
	if isDirectory(current) {
		isWhole := !isDirectory(planned.Old) && isUnchanged && isOlder
		if isWhole && !isInGit && !current.HasLinks() && len(planned.Path) <= maxMovedPathLength {
			return planned, nil // It becomes a graft.
		}
		if err := p.planDirectory(ctx, at, planned); err != nil || len(planned.children) == 0 && !isOlder {
			return nil, err
		}
		return planned, nil
	}
	if !isOlder { // A change since the restore, such as a chmod, need not have set the mtime.
		return nil, nil
	}
	if current.Type == tree.File && current.Link == nil {
		planned.action = editFile
	}
	return planned, verifier{config: p.config}.check(ctx, at, planned.Difference)
}

// keepLinksWhole edits a hard link in place unless the replay replaces all of its names. Those that a job has added or
// renamed since the restore have no node, and would stay with the old file.
func (p *plan) keepLinksWhole() {
	nodes := p.root.listNodes(nil)
	nameCounts := map[tree.LinkID]uint32{}
	for _, current := range nodes {
		if link := current.New.Link; link != nil {
			nameCounts[link.ID]++
		}
	}
	isPartial := func(current *node) bool {
		link := current.New.Link
		return link != nil && nameCounts[link.ID] < link.Count
	}
	for _, current := range nodes {
		if isPartial(current) {
			current.action = editFile
		}
		// An edit opens its file.
		current.children = slices.DeleteFunc(current.children, func(child *node) bool {
			return child.New.Type == tree.Symlink && isPartial(child)
		})
	}
}
