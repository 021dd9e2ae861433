package mount

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// packReadInterceptor is a store whose reads of packs first call beforeRead, once that is set. The probes of a pack's
// numbered keys do not.
type packReadInterceptor struct {
	store.Store
	beforeRead atomic.Pointer[func(ctx context.Context) error]
}

func (s *packReadInterceptor) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	isPack := strings.Contains(key, "/packs/") && filepath.Ext(key) == ""
	if beforeRead := s.beforeRead.Load(); beforeRead != nil && isPack {
		if err := (*beforeRead)(ctx); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, key, offset, length)
}

// forkWithPacks saves packCount packs in the mount "job", and then sets beforeRead in the store.
func forkWithPacks(t *testing.T, packCount int, beforeRead func(ctx context.Context) error) *fixture {
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	f.forkWithWork("job")
	for index := range packCount {
		path := filepath.Join(f.getPath("job"), fmt.Sprint("file", index))
		require.NoError(t, os.WriteFile(path, storetest.GenerateData(uint64(index), 100_000), 0o644))
		require.NoError(t, f.saveMount("job"))
	}
	objects.beforeRead.Store(&beforeRead)
	return f
}

func (f *fixture) waitForVerification(m *Mount) lifecycle.Phase {
	f.waitUntil("the check ends", func() bool { return m.getLifecycle().Phase != lifecycle.Unmounted })
	return m.getLifecycle().Phase
}

func TestUnmountOnADrainingHostChecksAllPacksInASlowStore(t *testing.T) {
	t.Parallel()
	// The replies come one at a time, and together take longer than LossCheckTimeout. The last is a miss.
	const packCount, latency = 12, verify.LossCheckTimeout / 10
	var readCount atomic.Int64
	slot := make(chan struct{}, 1)
	f := forkWithPacks(t, packCount, func(ctx context.Context) error {
		slot <- struct{}{}
		defer func() { <-slot }()
		if tick.Sleep(ctx, latency) && readCount.Add(1) >= packCount {
			return errcode.NotFound.Errorf("injected loss of a pack")
		}
		return ctx.Err()
	})
	f.IsDraining = func() bool { return true }
	err := runUnmount(false)(f, f.newCall(rand.Text()), "job")
	require.ErrorIs(t, err, errcode.UnsavedChanges, "after %d reads", readCount.Load())
}

func TestUnmountDoesNotWaitForTheStoreButADrainDoes(t *testing.T) {
	t.Parallel()
	f := forkWithPacks(t, verify.LossCheckConcurrency+1, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
	require.NoError(t, runUnmount(false)(f, f.newCall(rand.Text()), "job"))
	require.NoError(t, f.UnmountIdle(t.Context(), f.newCall(rand.Text())))
	require.Equal(t, 1, f.CountRemaining())
}

func TestUnmountReadsItsLayerOnceAndAfterTheCall(t *testing.T) {
	t.Parallel()
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	f.forkWithWork("job")
	require.NoError(t, f.saveMount("job"))
	var readCount atomic.Int64
	countRead := func(context.Context) error {
		readCount.Add(1)
		return nil
	}
	objects.beforeRead.Store(&countRead)
	mayVerify := make(chan struct{})
	allowVerification := sync.OnceFunc(func() { close(mayVerify) })
	defer allowVerification()
	f.faults.start("")
	f.faults.setHook("IsOverlayAlive#1", func() { <-mayVerify })

	require.NoError(t, runUnmount(true)(f, f.newCall(rand.Text()), "job"))
	require.Zero(t, f.faults.independentCaptureCount.Load())
	require.Zero(t, readCount.Load())
	allowVerification()
	f.waitForCleanup()
	require.EqualValues(t, 1, f.faults.independentCaptureCount.Load())
	require.EqualValues(t, 1, readCount.Load())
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
	f.waitForCleanup()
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
	require.NoError(t, f.UnmountIdle(t.Context(), f.newCall(rand.Text())))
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
	require.Equal(t, lifecycle.Kept, f.waitForVerification(m))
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
	f, _ := startOutageAfterSave(t)
	c := f.newCall(rand.Text())
	_, err := f.Restore(t.Context(), c, &tinev1.RestoreRequest{RequestId: c.RequestID, Mount: "job", Ref: "job@0"})
	require.NoError(t, err)
	findFile := func(ref string) tree.Ref {
		saved, err := f.Catalog.Resolve(t.Context(), c, ref)
		require.NoError(t, err)
		root, err := checkpoint.DecodeRoot(saved)
		require.NoError(t, err)
		entry, err := f.Reader.Lookup(t.Context(), root.Ref, "work")
		require.NoError(t, err)
		return entry.Ref
	}
	unchecked := findFile("job@1")
	stored := findFile("job@2")
	require.Equal(t, unchecked.Digest, stored.Digest, "the restore removed a file that it could not check")
	require.NotEqual(t, unchecked.Locator.Pack, stored.Locator.Pack)
}

func TestEachUnmountReadsTheBasePackOnce(t *testing.T) {
	t.Parallel()
	objects := &packReadInterceptor{Store: memory.New()}
	f := startFixtureWithServers(t, servertest.Options{Store: objects})
	var readCount atomic.Int64
	countRead := func(context.Context) error {
		readCount.Add(1)
		return nil
	}
	objects.beforeRead.Store(&countRead)
	for index, name := range []string{"first", "second", "third"} {
		f.forkWithWork(name)
		f.writeWork(f.getPath(name), "base")
		c := f.newCall(rand.Text())
		request := &tinev1.UnmountRequest{RequestId: c.RequestID, Mount: name, Checkpoint: true}
		_, err := f.Unmount(t.Context(), c, request)
		require.NoError(t, err)
		f.waitForCleanup()
		require.EqualValues(t, index+1, readCount.Load(), name)
	}
}

func TestRepeatedRestoreInAnOutageSavesOnce(t *testing.T) {
	t.Parallel()
	t.Run("interrupted", func(t *testing.T) { testRepeatedRestoreSavesOnce(t, false) })
	t.Run("rejected", func(t *testing.T) { testRepeatedRestoreSavesOnce(t, true) })
}

func testRepeatedRestoreSavesOnce(t *testing.T, isFirstTryRejected bool) {
	t.Parallel()
	f, _ := startOutageAfterSave(t)
	request := &tinev1.RestoreRequest{RequestId: rand.Text(), Mount: "job", Ref: "job@0"}
	first := f.newCall(request.GetRequestId())
	require.NoError(t, first.Request.RecordIntent())
	f.faults.start("SaveMount#2") // That is the restore's intent, which follows its first checkpoint.
	_, err := f.Restore(t.Context(), first, request)
	require.ErrorIs(t, err, errInjected)
	f.faults.stop()
	if isFirstTryRejected {
		first.Request.Forget()
	}

	repeated := f.newCall(request.GetRequestId())
	_, err = f.Restore(t.Context(), repeated, request)
	require.ErrorIs(t, err, errcode.Unavailable)
	head, err := f.Catalog.Resolve(t.Context(), repeated, "job")
	require.NoError(t, err)
	require.EqualValues(t, 2, head.GetSequence())
}
