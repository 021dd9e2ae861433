package mount

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// packReadInterceptor is a store whose reads of packs first call beforeRead, once that is set.
type packReadInterceptor struct {
	store.Store
	beforeRead atomic.Pointer[func(ctx context.Context) error]
}

func (s *packReadInterceptor) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if beforeRead := s.beforeRead.Load(); beforeRead != nil && strings.Contains(key, "/packs/") {
		if err := (*beforeRead)(ctx); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, key, offset, length)
}

// unmountWithPacks saves packCount packs in a mount, and unmounts it with beforeRead in the servers' store.
func unmountWithPacks(t *testing.T, packCount int, beforeRead func(ctx context.Context) error) error {
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	f.forkWithWork("job")
	for index := range packCount {
		path := filepath.Join(f.getPath("job"), fmt.Sprint("file", index))
		require.NoError(t, os.WriteFile(path, storetest.GenerateData(uint64(index), 100_000), 0o644))
		require.NoError(t, f.saveMount("job"))
	}
	objects.beforeRead.Store(&beforeRead)
	c := f.newCall(rand.Text())
	_, err := f.Unmount(t.Context(), c, &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: "job"})
	return err
}

func TestUnmountChecksAllPacksInASlowStore(t *testing.T) {
	t.Parallel()
	// The replies come one at a time, and together take longer than LossCheckTimeout. The last is a miss.
	const packCount, latency = 12, verify.LossCheckTimeout / 10
	var readCount atomic.Int64
	slot := make(chan struct{}, 1)
	err := unmountWithPacks(t, packCount, func(ctx context.Context) error {
		slot <- struct{}{}
		defer func() { <-slot }()
		call.Sleep(ctx, latency)
		if readCount.Add(1) >= packCount {
			return errcode.NotFound.Errorf("injected loss of a pack")
		}
		return ctx.Err()
	})
	require.ErrorIs(t, err, errcode.UnsavedChanges, "after %d reads", readCount.Load())
}

func TestUnmountSucceedsWhileTheStoreHangs(t *testing.T) {
	t.Parallel()
	require.NoError(t, unmountWithPacks(t, verify.LossCheckConcurrency+1, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}))
}

func TestUnmountAndRestoreReadOnlyThePacksThatTheyNeed(t *testing.T) {
	t.Parallel()
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	var readCount atomic.Int64
	countRead := func(context.Context) error {
		readCount.Add(1)
		return nil
	}
	objects.beforeRead.Store(&countRead)
	writeFile := func(workspace string, index int) {
		path := filepath.Join(f.getPath(workspace), fmt.Sprint("file", index))
		require.NoError(t, os.WriteFile(path, storetest.GenerateData(uint64(index), 100_000), 0o644))
	}

	f.forkWithWork("short")
	writeFile("short", 0)
	c := f.newCall(rand.Text())
	request := &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: "short", Checkpoint: true}
	_, err := f.Unmount(t.Context(), c, request)
	require.NoError(t, err)
	require.Zero(t, readCount.Load(), "the unmount read its own upload again")

	f.forkWithWork("long")
	for index := range 4 {
		writeFile("long", index)
		require.NoError(t, f.saveMount("long"))
	}
	require.Zero(t, readCount.Load(), "a checkpoint read the store")
	c = f.newCall(rand.Text())
	_, err = f.Restore(t.Context(), c, &tinev1.RestoreRequest{RequestId: c.RequestID, Mount: "long", Ref: "long@3"})
	require.NoError(t, err)
	require.EqualValues(t, 1, readCount.Load(), "the restore removes the file of one pack")
}

// startOutageAfterSave saves a file in the mount "job", and then fails each read of a pack until failWith
// sets another result.
func startOutageAfterSave(t *testing.T) (f *fixture, failWith func(error)) {
	objects := &packReadInterceptor{Store: memory.New()}
	f = startFixtureWithServers(t, servertest.Options{Store: objects})
	f.forkWithWork("job")
	require.NoError(t, f.saveMount("job"))
	failWith = func(err error) {
		beforeRead := func(context.Context) error { return err }
		objects.beforeRead.Store(&beforeRead)
	}
	failWith(errcode.Unavailable.Errorf("injected outage"))
	return f, failWith
}

func unmountInAnOutage(t *testing.T) (f *fixture, m *Mount, failWith func(error)) {
	f, failWith = startOutageAfterSave(t)
	m = f.mounts.list()[0]
	c := f.newCall(rand.Text())
	_, err := f.Unmount(t.Context(), c, &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: "job"})
	require.NoError(t, err)
	return f, m, failWith
}

func TestLayerOfAnUnmountInAnOutageIsDeletedAfterIt(t *testing.T) {
	t.Parallel()
	f, m, failWith := unmountInAnOutage(t)
	require.Equal(t, lifecycle.Unmounted, m.getLifecycle().Phase)
	require.Equal(t, 1, f.CountRemaining(), "a drain would let the host go")
	failWith(nil)
	f.waitUntil("the layer is deleted", func() bool { return m.getLifecycle().Phase == lifecycle.Removed })
	require.Zero(t, f.CountRemaining())
}

func TestLayerOfAnUnmountInAnOutageIsKeptAfterALoss(t *testing.T) {
	t.Parallel()
	f, m, failWith := unmountInAnOutage(t)
	failWith(errcode.NotFound.Errorf("injected loss of a pack"))
	f.waitUntil("the check ends", func() bool { return m.getLifecycle().Phase != lifecycle.Unmounted })
	require.Equal(t, lifecycle.Kept, m.getLifecycle().Phase)
	c := f.newCall(rand.Text())
	_, err := f.Unmount(t.Context(), c, &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: "job"})
	require.ErrorContains(t, err, "`tine rescue`")
	require.ErrorContains(t, err, "the store has lost data of checkpoint job@1")
	c = f.newCall(rand.Text())
	request := &tinev1.RescueRequest{RequestId: c.RequestID, Mount: "job", Name: "rescued"}
	rescued, err := f.Rescue(t.Context(), c, request)
	require.NoError(t, err)
	require.NotZero(t, rescued.UploadedBytes)
	require.Equal(t, f.readHead("job"), f.readHead("rescued"))
}

func TestRestoreInAnOutageKeepsTheLastCopyOfALostPack(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-overwrites-lost-pack", "the restore removed a file that it could not check") {
		return
	}
	f, _ := startOutageAfterSave(t)
	c := f.newCall(rand.Text())
	_, err := f.Restore(t.Context(), c, &tinev1.RestoreRequest{RequestId: c.RequestID, Mount: "job", Ref: "job@0"})
	require.Error(t, err, "the restore removed a file that it could not check")
}

func TestUnreadableDataCountsAsLostOnlyInAStoreThatServes(t *testing.T) {
	t.Parallel()
	var state storeState
	now := time.Now()
	require.False(t, state.recordIncompleteCheck(now, true))
	now = now.Add(time.Hour)
	require.False(t, state.recordIncompleteCheck(now, false))
	start := now
	for checkCount := 1; !state.recordIncompleteCheck(now, true); checkCount++ {
		require.Less(t, checkCount, 12)
		now = state.nextCheckAt.Add(lastCleanupInterval)
	}
	require.GreaterOrEqual(t, now.Sub(start), maxUnreadableDuration)
}

func TestStoreOfAnIdleHostServesIfItsProbeSucceeds(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	progressCount := f.LossChecker.GetStoreProgress()
	require.False(t, f.isStoreServing(t.Context(), progressCount))
	f.ProbeStore = func(context.Context) error { return nil }
	require.True(t, f.isStoreServing(t.Context(), progressCount))
}

func TestForksOfOneBaseReadItsPackOnce(t *testing.T) {
	t.Parallel()
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	var readCount atomic.Int64
	countRead := func(context.Context) error {
		readCount.Add(1)
		return nil
	}
	objects.beforeRead.Store(&countRead)
	for _, name := range []string{"first", "second", "third"} {
		f.forkWithWork(name)
		f.writeWork(f.getPath(name), "base")
		c := f.newCall(rand.Text())
		request := &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: name, Checkpoint: true}
		_, err := f.Unmount(t.Context(), c, request)
		require.NoError(t, err)
		require.EqualValues(t, 1, readCount.Load(), name)
	}
}
