package gc_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func (f *fixture) backUpCatalog() {
	_, err := f.host.Backup(context.Background(), &controlv1.BackupRequest{})
	require.NoError(f.t, err)
}

// restoreCatalog leaves the server stopped.
func (f *fixture) restoreCatalog() {
	f.cluster.Stop(0)
	f.cluster.Directories[0] = f.t.TempDir()
	require.NoError(f.t, server.Restore(context.Background(), f.cluster.BuildConfig(0), "", f.cluster.Members))
}

func (f *fixture) waitForAudit() *controlv1.GetClusterStatusResponse {
	return f.cluster.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool {
		return !status.GetAuditing()
	})
}

// Each pack is deleted in turn. The audit must name exactly the checkpoints that can then not be read.
// auditOnlyForCalls makes each call that needs a corrupt checkpoint wait for its audit, and runs no periodic one.
// That would overlap the requested ones, and could find each pack whole at another time.
func auditOnlyForCalls(_ int, config *server.Config) {
	config.MinAuditPause = time.Hour
	config.MaxAuditWait = waitTimeout
}

func TestAuditAgreesWithReadingEveryCheckpoint(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{Configure: auditOnlyForCalls})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	trunk.save(generateContents(2, 3, 500))
	job := trunk.fork("job")
	job.save(generateContents(3, 5, 500))
	job.save(generateContents(4, 20, 500))
	job.fork("child").save(contents{"other": "data"})
	retained, err := f.host.ListRetained(t.Context(), &controlv1.ListRetainedRequest{})
	require.NoError(t, err)
	f.backUpCatalog()

	keys, _ := f.listPacks()
	for _, key := range keys {
		data, err := objects.Get(t.Context(), key, 0, store.ToEnd)
		require.NoError(t, err)
		require.NoError(t, objects.Delete(t.Context(), []string{key}))
		var unreadable []string
		for _, checkpoint := range retained.GetCheckpoints() {
			if _, err := f.readContents(checkpoint); err != nil {
				unreadable = append(unreadable, fmt.Sprint(checkpoint.GetWorkspace(), "@", checkpoint.GetSequence()))
			}
		}
		f.restoreCatalog()
		f.cluster.Restart(0)
		require.Equal(t, unreadable, f.waitForAudit().GetCorruptCheckpoints())
		_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: unreadable[0]})
		require.ErrorIs(t, err, errcode.Corrupt)

		require.NoError(t, objects.Put(t.Context(), key, data))
		_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: unreadable[0]})
		require.NoError(t, err)
	}
}

func TestAuditGivesNoResultInAnOutageAndServesForksFirst(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	stalled := f.importContents("stalled", generateContents(1, 20, 500))
	f.importContents("main", generateContents(2, 20, 500))
	f.backUpCatalog()
	f.restoreCatalog()
	f.failGets(f.getRootPack(stalled).String())
	f.cluster.Restart(0)

	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main"})
	require.NoError(t, err)
	_, err = f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "stalled"})
	require.ErrorIs(t, err, errcode.Unavailable)
	require.ErrorContains(t, err, "the object store failed")
	require.True(t, f.getStatus().GetAuditing())
	f.interceptor.Store(nil)
	require.Zero(t, f.waitForAudit().GetCorruptCheckpointCount())
}

func TestAuditTracesOnlyTheWorkspacesThatCanHaveLostAPack(t *testing.T) {
	f, objects := newMemoryFixture(t, servertest.Options{})
	trunk := f.importContents("main", generateContents(1, 20, 500))
	damaged := trunk.fork("damaged")
	lostID := contract.DecodePackID(damaged.save(generateContents(2, 3, 500)).GetPacks()[0].GetId())
	// Its checkpoints fill more than a page of the audit, so the cursor jumps over the rest.
	intact := trunk.fork("intact")
	for range 300 {
		require.NoError(t, f.publishPlaceholder(t.Context(), intact.Mount))
	}
	damaged.fork("child").fork("grandchild")
	f.backUpCatalog()
	require.NoError(t, objects.Delete(t.Context(), []string{lostID.Key(f.cluster.ClusterID)}))
	f.restoreCatalog()
	var readCount atomic.Int64
	intactKey := regexp.MustCompile(fmt.Sprintf("/packs/../%d-", intact.Workspace.GetId()))
	f.setInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
		if intactKey.MatchString(key) {
			readCount.Add(1)
		}
		return proceed()
	})
	f.cluster.Restart(0)
	corruptRefs := f.waitForAudit().GetCorruptCheckpoints()
	require.ElementsMatch(t, []string{"damaged@1", "child@0", "grandchild@0"}, corruptRefs)
	require.EqualValues(t, 300, readCount.Load())
}

func TestAuditOfIntactBundlesReadsNoTree(t *testing.T) {
	t.Parallel()
	f := newBundleFixture(t)
	f.backUpCatalog()
	f.restoreCatalog()
	keys, _ := f.listPacks()
	var readCount atomic.Int64
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && slices.Contains(keys, key) {
			readCount.Add(1)
		}
		return proceed()
	})
	f.cluster.Restart(0)
	require.Empty(t, f.waitForAudit().GetCorruptCheckpoints())
	require.EqualValues(t, len(keys), readCount.Load())
}

// BenchmarkAuditAfterRestore restores a trunk of 2M files and 2,000 forks with five checkpoints each.
func BenchmarkAuditAfterRestore(b *testing.B) {
	const fileCount, forkCount, checkpointCount = 2_000_000, 2000, 5
	getPath := func(index int) string { return fmt.Sprintf("area%d/package%d/file%d", index/2000, index/20, index) }
	f := newFixture(b, servertest.Options{Store: memory.New()})
	trunk := f.importContents("main", generateFiles(1, fileCount, 64, getPath))
	trunk.expected = nil
	for index := range forkCount {
		job := trunk.fork(fmt.Sprint("job", index))
		for edit := range checkpointCount {
			job.save(contents{getPath(index*997 + edit): fmt.Sprint(index, edit)})
		}
	}
	f.backUpCatalog()
	f.setInterceptor(func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
		time.Sleep(25 * time.Millisecond)
		return proceed()
	})
	for b.Loop() {
		f.restoreCatalog()
		f.cluster.Restart(0)
		f.cluster.WaitForLeader()
		start := time.Now()
		_, err := f.host.Fork(b.Context(), &controlv1.ForkRequest{Ref: fmt.Sprint("job", forkCount-1)})
		require.NoError(b, err)
		b.ReportMetric(time.Since(start).Seconds(), "s/first-fork")
		require.Zero(b, f.waitForAudit().GetCorruptCheckpointCount())
		b.ReportMetric(time.Since(start).Seconds(), "s/audit")
	}
}
