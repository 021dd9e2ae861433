package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func TestBackupToACopyOfTheStoreFails(t *testing.T) {
	t.Parallel()
	var stores [3]movableStore
	f := newFixture(t, servertest.Options{Size: len(stores), Configure: func(index int, config *server.Config) {
		stores[index].Store = config.Store
		config.Store = &stores[index]
	}})
	f.importContents("main", contents{"first": "file"})
	// Each server has a copy of its own, so a change of leader does not change the result.
	for index := range stores {
		copied := memory.New()
		storetest.CopyObjects(t, f.store, copied)
		stores[index].replacement.Store(copied)
	}
	_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
	require.ErrorContains(t, err, "no majority of the servers finds the object")
}
