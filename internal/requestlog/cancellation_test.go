package requestlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestInterruptedRemovalInASealedSegmentIsCanceled(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "repeated-unmount-acknowledges-discard", "the removal was not canceled") {
		return
	}
	l := openLog(t, Config{Directory: t.TempDir()})
	requireCancellation := func(id, message string) {
		l = reopenLog(t, l)
		require.NoError(t, l.CancelRemovals(func(string) bool { return true }))
		removal, err := beginRequest(t, l, id).FindRemoval(Target{}, func(string) bool { return false })
		require.NoError(t, err)
		require.False(t, removal.HasResult, message)
	}
	require.NoError(t, beginRequest(t, l, "active").RecordRemoval([]byte("head")))
	requireCancellation("active", "the removal of the active segment has a result")

	require.NoError(t, beginRequest(t, l, "sealed").RecordRemoval([]byte("head")))
	finishRequests(t, l, "later", 2*minSegmentBytes/4096, 4096)
	requireCancellation("sealed", "the removal was not canceled")
}
