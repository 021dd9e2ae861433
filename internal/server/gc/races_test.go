package gc_test

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func (f *fixture) waitForLapse() {
	require.Eventually(f.t, func() bool { return f.getStatus().GetHosts()[0].GetLapsed() }, waitTimeout, pollInterval)
}

// newLapsingFixture has a short grace window. Its host renews until stopRenewing is called.
func newLapsingFixture(t *testing.T) (f *fixture, stopRenewing func()) {
	t.Parallel()
	f = newFixture(t, servertest.Options{Grace: 2 * time.Second, Configure: collectContinuously})
	return f, f.host.KeepRenewing(t)
}

func TestCheckpointPausedBetweenUploadAndPublish(t *testing.T) {
	f := newRacingFixture(t)
	w := f.importContents("main", generateContents(1, 20, 500))
	f.setKeepLast("main", 1)
	w.save(generateContents(2, 10, 500))
	edits := generateContents(3, 5, 500)
	request := w.requireUpload(edits)
	for range 5 {
		f.collect()
	}
	require.NoError(t, w.publish(request, edits))
	f.collect()
	w.requireIntact()
}

func TestUploadUnderOneEpochAndPublishUnderTheNext(t *testing.T) {
	f, stopRenewing := newLapsingFixture(t)
	w := f.importContents("main", generateContents(1, 20, 500))
	edits := generateContents(2, 5, 500)
	stale := w.requireUpload(edits)
	stopRenewing()
	f.waitForLapse()
	f.collect()
	require.False(t, f.hasPack(stale.GetPacks()[0].GetId()))

	_, err := f.host.StartSession(t.Context(), w.Mount)
	require.NoError(t, err)
	f.host.KeepRenewing(t)
	stale.Mount = w.GetIdentity()
	require.ErrorIs(t, w.publish(stale, edits), errcode.Fenced)
	stale.Epoch = w.Workspace.GetEpoch()
	require.ErrorIs(t, w.publish(stale, edits), errcode.FailedPrecondition)
	w.save(edits)
	f.collect()
	w.requireIntact()
}

func TestPacksOfAClosedAttemptCannotBePublished(t *testing.T) {
	f := newRacingFixture(t)
	w := f.importContents("main", generateContents(1, 20, 500))
	edits := generateContents(2, 5, 500)
	abandoned := w.requireUpload(edits)
	w.save(contents{"other": "data"})
	f.collect()
	require.False(t, f.hasPack(abandoned.GetPacks()[0].GetId()))
	abandoned.ParentSequence = w.getHead().GetSequence()
	require.ErrorIs(t, w.publish(abandoned, edits), errcode.FailedPrecondition)
	abandoned.Attempt = w.Attempt + 1
	require.ErrorIs(t, w.publish(abandoned, edits), errcode.FailedPrecondition)
}

func TestContentDeletedAndWrittenAgain(t *testing.T) {
	f := newRacingFixture(t)
	original := generateContents(1, 20, 500)
	w := f.importContents("main", original)
	f.setKeepLast("main", 1)
	for round := range uint64(5) {
		w.save(generateContents(10+round, 20, 500))
		require.Eventually(t, func() bool { return f.getStatus().GetCheckpointCount() == 1 }, waitTimeout, pollInterval)
		w.save(original)
		f.collect()
		w.requireIntact()
	}
}

func TestForkRacingDeletionOfItsSource(t *testing.T) {
	f := newRacingFixture(t)
	for round := range uint64(20) {
		source := f.importContents("source", generateContents(round, 10, 500))
		source.release()
		var deletion sync.WaitGroup
		deletion.Go(func() { f.deleteWorkspace("source") })
		time.Sleep(time.Duration(round) * 10 * time.Microsecond) // It varies the order, and either is right.
		response, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "source", Name: "fork"})
		deletion.Wait()
		f.collect()
		if err != nil {
			require.ErrorIs(t, err, errcode.NotFound)
		} else {
			f.requireContents(response.GetWorkspace().GetHead(), source.expected)
			f.deleteWorkspace("fork")
		}
		f.requireEmpty()
	}
}

func TestRestoreRacingReleaseOfItsSource(t *testing.T) {
	for name, releaseSource := range map[string]func(*writer){
		"deletion": (*writer).releaseAndDelete,
		"trimming": func(source *writer) {
			source.fixture.setKeepLast("source", 1)
			source.save(generateContents(3, 20, 500))
		},
	} {
		for _, isPinned := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/pinned=%t", name, isPinned), func(t *testing.T) {
				f := newRacingFixture(t)
				source := f.importContents("source", generateContents(1, 20, 500))
				w := f.importContents("job", generateContents(2, 20, 500))
				target := source.getHead()
				edits := maps.Clone(source.expected)
				if isPinned {
					_, err := f.host.Pin(t.Context(), &controlv1.PinRequest{Mount: w.GetIdentity(), Ref: "source"})
					require.NoError(t, err)
				}
				request := w.requireUpload(edits, target)
				releaseSource(source)
				f.collect()
				if err := w.publish(request, edits); isPinned {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, errcode.SourceGone)
					w.save(edits)
				}
				w.release()
				f.collect()
				w.requireIntact()
			})
		}
	}
}

func TestParentDeletedUnderLivingDescendants(t *testing.T) {
	for _, childCount := range []int{1, 3, 12} {
		t.Run(fmt.Sprintf("children=%d", childCount), func(t *testing.T) {
			f := newRacingFixture(t)
			parent := f.importContents("parent", generateContents(1, 40, 500))
			var descendants []*writer
			for index := range childCount {
				child := parent.fork(fmt.Sprintf("child%d", index))
				child.save(generateContents(uint64(10+index), 3, 500))
				grandchild := child.fork(fmt.Sprintf("grandchild%d", index))
				grandchild.save(contents{"note": child.Workspace.GetName()})
				descendants = append(descendants, child, grandchild)
			}
			unshared := parent.save(generateContents(2, 40, 500))
			parent.releaseAndDelete()
			for ; len(descendants) > 0; descendants = descendants[1:] {
				f.collect()
				require.False(t, f.hasPack(unshared.GetPacks()[0].GetId()))
				for _, w := range descendants {
					w.requireIntact()
				}
				descendants[0].releaseAndDelete()
			}
			f.requireEmpty()
		})
	}
}

func TestWorkspacesThatReferToEachOther(t *testing.T) {
	// Twelve is more dependents than a live workspace is narrowed for.
	for _, workspaceCount := range []int{2, 12} {
		t.Run(fmt.Sprintf("workspaces=%d", workspaceCount), func(t *testing.T) {
			f := newRacingFixture(t)
			var writers []*writer
			for index := range workspaceCount {
				writers = append(writers, f.importContents(fmt.Sprintf("job%d", index), contents{"first": "file"}))
			}
			for round := range 2 {
				union := contents{}
				heads := []*controlv1.Checkpoint{}
				for index, w := range writers {
					w.save(contents{fmt.Sprintf("round%d/job%d/file", round, index): fmt.Sprint(round, index)})
					maps.Copy(union, w.expected)
					heads = append(heads, w.getHead())
				}
				for _, w := range writers {
					w.save(union, heads...)
				}
			}
			for _, w := range writers[1:] {
				w.releaseAndDelete()
			}
			f.collect()
			writers[0].requireIntact()
			require.Greater(
				t, f.getStatus().GetPackCount(), writers[0].Attempt, "the survivor must share the others' packs",
			)
			writers[0].releaseAndDelete()
			f.requireEmpty()
		})
	}
}

func TestCollectorPausedAndResumed(t *testing.T) {
	for _, pausedOperation := range []store.Operation{store.OperationGet, store.OperationList, store.OperationDelete} {
		t.Run(string(pausedOperation), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, servertest.Options{})
			original := generateContents(1, 20, 500)
			parent := f.importContents("parent", original)
			parent.save(generateContents(2, 20, 500))
			w := parent.fork("job")
			w.save(generateContents(3, 10, 500))
			parent.releaseAndDelete()

			paused := make(chan struct{})
			resumed := make(chan struct{})
			reportPause := sync.OnceFunc(func() { close(paused) })
			f.setInterceptor(func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
				if operation == pausedOperation {
					reportPause()
					<-resumed
				}
				return proceed()
			})
			var collection sync.WaitGroup
			collection.Go(func() { f.collect() })
			<-paused
			late := f.importContents("late", generateContents(4, 20, 500))
			w.save(maps.Clone(late.expected), late.getHead())
			late.releaseAndDelete()
			child := w.fork("child")
			child.save(original)
			edits := contents{"pending": "upload"}
			pending := w.requireUpload(edits)
			close(resumed)
			collection.Wait()

			require.NoError(t, w.publish(pending, edits))
			f.collect()
			w.requireIntact()
			child.requireIntact()
			w.releaseAndDelete()
			child.releaseAndDelete()
			f.requireEmpty()
		})
	}
}

func TestDelayedPutAndDelete(t *testing.T) {
	f := newRacingFixture(t)
	files := generateContents(1, 20, 500)
	w := f.importContents("main", contents{"first": "file"})
	key := contract.DecodePackID(w.save(files).GetPacks()[0].GetId()).Key(f.cluster.ClusterID)
	data, err := f.store.Get(t.Context(), key, 0, store.ToEnd)
	require.NoError(t, err)
	deletedKeys, _ := f.listPacks()
	w.releaseAndDelete()
	f.requireEmpty()

	require.NoError(t, f.store.Put(t.Context(), key, data))
	f.requireEmpty()

	w = f.importContents("main", files)
	require.NoError(t, f.store.Delete(t.Context(), deletedKeys))
	w.requireIntact()
}

func TestHostAwayForManyCycles(t *testing.T) {
	f, stopRenewing := newLapsingFixture(t)
	parent := f.importContents("parent", generateContents(1, 20, 500))
	away := parent.fork("job")
	base := away.getHead()
	baseContents := maps.Clone(away.expected)
	away.save(generateContents(2, 10, 500))
	parent.releaseAndDelete()
	stopRenewing()
	f.waitForLapse()

	f.deleteWorkspace("job")
	for range 5 {
		f.collect()
	}
	f.requireContents(base, baseContents)
	away.requireIntact()

	results, err := f.host.StartSession(t.Context(), away.Mount)
	require.NoError(t, err)
	require.Equal(t, controlv1.ClaimState_CLAIM_STATE_LOST, results[0].GetState())
	f.host.KeepRenewing(t)
	mount, err := f.host.StartImport(t.Context(), "rescued")
	require.NoError(t, err)
	rescued := f.newWriter(mount, nil)
	rescued.save(away.expected, base, away.getHead())
	away.release()
	f.collect()
	rescued.requireIntact()
	rescued.releaseAndDelete()
	f.requireEmpty()
}

func TestTwoClustersInOneBucket(t *testing.T) {
	first := newRacingFixture(t)
	second := newFixture(t, servertest.Options{Store: first.store, Configure: collectContinuously})
	deleted := first.importContents("main", generateContents(1, 20, 500))
	kept := second.importContents("main", generateContents(2, 20, 500))
	deleted.releaseAndDelete()
	first.requireEmpty()
	kept.requireIntact()
}
