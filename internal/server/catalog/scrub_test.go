package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func TestSearchEndsAlthoughAnotherPassFindsTheSameDamage(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("host").createWorkspace("job")
	request := mount.startAttempt()
	mount.publish(request)
	recordPass := func(condition catalogv1.PackCondition) []*catalogv1.LossSearch {
		f.requireApplied("", &catalogv1.RecordScrub{
			Checks: []*catalogv1.PackCheck{
				{Id: request.GetPacks()[0].GetId(), Condition: condition, AreObjectsVerified: true},
			},
			Progress: &catalogv1.ScrubProgress{},
		})
		searches, err := f.newReader().ListLossSearches(0, 2)
		require.NoError(t, err)
		require.Len(t, searches, 1)
		return searches
	}
	countAfterFinish := func(finished []*catalogv1.LossSearch) int {
		f.requireApplied("", &catalogv1.RecordLossSearch{Finished: finished})
		searches, err := f.newReader().ListLossSearches(0, 2)
		require.NoError(t, err)
		return len(searches)
	}
	running := recordPass(catalogv1.PackCondition_PACK_CONDITION_DAMAGED)
	recordPass(catalogv1.PackCondition_PACK_CONDITION_DAMAGED)
	require.Zero(t, countAfterFinish(running))

	running = recordPass(catalogv1.PackCondition_PACK_CONDITION_DAMAGED)
	recordPass(catalogv1.PackCondition_PACK_CONDITION_INTACT)
	require.Equal(t, 1, countAfterFinish(running), "a change of the damage queues the search again")
}
