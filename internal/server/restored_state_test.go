package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestRemovedHostIDStaysRejectedAfterARestore(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	inBackup := cluster.NewHost(t, "shared")
	mount, err := inBackup.StartImport(t.Context(), "job")
	require.NoError(t, err)
	_, err = mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
	r := restorer{t, cluster, host}
	name := r.createBackup()
	afterBackup := cluster.NewHost(t, "shared")
	remaining := cluster.NewHost(t, "shared")
	for _, removed := range []*servertest.Host{inBackup, afterBackup} {
		_, err := host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: removed.ID})
		require.NoError(t, err)
	}
	r.restoreBackup(name)
	for _, removed := range []*servertest.Host{inBackup, afterBackup} {
		_, err := removed.StartSession(t.Context())
		require.ErrorIs(t, err, contract.ErrHostRemoved)
	}
	_, err = remaining.StartSession(t.Context())
	require.NoError(t, err)
	deleted, err := host.DeleteMatching(t.Context(), &controlv1.DeleteMatchingRequest{
		Filter: &controlv1.WorkspaceFilter{Selector: "!label"},
	})
	require.NoError(t, err)
	require.Equal(t, []string{"job"}, deleted.GetDeletedNames(), "the removed id still has its mount")
}
