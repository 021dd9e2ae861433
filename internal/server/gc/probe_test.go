package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestScheduledCollectionLeavesARecentProbe(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{Configure: collectContinuously})
	f.importContents("main", contents{"file": "data"})
	recentKey := pack.NewProbeID(time.Now()).Key(f.cluster.ClusterID)
	require.NoError(t, objects.Put(t.Context(), recentKey, []byte("data")))
	// The cycle that deletes the second old probe has begun after recentKey was written.
	for _, createdAt := range []time.Time{time.Now().Add(-time.Hour), time.Unix(0, 0)} {
		oldKey := pack.NewProbeID(createdAt).Key(f.cluster.ClusterID)
		require.NoError(t, objects.Put(t.Context(), oldKey, []byte("data")))
		require.Eventually(t, func() bool { return !slices.Contains(objects.GetKeys(), oldKey) },
			waitTimeout, pollInterval)
	}
	require.Contains(t, objects.GetKeys(), recentKey)
	f.collect()
	require.NotContains(t, objects.GetKeys(), recentKey)
}
