package gc_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func newMemoryFixture(t *testing.T, options servertest.Options) (*fixture, *memory.Store) {
	t.Parallel()
	objects := memory.New()
	options.Store = objects
	return newFixture(t, options), objects
}

// makeMixedGarbage leaves a trimmed fork of a deleted parent, a deleted chain, and an orphan.
func (f *fixture) makeMixedGarbage() (survivor *writer) {
	parent := f.importContents("parent", generateContents(1, 20, 500))
	parent.save(generateContents(2, 20, 500))
	survivor = parent.fork("survivor")
	child := parent.fork("child")
	child.save(generateContents(3, 5, 500))
	grandchild := child.fork("grandchild")
	grandchild.save(generateContents(4, 5, 500))
	f.setKeepLast("survivor", 1)
	survivor.requireUpload(contents{"never": "published"})
	for seed := range uint64(70) {
		survivor.save(generateContents(10+seed, 3, 500))
	}
	for _, w := range []*writer{parent, child, grandchild, survivor} {
		w.release()
		if w != survivor {
			f.deleteWorkspace(w.Workspace.GetName())
		}
	}
	return survivor
}

func TestNothingExpiresByDefault(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	w := f.importContents("main", generateContents(1, 20, 500))
	first := w.getHead()
	firstContents := generateContents(1, 20, 500)
	w.save(generateContents(2, 20, 500))
	w.release()
	require.True(t, proto.Equal(&controlv1.CollectResponse{}, f.collect()))
	f.requireContents(first, firstContents)
}

func TestDeletedWorkspaceIsFreedWithoutReading(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	job := trunk.fork("job")
	job.save(generateContents(2, 5, 500))
	job.releaseAndDelete()
	var packReadCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)) {
			packReadCount.Add(1)
		}
		return proceed()
	})
	response := f.collect()
	require.Equal(t, [3]uint64{1, 2, 0}, [3]uint64{
		response.GetDeletedPackCount(), response.GetDeletedCheckpointCount(), response.GetTracedWorkspaceCount(),
	})
	require.Zero(t, packReadCount.Load())
}

func TestForksOfATrimmedTrunkAreNotTraced(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	var job *writer
	for index := range 30 {
		job = trunk.fork(fmt.Sprintf("job%d", index))
	}
	f.setKeepLast("main", 1)
	trunk.save(generateContents(2, 20, 500))
	trunk.save(generateContents(3, 20, 500))
	response := f.collect()
	require.Equal(t, [2]uint64{1, 1}, [2]uint64{
		response.GetTracedWorkspaceCount(), response.GetDeletedCheckpointCount(),
	})
	job.requireIntact()
}

func TestDryRunPredictsTheCollection(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	survivor := f.makeMixedGarbage()
	keys := objects.GetKeys()
	status := f.getStatus()
	predicted, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	require.Equal(t, keys, objects.GetKeys())
	require.Equal(t, status.GetCheckpointCount(), f.getStatus().GetCheckpointCount())

	_, bytesBefore := f.listPacks()
	actual := f.collect()
	_, bytesAfter := f.listPacks()
	require.Equal(t, predicted.String(), actual.String())
	require.EqualValues(t, len(keys)-len(objects.GetKeys()), actual.GetDeletedPackCount())
	require.EqualValues(t, bytesBefore-bytesAfter, actual.GetDeletedBytes())
	require.EqualValues(t, 1, actual.GetOrphanPackCount())
	survivor.requireIntact()
}

func TestCollectionResumesAfterEachFailedStoreRequest(t *testing.T) {
	t.Parallel()
	for failedIndex := int64(1); ; failedIndex++ {
		f := newFixture(t, servertest.Options{Store: memory.New()})
		survivor := f.makeMixedGarbage()
		var requestCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		f.setInterceptor(func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
			if err := proceed(); err != nil || requestCount.Add(1) < failedIndex {
				return err
			}
			cancel()
			return errcode.Unavailable.Errorf("the reply was lost")
		})
		_, err := f.host.Collect(ctx, &controlv1.CollectRequest{})
		cancel()
		f.cluster.Restart(0)
		f.interceptor.Store(nil)
		f.collect()
		survivor.requireIntact()
		keys, _ := f.listPacks()
		require.EqualValues(t, len(keys), f.getStatus().GetPackCount())
		f.deleteWorkspace("survivor")
		f.requireEmpty()
		f.cluster.Stop(0)
		if err == nil {
			require.Greater(t, failedIndex, int64(5))
			return
		}
	}
}

func getMetricValue(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			metric := family.GetMetric()[0]
			return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	require.Failf(t, "missing metric", "name %s", name)
	return 0
}

func TestUnreadableTreeProtectsWhatItMightReach(t *testing.T) {
	registry := prometheus.NewRegistry()
	f, objects := newMemoryFixture(t, servertest.Options{
		Configure: func(_ int, config *server.Config) { config.Registerer = registry },
	})
	parent := f.importContents("parent", generateContents(1, 20, 500))
	corrupt := parent.fork("corrupt")
	f.setKeepLast("corrupt", 1)
	trimmed := corrupt.save(generateContents(2, 5, 500))
	corrupt.save(generateContents(3, 5, 500))
	corrupt.release()
	parent.releaseAndDelete()
	unrelated := f.importContents("unrelated", contents{"file": "data"})
	unrelatedPack := unrelated.save(contents{"other": "data"}).GetPacks()[0].GetId()
	unrelated.releaseAndDelete()

	root, err := tree.DecodeRoot(corrupt.getHead().GetRoot())
	require.NoError(t, err)
	locator := root.Ref.Locator
	objects.FlipByte(locator.Pack.Key(f.cluster.ClusterID), int64(locator.End()-1))
	require.EqualValues(t, 1, f.collect().GetDamagedWorkspaceCount())
	require.EqualValues(t, 1, getMetricValue(t, registry, "tine_gc_damaged_workspaces"))
	require.True(t, f.hasPack(trimmed.GetPacks()[0].GetId()))
	require.False(t, f.hasPack(unrelatedPack))

	objects.FlipByte(locator.Pack.Key(f.cluster.ClusterID), int64(locator.End()-1))
	corrupt.requireIntact()
	require.Zero(t, f.collect().GetDamagedWorkspaceCount())
	require.Zero(t, getMetricValue(t, registry, "tine_gc_damaged_workspaces"))
	require.False(t, f.hasPack(trimmed.GetPacks()[0].GetId()))
	corrupt.requireIntact()
}

func TestOrphanScanLeavesOpenAttemptsAndUnknownKeys(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	w := f.importContents("main", contents{"file": "data"})
	id := w.Workspace.GetId()
	epoch := w.Workspace.GetEpoch()
	closedKey := pack.NewID(id, epoch, 1).Key(f.cluster.ClusterID)
	openKey := pack.NewID(id, epoch, 2).Key(f.cluster.ClusterID)
	for _, key := range []string{
		openKey, pack.NewID(id, epoch+1, 1).Key(f.cluster.ClusterID),
		pack.NewID(id+1000, 1, 1).Key(f.cluster.ClusterID), pack.GetKeyPrefix(f.cluster.ClusterID) + "notes",
	} {
		require.NoError(t, objects.Put(t.Context(), key, []byte("data")))
	}
	keptKeys := objects.GetKeys()
	require.NoError(t, objects.Put(t.Context(), closedKey, []byte("data")))
	objects.StartUpload(closedKey)
	objects.StartUpload(openKey)
	require.EqualValues(t, 1, f.collect().GetOrphanPackCount())
	require.Equal(t, keptKeys, objects.GetKeys())
	var uploadKeys []string
	for upload, err := range objects.ListUploads(t.Context(), "") {
		require.NoError(t, err)
		uploadKeys = append(uploadKeys, upload.Key)
	}
	require.Equal(t, []string{openKey}, uploadKeys)
}

func TestOrphanScanContinuesAcrossCyclesAndRestarts(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	w := f.importContents("main", contents{"file": "data"})
	putPack := func(attempt uint64) {
		id := pack.NewID(w.Workspace.GetId(), w.Workspace.GetEpoch(), attempt)
		require.NoError(t, objects.Put(t.Context(), id.Key(f.cluster.ClusterID), []byte("data")))
	}
	w.Attempt = 8
	request := w.requireUpload(contents{"other": "data"})
	for range 12_000 {
		id := pack.NewID(request.GetWorkspaceId(), request.GetEpoch(), request.GetAttempt())
		request.Packs = append(request.Packs, &controlv1.Pack{Id: contract.EncodePackID(id)})
		require.NoError(t, objects.Put(t.Context(), id.Key(f.cluster.ClusterID), nil))
	}
	require.NoError(t, w.publish(request, nil))
	w.release()
	putPack(99) // Its key sorts after the others.
	require.Zero(t, f.collect().GetOrphanPackCount())
	f.cluster.Restart(0)
	putPack(2) // Its key sorts before the cursor.
	require.EqualValues(t, 2, f.collect().GetOrphanPackCount())
	putPack(2)
	putPack(99)
	response, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{FullScan: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, response.GetOrphanPackCount())
}

func TestScheduledCollectionExpiresOnlyUnmountedWorkspaces(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{Configure: collectContinuously})
	mounted := f.importContents("mounted", contents{"file": "data"})
	idle := f.importContents("idle", contents{"file": "other"})
	idle.release()
	for _, name := range []string{"mounted", "idle"} {
		_, err := f.host.SetOptions(t.Context(), &controlv1.SetOptionsRequest{
			Name: name,
			Ttl:  durationpb.New(20 * time.Millisecond),
		})
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return f.getStatus().GetCheckpointCount() == 1 }, waitTimeout, pollInterval)
	mounted.requireIntact()
	mounted.release()
	require.Eventually(t, func() bool {
		keys, _ := f.listPacks()
		return len(keys) == 0
	}, waitTimeout, pollInterval)
}

func TestSuspensionStopsDeletionButNotADryRun(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", contents{"file": "data"}).releaseAndDelete()
	_, err := f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{Suspended: true})
	require.NoError(t, err)
	_, err = f.host.Collect(t.Context(), &controlv1.CollectRequest{})
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	predicted, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	require.NotZero(t, predicted.GetDeletedPackCount())
	require.Equal(t, f.getStatus().GetPackCount(), predicted.GetDeletedPackCount())
	require.True(t, f.getStatus().GetCollectionSuspended())
	_, err = f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	f.requireEmpty()
}
