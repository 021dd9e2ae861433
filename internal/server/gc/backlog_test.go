package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestConcurrentBatchesFreeWhatADryRunPredicts(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	f.addJobsOfSize("garbage", 700, 2, f.publishPlaceholder)
	f.addJobsOfSize("garbage", 2, 150, f.publishPlaceholder)
	f.deleteLabelled("garbage")
	predicted, err := f.host.Collect(context.Background(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	require.EqualValues(t, 700*2+2*150, predicted.GetDeletedCheckpointCount())
	require.Equal(t, predicted.String(), f.collect().String())
	trunk.requireIntact()
	trunk.releaseAndDelete()
	f.requireEmpty()
}

// The leader never stays for a whole interval, unless the machine is slow.
func TestChangesOfLeaderDoNotDelayCollection(t *testing.T) {
	const interval = time.Second
	f, _ := newMemoryFixture(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.CollectionInterval = interval },
	})
	f.importContents("main", contents{"file": "data"}).releaseAndDelete()
	for deadline := time.Now().Add(waitTimeout); f.getStatus().GetPackCount() > 0; time.Sleep(interval / 2) {
		require.True(t, time.Now().Before(deadline), "no leader has collected the workspace")
		f.cluster.Restart(0)
	}
}
