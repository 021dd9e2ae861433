package gc_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// movePackToStoreCopy returns a copy of the store, with the marker, and deletes the pack id from the original.
func (f *fixture) movePackToStoreCopy(id *controlv1.PackID) *memory.Store {
	copied := memory.New()
	storetest.CopyObjects(f.t, f.store, copied)
	key := catalog.DecodePackID(id).Key(f.cluster.ClusterID)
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

func TestHostOfTheEarlierReleaseCannotPublishAMissingPack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, servertest.Options{})
	w := f.importContents("main", contents{"file": "first"})
	request := w.requireUpload(contents{"file": "second"})
	id := request.GetPacks()[0].GetId()
	request.UnconfirmedPacks = append(request.UnconfirmedPacks, id)
	f.movePackToStoreCopy(id)
	f.setInterceptor(func(context.Context, store.Operation, string, func() error) error { return errcode.Unavailable })
	_, err := w.Publish(t.Context(), request)
	require.Error(t, err, "a missing pack is acknowledged")
}

// publishAsEarlierRelease sends one try of request without the headers of the present client.
func (f *fixture) publishAsEarlierRelease(w *writer, request *controlv1.PublishRequest) error {
	config := f.cluster.BuildClientConfig("host0")
	transport := &http.Transport{TLSClientConfig: config.TLS, DisableKeepAlives: true}
	service := controlv1connect.NewControlServiceClient(&http.Client{Transport: transport},
		"https://"+f.cluster.Members[f.cluster.WaitForLeader()].Address)
	request.Mount = w.GetIdentity()
	_, err := service.Publish(f.t.Context(), connect.NewRequest(request))
	return err
}

// Release 0.2.0 lists no pack above 2 MiB as unconfirmed, even if only its own store has returned that pack.
func TestHostOfTheEarlierReleaseCannotPublishAMissingPackThatItCallsConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, servertest.Options{Size: 1})
	w := f.importContents("main", contents{"file": "first"})
	request := w.requireUpload(contents{"file": "second"})
	copied := f.movePackToStoreCopy(request.GetPacks()[0].GetId())
	f.failGets("/packs/")
	require.ErrorContains(t, f.publishAsEarlierRelease(w, request), "did not confirm the upload")
	f.interceptor.Store(nil)
	require.ErrorContains(t, f.publishAsEarlierRelease(w, request), "is not in the store that has the marker")
	key := catalog.DecodePackID(request.GetPacks()[0].GetId()).Key(f.cluster.ClusterID)
	data, err := copied.Get(t.Context(), key, 0, store.ToEnd)
	require.NoError(t, err)
	require.NoError(t, f.store.Put(t.Context(), key, data))
	require.NoError(t, f.publishAsEarlierRelease(w, request))
}
