package server_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestRemovalByIDRejectsANameThatOnlyAnOlderLapsedIDShares(t *testing.T) {
	cluster, older := startParallel(t, servertest.Options{Grace: time.Second})
	cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetHosts()[0].GetLapsed()
	})
	join := func(hostID string) error {
		request := &controlv1.ReconcileRequest{HostId: hostID, PeerAddress: "peer-of-" + older.ID}
		_, err := older.Reconcile(t.Context(), request)
		return err
	}
	require.NoError(t, errors.Join(join("second"), join("third")))
	operator := cluster.NewClient(t, "operator")

	response, err := operator.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "second"})
	require.NoError(t, err)
	require.Len(t, response.GetWarnings(), 1, "a newer id keeps the certificate accepted")
	response, err = operator.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "third"})
	require.NoError(t, err)
	require.Empty(t, response.GetWarnings())
	require.ErrorIs(t, join("fourth"), errcode.PermissionDenied)
}

func TestRemovedHostStaysRejectedAfterARestore(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	removed := cluster.NewHost(t, "removed-host")
	r := restorer{t, cluster, host}
	name := r.createBackup()
	_, err := host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "removed-host"})
	require.NoError(t, err)
	r.restoreBackup(name)
	_, err = removed.StartSession(t.Context())
	require.ErrorIs(t, err, contract.ErrHostRemoved)
}

func TestRemovalByIDKeepsTheNameOfALapsedIDWithMounts(t *testing.T) {
	cluster, older := startParallel(t, servertest.Options{Grace: 10 * time.Second})
	mount, err := older.StartImport(t.Context(), "job")
	require.NoError(t, err)
	_, err = mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
	cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetHosts()[0].GetLapsed()
	})
	_, err = older.Reconcile(t.Context(), &controlv1.ReconcileRequest{HostId: "second"})
	require.NoError(t, err)

	response, err := cluster.NewClient(t, "operator").RemoveHost(
		t.Context(), &controlv1.RemoveHostRequest{Host: "second"})
	require.NoError(t, err)
	_, err = older.StartSession(t.Context())
	require.NoError(t, err)
	require.Len(t, response.GetWarnings(), 1)
}

func TestRemovalSucceedsOnlyWithItsRecordInTheStore(t *testing.T) {
	var isStoreFull atomic.Bool
	cluster, host := startParallel(t, servertest.Options{Configure: func(_ int, config *server.Config) {
		config.Store = store.WithInterceptor(config.Store,
			func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
				if operation == store.OperationPut && isStoreFull.Load() {
					return errcode.NoSpace
				}
				return proceed()
			})
	}})
	removed := cluster.NewHost(t, "removed-host")
	r := restorer{t, cluster, host}
	name := r.createBackup()
	isStoreFull.Store(true)
	request := &controlv1.RemoveHostRequest{RequestId: "removal", Host: "removed-host"}
	_, err := host.RemoveHost(t.Context(), request)
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err), "%v", err)
	require.ErrorContains(t, err, `host "removed-host" is removed`)
	_, err = removed.StartSession(t.Context())
	require.ErrorIs(t, err, contract.ErrHostRemoved)

	isStoreFull.Store(false)
	response, err := host.RemoveHost(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{removed.ID}, response.GetHostIds())
	r.restoreBackup(name)
	_, err = removed.StartSession(t.Context())
	require.ErrorIs(t, err, contract.ErrHostRemoved)
}

func TestRepeatedRemovalReturnsTheRejectedName(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	removed := cluster.NewHost(t, "removed-host")
	for _, request := range []*controlv1.RemoveHostRequest{
		{RequestId: "first", Host: removed.ID},
		{RequestId: "first", Host: removed.ID},
		{RequestId: "second", Host: removed.ID},
		{RequestId: "third", Host: "removed-host"},
	} {
		response, err := host.RemoveHost(t.Context(), request)
		require.NoError(t, err, "%v", request)
		require.Equal(t, []string{"removed-host"}, response.GetRejectedNames(), "%v", request)
	}
	_, err := host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "unknown"})
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestRemovalOfPinsDoesNotAdviseRejectingTheirCertificate(t *testing.T) {
	_, host := startParallel(t, servertest.Options{})
	_, err := host.Reconcile(t.Context(), &controlv1.ReconcileRequest{HostId: "fenced-1", IsPinOnly: true})
	require.NoError(t, err)
	response, err := host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: "fenced-1"})
	require.NoError(t, err)
	require.Empty(t, response.GetWarnings())
}
