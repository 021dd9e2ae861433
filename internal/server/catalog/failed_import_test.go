package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestHostThatReturnsDuringAFailedImportKeepsItsLease(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.mountExpiring()
	a.lapse()
	importer := f.newHost("b").startImport("job")
	a.reconcile(mount)
	importer.release()
	require.Equal(t, controlv1.ClaimState_CLAIM_STATE_HELD, a.reconcile(mount)[0].GetState(), "the mount is fenced")
}

func TestReturningHostFencesAnImportThatHasNotPublished(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.mountExpiring()
	a.lapse()
	f.newHost("crashed").startImport("job").lapse()
	importer := f.newHost("b").startImport("job")
	_, lostMountIDs, err := f.newReader().GetHost("a", "a")
	require.NoError(t, err)
	require.Empty(t, lostMountIDs, "the renewal before the reconciliation would fence the mount")

	require.Equal(t, claimHeld, a.reconcile(mount)[0].GetState())
	f.requireRejected("b", importer.startAttempt(), errcode.Fenced)
	importer.release()
	mount.publish(mount.startAttempt())
}

func TestReturningHostStaysFencedAfterALaterWriter(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(importer *testMount){
		"publication": func(importer *testMount) { importer.publish(importer.startAttempt()) },
		"mount": func(importer *testMount) {
			mount, err := importer.acquire(&controlv1.AcquireRequest{Name: "job", Force: true})
			require.NoError(t, err)
			mount.release()
		},
		"deletion": func(importer *testMount) {
			importer.lapse()
			importer.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "job"})
		},
	} {
		f := newFixture(t)
		a := f.newHost("a")
		mount := a.mountExpiring()
		a.lapse()
		write(f.newHost("b").startImport("job"))
		_, lostMountIDs, err := f.newReader().GetHost("a", "a")
		require.NoError(t, err)
		require.Equal(t, []string{mount.id}, lostMountIDs, name)
		require.Equal(t, claimLost, a.reconcile(mount)[0].GetState(), name)
	}
}
