package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// forkWithMountID forks "main" as "job", with the request id "fork", on the instance "first boot" of a new host.
func (f *fixture) forkWithMountID(mountID string) (*testHost, *controlv1.MountIdentity) {
	host := f.newHost("a")
	host.startInstance("first boot")
	host.createWorkspace("main").release()
	identity := host.newMount().getIdentity()
	identity.MountId = mountID
	f.requireApplied("a", &controlv1.ForkRequest{RequestId: "fork", Ref: "main", Name: "job", Mount: identity})
	return host, identity
}

func TestRestoredCatalogReleasesOnlyTheMountsUpToTheLastID(t *testing.T) {
	t.Parallel()
	series := naming.NewMountSeries()
	numberedID := naming.NewMountID(series, 10)
	for name, test := range map[string]struct {
		mountID, lastID, instanceID string
		isRestored, isReleased      bool
	}{
		"same id":           {numberedID, numberedID, "second boot", true, true},
		"later number":      {numberedID, naming.NewMountID(series, 100), "second boot", true, true},
		"earlier number":    {numberedID, naming.NewMountID(series, 9), "second boot", true, false},
		"running copy":      {numberedID, naming.NewMountID(series, 9), "first boot", true, false},
		"other series":      {numberedID, naming.NewMountID(naming.NewMountSeries(), 100), "second boot", true, false},
		"no restore":        {numberedID, naming.NewMountID(series, 100), "first boot", false, false},
		"no number":         {"mount", "", "first boot", true, true},
		"no number, reboot": {"mount", "", "second boot", true, false},
	} {
		f := newFixture(t)
		host, _ := f.forkWithMountID(test.mountID)
		if test.isRestored {
			f.requireApplied("", &catalogv1.Fence{})
		}
		request := host.buildReconcile()
		request.InstanceId = test.instanceID
		request.LastMountIds = []string{test.lastID}
		f.requireApplied("a", request)
		require.Equal(t, test.isReleased, len(f.listRowNames(pinTable)) == 0, name)
	}
}

func TestLookupReportsOnlyAnAbandonedMountThatStillHadItsLease(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isAbandoned, isFenced, expected bool }{
		"abandoned": {true, false, true}, "returned": {false, false, false}, "fenced": {true, true, false},
	} {
		f := newFixture(t)
		host, identity := f.forkWithMountID("mount")
		epoch := f.newReader().findWorkspace("job").GetEpoch()
		if test.isFenced {
			other := host.newMount().getIdentity()
			f.requireApplied("a", &controlv1.AcquireRequest{Name: "job", Mount: other, Force: true})
		}
		f.requireApplied("a", &controlv1.ReleaseRequest{Mount: identity, IsAbandoned: test.isAbandoned})
		result, err := f.newReader().LookupRequest(&controlv1.LookupRequestRequest{RequestId: "fork"})
		require.NoError(t, err)
		require.Equal(t, test.expected, result.GetIsMountAbandoned(), name)
		require.Equal(t, test.expected, result.GetAbandonedEpoch() == epoch, name)
	}
}
