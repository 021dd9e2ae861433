package restore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/tree"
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
	f.config.HasOldTimes = true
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

// restoreBesideNewerFiles restores an old source and an output, where the copies of the files that are newer than the
// source do not fit. It compares the mtimes of the output and of its unchanged input afterwards.
func restoreBesideNewerFiles(t *testing.T, outputSeconds int64) int {
	unchanged := files{"b/c/input": newFileAt(outputSeconds+1, "")}
	for index := range int64(20) {
		unchanged[fmt.Sprint("b/newer/", index)] = newFileAt(10+index, "")
	}
	abandoned := files{"source": newFileAt(900, "abandoned"), "output": newFileAt(901, "abandoned")}
	restored := files{"source": newFileAt(1, "target"), "output": newFileAt(outputSeconds, "stale")}
	f := newLargeFixture(t, unchanged, abandoned, restored, 20*blockBytes)
	result, err := Apply(t.Context(), f.config, func() error { return nil })
	require.NoError(t, err)
	require.Len(t, result.Warnings, 1)
	live := f.readLive()
	return view.CompareTimes(live["output"].ModTime, live["b/c/input"].ModTime)
}

func TestRecentOutputStaysStaleBeyondTheCopyLimit(t *testing.T) {
	require.Negative(t, restoreBesideNewerFiles(t, 25))
}

func TestOldOutputStaysStaleBeyondTheCopyLimit(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-stale-in-large-mount", "the output looks fresh") {
		return
	}
	require.Negative(t, restoreBesideNewerFiles(t, 2), "the output looks fresh")
}
