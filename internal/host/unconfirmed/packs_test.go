package unconfirmed_test

import (
	"context"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storeid"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const clusterID = "cluster"

// fleet is a leader on the store right. The store copied has the marker too.
type fleet struct {
	t             *testing.T
	right, copied *memory.Store
	storeID       string
	confirmer     *storeid.Confirmer
	isLeaderDown  atomic.Bool
	isOutage      atomic.Bool
	orphans       sync.Map
}

func startFleet(t *testing.T) *fleet {
	f := &fleet{t: t, right: memory.New(), copied: memory.New()}
	var err error
	f.storeID, err = storeid.CreateMarker(t.Context(), f.right, clusterID)
	require.NoError(t, err)
	storetest.CopyObjects(t, f.right, f.copied)
	f.confirmer = storeid.NewConfirmer(f.startVerifier(f.right), f,
		func(context.Context, string) error { return nil })
	return f
}

func (f *fleet) GetPackRecord(ctx context.Context, id pack.ID) (storeid.PackRecord, error) {
	isOrphan, err := f.IsGarbage(ctx, id)
	return storeid.PackRecord{IsOrphan: isOrphan}, err
}

func (f *fleet) IsGarbage(_ context.Context, id pack.ID) (bool, error) {
	_, isOrphan := f.orphans.Load(id)
	return isOrphan, nil
}

func (f *fleet) startVerifier(objects store.Store) *storeid.Verifier {
	verifier := storeid.NewVerifier(objects, clusterID, nil)
	go verifier.Run(f.t.Context(), storeid.RunConfig{})
	verifier.SetStoreID(f.storeID)
	return verifier
}

func (f *fleet) ConfirmPack(
	ctx context.Context, request *controlv1.ConfirmPackRequest,
) (*controlv1.ConfirmPackResponse, error) {
	if f.isOutage.Load() {
		return nil, errcode.Unavailable.Errorf("confirm the pack: %w", control.ErrOutage)
	}
	if f.isLeaderDown.Load() {
		return nil, errcode.Unavailable.Errorf("the leader is down")
	}
	if request.GetIsReadBack() {
		state, err := f.confirmer.ConfirmReadBack(ctx, contract.DecodePackID(request.GetId()))
		return &controlv1.ConfirmPackResponse{State: state}, err
	}
	state, err := f.confirmer.ConfirmPack(ctx, contract.DecodePackID(request.GetId()), request.GetData())
	return &controlv1.ConfirmPackResponse{State: state}, err
}

type host struct {
	*unconfirmed.Packs
	verifier *storeid.Verifier
	limiter  *limit.Limiter
}

func (f *fleet) startHost(objects store.Store, directory string) host {
	verifier := f.startVerifier(objects)
	limiter := limit.New(limit.Config{HostCount: 1000})
	packs, err := unconfirmed.Open(unconfirmed.Config{
		Directory: directory, ClusterID: clusterID, Leader: f, Store: verifier, Limiter: limiter,
	})
	require.NoError(f.t, err)
	ctx := f.t.Context()
	go packs.Run(ctx)
	go func() {
		for {
			select {
			case <-time.After(time.Second):
				packs.SetStrict(f.confirmer.IsStrict())
			case <-ctx.Done():
				return
			}
		}
	}()
	return host{Packs: packs, verifier: verifier, limiter: limiter}
}

func (h host) uploadPack(ctx context.Context, id pack.ID) error {
	return h.uploadWithin(ctx, id, time.Hour)
}

func (h host) uploadWithin(ctx context.Context, id pack.ID, timeout time.Duration) error {
	c := call.New(caller.Identity{})
	c.IdleTimeout = timeout
	return h.Upload(ctx, c, id, func() error {
		return h.verifier.Put(ctx, id.Key(clusterID), []byte(id.String()))
	})
}

func newPackID() pack.ID { return pack.NewID(1, 1, 1) }

func TestEveryUploadToACopyOfTheStoreFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		healthy := f.startHost(f.right, t.TempDir())
		for range 1000 {
			require.NoError(t, healthy.uploadPack(t.Context(), newPackID()))
		}
		moved := f.startHost(f.copied, t.TempDir())
		require.ErrorIs(t, moved.uploadPack(t.Context(), newPackID()), storeid.ErrWrongStore)

		f.isLeaderDown.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Equal(t, errcode.Unavailable, errcode.Classify(healthy.uploadPack(ctx, newPackID())))
		time.AfterFunc(time.Minute, func() { f.isLeaderDown.Store(false) })
		moved = f.startHost(f.copied, t.TempDir())
		require.ErrorIs(t, moved.uploadPack(t.Context(), newPackID()), storeid.ErrWrongStore)
	})
}

func TestUploadThatIsCollectedBeforeItsReadBackMayBeRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		h := f.startHost(f.right, t.TempDir())
		f.right.SetInterceptor(func(
			_ context.Context, operation store.Operation, _ string, proceed func() error,
		) error {
			if operation == store.OperationPut {
				return nil
			}
			return proceed()
		})
		id := newPackID()
		f.orphans.Store(id, nil)
		require.NoError(t, h.uploadPack(t.Context(), id))
		f.isLeaderDown.Store(true)
		require.Equal(t, errcode.Unavailable, errcode.Classify(h.uploadPack(t.Context(), id)))
		require.False(t, f.confirmer.IsStrict())
	})
}

func TestCopiesOfTheEarlierReleaseRepairTheirPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		directory := t.TempDir()
		writeCopy := func(suffix string, lostBytes int) pack.ID {
			id := newPackID()
			content := unconfirmed.EncodeCopy([]byte(id.String()))
			path := filepath.Join(directory, url.PathEscape(id.Key(clusterID))+suffix)
			require.NoError(t, os.WriteFile(path, content[:len(content)-lostBytes], 0o600))
			return id
		}
		countFiles := func() int {
			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			return len(entries)
		}
		expectedIDs := []pack.ID{writeCopy("", 0), writeCopy("", 0), writeCopy("", 0)}
		require.NoError(t, f.right.Put(t.Context(), expectedIDs[0].Key(clusterID), []byte(expectedIDs[0].String())))
		f.orphans.Store(writeCopy("", 0), nil)
		writeCopy("", 1)
		writeCopy(".pending", 0)
		f.isLeaderDown.Store(true)
		f.startHost(f.right, directory)
		time.Sleep(time.Hour)
		require.Equal(t, 5, countFiles())

		f.isLeaderDown.Store(false)
		time.Sleep(10 * time.Second)
		require.Zero(t, countFiles())
		require.Len(t, f.right.GetKeys(), 1+len(expectedIDs))
		for _, id := range expectedIDs {
			data, err := f.right.Get(t.Context(), id.Key(clusterID), 0, store.ToEnd)
			require.NoError(t, err)
			require.Equal(t, id.String(), string(data))
		}
	})
}

// delayGets delays each of the leader's reads by the result of getDelay, unless its context ends first.
func (f *fleet) delayGets(getDelay func(key string) time.Duration) {
	leaderStore := store.WithInterceptor(f.right, func(
		ctx context.Context, _ store.Operation, key string, proceed func() error,
	) error {
		if !tick.Sleep(ctx, getDelay(key)) {
			return errcode.Unavailable
		}
		return proceed()
	})
	f.confirmer = storeid.NewConfirmer(f.startVerifier(leaderStore), f,
		func(context.Context, string) error { return nil })
}

func TestHungConfirmationEndsAtTheTimeoutWhileOthersSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		f := startFleet(t)
		hungID := newPackID()
		f.delayGets(func(key string) time.Duration {
			if key == hungID.Key(clusterID) {
				return time.Hour
			}
			return time.Millisecond
		})
		h := f.startHost(f.right, t.TempDir())
		h.limiter.SetHostCount(1)
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				assert.NoError(t, h.uploadWithin(t.Context(), newPackID(), timeout))
			}
		})
		startedAt := time.Now()
		require.ErrorIs(t, h.uploadWithin(t.Context(), hungID, timeout), unconfirmed.ErrNoConfirmation)
		require.Equal(t, timeout, time.Since(startedAt))
	})
}

func TestControlOutageEndsAnUploadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		h := f.startHost(f.right, t.TempDir())
		f.isOutage.Store(true)
		startedAt := time.Now()
		err := h.uploadWithin(t.Context(), newPackID(), time.Minute)
		require.Equal(t, errcode.Unavailable, errcode.Classify(err))
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func TestConfirmationsWaitForTheLimitWhileTheyAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * time.Second
		f := startFleet(t)
		var serialStore sync.Mutex
		var idleAt time.Time
		f.delayGets(func(string) time.Duration {
			serialStore.Lock()
			defer serialStore.Unlock()
			idleAt = time.Now().Add(max(time.Until(idleAt), 0) + 500*time.Millisecond)
			return time.Until(idleAt)
		})
		h := f.startHost(f.right, t.TempDir())
		var uploads sync.WaitGroup
		for range 100 { // Sent at once, the last confirmation would take 50 s.
			uploads.Go(func() { assert.NoError(t, h.uploadWithin(t.Context(), newPackID(), timeout)) })
		}
		uploads.Wait()
	})
}
