package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// supplyPacks makes the host stage each missing pack again.
func (f *stagingFixture) supplyPacks() {
	f.stopReports()
	client := f.newClient(0)
	f.startRenewals(func(missing *controlv1.Pack) bool {
		id := contract.DecodePackID(missing.GetId())
		_, _ = client.Stage(f.t.Context(), id, f.getHostCopy(id), true) // A later renewal repeats it.
		return false
	})
}

func TestRecoveryWaitsForAHostThatHasNotAnswered(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.stopReports()
	f.saveStaged(0)
	parent := f.forkStaged("child")
	absentID := contract.DecodePackID(f.saveStaged(0))
	stop := f.startRenewals(func(missing *controlv1.Pack) bool {
		return contract.DecodePackID(missing.GetId()) == absentID
	})
	f.recoverWithoutPacks()
	// Both searches begin in one pass, so a timeout would end them together.
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return status.GetStaging().GetPackCount() < 2
	})
	stop()
	f.supplyPacks()
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 1)
	head := f.resolveRef("job")
	require.Equal(t, parent.getHead().GetSequence(), head.GetSequence(), head.GetMessage())
	require.False(t, head.GetCorrupt())
}

func TestRecoveryDoesNotWaitForARemovedHost(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.stopReports()
	f.saveStaged(0)
	f.recoverWithoutPacks()
	f.cluster.WaitForLeader()
	removedID := f.host.ID
	f.host = f.cluster.NewHost(t, "host1")
	_, err := f.host.RemoveHost(t.Context(), &controlv1.RemoveHostRequest{Host: removedID})
	require.NoError(t, err)
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 1)
}

func TestRolledBackHeadReturnsWithItsPack(t *testing.T) {
	t.Parallel()
	for name, isMounted := range map[string]bool{"unused": false, "mounted since": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newStagingFixture(t, 1)
			f.setKeepLast("job", 1)
			f.saveStaged(0)
			lost := f.job.getHead()
			f.job.release()
			f.recoverWithoutPacks()
			require.Equal(t, []string{naming.FormatRef(lost)}, f.waitForAudit().GetCorruptCheckpoints())
			expectedDigest := lost.GetDigest()
			if isMounted {
				_, err := f.host.StartSession(t.Context())
				require.NoError(t, err)
				mount, err := f.host.AcquireMount(t.Context(),
					&controlv1.AcquireRequest{Name: "job", Purpose: controlv1.Purpose_PURPOSE_MOUNT})
				require.NoError(t, err)
				w := f.newWriter(mount, nil)
				w.save(contents{"later": "work"})
				expectedDigest = w.getHead().GetDigest()
			}

			f.supplyPacks()
			status := f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
				return status.GetCorruptCheckpointCount() == 0
			})
			require.Equal(t, expectedDigest, f.resolveRef("job").GetDigest())
			require.Equal(t, isMounted, len(status.GetStaging().GetRolledBackRefs()) > 0)
			require.False(t, f.resolveRef(naming.FormatRef(lost)).GetCorrupt())
		})
	}
}
