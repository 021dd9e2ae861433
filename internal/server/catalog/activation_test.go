package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// forkProvisionally forks "main" as "job", with the request id "fork", on the instance "first boot" of a new host.
func (f *fixture) forkProvisionally() *testMount {
	host := f.newHost("a")
	host.startInstance("first boot")
	host.createWorkspace("main").release()
	mount := host.newMount()
	request := &controlv1.ForkRequest{RequestId: "fork", Ref: "main", Name: "job", Mount: mount.getIdentity()}
	request.Mount.IsProvisional = true
	mount.workspace = requireResponse[*controlv1.ForkResponse](f, "a", request).GetWorkspace()
	return mount
}

// claimOnFirstBoot starts a session that claims m.
func (m *testMount) claimOnFirstBoot(isProvisional bool) {
	request := m.buildReconcile(m)
	request.InstanceId = "first boot"
	request.Claims[0].IsProvisional = isProvisional
	m.session = requireResponse[*controlv1.ReconcileResponse](m.fixture, m.name, request).GetSession()
}

func TestAnotherInstanceReleasesOnlyProvisionalMounts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		run        func(*testMount)
		isReleased bool
	}{
		"no step":           {func(*testMount) {}, true},
		"provisional claim": {func(m *testMount) { m.claimOnFirstBoot(true) }, true},
		"claim":             {func(m *testMount) { m.claimOnFirstBoot(false) }, false},
		"publication":       {func(m *testMount) { m.publish(m.startAttempt()) }, false},
		"restored catalog":  {func(m *testMount) { m.requireApplied("", &catalogv1.Fence{}) }, false},
		"activation": {func(m *testMount) {
			m.requireApplied("a", &controlv1.ActivateRequest{Mount: m.getIdentity()})
		}, false},
	} {
		f := newFixture(t)
		mount := f.forkProvisionally()
		test.run(mount)
		mount.startInstance("second boot")
		require.Equal(t, test.isReleased, len(f.listRowNames(pinTable)) == 0, name)
		result, err := f.newReader().LookupRequest(&controlv1.LookupRequestRequest{RequestId: "fork"})
		require.NoError(t, err)
		require.Equal(t, test.isReleased, result.GetIsMountAbandoned(), name)
	}
}

func TestStalledOriginalCannotActivateAReleasedMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mount := f.forkProvisionally()
	late := &controlv1.ActivateRequest{Mount: mount.getIdentity()}
	mount.startInstance("clone")
	f.requireRejected("a", late, errcode.StaleSession)
}

func TestForkOfVersion3IsNeverProvisional(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.isVersion3 = true
	mount := f.forkProvisionally()
	response := requireResponse[*controlv1.ReconcileResponse](f, "a", mount.buildReconcile())
	require.False(t, response.GetSupportsActivation())
	require.NotEmpty(t, f.listRowNames(pinTable))
}

func TestWorkspaceOfAMountThatARebootInterruptedExpires(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	host := f.newHost("a")
	host.startInstance("first boot")
	expiring := host.mountExpiring()
	expiring.release()
	request := &controlv1.AcquireRequest{Name: "job", Mount: host.newMount().getIdentity()}
	request.Mount.IsProvisional = true
	f.requireApplied("a", request)
	host.startInstance("second boot")
	f.now = f.now.Add(2 * time.Hour)
	expiry := &catalogv1.ExpireWorkspaces{WorkspaceIds: []uint64{expiring.workspace.GetId()}}
	require.EqualValues(t, 1, requireResponse[uint64](f, "", expiry), "the workspace has outlived its TTL")
}
