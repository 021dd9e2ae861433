package devcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

func TestPauseStopsTheWorkerAfterItsContextHasEnded(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{ServerCount: 1, HostCount: 1})
	worker, err := procfs.NewProc(getPIDs(t, cluster)["host0"])
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()

	require.ErrorIs(t, cluster.Pause(ctx, "host0"), context.Canceled)
	require.Eventually(t, func() bool {
		stat, err := worker.Stat()
		return err == nil && stat.State == "T"
	}, waitTimeout, 10*time.Millisecond)
}
