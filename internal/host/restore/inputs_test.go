package restore

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func (f *fixture) requireOlder(outputPath, inputPath string) {
	f.Helper()
	live := f.readLive()
	require.Negative(f, view.CompareTimes(live[outputPath].ModTime, live[inputPath].ModTime), freshOutputMessage)
}

// restoreStaleOutput restores the file "output" to a version with mtime 1, and leaves the files in unchanged alone.
func restoreStaleOutput(t *testing.T, unchanged files) *fixture {
	from := maps.Clone(unchanged)
	to := maps.Clone(unchanged)
	from["output"] = newFileAt(9, "abandoned")
	to["output"] = newFileAt(1, "stale")
	f := newFixture(t, from, to)
	f.config.TimeMode = OrderedTimes
	require.NoError(t, f.restore())
	return f
}

func newDirectoryAt(seconds int64) snapshottest.File {
	return snapshottest.File{Type: tree.Directory, Mode: 0o755, ModTime: tree.Timestamp{Seconds: seconds}}
}

func TestOutputOfANewerDirectoryOrGitRefStaysStale(t *testing.T) {
	t.Parallel()
	inputs := files{
		"assets": newDirectoryAt(2), "old/empty": newDirectoryAt(2), ".git/refs/tags": newDirectoryAt(2),
		".git/HEAD": newFileAt(2, ""), ".git/refs/heads/objects": newFileAt(2, ""),
		".git/packed-refs":           newFileAt(2, ""),
		".git/modules/a/b/logs/HEAD": newFileAt(2, ""), "nested/.git/reftable/tables.list": newFileAt(2, ""),
	}
	kept := files{
		"assets/kept": newFileAt(0, ""), "old": newDirectoryAt(0), ".git/index": newFileAt(2, ""),
		".git/objects/pack/a.pack": newFileAt(2, ""), ".git/modules/a/b/objects/pack/a.pack": newFileAt(2, ""),
	}
	for name, otherCount := range map[string]int{"small": 0, "large": maxSearchCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			unchanged := maps.Clone(inputs)
			maps.Copy(unchanged, kept)
			for index := range otherCount {
				unchanged[fmt.Sprint("other", index)] = newFileAt(0, "")
			}
			f := restoreStaleOutput(t, unchanged)
			f.requireContents(f.config.To)
			live := f.readLive()
			for inputPath := range inputs {
				require.Negative(t, view.CompareTimes(live["output"].ModTime, live[inputPath].ModTime), inputPath)
			}
			for keptPath, file := range kept {
				require.Equal(t, file.ModTime, live[keptPath].ModTime, keptPath)
			}
		})
	}
}

func TestOutputOfANewerDirectoryWithARestoredFileStaysStale(t *testing.T) {
	t.Parallel()
	f := newFixture(t,
		files{"assets": newDirectoryAt(3), "assets/kept": newFileAt(8, "edit"), "output": newFileAt(9, "abandoned")},
		files{"assets": newDirectoryAt(3), "assets/kept": newFileAt(1, "target"), "output": newFileAt(2, "stale")})
	f.config.TimeMode = OrderedTimes
	require.NoError(t, f.restore())
	f.requireOlder("output", "assets")
	f.requireContents(f.config.To)
}

func TestReplayGivesNewTimesToRestoredRefsAndNewerDirectories(t *testing.T) {
	t.Parallel()
	const refPath = ".git/refs/heads/main"
	head := files{refPath: newFileAt(1, "target"), "output": newFileAt(2, "stale"), "assets": newDirectoryAt(3)}
	f := newFixture(t,
		files{refPath: newFileAt(8, "abandoned"), "output": newFileAt(9, "abandoned"), "assets": newDirectoryAt(3)},
		head)
	next, err := f.applyReplay(head, time.Now(), 1<<30)
	require.NoError(t, err)
	require.Greater(t, next.readLive()[refPath].ModTime.Seconds, int64(9))
	next.requireOlder("output", "assets")
	next.requireContents(next.config.To)
}

func TestRefThatIsNamedLikeAnIndexGetsANewTime(t *testing.T) {
	t.Parallel()
	refPaths := []string{
		".git/refs/heads/search-index", ".git/logs/refs/heads/fix/index", ".git/modules/a/b/refs/tags/reindex",
	}
	indexPaths := []string{".git/index", ".git/worktrees/logs/index", ".git/modules/refs/index"}
	unchanged := files{}
	for _, entryPath := range slices.Concat(refPaths, indexPaths) {
		unchanged[entryPath] = newFileAt(2, "")
	}
	f := restoreStaleOutput(t, unchanged)
	for _, refPath := range refPaths {
		f.requireOlder("output", refPath)
	}
	for _, indexPath := range indexPaths {
		require.Equal(t, unchanged[indexPath].ModTime, f.readLive()[indexPath].ModTime, indexPath)
	}
}

func TestNewerDirectoriesBeyondTheLimitsGiveAWarning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherCount, expectedCount int
		freeBytes                 int64
	}{
		"small": {0, maxDirectoryCopyCount, 1 << 30}, "large": {maxSearchCount, maxDirectoryCopyCount, 1 << 30},
		"full layer": {0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const directoryCount = maxDirectoryCopyCount + 10
			from := files{}
			for index := range int64(directoryCount) {
				from[fmt.Sprint("directory", index)] = newDirectoryAt(2 + index/10)
			}
			for index := range test.otherCount {
				from[fmt.Sprint("other", index)] = newFileAt(0, "")
			}
			to := maps.Clone(from)
			from["output"] = newFileAt(900, "abandoned")
			to["output"] = newFileAt(1, "stale")
			f := newFixture(t, from, to)
			f.config.TimeMode = OrderedTimes
			f.config.Layer = emptyLayer{f, test.freeBytes}
			result, err := Apply(t.Context(), f.config, func() error { return nil })
			require.NoError(t, err)
			require.Len(t, result.Warnings, 1)
			require.Contains(t, result.Warnings[0], "directories such as")
			live := f.readLive()
			newerCount := 0
			for index := range directoryCount {
				if view.CompareTimes(live[fmt.Sprint("directory", index)].ModTime, live["output"].ModTime) > 0 {
					newerCount++
				}
			}
			require.Equal(t, test.expectedCount, newerCount)
			f.requireContents(f.config.To)
		})
	}
}
