package restore

import (
	"fmt"
	"maps"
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
