package restore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

const freshOutputMessage = "the stale output looks fresh"

func TestLiveTimesKeepTheirOrderInWholeSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restored-mtimes-share-a-second", freshOutputMessage) {
		return
	}
	// A second can end between two of the mtimes by chance, but not twice.
	requireDistinctLiveTimes(t, 3, time.Second)
}

func TestOutsideOutputOfARestoredGitIndexIsStale(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-ignores-git-index", freshOutputMessage) {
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
