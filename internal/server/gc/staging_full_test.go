package gc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// fillStaging saves checkpoints of fileSize until one is rejected for lack of space, and returns their packs.
// listServers returns the indexes of the servers that get each.
func (f *stagingFixture) fillStaging(fileSize int, listServers func(number int) []int) (ids []*controlv1.PackID) {
	random := rand.New(rand.NewPCG(1, 0))
	for number := 0; ; number++ {
		edits := contents{"edited": generateData(random, fileSize)}
		request, id, data := f.buildUnstoredPack(edits)
		client := f.newClient(listServers(number)...)
		var err error
		require.Eventually(f.t, func() bool {
			request.Staging, err = client.Stage(f.t.Context(), id, data, true)
			return err == nil || errcode.Classify(err) == errcode.NoSpace
		}, waitTimeout, pollInterval)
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
