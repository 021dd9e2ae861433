package gc_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// movableStore sends the PUTs and GETs of one server to replacement, once that is set.
type movableStore struct {
	store.Store
	replacement atomic.Pointer[memory.Store]
}

func (s *movableStore) getTarget() store.Store {
	if replacement := s.replacement.Load(); replacement != nil {
		return replacement
	}
	return s.Store
}

func (s *movableStore) Put(ctx context.Context, key string, data []byte) error {
	return s.getTarget().Put(ctx, key, data)
}

func (s *movableStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return s.getTarget().Get(ctx, key, offset, length)
}

func TestStagedPackReachesTheStoreThatTheLeaderDoesNot(t *testing.T) {
	t.Parallel()
	for name, leaderErr := range map[string]error{"copy": nil, "partition": errcode.Unavailable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var stores [3]movableStore
			f := newStagingFixture(t, len(stores), func(index int, config *server.Config) {
				stores[index].Store = config.Store
				config.Store = &stores[index]
			})
			copied := memory.New()
			storetest.CopyObjects(t, f.store, copied)
			copied.SetError(leaderErr)
			stores[f.cluster.WaitForLeader()].replacement.Store(copied)
			f.saveStaged(0, 1)
			f.endOutage()
			f.requireStoredHead(f.job.expected)
		})
	}
}

func TestServerWithoutAStagingFileIsRepairingUntilThePacksAreStored(t *testing.T) {
	t.Parallel()
	isStagingOff := false
	health := &server.Health{}
	f := newStagingFixture(t, 3, func(_ int, config *server.Config) {
		if isStagingOff {
			config.StagingBytes = 0
			config.Health = health
		}
	})
	f.saveStaged(0, 1)
	isStagingOff = true
	index := (f.cluster.WaitForLeader() + 1) % 3
	name := f.cluster.Members[index].Name
	f.cluster.Stop(index)
	f.cluster.Directories[index] = t.TempDir()
	f.cluster.Restart(index)
	client := f.newClient(index)
	require.Eventually(t, func() bool {
		state, _ := client.GetState(t.Context(), name)
		return state.GetIncarnation() != 0 && state.GetMissingCount() == 1
	}, waitTimeout, pollInterval)
	isHealthy := func() bool {
		recorder := httptest.NewRecorder()
		health.ServeHTTP(recorder, nil)
		return recorder.Code == http.StatusOK
	}
	isRepairing := func() bool {
		return slices.ContainsFunc(f.getStatus().GetServers(), func(status *controlv1.ServerStatus) bool {
			return status.GetName() == name && status.GetState() == "repairing"
		})
	}
	require.Eventually(t, isRepairing, waitTimeout, pollInterval)
	require.False(t, isHealthy())
	f.endOutage()
	require.Eventually(t, isHealthy, waitTimeout, pollInterval)
}

func TestLearnerThatNeverStartedDoesNotCountTowardAMajority(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 3)
	index := f.cluster.AddMember()
	learner := f.cluster.Members[index]
	go func() { // The call may wait for the learner.
		_, _ = f.host.AddServer(t.Context(), &controlv1.AddServerRequest{Name: learner.Name, Address: learner.Address})
	}()
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return len(status.GetServers()) == 4
	})
	f.saveStaged(0, 1)
}

func TestLeaderThatCannotConfirmResignsWithStagingOff(t *testing.T) {
	t.Parallel()
	var stores [3]movableStore
	f := newFixture(t, servertest.Options{Size: len(stores), Configure: func(index int, config *server.Config) {
		stores[index].Store = config.Store
		config.Store = &stores[index]
	}})
	id := contract.EncodePackID(f.getRootPack(f.importContents("main", contents{"file": "data"})))
	failed := memory.New()
	failed.SetError(errcode.Unavailable)
	stores[f.cluster.WaitForLeader()].replacement.Store(failed)
	require.Eventually(t, func() bool {
		response, _ := f.host.ConfirmPack(t.Context(), &controlv1.ConfirmPackRequest{Id: id, IsReadBack: true})
		return response.GetState() == controlv1.PackState_PACK_STATE_STORED
	}, waitTimeout, pollInterval)
}
