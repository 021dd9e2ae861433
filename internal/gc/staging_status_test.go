package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestStatusCountsAnUnpublishedStagedPack(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "failed-checkpoints-fill-staging", "the status omits the unpublished pack") {
		return
	}
	f := newStagingFixture(t, 1)
	request := f.stage(contents{"edited": "data"}, 0)
	require.True(t, f.hasCopy(0, request.GetStaging().GetId()))
	require.NotZero(t, f.getStatus().GetStaging().GetPackBytes(), "the status omits the unpublished pack")
}
