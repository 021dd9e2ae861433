package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestRemovedHostLosesItsLeasesAtTheNextRenewal(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{})
	held, _ := startHost(t, cluster, "a", nil).createMain(t)
	_, err := cluster.NewClient(t, "operator").RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "a"})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return held.GetState().Phase == lease.Lost }, waitTimeout, 10*time.Millisecond)
	require.Contains(t, held.GetState().Reason, "was removed")
}
