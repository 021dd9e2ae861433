package gc_test

import (
	"bytes"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestBundleIsCompactedAndThenDeleted(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	f.deleteJobs(4)
	predicted, err := f.host.Collect(t.Context(), &controlv1.CollectRequest{DryRun: true})
	require.NoError(t, err)
	require.EqualValues(t, 9, predicted.GetDeletedPackCount())
	require.Equal(t, predicted.String(), f.collect().String())
	_, storedBytes := f.listBundleObjects()
	require.LessOrEqual(t, float64(storedBytes), maxSpaceRatio*float64(len(f.jobs)*(bundledFileBytes+1000)))
	f.requireJobsIntact()

	f.deleteJobs(1)
	f.collect()
	require.Empty(t, f.readBundleObjects())
	require.Zero(t, f.countPendingDeletions())
}

func TestTraceReadsRecentPacksFromTheServers(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newBundleFixture(t, func(_ int, config *server.Config) { config.StagingBytes = 64 << 20 })
		for _, job := range f.jobs {
			f.setKeepLast(job.Workspace.GetName(), 1)
		}
		if isRestarted {
			f.cluster.Stop(0)
			require.NoError(t, os.Remove(filepath.Join(f.cluster.Directories[0], server.StagingFileName)))
			f.cluster.Restart(0)
		}
		var readCount atomic.Int64
		f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
			if operation == store.OperationGet && strings.Contains(key, "/bundles/") {
				readCount.Add(1)
			}
			return proceed()
		})
		require.EqualValues(t, bundledJobCount, f.collect().GetTracedWorkspaceCount())
		require.Equal(t, isRestarted, readCount.Load() > 0)
		f.requireJobsIntact()
	}
}

func (f *fixture) hasBundledBytes(data string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f.readBundleObjects())), func(object []byte) bool {
		return bytes.Contains(object, []byte(data[:64]))
	})
}

// More rounds than a bundle has numbers.
func TestFullScanErasesEachDeadPackUntilTheOthersLeaveTheBundle(t *testing.T) {
	t.Parallel()
	f := &bundleFixture{stagingFixture: newStagingFixture(t, 1)}
	f.endOutage()
	f.addBundledJobs(pack.MaxFlushCount + 4)
	for len(f.jobs) > 2 {
		index := len(f.jobs) / 2
		deleted := f.jobs[index]
		f.jobs = slices.Delete(f.jobs, index, index+1)
		f.deleteWorkspace(deleted.Workspace.GetName())
		require.Empty(t, f.collectWithFullScan().GetFirstFailure())
		require.False(t, f.hasBundledBytes(deleted.expected["data"]))
	}
	f.requireJobsIntact()
	keys, _ := f.listPacks()
	f.deleteJobs(1)
	f.collect()
	remainingKeys, _ := f.listPacks()
	require.Less(t, len(remainingKeys), len(keys))
	require.EqualValues(t, f.getStatus().GetPackCount(), len(remainingKeys))
}

func TestCompactionResumesAfterEachFailedStoreRequest(t *testing.T) {
	t.Parallel()
	f := &bundleFixture{stagingFixture: newStagingFixture(t, 1)}
	f.endOutage()
	f.addBundledJobs(bundledJobCount)
	f.deleteJobs(4)
	for failedIndex := int64(1); ; failedIndex++ {
		var requestCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
			err := proceed()
			if !strings.Contains(key, "/bundles/") || requestCount.Add(1) < failedIndex {
				return err
			}
			cancel()
			return errcode.Unavailable.Errorf("the reply was lost")
		})
		response, err := f.host.Collect(ctx, &controlv1.CollectRequest{})
		cancel()
		f.cluster.Restart(0)
		f.requireJobsIntact()
		if err == nil && response.GetFirstFailure() == "" {
			require.Greater(t, failedIndex, int64(4))
			break
		}
	}
	_, storedBytes := f.listBundleObjects()
	require.LessOrEqual(t, float64(storedBytes), maxSpaceRatio*float64(len(f.jobs)*(bundledFileBytes+1000)))
}

func TestObjectOfACancelledCompactionIsDeletedInTheSameTerm(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	f.deleteJobs(4)
	callCtx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.setInterceptor(func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
		err := proceed()
		if operation == store.OperationPut && strings.Contains(key, "/bundles/") {
			cancel()
			<-ctx.Done()
		}
		return err
	})
	_, err := f.host.Collect(callCtx, &controlv1.CollectRequest{})
	require.Error(t, err)
	f.interceptor.Store(nil)
	f.deleteJobs(1)
	f.collect()
	keys, _ := f.listBundleObjects()
	require.Empty(t, keys)
}

func TestOnlyClosedNumbersAreOrphans(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	original := f.readBundleObjects()
	f.deleteJobs(4)
	f.collect()
	unwritten, _, err := bundle.Encode(nil)
	require.NoError(t, err)
	clusterID := f.cluster.ClusterID
	for _, key := range []string{
		f.id.GetKey(clusterID, pack.MaxFlushCount), pack.BundleID{Slot: f.id.Slot + 9}.GetKey(clusterID, 1),
		pack.GetBundleKeyPrefix(clusterID) + "notes",
	} {
		require.NoError(t, f.store.Put(t.Context(), key, unwritten))
	}
	expectedKeys, _ := f.listBundleObjects()
	for key, data := range original { // Their PUTs arrive again.
		f.replaceObject(key, data)
	}
	f.collect()
	keys, _ := f.listBundleObjects()
	require.Equal(t, expectedKeys, keys)
	f.requireJobsIntact()
}

func TestCompactionLeavesACorruptPackWhereItIs(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	f.deleteJobs(4)
	key, intact := f.corruptFile(f.jobs[0])
	require.Empty(t, f.collect().GetFirstFailure())
	f.jobs[1].requireIntact()
	require.Contains(t, f.readBundleObjects(), key)
	f.replaceObject(key, intact)
	f.collectWithFullScan()
	f.requireJobsIntact()
}

// corruptFile changes a byte of the file of job in the object that has it, and returns that object.
func (f *fixture) corruptFile(job *writer) (key string, intact []byte) {
	for key, intact := range f.readBundleObjects() {
		if offset := bytes.Index(intact, []byte(job.expected["data"][:64])); offset >= 0 {
			corrupt := bytes.Clone(intact)
			corrupt[offset] ^= 1
			f.replaceObject(key, corrupt)
			return key, intact
		}
	}
	require.Fail(f.t, "no object has the file")
	return "", nil
}

func TestScrubReadsEachObjectOnceAndFindsItsDamage(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t, scrubContinuously)
	var partialReadCount atomic.Int64
	f.setInterceptor(func(ctx context.Context, _ store.Operation, key string, proceed func() error) error {
		if strings.Contains(key, "/bundles/") && store.GetRound(ctx) != nil {
			partialReadCount.Add(1)
		}
		return proceed()
	})
	status := f.waitForPass()
	require.Zero(t, partialReadCount.Load())
	require.Zero(t, status.GetScrub().GetSuspectPackCount())

	key, intact := f.corruptFile(f.jobs[3])
	f.waitForCorruptRefs("bundled3@1")
	require.NoError(t, f.store.Delete(t.Context(), []string{key}))
	members, err := bundle.DecodeIndex(intact)
	require.NoError(t, err)
	f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return len(status.GetCorruptCheckpoints()) == len(members)
	})
	f.replaceObject(key, intact)
	f.waitForNoSuspects()
	f.waitForCorruptRefs()
}

func TestScrubReplacesACorruptIndex(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t, scrubContinuously)
	for key, data := range f.readBundleObjects() {
		data[len(bundle.Header)+10] ^= 1
		f.replaceObject(key, data)
	}
	f.waitForPass()
	f.collect()
	f.waitForNoSuspects()
	f.requireJobsIntact()
}
