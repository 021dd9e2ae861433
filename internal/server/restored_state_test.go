package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestRemovedHostIDStaysRejectedAfterARestore(t *testing.T) {
	if knownbug.ExpectFailure(t, "restore-readmits-removed-host-id", "the id is not rejected as removed") {
		return
	}
	cluster, host := startParallel(t, servertest.Options{})
	join := func() error {
		_, err := host.Reconcile(t.Context(), &controlv1.ReconcileRequest{HostId: "second"})
		return err
	}
	require.NoError(t, join())
	r := restorer{t, cluster, host}
	name := r.createBackup()
	_, err := host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "second"})
	require.NoError(t, err)
	require.ErrorIs(t, join(), errcode.PermissionDenied)
	r.restoreBackup(name)
	require.ErrorIs(t, join(), errcode.PermissionDenied, "the id is not rejected as removed")
}

func TestClientKeepsItsFirstGenerationAfterARestore(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	r := restorer{t, cluster, host}
	generation := host.GetCatalogVersion().Generation
	r.restoreBackup(r.createBackup())
	_, err := host.StartSession(t.Context())
	require.NoError(t, err)
	require.Equal(t, generation, host.GetState().FirstGeneration)
	require.Greater(t, cluster.NewHost(t, "upgraded-host").GetState().FirstGeneration, generation)
}
