package record_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/record"
)

// Releases 0.1.0 and 0.2.0 reject a host.json of any version but 1, and 0.3.0 one above 2.
func TestEarlierReleasesAreKeptOutOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "host.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"version":1,"value":{"id":"a","cluster_id":"c"}}`), 0o600))
	requireVersion := func(expected string) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(data), `"version":`+expected)
	}
	store, host, err := record.Open(directory, "c")
	require.NoError(t, err)
	state := record.NewHostState(store, host)
	require.NoError(t, state.SetDraining(true))
	requireVersion("1")
	require.NoError(t, state.RaiseFormatVersion())
	requireVersion("3")

	store, host, err = record.Open(directory, "c")
	require.NoError(t, err)
	require.Equal(t, "a", host.ID)
	require.NoError(t, record.NewHostState(store, host).SetDraining(false))
	requireVersion("3")
}
