package restore

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

const freshOutputMessage = "the stale output looks fresh"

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

func TestLiveTimesKeepTheirOrderInWholeSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restored-mtimes-share-a-second", freshOutputMessage) {
		return
	}
	// A second can end between two of the mtimes by chance, but not twice.
	requireDistinctLiveTimes(t, 3, time.Second)
}

func TestOutputOfANewerDirectoryStaysStale(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-ignores-directory-input", freshOutputMessage) {
		return
	}
	directory := snapshottest.File{Type: tree.Directory, Mode: 0o755, ModTime: tree.Timestamp{Seconds: 2}}
	restoreStaleOutput(t, files{"assets": directory, "assets/kept": newFile("")}).requireOlder("output", "assets")
}

func TestOutputOfANewerGitRefStaysStale(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-ignores-git-input", freshOutputMessage) {
		return
	}
	const refPath = ".git/refs/heads/main"
	restoreStaleOutput(t, files{refPath: newFileAt(2, "commit")}).requireOlder("output", refPath)
}

func TestOutsideOutputOfARestoredGitIndexIsStale(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-ignores-git-input", freshOutputMessage) {
		return
	}
	const abandonedSeconds = 9
	f := newFixture(t,
		files{".git/index": newFileAt(abandonedSeconds, "abandoned")}, files{".git/index": newFileAt(1, "target")})
	f.config.TimeMode = OrderedTimes
	require.NoError(t, f.restore())
	require.Greater(t, f.readLive()[".git/index"].ModTime.Seconds, int64(abandonedSeconds), freshOutputMessage)
}

func TestRestoredFileKeepsItsSmallHoles(t *testing.T) {
	t.Parallel()
	const message = "the restore has filled the holes"
	if knownbug.ExpectFailure(t, "restore-fills-holes", message) {
		return
	}
	const blockCount = 8
	const strideBytes = 1 << 20
	data := strings.Repeat(strings.Repeat("x", blockBytes)+string(make([]byte, strideBytes-blockBytes)), blockCount)
	f := newFixture(t, files{}, files{"sparse": newFile(data)})
	require.NoError(t, f.restore())
	f.requireContents(f.config.To)
	var status unix.Stat_t
	require.NoError(t, unix.Stat(f.path+"/sparse", &status))
	require.LessOrEqual(t, status.Blocks*sectorBytes, int64(2*blockCount*blockBytes), message)
}
