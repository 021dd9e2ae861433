package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func (h *testHost) startSession(mounts ...*testMount) (attemptBase uint64) {
	response := requireResponse[*controlv1.ReconcileResponse](h.fixture, h.name, h.buildReconcile(mounts...))
	h.session = response.GetSession()
	return response.GetAttemptBase()
}

func TestAttemptBaseGrowsWhileTheSessionPasses32Bits(t *testing.T) {
	f := newFixture(t)
	f.index = 1<<32 - 8
	a := f.newHost("a")
	mount := a.createWorkspace("main")
	for range 16 {
		base := a.startSession(mount)
		require.Greater(t, base, mount.attempt)
		mount.attempt = base
		mount.publish(mount.startAttempt())
	}
}

func TestAttemptBaseExceedsTheAttemptsOfVersion1(t *testing.T) {
	for prefix, expected := range map[uint64]controlv1.ClaimState{1 << 31: claimHeld, math.MaxUint32: claimLost} {
		f := newFixture(t)
		f.isVersion1 = true
		mount := f.newHost("a").createWorkspace("main")
		mount.attempt = prefix<<32 + 7
		f.isVersion1 = false
		base := mount.startSession(mount)
		require.Equal(t, expected, mount.reconcile(mount)[0].GetState())
		require.Equal(t, expected == claimHeld, base > mount.attempt)
	}
}

func (f *fixture) expireHosts(lapsedFor, removedFor time.Duration) {
	expiry := &catalogv1.ExpireHosts{
		LapsedBefore: f.now.Add(-lapsedFor).UnixNano(), RemovedBefore: f.now.Add(-removedFor).UnixNano(),
	}
	var err error
	expiry.HostIds, err = f.newReader().ListExpiredHosts(expiry, 100)
	require.NoError(f.t, err)
	f.requireApplied("", expiry)
}

func (f *fixture) listRowNames(table byte) (names []string) {
	for suffix := range f.newReader().scan(newKey(table)) {
		names = append(names, suffix.getString())
	}
	return names
}

func TestOnlyHostsWithNoMountExpire(t *testing.T) {
	for _, isVersion1 := range []bool{true, false} {
		f := newFixture(t)
		f.isVersion1 = isVersion1
		f.newHost("live")
		f.newHost("removed")
		f.requireApplied("", &controlv1.RemoveHostRequest{Host: "removed"})
		idle := f.newHost("idle")
		busy := f.newHost("busy")
		mount := busy.createWorkspace("main")
		idle.lapse()
		busy.lapse()
		f.isVersion1 = false

		f.expireHosts(time.Hour, 2*time.Hour)
		require.Equal(t, []string{"busy", "idle", "live"}, f.listRowNames(hostTable))
		f.now = f.now.Add(time.Hour)
		f.expireHosts(time.Hour, 2*time.Hour)
		require.Equal(t, []string{"busy", "live"}, f.listRowNames(hostTable))
		f.requireRejected("renamed", &controlv1.ReconcileRequest{HostId: "removed"}, errcode.PermissionDenied)
		f.now = f.now.Add(time.Hour)
		f.expireHosts(time.Hour, 2*time.Hour)
		require.Empty(t, f.listRowNames(removedHostTable))

		f.requireRejected("removed", &controlv1.ReconcileRequest{HostId: "new"}, errcode.PermissionDenied)
		f.newHost("idle")
		require.Equal(t, claimHeld, busy.reconcile(mount)[0].GetState())
	}
}

func TestHostThatReturnsBeforeItsExpiryCommitsStays(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	a.lapse()
	a.reconcile()
	f.requireApplied("", &catalogv1.ExpireHosts{HostIds: []string{"a"}, LapsedBefore: math.MaxInt64})
	f.requireApplied("", &controlv1.RemoveHostRequest{LapsedFor: durationpb.New(0)})
	a.createWorkspace("main")
}

func TestCertificateOfAnExpiredHostCanBeRejected(t *testing.T) {
	f := newFixture(t)
	f.requireRejected("", &controlv1.RemoveHostRequest{Host: "gone"}, errcode.NotFound)
	f.requireApplied("", &controlv1.RemoveHostRequest{Host: "gone", AllowUnregistered: true})
	f.requireRejected("gone", &controlv1.ReconcileRequest{HostId: "id"}, errcode.PermissionDenied)
}

func TestFirstStoreIDStaysUntilARestore(t *testing.T) {
	f := newFixture(t)
	f.requireApplied("", &catalogv1.BindStore{StoreId: "first"})
	f.requireApplied("", &catalogv1.BindStore{StoreId: "second"})
	f.requireApplied("", &catalogv1.Fence{})
	require.Equal(t, "first", f.newReader().cluster.GetStoreId())
	f.requireApplied("", &catalogv1.Fence{StoreId: "third"})
	require.Equal(t, "third", f.newReader().cluster.GetStoreId())
}

func TestSampleIsEmptyOnlyIfNoWorkspaceNeedsTheStore(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("main").release()
	f.requireApplied("", &controlv1.ForkRequest{Ref: "main", Name: "fork"})
	for _, step := range []struct {
		deleted       string
		expectedCount int
	}{{"main", 1}, {"fork", 0}} {
		f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: step.deleted})
		sample, err := f.newReader().SamplePacks(10)
		require.NoError(t, err)
		require.Len(t, sample, step.expectedCount)
	}
}

func TestNameOfSeveralHostsRemovesThemOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	for _, id := range []string{"lost", "rebuilt"} {
		f.requireApplied("name", &controlv1.ReconcileRequest{HostId: id})
	}
	f.requireRejected("", &controlv1.RemoveHostRequest{Host: "name"}, errcode.InvalidArgument)
	request := &controlv1.RemoveHostRequest{Host: "name", AllIds: true}
	require.Len(t, requireResponse[*controlv1.RemoveHostResponse](f, "", request).GetHostIds(), 2)
	require.ErrorIs(t, f.newReader().CheckCaller("name"), contract.ErrHostRemoved)
}

func TestRemovalByIDKeepsTheNameOfAnotherMachine(t *testing.T) {
	t.Parallel()
	for address, isRejected := range map[string]bool{"removed:7000": true, "rebooting:7000": false} {
		f := newFixture(t)
		f.requireApplied("name", &controlv1.ReconcileRequest{HostId: "older", PeerAddress: address})
		f.requireApplied("", &catalogv1.Lapse{HostId: "older", Session: f.index})
		f.requireApplied("name", &controlv1.ReconcileRequest{HostId: "removed", PeerAddress: "removed:7000"})
		f.requireApplied("", &controlv1.RemoveHostRequest{Host: "removed"})
		require.Equal(t, isRejected, f.newReader().CheckCaller("name") != nil, address)
	}
}
