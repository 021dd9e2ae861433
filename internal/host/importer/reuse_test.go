package importer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestReuseCheckTimesOutOnlyWithoutProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runCheck := func(getProgressCount func() uint64) error {
			p := &checkpoint.Publication{Call: call.New(caller.Identity{})}
			p.Attempt.Head = &controlv1.Checkpoint{}
			check := func(ctx context.Context, _ *snapshot.BuildResult) error {
				tick.Sleep(ctx, 2*p.Call.IdleTimeout)
				return ctx.Err()
			}
			_, err := publishIntact(p, check, getProgressCount, func() (checkpoint.Outcome, error) {
				return checkpoint.Outcome{}, p.CheckResult(t.Context(), nil)
			})
			return err
		}
		require.ErrorIs(t, runCheck(func() uint64 { return 0 }), context.Canceled)
		require.NoError(t, runCheck(func() uint64 { return uint64(time.Now().UnixNano()) }))
	})
}
