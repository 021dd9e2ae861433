package garage_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/garage"
	"github.com/nuvola-labs/tine/internal/dev/garage/garagetest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

func TestRestartKeepsObjectsAndAWipedNodeRejoins(t *testing.T) {
	cluster := garagetest.Start(t)
	config := cluster.GetStoreConfig()
	objects, err := backend.Open(config)
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), "key", []byte("value")))

	for index := range garagetest.NodeCount {
		cluster.KillNode(index)
	}
	cluster.WipeNode(0)
	for index := range garagetest.NodeCount {
		cluster.StartNode(index)
	}
	cluster.WaitUntilReady()

	config.Endpoints = config.Endpoints[:1]
	objects, err = backend.Open(config)
	require.NoError(t, err)
	// A read quorum may pair the wiped node with the one that missed the write, until the tables are in sync.
	require.Eventually(t, func() bool {
		data, err := objects.Get(t.Context(), "key", 0, store.ToEnd)
		return err == nil && string(data) == "value"
	}, 2*time.Minute, 100*time.Millisecond)
}

func TestOpenKeepsTheConfigurationAndRejectsBadInput(t *testing.T) {
	directory := t.TempDir()
	// No node starts.
	findAddresses := func(int) ([]string, error) { return []string{"127.0.0.1:1", "127.0.0.1:2"}, nil }
	_, err := garage.Open(directory, nil, findAddresses)
	require.ErrorIs(t, err, errcode.InvalidArgument)

	created, err := garage.Open(directory, []string{t.TempDir()}, findAddresses)
	require.NoError(t, err)
	reopened, err := garage.Open(directory, nil, findAddresses)
	require.NoError(t, err)
	require.Equal(t, created.GetStoreConfig(), reopened.GetStoreConfig())
	_, err = reopened.PrepareNode(1)
	require.ErrorIs(t, err, errcode.InvalidArgument)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(`{"version": 2}`), 0o600))
	_, err = garage.Open(directory, nil, findAddresses)
	require.ErrorIs(t, err, errcode.Corrupt)

	t.Setenv("PATH", directory)
	_, err = garage.Open(directory, nil, findAddresses)
	require.ErrorContains(t, err, "install Garage")
}
