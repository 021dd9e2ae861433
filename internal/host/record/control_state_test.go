package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/protocol/control"
)

func TestControlStateOfAnotherClusterIsIgnored(t *testing.T) {
	t.Parallel()
	store, _, err := Open(t.TempDir(), "first")
	require.NoError(t, err)
	state := control.State{CatalogVersion: control.CatalogVersion{Generation: 1, CommandIndex: 1000}}
	require.NoError(t, store.SaveControlState("first", state))
	require.Equal(t, state, store.LoadControlState("first"))
	require.Zero(t, store.LoadControlState("second"))
}
