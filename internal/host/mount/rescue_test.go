package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestLayerThatLostDataIsRescued(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	require.ErrorIs(t, runRescue(f, f.newCall("healthy"), "job"), errcode.FailedPrecondition)
	f.faults.hasLostData.Store(true)
	require.NoError(t, runRescue(f, f.newCall("rescue"), "job"))
}
