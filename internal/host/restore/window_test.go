package restore

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
)

// requireDistinctLiveTimes restores fileCount files, and compares each pair of neighbours at resolution.
func requireDistinctLiveTimes(t *testing.T, fileCount int64, resolution time.Duration) *fixture {
	from := files{}
	to := files{}
	for index := range fileCount {
		from[fmt.Sprint(index)] = newFileAt(9000, "abandoned")
		to[fmt.Sprint(index)] = newFileAt(10*index, "target")
	}
	f := newFixture(t, from, to)
	f.config.TimeMode = OrderedTimes
	require.NoError(t, f.restore())
	live := f.readLive()
	for index := range fileCount - 1 {
		older := live[fmt.Sprint(index)].ModTime.Time()
		newer := live[fmt.Sprint(index+1)].ModTime.Time()
		require.Less(t, older.Truncate(resolution), newer.Truncate(resolution), freshOutputMessage)
		require.Less(t, older.Round(resolution), newer.Round(resolution), freshOutputMessage)
	}
	return f
}

func TestLiveTimesKeepTheirOrderInWholeMilliseconds(t *testing.T) {
	t.Parallel()
	f := requireDistinctLiveTimes(t, 100, time.Millisecond)
	require.Less(t, f.readLive()["99"].ModTime.Time(), time.Now())
	f.requireContents(f.config.To)
}

// newWindowPlan returns a plan with the window for storedTimes.
func newWindowPlan(views *view.Set, storedTimes []tree.Timestamp) *plan {
	p := &plan{config: &Config{TimeMode: OrderedTimes, Views: views, NotBefore: time.Now()}, view: &view.View{}}
	p.placeWindow(storedTimes)
	return p
}

func newTimeSeries(start time.Time, count int, step time.Duration) (times []tree.Timestamp) {
	for _, offset := range view.NewUniformOffsets(count, step) {
		times = append(times, tree.NewTimestamp(start.Add(offset)))
	}
	return times
}

func TestWindowIsNoLongerThanTheWritesOfItsFiles(t *testing.T) {
	p := newWindowPlan(nil, newTimeSeries(time.Unix(1, 0), 50_000, time.Microsecond))
	require.Len(t, p.view.Offsets, 50_000)
	require.IsIncreasing(t, p.view.Offsets)
	require.Equal(t, 51*time.Millisecond, p.view.GetEnd().Sub(p.view.Start))
	require.Empty(t, p.warnings)
}

func TestWindowAtItsLimitSeparatesTheNewestTimesAndTheLongestGaps(t *testing.T) {
	const count = 2 * maxBoundaryCount
	storedTimes := append([]tree.Timestamp{{Seconds: 1}}, newTimeSeries(time.Unix(9, 0), count, time.Millisecond)...)
	p := newWindowPlan(nil, storedTimes)
	offsets := p.view.Offsets
	require.IsIncreasing(t, offsets)
	require.Equal(t, time.Millisecond, offsets[1]-offsets[0])
	require.Equal(t, time.Millisecond, offsets[count]-offsets[count-1])
	require.Equal(t, maxBoundaryCount*time.Millisecond, offsets[count])
	require.Len(t, p.warnings, 1)
}

func TestWindowAfterAnotherStartsEarlyInAMillisecond(t *testing.T) {
	views, err := view.Store{Directory: t.TempDir()}.OpenSet("mount")
	require.NoError(t, err)
	earlier := &view.View{
		ID: views.NewID(), Start: time.Now().Truncate(time.Second), StoredTimes: []tree.Timestamp{{}},
		Offsets: []time.Duration{time.Hour + 499_999},
	}
	require.NoError(t, views.Add(earlier))
	start := newWindowPlan(views, []tree.Timestamp{{}}).view.Start
	require.Greater(t, start, earlier.GetEnd())
	require.LessOrEqual(t, start.Sub(start.Truncate(time.Millisecond)), maxStartJitter)
}

// A window starts that late if it follows the one of an earlier replay.
func TestWaitForALateWindowOutlastsMaxClockWait(t *testing.T) {
	t.Parallel()
	config := &Config{ReportProgress: func(int64, int64) {}}
	p := &plan{config: config, view: &view.View{Start: time.Now().Add(maxClockWait + time.Second)}}
	p.waitForWindow(t.Context())
	require.Greater(t, time.Now(), p.view.GetEnd())

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	p.view.Start = time.Now().Add(time.Hour)
	p.waitForWindow(ctx)
	require.Less(t, time.Now(), p.view.Start)
}

func TestReplayDoesNotWaitForAWindowByTheClockOfAnotherHost(t *testing.T) {
	start := time.Now().Add(10 * time.Minute)
	p := &plan{config: &Config{Replay: &Replay{StartTime: start}}, view: &view.View{Start: start}}
	p.waitForWindow(t.Context())
	require.Less(t, time.Now(), start)
}
