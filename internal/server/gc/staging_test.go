package gc_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestStagedPackSurvivesEveryDiskAndARemovalInAnOutage(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 3)
	f.saveStaged(0, 1)
	for index := range 3 {
		f.replaceDisk(index)
	}
	id := f.saveStaged(0, 1)
	_, err := f.host.RemoveServer(t.Context(), &controlv1.RemoveServerRequest{Name: "server0"})
	require.NoError(t, err)
	require.True(t, f.hasCopy(2, id))
	f.cluster.Stop(0)
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}

func TestPublicationNeedsCurrentReceiptsOfAMajority(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 3)
	edits := contents{"edited": "data"}
	request := f.stage(edits, 0)
	request.Staging.Receipts = append(request.Staging.Receipts, request.Staging.Receipts[0])
	require.ErrorIs(t, f.job.publish(request, edits), errcode.StaleReceipt)
	request = f.stage(edits, 0, 1)
	f.replaceDisk(1)
	require.ErrorIs(t, f.job.publish(request, edits), errcode.StaleReceipt)
}

func TestNothingBuildsOnAnIncompleteCheckpoint(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	ids := []*controlv1.PackID{f.saveStaged(0), f.saveStaged(0)}
	f.job.save(contents{"other": "its own pack is in the store"})
	requireRejections := func(lastCompleteRef string) {
		_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "job"})
		require.ErrorIs(t, err, errcode.NotStored)
		_, err = f.host.AcquireMount(t.Context(), &controlv1.AcquireRequest{Name: "job", Force: true})
		require.ErrorIs(t, err, errcode.NotStored)
		_, err = f.host.Pin(t.Context(), &controlv1.PinRequest{Ref: "job", Mount: f.host.NewMount().GetIdentity()})
		require.ErrorIs(t, err, errcode.NotStored)
		response, err := f.host.WaitForStored(t.Context(), &controlv1.WaitForStoredRequest{Ref: "job"})
		require.NoError(t, err)
		require.Equal(t, lastCompleteRef, response.GetLastCompleteRef())
	}
	_, err := f.cluster.NewHost(t, "host1").RecordStored(t.Context(), &controlv1.RecordStoredRequest{Packs: ids})
	require.NoError(t, err)
	for index, lastCompleteRef := range []string{"job@0", "job@1"} {
		requireRejections(lastCompleteRef)
		_, err = f.host.RecordStored(t.Context(), &controlv1.RecordStoredRequest{Packs: ids[:index+1]})
		require.NoError(t, err)
	}
	_, err = f.forkStoredHead()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !f.hasCopy(0, ids[1]) }, waitTimeout, pollInterval)
}

func TestFlushWritesNoKeyTwiceAndCollectionDeletesAllKeys(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	importKeys, _ := f.listPacks()
	f.saveStaged(0)
	var writtenKeys sync.Map
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		err := proceed()
		if operation == store.OperationPut {
			_, isRepeated := writtenKeys.Swap(key, true)
			assert.False(t, isRepeated, key)
			if strings.HasSuffix(key, ".1") || strings.HasSuffix(key, ".2") {
				return errcode.ErrWriteInDoubt
			}
		}
		return err
	})
	f.requireStoredHead(f.job.expected)
	f.collect()
	keys, _ := f.listPacks()
	require.Len(t, keys, len(importKeys)+3, "a live pack keeps all of its keys")
	f.deleteWorkspace("reader")
	f.job.releaseAndDelete()
	f.collect()
	keys, _ = f.listPacks()
	require.Equal(t, importKeys, keys)
}

func TestStoreThatFailsMostPutsDoesNotUseUpTheKeyNumbers(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	var probeCount, flushCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		switch {
		case operation != store.OperationPut || !strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)):
			return proceed()
		case !strings.Contains(key, "/0-0-"):
			flushCount.Add(1)
		case probeCount.Add(1)%3 != 0:
			return proceed()
		}
		return errcode.ErrWriteInDoubt
	})
	require.Eventually(t, func() bool { return probeCount.Load() >= 12 }, waitTimeout, pollInterval)
	require.Equal(t, int64(2), flushCount.Load(), "the third number needs three probes in a row")
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}

func TestFlushIntoAStoreWithoutTheMarkerIsNotRecorded(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	id := f.saveStaged(0)
	var isReplaced, hasMissedMarker atomic.Bool
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		switch {
		case operation == store.OperationPut && strings.HasSuffix(key, ".1"):
			isReplaced.Store(true)
			return nil
		case isReplaced.Load() && strings.Contains(key, "/identity/") && operation == store.OperationGet:
			hasMissedMarker.Store(true)
			return errcode.NotFound
		}
		return proceed()
	})
	require.Eventually(t, hasMissedMarker.Load, waitTimeout, pollInterval)
	require.True(t, f.hasCopy(0, id))
	f.endOutage()
	f.requireStoredHead(f.job.expected)
}

func TestCollectionRemovesTheStagedPacksOfADeletedWorkspace(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	id := f.saveStaged(0)
	f.job.releaseAndDelete()
	f.collect()
	require.Zero(t, f.getStatus().GetStaging().GetPackBytes())
	require.Eventually(t, func() bool { return !f.hasCopy(0, id) }, waitTimeout, pollInterval)
}

func TestBackupWithAStagedPackRestoresWhole(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	var hasBackupStarted, isFlushed atomic.Bool
	// A backup lists the manifests between its first wait for staged packs and its copy of the catalog.
	isListing, isStaged := make(chan struct{}), make(chan struct{})
	reportListing := sync.OnceFunc(func() { close(isListing) })
	rejectPacks := *f.interceptor.Load()
	f.setInterceptor(func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
		switch {
		case operation == store.OperationList && strings.Contains(key, "/backups/manifests/"):
			reportListing()
			select {
			case <-isStaged:
			case <-ctx.Done():
			}
			hasBackupStarted.Store(true)
		case operation != store.OperationPut:
		case strings.Contains(key, "/backups/manifests/"):
			assert.True(t, isFlushed.Load(), "the manifest precedes the flush")
		case !hasBackupStarted.Load():
			return rejectPacks(ctx, operation, key, proceed)
		case strings.HasSuffix(key, ".1"):
			isFlushed.Store(true)
		}
		return proceed()
	})
	result := make(chan error, 1)
	go func() {
		_, err := f.host.Backup(t.Context(), &controlv1.BackupRequest{})
		result <- err
	}()
	<-isListing
	f.saveStaged(0)
	close(isStaged)
	require.NoError(t, <-result)
	names, err := backup.Repository{Store: f.store, ClusterID: f.cluster.ClusterID}.ListNames(t.Context())
	require.NoError(t, err)
	f.cluster.Stop(0)
	f.cluster.Directories[0] = t.TempDir()
	require.NoError(t, server.Restore(t.Context(), f.cluster.BuildConfig(0), names[0], f.cluster.Members))
	f.cluster.Restart(0)
	f.requireStoredHead(f.job.expected)
	require.Len(t, f.flushBases, 1)
	require.Empty(t, f.getStatus().GetStaging().GetRolledBackRefs())
}

func TestRecoveryRollsBackAHeadWhosePackIsLost(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.requireStoredHead(f.loseStagedHead())
	require.Len(t, f.getStatus().GetStaging().GetRolledBackRefs(), 1)
	resolved, err := f.host.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
	require.NoError(t, err)
	require.Contains(t, resolved.GetCheckpoint().GetMessage(), "rolled back to job@1")
	require.Greater(t, resolved.GetCheckpoint().GetEpoch(), f.job.getHead().GetEpoch())
}
