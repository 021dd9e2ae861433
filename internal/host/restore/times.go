package restore

import (
	"context"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// Live mtimes are maxTimeStep apart, which is the resolution of Java's tools, unless that would exceed timeWindow.
	maxTimeStep = time.Millisecond
	timeWindow  = 10 * time.Millisecond
	// maxStartJitter bounds the random offset of the live mtimes.
	maxStartJitter = 100 * time.Microsecond
	// maxClockWait bounds the wait for the wall clock, which may be stepped back.
	maxClockWait = 2 * time.Second
)

// secondKeyedPatterns match sources whose bytecode is cached under their size and their mtime in whole seconds.
var secondKeyedPatterns = []string{"*.py", "*.rb"}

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
		p.placeWindow(slices.SortedFunc(maps.Keys(roles), view.CompareTimes))
		return nil
	case OrderedTimes:
		if err := p.findReferents(ctx, symlinks); err != nil {
			return err
		}
	case AdvanceTimes:
	}
	if err := p.keepOrder(ctx, roles); err != nil {
		return err
	}
	p.placeWindow(slices.SortedFunc(maps.Keys(roles), view.CompareTimes))
	return nil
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
	return n.action == editFile || !isDirectory(n.Old) || n.Old.ModTime != n.New.ModTime
}

// placeWindow chooses live mtimes in the recent past, so that whatever is written after the restore is newer.
func (p *plan) placeWindow(storedTimes []tree.Timestamp) {
	now := time.Now()
	notBefore := p.config.NotBefore
	if replay := p.config.Replay; replay != nil {
		now = replay.StartTime
		notBefore = replay.StartTime
	}
	// An mtime in the future is newer than any output already.
	pastCount, _ := slices.BinarySearchFunc(storedTimes, tree.NewTimestamp(now), view.CompareTimes)
	p.view.StoredTimes = storedTimes[:pastCount]
	p.view.Step = max(min(maxTimeStep, timeWindow/time.Duration(pastCount+1)), time.Nanosecond)
	start := max(now.Add(-timeWindow).UnixNano(), notBefore.UnixNano())
	for _, current := range p.nodes {
		if second := time.Unix(0, start).Unix(); p.isKeyedOnSecond(current, second) {
			start = time.Unix(second+1, 0).UnixNano()
		}
	}
	// Jobs set mtimes of whole seconds or milliseconds, and copy those of other mounts. None may pass for a live one.
	start += rand.Int64N(int64(maxStartJitter))
	start |= 1
	p.view.Start = p.config.Views.FindFreeStart(time.Unix(0, start), time.Duration(pastCount)*p.view.Step)
}

// isKeyedOnSecond reports whether a cache could mistake the restored file for the abandoned one if its mtime were in
// second.
func (p *plan) isKeyedOnSecond(n *node, second int64) bool {
	if n.New == nil || !view.MatchName(secondKeyedPatterns, n.New.Name) {
		return false
	}
	if p.config.Replay != nil {
		return n.Old != nil && n.Old.ModTime.Seconds == second && n.Old.Ref.Size == n.New.Ref.Size
	}
	return n.action == replaceEntry && n.live != nil && n.live.ModTime.Seconds == second &&
		uint64(n.live.size) == n.New.Ref.Size
}

// keepsStoredTime is true for a git index. git trusts the stat data of an entry only if the index is newer than the
// file, so a new mtime would hide an edit that was made in the second in which the index was written.
func keepsStoredTime(entryPath string, entry *tree.Entry) bool {
	return getRole(entryPath) == roleGit && entry.Link == nil && strings.HasSuffix(path.Base(entryPath), "index")
}

// withLiveTime returns the entry for entryPath as the mount is to show it.
func (p *plan) withLiveTime(entryPath string, entry *tree.Entry) *tree.Entry {
	shown := *entry
	if !keepsStoredTime(entryPath, entry) {
		shown.ModTime = p.view.GetLiveTime(entry)
	}
	return &shown
}

// waitForCoarseClock returns once the clock that gives files their mtimes has passed end, or cannot pass it within
// maxClockWait. The end of a replay is by the clock of the host that restored, which may be ahead by any amount.
func waitForCoarseClock(end time.Time) {
	for deadline := time.Now().Add(maxClockWait); time.Now().Before(deadline); time.Sleep(250 * time.Microsecond) {
		var now unix.Timespec
		if unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) != nil {
			return
		}
		if remaining := end.Sub(time.Unix(now.Unix())); remaining < 0 || remaining > maxClockWait {
			return
		}
	}
}
