package gc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// stageUnlessFull retries every failure but errcode.NoSpace.
func (f *stagingFixture) stageUnlessFull(
	client *staging.Client, id pack.ID, data []byte,
) (staged *controlv1.Staging, err error) {
	require.Eventually(f.t, func() bool {
		staged, err = client.Stage(f.t.Context(), id, data, true)
		return err == nil || errcode.Classify(err) == errcode.NoSpace
	}, waitTimeout, pollInterval)
	return staged, err
}

// fillStaging saves checkpoints of fileSize until one is rejected for lack of space, and returns their packs.
// listServers returns the indexes of the servers that get each.
func (f *stagingFixture) fillStaging(fileSize int, listServers func(number int) []int) (ids []*controlv1.PackID) {
	random := rand.New(rand.NewPCG(1, 0))
	for number := 0; ; number++ {
		edits := contents{"edited": generateData(random, fileSize)}
		request, id, data := f.buildUnstoredPack(edits)
		var err error
		request.Staging, err = f.stageUnlessFull(f.newClient(listServers(number)...), id, data)
		if err == nil {
			err = f.job.publish(request, edits)
		}
		if err != nil {
			require.Contains(f.t, []errcode.Code{errcode.NoSpace, errcode.StaleReceipt}, errcode.Classify(err))
			return ids
		}
		ids = append(ids, contract.EncodePackID(id))
	}
}

func TestEveryServerHoldsAllPacksThatTheClusterAdmits(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 3)
	// Four such packs leave a fifth of a segment unused.
	ids := f.fillStaging(850_000, func(number int) []int { return []int{number % 3, (number + 1) % 3} })
	require.Greater(t, len(ids), 20)
	for index := range 3 {
		for _, id := range ids {
			require.Eventually(t, func() bool { return f.hasCopy(index, id) }, waitTimeout, pollInterval,
				"server %d lacks one of %d packs", index, len(ids))
		}
	}
}

func TestFullStagingAdmitsThePacksThatARecoveryLacks(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	ids := f.fillStaging(500_000, func(int) []int { return []int{0} })
	f.stopReports()
	f.startRenewals(func(*controlv1.Pack) bool { return false }) // The host has every pack.
	f.recoverInOutage()
	f.cluster.WaitForLeader()
	client := f.newClient(0)
	for _, encodedID := range ids {
		id := contract.DecodePackID(encodedID)
		_, err := f.stageUnlessFull(client, id, f.getHostCopy(id))
		require.NoError(t, err)
	}
	_, err := f.stageUnlessFull(client, pack.NewID(1, 1, 1), make([]byte, 600_000))
	require.ErrorIs(t, err, errcode.NoSpace, "a new pack was admitted")
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}
