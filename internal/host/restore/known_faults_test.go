package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
