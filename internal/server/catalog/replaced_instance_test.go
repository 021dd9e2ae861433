package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// startInstance starts a session of instanceID that claims no mount.
func (h *testHost) startInstance(instanceID string, endedMountIDs ...string) {
	request := h.buildReconcile()
	request.InstanceId = instanceID
	request.EndedMountIds = endedMountIDs
	h.session = requireResponse[*controlv1.ReconcileResponse](h.fixture, h.name, request).GetSession()
}

// replaceOriginal returns the trimmed base of a mount of the instance "original", whose session a clone has taken.
func (f *fixture) replaceOriginal() (base *controlv1.Checkpoint) { return f.replaceInstance("clone") }

// replaceInstance is replaceOriginal for a clone with the instance id cloneID.
func (f *fixture) replaceInstance(cloneID string) (base *controlv1.Checkpoint) {
	host := f.newHost("a")
	host.startInstance("original")
	mount := host.mountExpiring()
	base = mount.workspace.GetHead()
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(1))})
	mount.publish(mount.startAttempt())
	host.startInstance(cloneID)
	return base
}

func TestCloneReleasesNoBaseThatOnlyItsOriginalHolds(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	base := f.replaceOriginal()
	f.now = f.now.Add(2 * time.Hour)
	expiry := &catalogv1.ExpireWorkspaces{WorkspaceIds: []uint64{base.GetWorkspaceId()}}
	require.Nil(t, f.newReader().findWorkspace("job").GetLease())
	f.requireApplied("", expiry)

	claim := &controlv1.Claim{MountId: "mount",
		Checkpoints: []*controlv1.ClaimedCheckpoint{contract.NewClaimedCheckpoint(base)}}
	f.requireApplied("a", &controlv1.ReconcileRequest{
		HostId: "fenced", InstanceId: "original", IsPinOnly: true, Claims: []*controlv1.Claim{claim},
	})
	require.True(t, f.newReader().isRetainedOrPinned(contract.GetCheckpointID(base)), "the base has no pin")
	require.Equal(t, []string{"a", "fenced"}, f.listRowNames(hostTable))
}

func TestWorkspaceOfAStalledOriginalDoesNotExpire(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expiry := &catalogv1.ExpireWorkspaces{WorkspaceIds: []uint64{f.replaceOriginal().GetWorkspaceId()}}
	f.now = f.now.Add(2 * time.Hour)
	require.Zero(t, requireResponse[uint64](f, "", expiry), "the workspace has expired")
	require.Equal(t, []string{"job"}, f.deleteOlderThan(time.Minute).GetSkippedNames())

	f.requireApplied("", &controlv1.RemoveHostRequest{Host: getReplacedInstanceID("a", "original")})
	f.now = f.now.Add(2 * time.Hour)
	require.EqualValues(t, 1, requireResponse[uint64](f, "", expiry))
}

func TestWorkspaceOfAMountThatAnOldDiskLacksExpires(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "old-disk-leaks-pins", "the workspace has outlived its TTL") {
		return
	}
	f := newFixture(t)
	host := f.newHost("a")
	host.startInstance("lost disk")
	expiry := &catalogv1.ExpireWorkspaces{WorkspaceIds: []uint64{host.mountExpiring().workspace.GetId()}}
	host.startInstance("old disk")
	f.now = f.now.Add(2 * time.Hour)
	require.EqualValues(t, 1, requireResponse[uint64](f, "", expiry), "the workspace has outlived its TTL")
}

func TestExpiryOfVersion3IgnoresAReplacedInstance(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.isVersion3 = true
	expiry := &catalogv1.ExpireWorkspaces{WorkspaceIds: []uint64{f.replaceOriginal().GetWorkspaceId()}}
	f.now = f.now.Add(2 * time.Hour)
	require.EqualValues(t, 1, requireResponse[uint64](f, "", expiry))
}

func TestOriginalFindsItsBaseAfterAnyStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	base := f.replaceOriginal()
	f.requireApplied("", &catalogv1.ExpireHosts{
		HostIds: []string{getReplacedInstanceID("a", "original")}, ReplacedBefore: f.now.UnixNano(),
	})
	require.True(t, f.newReader().isRetainedOrPinned(contract.GetCheckpointID(base)), "the base has no pin")
}

func TestRestartedCopyOfARunningMachineReleasesNoBase(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	base := f.replaceInstance("original")
	require.True(t, f.newReader().isRetainedOrPinned(contract.GetCheckpointID(base)), "the base has no pin")
}

func TestRestartOfVersion4ReleasesUnclaimedMounts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.isVersion4 = true
	f.replaceInstance("original")
	require.Empty(t, f.listRowNames(pinTable))
}

func TestPinsOfAReplacedInstanceEnd(t *testing.T) {
	t.Parallel()
	id := getReplacedInstanceID("a", "original")
	for name, release := range map[string]func(*fixture){
		"expiry in version 3": func(f *fixture) {
			f.isVersion3 = true
			f.requireApplied("", &catalogv1.ExpireHosts{HostIds: []string{id}, ReplacedBefore: f.now.UnixNano()})
		},
		"removal": func(f *fixture) {
			f.requireApplied("", &catalogv1.Lapse{HostId: "a", Session: f.newReader().getHost("a").GetSession()})
			f.requireApplied("", &controlv1.RemoveHostRequest{Host: id})
			require.NoError(t, f.newReader().CheckCaller("a"))
		},
		"removal by name": func(f *fixture) { f.requireApplied("", &controlv1.RemoveHostRequest{Host: "a"}) },
	} {
		f := newFixture(t)
		base := contract.GetCheckpointID(f.replaceOriginal())
		f.requireApplied("", &catalogv1.ExpireHosts{
			HostIds: []string{id}, LapsedBefore: f.now.UnixNano(), ReplacedBefore: f.now.UnixNano() - 1,
		})
		require.True(t, f.newReader().isRetainedOrPinned(base), name)
		release(f)
		require.Empty(t, f.listRowNames(pinTable), name)
		require.Empty(t, f.listRowNames(mountTable), name)
		require.NotContains(t, f.listRowNames(hostTable), id, name)
	}
}

func TestOnlyMountsOfAnotherInstanceKeepTheirPins(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	a := f.newHost("a")
	a.startInstance("first boot")
	a.startInstance("first boot", a.mountExpiring().id)

	unmounted, err := a.acquire(&controlv1.AcquireRequest{Name: "job"})
	require.NoError(t, err)
	f.requireApplied("a", &controlv1.ReleaseRequest{Mount: unmounted.getIdentity(), KeepPins: true})
	a.startImport("job")
	f.requireApplied("a", &controlv1.PinRequest{Mount: a.newMount().getIdentity(), Ref: "job"})
	a.startInstance("second boot")

	_, err = a.acquire(&controlv1.AcquireRequest{Name: "job"})
	require.NoError(t, err)
	f.isVersion2 = true
	a.startInstance("third boot")
	require.Equal(t, []string{"a"}, f.listRowNames(hostTable))
	require.Empty(t, f.listRowNames(pinTable))
}
