package restore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
)

// The window is the range of a restore's live mtimes. It must follow every output of the abandoned state, and precede
// the job's next write, so the restore waits until it has passed.
//
// With OrderedTimes, stored mtimes in different milliseconds get live ones in different milliseconds, whether a tool
// truncates or rounds them. The other modes fit all live mtimes into timeWindow. So does OrderedTimes if a job writes
// before the longer window has passed, because that write must be newer than every restored file.
const (
	// timeResolution is that of Java's and Node's tools.
	timeResolution = time.Millisecond
	timeWindow     = 10 * time.Millisecond
	// minTimeStep separates the live mtimes of one millisecond. It keeps their nanoseconds odd.
	minTimeStep = 2 * time.Nanosecond
	// maxBoundaryCount bounds the milliseconds of a window, and so the wait.
	maxBoundaryCount = 20_000
	// maxStartJitter bounds the random offset of the live mtimes.
	maxStartJitter = 100 * time.Microsecond
	// maxClockWait bounds the wait for the wall clock, which may be stepped back.
	maxClockWait = 2 * time.Second
	// progressInterval separates the reports of progress during the wait for a window.
	progressInterval = 100 * time.Millisecond
)

// secondKeyedPatterns match sources whose bytecode is cached under their size and their mtime in whole seconds.
var secondKeyedPatterns = []string{"*.py", "*.rb"}

// placeWindow chooses the live mtimes for the sorted storedTimes.
func (p *plan) placeWindow(storedTimes []tree.Timestamp) {
	now := time.Now()
	notBefore := p.config.NotBefore
	if replay := p.config.Replay; replay != nil {
		now = replay.StartTime
		notBefore = replay.StartTime
	}
	// An mtime in the future is newer than any output already.
	pastCount, _ := slices.BinarySearchFunc(storedTimes, tree.NewTimestamp(now), view.CompareTimes)
	start := time.Unix(0, max(now.Add(-timeWindow).UnixNano(), notBefore.UnixNano()))
	for _, current := range p.nodes {
		if p.isKeyedOnSecond(current, start.Unix()) {
			start = time.Unix(start.Unix()+1, 0)
		}
	}
	// Jobs set mtimes of whole seconds or milliseconds, and copy those of other mounts. None may pass for a live one.
	jitter := rand.N(maxStartJitter) | 1
	step := max(min(timeResolution, timeWindow/time.Duration(pastCount+1)), time.Nanosecond)
	p.view.StoredTimes = storedTimes[:pastCount]
	p.view.Offsets = view.NewUniformOffsets(pastCount, step)
	p.view.Start = p.config.Views.FindFreeStart(start.Truncate(minTimeStep).Add(jitter), time.Duration(pastCount)*step)
	if p.config.TimeMode != OrderedTimes && len(p.laterEntries) == 0 {
		return
	}
	shortView := *p.view
	p.placeOrderedWindow(storedTimes, pastCount, start, jitter)
	// No job writes during a replay.
	if p.config.Replay == nil && p.view.GetEnd().Sub(p.view.Start) > timeWindow {
		p.shortView = &shortView
	}
}

// selectWindow waits for a window that exceeds timeWindow, and replaces it by p.shortView if a job has written
// meanwhile. It must precede every use of a live mtime.
func (p *plan) selectWindow(ctx context.Context) error {
	if p.shortView == nil {
		return nil
	}
	p.waitForWindow(ctx)
	// A comparison can fail because of a job's write, and the short window is right in any case.
	if isWritten, err := p.hasJobWrite(ctx); isWritten || err != nil {
		p.view = p.shortView
		p.addWarning("a job may have written to the mount during the restore, so the new mtimes are less than a " +
			"millisecond apart, and a tool that compares milliseconds can take a stale output as fresh: delete such " +
			"outputs, or restore with --mtimes=stored")
	}
	return ctx.Err()
}

// hasJobWrite reports whether a possible input differs from Config.From, or is excluded and newer than the plan.
func (p *plan) hasJobWrite(ctx context.Context) (bool, error) {
	changedPaths, err := p.config.ListChanges(ctx, []string{""})
	isInput := func(entryPath string) bool { return getRole(entryPath) != roleGit || isRefPath(entryPath) }
	if err != nil || slices.ContainsFunc(changedPaths, isInput) {
		return true, err
	}
	excludedPaths, err := p.config.ListExcluded(ctx, false)
	for _, excludedPath := range excludedPaths {
		status, err := readPathStatus(p.config.Root, strings.TrimSuffix(excludedPath, "/"))
		if err != nil || status != nil && isInput(excludedPath) && getModTime(status).Time().After(p.view.Start) {
			return true, err
		}
	}
	return false, err
}

// placeOrderedWindow also gives live mtimes to those storedTimes after pastCount that the window would overtake.
// The window starts at jitter after a whole millisecond, and not before the millisecond of start.
func (p *plan) placeOrderedWindow(storedTimes []tree.Timestamp, pastCount int, start time.Time, jitter time.Duration) {
	isBoundary, isExact := selectBoundaries(storedTimes, pastCount)
	if !isExact {
		p.addWarning("the files with new mtimes were written in over %d different milliseconds, so some of them now "+
			"share one, and a tool that compares milliseconds can take a stale output as fresh: delete such outputs, "+
			"or restore with --mtimes=stored", maxBoundaryCount)
	}
	offsets := make([]time.Duration, len(storedTimes))
	var offset time.Duration
	for index := range offsets {
		offset += minTimeStep
		if isBoundary[index] {
			offset = offset.Truncate(timeResolution) + timeResolution
		}
		offsets[index] = offset
	}
	for p.view.Start = start.Truncate(timeResolution).Add(jitter); ; {
		count := pastCount
		p.view.Offsets = offsets[:count]
		for count < len(offsets) && view.CompareTimes(
			truncateTime(storedTimes[count]), tree.NewTimestamp(p.view.GetEnd())) < 0 {
			count++
			p.view.Offsets = offsets[:count]
		}
		p.view.StoredTimes = storedTimes[:count]
		freeStart := p.config.Views.FindFreeStart(p.view.Start, p.view.GetEnd().Sub(p.view.Start))
		if freeStart.Equal(p.view.Start) {
			return
		}
		p.view.Start = freeStart.Truncate(timeResolution).Add(timeResolution + jitter)
	}
}

func truncateTime(value tree.Timestamp) tree.Timestamp {
	value.Nanoseconds -= value.Nanoseconds % uint32(timeResolution)
	return value
}

// selectBoundaries marks each of storedTimes that starts a millisecond. If over maxBoundaryCount of the first pastCount
// do, isExact is false, and half of their marks go to the newest, and half to those that follow the longest gaps.
func selectBoundaries(storedTimes []tree.Timestamp, pastCount int) (isBoundary []bool, isExact bool) {
	isBoundary = make([]bool, len(storedTimes))
	var indexes []int
	for index, current := range storedTimes {
		isBoundary[index] = index == 0 || truncateTime(current) != truncateTime(storedTimes[index-1])
		if isBoundary[index] && index > 0 && index < pastCount {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) < maxBoundaryCount {
		return isBoundary, true
	}
	getGap := func(index int) time.Duration { return storedTimes[index].Time().Sub(storedTimes[index-1].Time()) }
	older := indexes[:len(indexes)-maxBoundaryCount/2]
	slices.SortFunc(older, func(a, b int) int { return cmp.Or(cmp.Compare(getGap(b), getGap(a)), b-a) })
	for _, index := range older[maxBoundaryCount/2-1:] {
		isBoundary[index] = false
	}
	return isBoundary, false
}

// isKeyedOnSecond reports whether a cache could mistake the restored file for the abandoned one if its mtime were in
// second.
func (p *plan) isKeyedOnSecond(n *node, second int64) bool {
	if n.New == nil || !view.MatchName(secondKeyedPatterns, n.New.Name) {
		return false
	}
	if p.config.Replay != nil {
		return n.Old != nil && n.Old.ModTime.Seconds == second && n.Old.Ref.Size == n.New.Ref.Size &&
			!isContentEqual(n.Difference)
	}
	return n.action == replaceEntry && n.live != nil && n.live.ModTime.Seconds == second &&
		uint64(n.live.size) == n.New.Ref.Size
}

// waitForWindow returns once a write gets a later mtime than the live ones, or ctx has ended.
func (p *plan) waitForWindow(ctx context.Context) {
	if replay := p.config.Replay; replay != nil && time.Until(replay.StartTime) > maxClockWait {
		return // The clock of the host that restored may be ahead by any amount.
	}
	end := p.view.GetEnd().Add(timeResolution)
	// The deadline is monotonic, so a step of the wall clock does not extend the wait.
	for deadline := time.Now().Add(time.Until(end)); time.Until(deadline) > 0; p.config.ReportProgress(0, 1) {
		if !tick.Sleep(ctx, min(time.Until(deadline), progressInterval)) {
			return
		}
	}
	waitForCoarseClock(end)
}

// waitForCoarseClock returns once the clock that gives files their mtimes has passed end, or cannot pass it within
// maxClockWait.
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
