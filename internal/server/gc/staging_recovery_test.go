package gc_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestServersThatNeverReturnedFromARecoveryAreRemovedOneByOne(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 5)
	f.saveStaged(2, 3, 4)
	survivor := f.cluster.WaitForLeader()
	for index := range f.cluster.Members {
		f.cluster.Stop(index)
	}
	require.NoError(t, os.Remove(filepath.Join(f.cluster.Directories[survivor], server.StagingFileName)))
	require.NoError(t, server.Recover(f.cluster.BuildConfig(survivor), f.cluster.Members))
	f.endOutage()
	f.cluster.Restart(survivor)
	for _, offset := range []int{1, 2} {
		index := (survivor + offset) % 5
		f.cluster.Directories[index] = t.TempDir()
		f.cluster.Restart(index)
	}
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return len(slices.DeleteFunc(status.GetServers(), func(member *controlv1.ServerStatus) bool {
			return member.GetName() == status.GetLeaderName() ||
				(member.GetState() != "follower" && member.GetState() != "repairing")
		})) == 2
	})
	for _, offset := range []int{3, 4} {
		name := f.cluster.Members[(survivor+offset)%5].Name
		_, err := f.host.RemoveServer(t.Context(), &controlv1.RemoveServerRequest{Name: name})
		require.NoError(t, err)
	}
}

func TestLostStagedPackThatTurnsUpMakesItsCheckpointIntact(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"host", "operator"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			f := newStagingFixture(t, 1)
			id := contract.DecodePackID(f.saveStaged(0))
			ref := naming.FormatRef(f.job.getHead())
			f.recoverWithoutPacks()
			require.Equal(t, []string{ref}, f.waitForAudit().GetCorruptCheckpoints())
			_, err := f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
			require.NoError(t, err)
			f.collect()

			value, _ := f.hostCopies.Load(id)
			data, _ := value.([]byte)
			if source == "operator" {
				require.NoError(t, f.store.Put(t.Context(), id.GetNumberedKey(f.cluster.ClusterID, 1), data))
				f.collect()
			} else {
				client := f.newClient(0)
				require.Eventually(t, func() bool {
					renewal, _ := f.host.Renew(t.Context(), &controlv1.RenewRequest{HostId: f.host.ID})
					if len(renewal.GetMissingPacks()) > 0 {
						_, _ = client.Stage(t.Context(), id, data, true) // The next renewal repeats it.
					}
					status, _ := f.host.GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
					return status != nil && status.GetCorruptCheckpointCount() == 0
				}, waitTimeout, pollInterval)
			}
			f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
				return status.GetCorruptCheckpointCount() == 0
			})
			_, err = f.forkStoredHead()
			require.NoError(t, err)
			f.collect()
			fork, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: ref})
			require.NoError(t, err)
			f.requireContents(fork.GetWorkspace().GetHead(), f.job.expected)
		})
	}
}

func TestStagedPackWhoseOnlyCopyIsCorruptIsLost(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	key := contract.DecodePackID(f.saveStaged(0)).Key(f.cluster.ClusterID)
	require.NoError(t, f.store.Put(t.Context(), key, []byte("truncated")))
	f.recoverWithoutPacks()
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 1)
}

func TestRecoveryRequestsFewKeysOfALostPackUntilItsHostHasTimedOut(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	id := contract.DecodePackID(f.saveStaged(0))
	f.recoverWithoutPacks()
	var firstKeyCount, lastKeyCount, unusedKeyCount atomic.Int64
	f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
		switch keyID, number, _ := pack.ParseNumberedKey(f.cluster.ClusterID, key); { // Other keys give no id.
		case keyID != id:
		case number == 1:
			firstKeyCount.Add(1)
		case number == pack.MaxFlushCount:
			lastKeyCount.Add(1)
		case number > pack.MaxFlushCount:
			unusedKeyCount.Add(1)
		}
		return proceed()
	})
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 1)
	require.Positive(t, lastKeyCount.Load(), "the loss was recorded without a request for every key")
	require.Less(t, lastKeyCount.Load(), firstKeyCount.Load(), "every pass has requested every key")
	require.Zero(t, unusedKeyCount.Load(), "requests for numbers that the recovered catalog has not taken")
}
