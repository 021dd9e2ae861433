package verify

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// testSource counts prefetches, and lacks the frame missingExtent.
type testSource struct {
	snapshottest.Packs
	missingExtent pack.Extent
	prefetchCount atomic.Int64
}

func (s *testSource) Prefetch(...pack.Extent) { s.prefetchCount.Add(1) }

func (s *testSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if extent == s.missingExtent {
		return nil, errcode.NotFound
	}
	return s.Packs.Read(ctx, extent)
}

func (s *testSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

// buildCheckpoint stores directoryCount directories with one file each, and returns the blob of one file.
func (s *testSource) buildCheckpoint(t *testing.T, directoryCount int) (_ *controlv1.Checkpoint, blob tree.Ref) {
	files := snapshottest.Files{}
	for index := range directoryCount {
		files[fmt.Sprintf("directory%d/file", index)] = snapshottest.NewFile(fmt.Sprint("content ", index))
	}
	reader := snapshot.NewReader(&s.Packs, snapshot.ReaderConfig{})
	config := snapshot.BuildConfig{Packs: s.GetWriterConfig()}
	result, err := snapshot.Build(t.Context(), reader, files.GetChange(), config)
	require.NoError(t, err)
	findBlob := func(_ context.Context, object snapshot.Object) (bool, error) {
		if object.Path == "directory0/file" {
			blob = object.Ref
		}
		return true, nil
	}
	start := snapshot.Object{Type: tree.Directory, Ref: result.Root.Ref}
	require.NoError(t, reader.Trace(t.Context(), start, snapshot.TraceConfig{Visit: findBlob}))
	digest := tree.HashRoot(result.Root)
	return &controlv1.Checkpoint{Root: tree.EncodeRoot(result.Root), Digest: digest[:]}, blob
}

func TestIntactCopyOfABlobDoesNotHideAMissingCopy(t *testing.T) {
	source := &testSource{}
	intact, intactBlob := source.buildCheckpoint(t, 1)
	corrupt, missingBlob := source.buildCheckpoint(t, 1)
	require.Equal(t, intactBlob.Digest, missingBlob.Digest)
	source.missingExtent = missingBlob.Locator.Extent
	v := newVerifier(call.New(caller.Identity{}), source, true)
	for _, retained := range []*controlv1.Checkpoint{intact, corrupt} {
		hasErrors, err := v.verifyCheckpoint(t.Context(), retained, nil)
		require.NoError(t, err)
		require.Equal(t, retained == corrupt, hasErrors)
	}
	require.Zero(t, source.prefetchCount.Load(), "a small trace reads nothing ahead")
	require.ErrorIs(t, v.readBlob(t.Context(), missingBlob, false), errcode.Corrupt)

	readCount := source.ReadCount.Load()
	require.NoError(t, v.readBlob(t.Context(), intactBlob, true)) // That reader has cached no frame.
	require.Equal(t, readCount, source.ReadCount.Load())
}

func TestConcurrentTracesOfEverySizeReadAllObjects(t *testing.T) {
	source := &testSource{}
	var checkpoints []*controlv1.Checkpoint
	var expectedCount uint64
	for directoryCount := minLargeTraceNodeCount - 20; directoryCount <= minLargeTraceNodeCount; directoryCount++ {
		retained, _ := source.buildCheckpoint(t, directoryCount)
		checkpoints = append(checkpoints, retained)
		single := newVerifier(call.New(caller.Identity{}), &source.Packs, false)
		_, err := single.verifyCheckpoint(t.Context(), retained, nil)
		require.NoError(t, err)
		require.Greater(t, single.response.GetObjectCount(), uint64(2*directoryCount))
		expectedCount += single.response.GetObjectCount()
	}
	v := newVerifier(call.New(caller.Identity{}), source, true)
	var traces errgroup.Group
	for _, retained := range checkpoints {
		traces.Go(func() error {
			_, err := v.verifyCheckpoint(t.Context(), retained, nil)
			return err
		})
	}
	require.NoError(t, traces.Wait())
	require.Equal(t, expectedCount, v.response.GetObjectCount())
	require.Zero(t, v.response.GetErrorCount())
	require.Positive(t, source.prefetchCount.Load())
	require.True(t, v.largeTraceMutex.TryLock())
}

func TestFullObjectSetForgetsItsObjects(t *testing.T) {
	set := newObjectSet(2)
	for size := range uint64(3) {
		require.True(t, set.add(tree.Ref{Size: size}))
		require.False(t, set.add(tree.Ref{Size: size}))
	}
	require.False(t, set.contains(tree.Ref{Size: 0}))
	require.True(t, set.contains(tree.Ref{Size: 2}))
}

func TestErrorsOfOneCheckpointDoNotHideAnother(t *testing.T) {
	v := newVerifier(call.New(caller.Identity{}), &testSource{}, true)
	for sequence := range uint64(2) {
		for range 2 * maxReportedErrorCount {
			v.addError(&controlv1.Checkpoint{Workspace: "job", Sequence: sequence}, "file", errcode.Corrupt)
		}
	}
	require.Len(t, v.response.GetErrors(), maxReportedErrorCount)
	require.Contains(t, v.response.GetErrors()[0], "job@0")
	require.Contains(t, v.response.GetErrors()[1], "job@1")
}

// Fetch and Refetch make a testSource a cache.Upstream.
func (s *testSource) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

func (s *testSource) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

func TestChecksFindTheLostBaseOfADelta(t *testing.T) {
	source := &testSource{}
	saved, _ := source.buildCheckpoint(t, 20)
	head, err := tree.DecodeRoot(saved.GetRoot())
	require.NoError(t, err)
	warmReader := snapshot.NewReader(source, snapshot.ReaderConfig{})
	edits := snapshottest.Files{"new": snapshottest.NewFile("new")}.GetEdits()
	result, err := snapshot.Build(t.Context(), warmReader, edits,
		snapshot.BuildConfig{Head: &head, Packs: source.GetWriterConfig(), AllowsDeltas: true})
	require.NoError(t, err)
	checkRoot := func(reader *snapshot.Reader) error {
		selects := func(_ context.Context, object snapshot.Object) (bool, bool) { return object.Path == "", true }
		checker := NewLossChecker(reader, source, func() uint64 { return 0 })
		_, err := checker.CheckSelected(t.Context(), call.New(caller.Identity{}), 1, result.Root.Ref, selects)
		return err
	}
	require.NoError(t, checkRoot(warmReader))
	source.missingExtent = head.Ref.Locator.Extent
	require.ErrorIs(t, checkRoot(warmReader), errcode.Corrupt)
	require.ErrorIs(t, checkRoot(snapshot.NewReader(source, snapshot.ReaderConfig{})), errcode.Corrupt)

	v := newVerifier(call.New(caller.Identity{}), source, false)
	digest := tree.HashRoot(result.Root)
	edited := &controlv1.Checkpoint{Root: tree.EncodeRoot(result.Root), Digest: digest[:]}
	_, err = v.verifyCheckpoint(t.Context(), edited, nil)
	require.NoError(t, err)
	require.Equal(t, map[pack.ID]bool{head.Ref.Locator.Pack: true}, v.suspectPacks)
}

// unreadableSource fails each read of one pack, and counts those.
type unreadableSource struct {
	testSource
	unreadableID pack.ID
	failureCount atomic.Int64
}

func (s *unreadableSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if extent.Pack == s.unreadableID {
		s.failureCount.Add(1)
		return nil, errcode.Unavailable
	}
	return s.testSource.Read(ctx, extent)
}

func TestUnreadablePackEndsAVerificationOnlyInAnOutage(t *testing.T) {
	const fileCount = 200
	source := &unreadableSource{}
	unreadable, unreadableBlob := source.buildCheckpoint(t, fileCount)
	corrupt, missingBlob := source.buildCheckpoint(t, 1)
	source.unreadableID = unreadableBlob.Locator.Pack
	source.missingExtent = missingBlob.Locator.Extent
	startVerifier := func(markerErr error) (*verifier, error) {
		v := newVerifier(call.New(caller.Identity{}), source, true)
		v.reader = v.reader.WithRetryTimeout(0)
		v.readAheadReader = v.reader
		v.unreadable.checkStore = func(context.Context) error { return markerErr }
		_, err := v.verifyCheckpoint(t.Context(), unreadable, nil)
		return v, err
	}
	v, err := startVerifier(nil)
	require.NoError(t, err)
	require.Less(t, source.failureCount.Load(), int64(fileCount), "later objects of the pack are not read")
	require.ErrorIs(t, v.reportUnreadable(), errcode.Unavailable)

	hasErrors, err := v.verifyCheckpoint(t.Context(), corrupt, nil)
	require.NoError(t, err)
	require.True(t, hasErrors)
	require.NoError(t, v.reportUnreadable())
	require.Len(t, v.response.GetErrors(), 2)
	require.Contains(t, v.response.GetErrors()[1], "1 packs are unreadable")

	_, err = startVerifier(errcode.Unavailable)
	require.ErrorIs(t, err, errcode.Unavailable)
}
