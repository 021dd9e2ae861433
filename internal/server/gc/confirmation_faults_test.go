package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// movePackToStoreCopy returns a copy of the store, with the marker, and deletes the pack id from the original.
func (f *fixture) movePackToStoreCopy(id *controlv1.PackID) *memory.Store {
	copied := memory.New()
	storetest.CopyObjects(f.t, f.store, copied)
	key := contract.DecodePackID(id).Key(f.cluster.ClusterID)
	require.NoError(f.t, f.store.Delete(f.t.Context(), []string{key}))
	require.False(f.t, f.hasPack(id))
	return copied
}

func TestLeaderOnACopyOfTheStoreConfirmsNoPack(t *testing.T) {
	t.Parallel()
	var stores [3]movableStore
	f := newFixture(t, servertest.Options{Size: len(stores), Configure: func(index int, config *server.Config) {
		stores[index].Store = config.Store
		config.Store = &stores[index]
	}})
	w := f.importContents("main", contents{"file": "first"})
	id := w.requireUpload(contents{"file": "second"}).GetPacks()[0].GetId()
	copied := f.movePackToStoreCopy(id)
	for leader := -1; leader != f.cluster.WaitForLeader(); { // An election repeats the request.
		leader = f.cluster.WaitForLeader()
		stores[leader].replacement.Store(copied)
		response, _ := f.host.ConfirmPack(t.Context(), &controlv1.ConfirmPackRequest{Id: id, IsReadBack: true})
		require.NotEqual(t, controlv1.PackState_PACK_STATE_STORED, response.GetState(),
			"a pack that only the copy has is confirmed")
		stores[leader].replacement.Store(nil)
	}
}

func TestMajorityOnACopyOfTheStoreConfirmsNoPack(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "majority-on-store-copy", "a pack that only the copy has is confirmed") {
		return
	}
	var stores [3]movableStore
	f := newFixture(t, servertest.Options{Size: len(stores), Configure: func(index int, config *server.Config) {
		stores[index].Store = config.Store
		config.Store = &stores[index]
	}})
	w := f.importContents("main", contents{"file": "first"})
	id := w.requireUpload(contents{"file": "second"}).GetPacks()[0].GetId()
	copied := f.movePackToStoreCopy(id)
	// An election or a timeout repeats the request.
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		leader := f.cluster.WaitForLeader()
		stores[leader].replacement.Store(copied)
		stores[(leader+1)%len(stores)].replacement.Store(copied)
		stores[(leader+2)%len(stores)].replacement.Store(nil)
		response, _ := f.host.ConfirmPack(t.Context(), &controlv1.ConfirmPackRequest{Id: id, IsReadBack: true})
		require.NotEqual(t, controlv1.PackState_PACK_STATE_STORED, response.GetState(),
			"a pack that only the copy has is confirmed")
	}
}
