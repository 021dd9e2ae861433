package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
)

func TestLostCheckpointDropsTheUnorderedReplaysBeforeIt(t *testing.T) {
	t.Parallel()
	const lostSequence = 99
	f := startWithRestoredWorkspace(t)
	head, err := f.Catalog.Resolve(t.Context(), f.newCall("resolve"), "job")
	require.NoError(t, err)
	intent, err := restorer.PlanReplays(t.Context(), f.newCall("plan"), f.Catalog, lease.State{
		Name: "job", Head: head, Restores: []*controlv1.Restore{
			{Sequence: 1, IsUnordered: true}, {Sequence: 1}, {Sequence: lostSequence}, {Sequence: 1, IsUnordered: true},
		},
	})
	require.NoError(t, err)
	require.Len(t, intent.Replays, 2)
	require.False(t, intent.Replays[0].IsUnordered)
	require.True(t, intent.Replays[1].IsUnordered)
}
