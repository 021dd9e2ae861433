package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func TestStagingIsOfferedToAHostThatMustReconcile(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	_, err := f.host.Reconcile(t.Context(), &controlv1.ReconcileRequest{
		HostId: f.host.ID, ExpectedSession: f.host.Session, InstanceId: "instance",
	})
	require.NoError(t, err)
	response, err := f.host.Renew(t.Context(), &controlv1.RenewRequest{HostId: "new"})
	require.NoError(t, err)
	require.True(t, response.GetMustReconcile())
	require.Len(t, response.GetStagingServers().GetServers(), 1)
}
