package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestCheckpointIsFoundAfterItsMountHasLostItsRow(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	h := startHost(t, cluster, "a", nil)
	held, _ := h.createMain(t)
	published, _, err := publishAttempt(t, held, beginAttempt(t, held), "request")
	require.NoError(t, err)
	h.stop()
	startHost(t, cluster, "a", nil).stop() // It claims nothing.

	startHost(t, cluster, "a", func(keeper *lease.Keeper) {
		held = keeper.Adopt(held.GetMountID(), held.GetState(), 0)
	})
	confirmed, err := held.Confirm(t.Context(), "request")
	require.NoError(t, err)
	require.Equal(t, published.GetCheckpoint().GetSequence(), confirmed.GetCheckpoint().GetSequence())
}

func TestHostThatACloneReplacesPinsItsMountsAgain(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	operator := cluster.NewClient(t, "operator")
	startHost(t, cluster, "a", nil).createMain(t)
	startHost(t, cluster, "a", nil)
	require.Eventually(t, func() bool {
		status, err := operator.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
		return err == nil && len(status.GetHosts()) == 2
	}, waitTimeout, pollInterval)
	deleteAll := func() []string {
		response, err := operator.DeleteMatching(t.Context(), &controlv1.DeleteMatchingRequest{
			Filter: &controlv1.WorkspaceFilter{Selector: "!label"},
		})
		require.NoError(t, err)
		return response.GetDeletedNames()
	}
	require.Empty(t, deleteAll())
	_, err := operator.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{LapsedFor: durationpb.New(time.Nanosecond)})
	require.NoError(t, err)
	require.Equal(t, []string{"main"}, deleteAll())
}

func TestUnknownAttemptKeepsALeaseUntilTheRealOneIsClaimed(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	h := startHost(t, cluster, "a", nil)
	held, attempt := h.createMain(t)
	h.stop()
	h = startHost(t, cluster, "a", func(keeper *lease.Keeper) {
		held = keeper.Adopt(held.GetMountID(), lease.State{}, lease.UnknownAttempt)
	})
	require.Equal(t, lease.Held, held.GetState().Phase)
	_, err := h.Adopt(held.GetMountID(), lease.State{}, attempt).Confirm(t.Context(), "")
	require.NoError(t, err)
	_, err = h.Adopt(held.GetMountID(), lease.State{}, attempt-1).Confirm(t.Context(), "")
	require.ErrorIs(t, err, errcode.Fenced)
}
