package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestBackupLagSurvivesARestartOfTheLeaderInAnOutage(t *testing.T) {
	const failure = "the lag is below the age of a fork that is not backed up"
	if knownbug.ExpectFailure(t, "backup-lag-restarts-with-leader", failure) {
		return
	}
	f := newLogFixture(t, 10*time.Millisecond)
	f.importContents("main", contents{"first": "file"})
	f.waitForLog()
	f.setInterceptor(func(context.Context, store.Operation, string, func() error) error {
		return errcode.Unavailable.Errorf("injected outage")
	})
	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.NoError(t, err)
	forkedAt := time.Now()
	f.cluster.Restart(0)
	f.cluster.WaitForLeader()
	// The lag counts from the election, so it catches up with this age only if a status call outlasts the restart.
	for range 20 {
		age := time.Since(forkedAt)
		require.GreaterOrEqual(t, f.getStatus().GetBackup().GetLagSeconds(), age.Seconds(), failure)
	}
}
