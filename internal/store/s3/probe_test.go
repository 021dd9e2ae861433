package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/store"
)

func TestBytesOfAProbeAreNoProgress(t *testing.T) {
	runWithFakeStore(t, 1, func(t *testing.T, s *testStore, _ *fakeEndpoints) {
		require.NoError(t, getObject(store.WithProbe(t.Context()), s))
		require.Zero(t, s.limiter.GetProgressCount())
		require.NoError(t, getObject(t.Context(), s))
		require.NotZero(t, s.limiter.GetProgressCount())
	})
}
