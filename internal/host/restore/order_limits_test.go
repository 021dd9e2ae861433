package restore

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// newLargeFixture restores restored in a mount that also has unchanged, behind more old entries than a listing covers.
func newLargeFixture(t *testing.T, unchanged, abandoned, restored files, freeBytes int64) *fixture {
	from := maps.Clone(unchanged)
	for index := range maxSearchCount {
		from[fmt.Sprint("a/", index)] = newFileAt(0, "")
	}
	to := maps.Clone(from)
	maps.Copy(from, abandoned)
	maps.Copy(to, restored)
	f := newFixture(t, from, to)
	f.config.Layer = emptyLayer{f, freeBytes}
	f.config.TimeMode = OrderedTimes
	return f
}

func TestLiveTimesKeepTheOrderOfALargeTarget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	unchanged := files{}
	abandoned := files{}
	restored := files{}
	for index := range 200 {
		path := fmt.Sprintf("b/%d/%d/%d", index%3, index%7, index)
		unchanged[path] = newFileAt(1+random.Int64N(50), "target")
		if random.IntN(20) == 0 {
			abandoned[path] = newFileAt(100, "abandoned")
			restored[path] = unchanged[path]
		}
	}
	f := newLargeFixture(t, unchanged, abandoned, restored, 1<<30)
	result, err := Apply(t.Context(), f.config, func() error { return nil })
	require.NoError(t, err)
	live := f.readLive()
	for path, file := range unchanged {
		for otherPath, other := range unchanged {
			if file.ModTime.Seconds < other.ModTime.Seconds {
				require.Negative(t, view.CompareTimes(live[path].ModTime, live[otherPath].ModTime), path, otherPath)
			}
		}
	}
	require.Empty(t, result.Warnings)
	require.Zero(t, live["a/0"].ModTime)
}

func TestReferentGetsANewTimeInALargeMount(t *testing.T) {
	newSymlink := func(target string) snapshottest.File {
		return snapshottest.File{Type: tree.Symlink, Mode: 0o777, ModTime: tree.Timestamp{Seconds: 9}, Data: target}
	}
	unchanged := files{"b/c/referent": newFileAt(1, ""), "b/d/input": newFileAt(2, "")}
	f := newLargeFixture(t, unchanged, files{"link": newSymlink("a/0")}, files{"link": newSymlink("b/c")}, 1<<30)
	require.NoError(t, f.restore())
	live := f.readLive()
	require.Greater(t, live["b/c/referent"].ModTime.Seconds, int64(9))
	require.Negative(t, view.CompareTimes(live["b/c/referent"].ModTime, live["b/d/input"].ModTime))
}

// listNoPaths serves as Config.ListUntracked if git tracks every file.
func listNoPaths(context.Context, []string) ([]string, error) { return nil, nil }

// newCrowdedFixture restores an old source that git tracks, and an output. The copies of the files that are newer than
// the source do not fit.
func newCrowdedFixture(t *testing.T, outputSeconds int64) *fixture {
	unchanged := files{"b/c/input": newFileAt(outputSeconds+1, "")}
	for index := range int64(20) {
		unchanged[fmt.Sprint("b/newer/", index)] = newFileAt(10+index, "")
	}
	abandoned := files{"source": newFileAt(900, "abandoned"), "output": newFileAt(901, "abandoned")}
	restored := files{"source": newFileAt(1, "target"), "output": newFileAt(outputSeconds, "stale")}
	f := newLargeFixture(t, unchanged, abandoned, restored, 20*blockBytes)
	f.config.ListUntracked = func(_ context.Context, paths []string) ([]string, error) {
		return slices.DeleteFunc(paths, func(path string) bool { return path == "source" }), nil
	}
	return f
}

func TestRecentOutputStaysStaleBeyondTheCopyLimit(t *testing.T) {
	t.Parallel()
	f := newCrowdedFixture(t, 25)
	result, err := Apply(t.Context(), f.config, func() error { return nil })
	require.NoError(t, err)
	require.Len(t, result.Warnings, 1)
	live := f.readLive()
	require.Negative(t, view.CompareTimes(live["output"].ModTime, live["b/c/input"].ModTime))
}

func TestOldOutputStaysStaleBeyondTheCopyLimit(t *testing.T) {
	t.Parallel()
	f := newCrowdedFixture(t, 2)
	err := f.restore()
	require.ErrorIs(t, err, errcode.LimitExceeded)
	require.ErrorContains(t, err, `"output" would look newer`)
	require.Equal(t, f.readSnapshot(f.config.From), f.readLive())

	f.config.TimeMode = StoredTimes
	require.NoError(t, f.restore())
	require.Equal(t, f.readSnapshot(f.config.To), f.readLive())
}

func TestTrackedOutputStaysStaleBeyondTheCopyLimit(t *testing.T) {
	t.Parallel()
	const message = "the stale output looks fresh"
	if knownbug.ExpectFailure(t, "restore-tracked-output-looks-fresh", message) {
		return
	}
	f := newCrowdedFixture(t, 2)
	f.config.ListUntracked = listNoPaths
	require.NoError(t, f.restore())
	live := f.readLive()
	require.Negative(t, view.CompareTimes(live["output"].ModTime, live["b/c/input"].ModTime), message)
}

func TestCurrentTimesChangeOnlyTheRestoredFiles(t *testing.T) {
	t.Parallel()
	f := newCrowdedFixture(t, 2)
	f.config.TimeMode = CurrentTimes
	require.NoError(t, f.restore())
	f.requireContents(f.config.To)
	target := f.readSnapshot(f.config.To)
	for path, file := range f.readLive() {
		require.Equal(t, path == "source" || path == "output", file.ModTime != target[path].ModTime, path)
	}
}

// A plan counts a newer file by its size, so a sparse one reaches the limit.
func TestCopiesForNewTimesEndAtOneGibibyte(t *testing.T) {
	t.Parallel()
	for size, expected := range map[uint64]error{
		maxRequiredBytes - blockBytes: nil, maxRequiredBytes: errcode.LimitExceeded,
	} {
		f := newFixture(t, files{"output": newFileAt(9, "abandoned")}, files{"output": newFileAt(1, "stale")})
		f.config.Layer = emptyLayer{f, 1 << 40}
		f.config.TimeMode = OrderedTimes
		require.NoError(t, os.WriteFile(f.path+"/input", nil, 0o644))
		require.NoError(t, os.Truncate(f.path+"/input", int64(size)))
		f.config.From = f.scanMount()
		f.writeFile("output", "stale")
		f.config.To = f.scanMount()
		require.NoError(t, os.WriteFile(f.path+"/output", []byte("abandoned"), 0o644))
		require.NoError(t, os.Chtimes(f.path+"/output", time.Time{}, time.Unix(9, 0)))
		_, err := newPlan(t.Context(), f.config)
		require.ErrorIs(t, err, expected, size)
	}
}
