package profile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var jobOwner = inode.Owner{UID: 1000, GID: 1000}

// startCoordinator gives the fleet one Board, and replaces its Coordinator by an empty one.
func (f *testFleet) startCoordinator(t *testing.T) (stop func()) {
	if f.hints == nil {
		f.hints = hint.OpenFile(t.TempDir()+"/hints", nil).Board
	}
	coordinator := NewCoordinator(f.hints, getTestHostCount)
	f.coordinator = coordinator
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { coordinator.Run(ctx) })
	t.Cleanup(group.Wait)
	return cancel
}

// runJob reports reads as the misses of a job in a workspace of its own.
func (h *testHost) runJob(root tree.Entry, reads ...access) {
	unmounted := make(chan struct{})
	tag := rand.Uint32()
	h.StartJob(Job{Root: root, Owner: jobOwner, SourceName: "main", Tag: tag, WorkspaceID: rand.Uint64()}, unmounted)
	h.missReads(tag, root, reads...)
	synctest.Wait()
	close(unmounted)
	time.Sleep(maxReportDelay)
}

// trainTrunk makes root's source a trunk whose hot set is reads.
func (h *testHost) trainTrunk(root tree.Entry, reads ...access) {
	for range limits.FrequentForkCount {
		h.runJob(root, reads...)
	}
}

// populateInEachJob starts enough jobs to make a trunk, for each of which the files of path are populated.
func (h *testHost) populateInEachJob(root tree.Entry, path string, useRoot func(func(int))) {
	entry, err := h.config.Reader.ResolvePath(h.t.Context(), root, path)
	require.NoError(h.t, err)
	entries, err := h.config.Reader.ReadEntries(h.t.Context(), entry.Ref, 0)
	require.NoError(h.t, err)
	directory := &lowerfs.Directory{Entry: *entry, Parent: &lowerfs.Directory{Entry: root}}
	for tag := range uint32(limits.FrequentForkCount) {
		h.StartJob(Job{
			Root: root, Owner: jobOwner, SourceName: "main", Tag: tag, WorkspaceID: uint64(tag), UseRoot: useRoot,
		}, nil)
		h.ObserveAccess(lowerfs.Access{Tag: tag, Kind: lowerfs.AccessFiles, Directory: directory, Entries: entries})
	}
}

func describeHead(root tree.Entry) *controlv1.Checkpoint {
	return &controlv1.Checkpoint{
		Workspace: "main", WorkspaceId: residency.GetWorkspace(root), Root: tree.EncodeRoot(root),
	}
}

func (f *testFleet) commitEdits(t *testing.T, base tree.Entry, edits snapshottest.Files) tree.Entry {
	reader := snapshot.NewReader(&f.packs, snapshot.ReaderConfig{})
	config := snapshot.BuildConfig{Head: &base, SkipsRewrites: true, Packs: f.packs.GetWriterConfig()}
	result, err := snapshot.Build(t.Context(), reader, edits.GetEdits(), config)
	require.NoError(t, err)
	return result.Root
}

func TestFirstJobsTeachAHostThatHasHadNone(t *testing.T) {
	fleet := &testFleet{}
	shared := listReads("shared", 20)
	root := fleet.buildSnapshot(t, slices.Concat(shared, listReads("rare", 20)))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		busy, idle := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		busy.runJob(root, listReads("rare", 20)...)
		for range limits.FrequentForkCount - 2 {
			busy.runJob(root, shared...)
		}
		require.Empty(t, idle.takeReads(), "the source is not forked often yet")

		busy.runJob(root)
		time.Sleep(minPublishDelay)
		expected := []TrunkStatus{{residency.GetWorkspace(root), "main", 20, 20, []inode.Owner{jobOwner}}}
		require.Equal(t, expected, idle.ListTrunks())
		require.Equal(t, shared, idle.takeReads())
	})
}

func TestHotSetOutlastsItsCoordinatorAndAgesOut(t *testing.T) {
	fleet := &testFleet{}
	first, second := listReads("a", 20), listReads("b", 20)
	root := fleet.buildSnapshot(t, slices.Concat(first, second))
	synctest.Test(t, func(t *testing.T) {
		stop := fleet.startCoordinator(t)
		h := fleet.startHost(t, 1<<30)
		h.trainTrunk(root, first...)
		time.Sleep(trunkLifetime - time.Hour)
		stop()

		fleet.startCoordinator(t)
		h.trainTrunk(root, second...)
		h.VerifyHeads(t.Context(), func(context.Context, string) (*controlv1.Checkpoint, error) {
			return describeHead(root), nil
		})
		time.Sleep(trunkLifetime - time.Hour)
		require.Equal(t, slices.Concat(first, second), fleet.startHost(t, 1<<30).takeReads())

		time.Sleep(time.Hour)
		require.Empty(t, h.ListTrunks())
		require.Empty(t, fleet.hints.List(""))
	})
}

func TestCommitLoadsOnlyWhatItHasChanged(t *testing.T) {
	fleet := &testFleet{}
	var reads []access
	for index := range 10 {
		reads = append(reads, listReads(fmt.Sprint("d", index), 20)...)
	}
	root := fleet.buildSnapshot(t, reads)
	next := fleet.commitEdits(t, root, snapshottest.Files{"d3/007": snapshottest.NewFile("new"), "d3/008": {}})
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		writer, h := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		writer.trainTrunk(root, reads...)
		require.Len(t, h.takeReads(), len(reads))
		h.accessCount = 0

		writer.ObserveHead(describeHead(next))
		require.Equal(t, []access{{lowerfs.AccessRead, "d3/007"}}, h.takeReads())
		require.Equal(t, 10+19, h.accessCount, "a lookup of each name in the root and in d3")

		fork := describeHead(root)
		fork.WorkspaceId++
		writer.ObserveHead(fork)
		require.Empty(t, h.takeReads(), "an unchanged fork does not move the head")
	})
}

func TestPopulatedDirectoryIsOneAccess(t *testing.T) {
	fleet := &testFleet{}
	reads := listReads("a", 20)
	root := fleet.buildSnapshot(t, reads)
	next := fleet.commitEdits(t, root, snapshottest.Files{"a/new": snapshottest.NewFile("new")})
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		busy, idle := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		busy.populateInEachJob(root, "a", nil)
		require.Equal(t, reads, idle.takeReads())
		require.Equal(t, 1, idle.ListTrunks()[0].AccessCount)
		require.Empty(t, busy.takeReads(), "its own jobs have loaded them")

		busy.ObserveHead(describeHead(next))
		require.Equal(t, []access{{lowerfs.AccessRead, "a/new"}}, idle.takeReads())
	})
}

func TestWaitUntilWarmOutlastsAStoreOutage(t *testing.T) {
	fleet := &testFleet{}
	reads := listReads("a", 20)
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		busy := fleet.startHost(t, 1<<30)
		statuses, err := busy.WaitUntilWarm(t.Context(), root, nil, func() {})
		require.NoError(t, err)
		require.Empty(t, statuses, "there is no hot set")
		busy.trainTrunk(root, reads...)

		fleet.isStoreDown.Store(true)
		h := fleet.startHost(t, 1<<30)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err = h.WaitUntilAllWarm(ctx, func() {})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, h.ListTrunks()[0].IsWarm())

		fleet.isStoreDown.Store(false)
		other := inode.Owner{UID: 7}
		statuses, err = h.WaitUntilWarm(t.Context(), root, &other, func() {})
		require.NoError(t, err)
		require.Equal(t, len(reads), statuses[0].LoadedCount)
		require.ElementsMatch(t, []inode.Owner{jobOwner, other}, statuses[0].Owners)
		require.ElementsMatch(t, slices.Concat(reads, reads), h.takeReads())
	})
}

func TestHostLoadsAgainWhatTheKernelHasEvicted(t *testing.T) {
	fleet := &testFleet{}
	missed, rest := listReads("a", evictedMissCount), listReads("b", 20)
	root := fleet.buildSnapshot(t, slices.Concat(missed, rest))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		h := fleet.startHost(t, 1<<30)
		fleet.startHost(t, 1<<30).trainTrunk(root, slices.Concat(missed, rest)...)
		h.takeReads()
		h.runJob(root, missed[:evictedMissCount/2]...)
		require.Empty(t, h.takeReads(), "not even as a prediction")
		h.runJob(root, missed...)
		require.ElementsMatch(t, rest, h.takeReads())
	})
}

func TestDeletedAndForgottenTrunksAreNotWarmed(t *testing.T) {
	fleet := &testFleet{}
	first, second := listReads("a", 20), listReads("b", 20)
	root := fleet.buildSnapshot(t, slices.Concat(first, second))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		h := fleet.startHost(t, 1<<30)
		h.trainTrunk(root, first...)
		for _, failure := range []error{errcode.Unavailable, errcode.NotFound} {
			require.Len(t, h.ListTrunks(), 1)
			h.VerifyHeads(t.Context(), func(context.Context, string) (*controlv1.Checkpoint, error) {
				return nil, failure
			})
			synctest.Wait()
		}
		require.Empty(t, h.ListTrunks())

		h.Forget(root)
		h.trainTrunk(root, second...)
		require.Equal(t, second, fleet.startHost(t, 1<<30).takeReads())
	})
}

func TestOnlyTheReadPartsOfALargeFileAreLoaded(t *testing.T) {
	fleet := &testFleet{}
	content := make([]byte, 10*partBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	files := snapshottest.Files{"bin/tool": snapshottest.NewFile(string(content))}
	root := fleet.commitEdits(t, fleet.buildSnapshot(t, listReads("a", 1)), files)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		busy, idle := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		parent, err := busy.config.Reader.ResolvePath(t.Context(), root, "bin")
		require.NoError(t, err)
		file, err := busy.config.Reader.ResolvePath(t.Context(), root, "bin/tool")
		require.NoError(t, err)
		directory := &lowerfs.Directory{Entry: *parent, Parent: &lowerfs.Directory{Entry: root}}
		for tag := range uint32(limits.FrequentForkCount) {
			busy.StartJob(Job{Root: root, Owner: jobOwner, SourceName: "main", Tag: tag, WorkspaceID: uint64(tag)}, nil)
			for _, offset := range []uint64{4*partBytes - 4096, 9 * partBytes} {
				busy.ObserveAccess(lowerfs.Access{
					Tag: tag, Kind: lowerfs.AccessPart, Directory: directory, File: file.Ref,
					Offset: offset, Length: partBytes,
				})
			}
		}
		part := lowerfs.AccessPart
		require.Equal(t, []access{{part, "bin/tool/3"}, {part, "bin/tool/4"}, {part, "bin/tool/9"}}, idle.takeReads())
		const viewCount = 2
		require.InDelta(t, 3*partBytes, fleet.fetchedBytes.Load()/viewCount, partBytes, "whole chunks are fetched")
	})
}

func TestOnlyThePopulatedFilesThatAJobUsesAreReported(t *testing.T) {
	fleet := &testFleet{}
	reads := listReads("a", 20)
	root := fleet.buildSnapshot(t, reads)
	// A file that was just created has a dentry, so this stands for an overlay in which a job has looked up three.
	overlay := t.TempDir()
	require.NoError(t, os.Mkdir(overlay+"/a", 0o755))
	used := []access{reads[2], reads[3], reads[17]}
	descriptor, err := unix.Open(overlay, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer fd.Close(descriptor)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		busy, idle := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		busy.populateInEachJob(root, "a", func(use func(int)) { use(descriptor) })
		for _, read := range used {
			file, err := os.Create(overlay + "/" + read.path) // While it is open, the kernel keeps the dentry.
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, file.Close()) })
			time.Sleep(maxCheckInterval / 8)
		}
		require.Equal(t, used, idle.takeReads())
	})
}

func TestBusyMachineDelaysTheLoadUnlessACallerWaits(t *testing.T) {
	fleet := &testFleet{}
	reads := listReads("a", 20)
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		fleet.startHost(t, 1<<30).trainTrunk(root, reads...)
		fleet.isMachineBusy.Store(true)
		unawaited, awaited := fleet.startHost(t, 1<<30), fleet.startHost(t, 1<<30)
		_, err := awaited.WaitUntilAllWarm(t.Context(), func() {})
		require.NoError(t, err)
		synctest.Wait()
		require.Zero(t, unawaited.ListTrunks()[0].LoadedCount)
		require.Equal(t, reads, unawaited.takeReads())
	})
}
