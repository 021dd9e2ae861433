package checkpoint_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestSlowFailuresEndACallWithinItsTimeout(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "slow-5xx-extends-timeout", "the build has outlasted IdleTimeout") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		c := call.New(caller.Identity{})
		c.IdleTimeout = 20 * time.Second
		base := &failingUploader{}
		startedAt := time.Now()
		err := buildTwoPacks(t.Context(), c, checkpoint.NewQueueingUploader(base, base.progressCount.Load))
		require.ErrorIs(t, err, errcode.Unavailable)
		// The limit allows for the try in progress, because failingUploader ignores cancellation.
		require.Less(t, time.Since(startedAt), c.IdleTimeout+failureDelay, "the build has outlasted IdleTimeout")
	})
}
