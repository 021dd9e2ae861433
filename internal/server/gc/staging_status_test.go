package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusCountsAnUnpublishedStagedPack(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	request := f.stage(contents{"edited": "data"}, 0)
	require.True(t, f.hasCopy(0, request.GetStaging().GetId()))
	status := f.getStatus()
	require.Zero(t, status.GetStaging().GetPackCount())
	require.Greater(t, status.GetServers()[0].GetStagingUsedBytes(), request.GetPacks()[0].GetSize(),
		"the status omits the unpublished pack")
}
