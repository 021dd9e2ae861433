package storeid_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const clusterID = "cluster"

func createMarkedStore(t *testing.T) (objects *memory.Store, storeID string) {
	objects = memory.New()
	storeID, err := storeid.CreateMarker(t.Context(), objects, clusterID)
	require.NoError(t, err)
	return objects, storeID
}

func startVerifier(t *testing.T, objects store.Store, storeID string) *storeid.Verifier {
	verifier := storeid.NewVerifier(objects, clusterID, nil)
	var group sync.WaitGroup
	group.Go(func() { verifier.Run(t.Context(), storeid.RunConfig{}) })
	t.Cleanup(group.Wait)
	verifier.SetStoreID(storeID)
	return verifier
}

// requireRejected checks that every change through verifier fails with expected, and that none reaches objects.
func requireRejected(t *testing.T, verifier *storeid.Verifier, objects *memory.Store, expected error) {
	keys := objects.GetKeys()
	require.ErrorIs(t, verifier.Put(t.Context(), "new", []byte("data")), expected)
	require.ErrorIs(t, verifier.Delete(t.Context(), []string{"old"}), expected)
	require.ErrorIs(t, verifier.AbortUpload(t.Context(), store.Upload{Key: "old"}), expected)
	require.Equal(t, keys, objects.GetKeys())
}

func TestVerifierChangesNothingInAnUnverifiedStore(t *testing.T) {
	for storeID, expected := range map[string]error{"": storeid.ErrNoStoreID, "another": storeid.ErrWrongStore} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := createMarkedStore(t)
			require.NoError(t, objects.Put(t.Context(), "old", []byte("data")))
			verifier := startVerifier(t, objects, storeID)
			require.ErrorIs(t, verifier.CheckHealth(t.Context()), expected)
			requireRejected(t, verifier, objects, expected)
			_, err := verifier.Get(t.Context(), "old", 0, 1)
			require.NoError(t, err)
		})
	}
}

func TestOutageIsInconclusive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, storeID := createMarkedStore(t)
		objects.SetError(errcode.Unavailable)
		verifier := startVerifier(t, objects, storeID)
		require.NoError(t, verifier.CheckHealth(t.Context()))
		requireRejected(t, verifier, objects, errcode.Unavailable)
		objects.SetError(nil)
		require.NoError(t, verifier.Put(t.Context(), "new", []byte("data")))

		// A verified Verifier adds only the read-back to a write.
		getCount := objects.GetStatistics().GetCount
		require.NoError(t, verifier.Put(t.Context(), "newer", []byte("data")))
		require.Equal(t, getCount+1, objects.GetStatistics().GetCount)
	})
}

func TestStoreThatIsReplacedUnderTheVerifierIsDetected(t *testing.T) {
	for _, notice := range []func(*testing.T, *storeid.Verifier){
		func(*testing.T, *storeid.Verifier) { time.Sleep(31 * time.Second) },
		func(t *testing.T, verifier *storeid.Verifier) {
			_, err := verifier.Get(t.Context(), "missing", 0, 1)
			require.Equal(t, errcode.FailedPrecondition, errcode.Classify(err))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			objects, storeID := createMarkedStore(t)
			verifier := startVerifier(t, objects, storeID)
			_, err := verifier.Get(t.Context(), "missing", 0, 1)
			require.Equal(t, errcode.NotFound, errcode.Classify(err))
			require.NoError(t, objects.Delete(t.Context(), objects.GetKeys()))
			notice(t, verifier)
			requireRejected(t, verifier, objects, storeid.ErrWrongStore)

			require.NoError(t, objects.Put(t.Context(), storeid.GetKey(clusterID, storeID), nil))
			require.NoError(t, verifier.Put(t.Context(), "new", []byte("data")))
		})
	}
}

func TestSampleNeedsAMajority(t *testing.T) {
	objects := memory.New()
	keys := []string{"a", "b", "c", "d"}
	require.NoError(t, storeid.CheckSample(t.Context(), objects, nil))
	for _, key := range keys[:3] {
		require.ErrorIs(t, storeid.CheckSample(t.Context(), objects, keys), storeid.ErrWrongStore)
		require.NoError(t, objects.Put(t.Context(), key, []byte("data")))
	}
	require.NoError(t, storeid.CheckSample(t.Context(), objects, keys))
	objects.SetError(errcode.Unavailable)
	require.ErrorIs(t, storeid.CheckSample(t.Context(), objects, keys), errcode.Unavailable)
}

func TestProbeTellsAStoreFromItsCopy(t *testing.T) {
	objects, storeID := createMarkedStore(t)
	leader := startVerifier(t, objects, storeID)
	copied := memory.New()
	prober := &storeid.Prober{Store: copied, ClusterID: clusterID, FindProbe: leader.FindProbe}
	for range 3 {
		require.ErrorIs(t, prober.Probe(t.Context()), storeid.ErrWrongStore)
	}
	require.Len(t, copied.GetKeys(), 1)

	isReplyLost := true
	findProbe := func(ctx context.Context, probeID string) (bool, error) {
		isFound, err := leader.FindProbe(ctx, probeID)
		if isReplyLost {
			return false, errors.New("the reply was lost")
		}
		return isFound, err
	}
	prober = &storeid.Prober{Store: objects, ClusterID: clusterID, FindProbe: findProbe}
	require.ErrorIs(t, prober.Probe(t.Context()), errcode.Unavailable)
	isReplyLost = false
	require.NoError(t, prober.Probe(t.Context()))
	require.Equal(t, []string{storeid.GetKey(clusterID, storeID)}, objects.GetKeys())

	_, err := leader.FindProbe(t.Context(), "../identity/"+storeID)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}
