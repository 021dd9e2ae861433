package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestLeaseThatExpiresBeforeTheFirstCheckpointIsNotFenced(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1, Grace: 2 * time.Second})
	observer := cluster.NewClient(t, "observer")
	h := startHost(t, cluster, "a", nil)
	h.createMain(t) // Its lease shows when the host's leases have expired.
	held, err := h.Acquire(t.Context(), &controlv1.AcquireRequest{
		Name: "new", CreateIfMissing: true, Purpose: controlv1.Purpose_PURPOSE_IMPORT,
	})
	require.NoError(t, err)
	attempt := beginAttempt(t, held)
	h.service.isRenewalLost.Store(true)
	require.Eventually(t, func() bool {
		resolved, err := observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "main"})
		return err == nil && resolved.GetWorkspace().GetHolder() == nil
	}, waitTimeout, pollInterval)
	h.service.isRenewalLost.Store(false)
	require.Eventually(t, func() bool { return held.GetState().Phase == lease.Lost }, waitTimeout, pollInterval)

	_, _, err = publishAttempt(t, held, attempt, "")
	require.Equal(t, errcode.Unavailable, errcode.Classify(err), "%v", err)
	require.NotContains(t, err.Error(), "discard")
}
