package gc_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

var (
	soakCheckpointCount = flag.Int64(
		"soak-checkpoints", 2000, "number of checkpoints that TestSoak races against collection",
	)
	soakSeed = flag.Uint64("soak-seed", 1, "seed of TestSoak")
)

const (
	soakJobCount       = 16
	soakFileCount      = 32
	checkpointsPerStop = 700
)

// savedHead is a checkpoint that other jobs may fork or restore, though its owner may have released it since.
type savedHead struct {
	checkpoint *controlv1.Checkpoint
	expected   contents
}

// soak runs jobs that edit, restore, fork and delete. Each reads its head through empty caches after every step.
type soak struct {
	*fixture
	checkpointCount, sourceGoneCount atomic.Int64
	heads                            [soakJobCount]atomic.Pointer[savedHead]
}

func (s *soak) runJob(ctx context.Context, index int, w *writer, checkpointLimit int64) error {
	random := rand.New(rand.NewPCG(*soakSeed, uint64(index)))
	for ctx.Err() == nil && s.checkpointCount.Load() < checkpointLimit {
		other := s.heads[random.IntN(soakJobCount)].Load()
		edits := contents{getSoakPath(random.IntN(soakFileCount)): generateData(random, 100)}
		var err error
		switch choice := random.IntN(20); {
		case choice < 2 && other != nil:
			w, err = s.replaceByFork(ctx, w, other, random)
		case choice < 6 && other != nil:
			err = s.saveEdits(w, other.expected, random, other.checkpoint)
		case choice == 6:
			_, err = w.upload(edits)
		default:
			err = s.saveEdits(w, edits, random)
		}
		if err != nil {
			return err
		}
		if actual, err := s.readContents(w.getHead()); err != nil || !maps.Equal(actual, w.expected) {
			return errors.Join(
				fmt.Errorf("%s@%d is not as it was saved", w.Workspace.GetName(), w.getHead().GetSequence()), err,
			)
		}
		s.heads[index].Store(&savedHead{checkpoint: w.getHead(), expected: maps.Clone(w.expected)})
	}
	return w.Release(ctx)
}

func (s *soak) saveEdits(w *writer, edits contents, random *rand.Rand, sources ...*controlv1.Checkpoint) error {
	request, err := w.upload(edits, sources...)
	if len(sources) > 0 && errors.Is(err, errcode.Corrupt) {
		return nil // The source is not pinned, and has been collected.
	}
	if err != nil {
		return err
	}
	if random.IntN(10) == 0 {
		// Collection runs between the upload and its publication.
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
	}
	if err := w.publish(request, edits); errors.Is(err, errcode.SourceGone) && len(sources) > 0 {
		s.sourceGoneCount.Add(1)
		return nil
	} else if err != nil {
		return err
	}
	s.checkpointCount.Add(1)
	return nil
}

func (s *soak) replaceByFork(ctx context.Context, old *writer, source *savedHead, random *rand.Rand) (*writer, error) {
	mount, err := s.host.ForkMount(ctx, &controlv1.ForkRequest{
		Ref:     fmt.Sprintf("%s@%d", source.checkpoint.GetWorkspace(), source.checkpoint.GetSequence()),
		Options: &controlv1.WorkspaceOptions{KeepLast: uint64(random.IntN(3))},
	})
	if errors.Is(err, errcode.NotFound) {
		return old, nil
	}
	if err := cmp.Or(err, old.Release(ctx)); err != nil {
		return nil, err
	}
	_, err = s.host.DeleteWorkspace(ctx, &controlv1.DeleteWorkspaceRequest{Name: old.Workspace.GetName()})
	return s.newWriter(mount, source.expected), err
}

// getSoakPath puts half of the files in a directory that is large enough for deltas.
func getSoakPath(index int) string {
	if index%2 == 0 {
		return fmt.Sprint("wide/file", index)
	}
	return getFilePath(index)
}

// runSoak returns the first violation. Meanwhile it restarts leaders, and fails one in fifty of the collector's
// requests.
func runSoak(t *testing.T, checkpointLimit int64) (*soak, error) {
	s := &soak{fixture: newFixture(t, servertest.Options{Size: 3, Store: memory.New(), Configure: collectContinuously})}
	s.writesJobs = true
	loseReplies := func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
		if err := proceed(); err != nil || rand.IntN(50) != 0 {
			return err
		}
		return errcode.Unavailable.Errorf("the reply was lost")
	}
	jobs, ctx := errgroup.WithContext(t.Context())
	for index := range soakJobCount {
		files := generateFiles(uint64(index), soakFileCount, 100, getSoakPath)
		w := s.importContents(fmt.Sprintf("job%d", index), files)
		s.setInterceptor(loseReplies) // The first publication claims the store, and fails if the store does.
		jobs.Go(func() error { return s.runJob(ctx, index, w, checkpointLimit) })
	}
	wait := sync.OnceValue(jobs.Wait)
	go wait() //nolint:errcheck // It ends ctx; the second call below returns the error.
	for nextStop := int64(checkpointsPerStop); ctx.Err() == nil; time.Sleep(pollInterval) {
		if s.checkpointCount.Load() >= nextStop && s.hasAllFollowers() {
			s.cluster.Restart(s.cluster.WaitForLeader())
			nextStop += checkpointsPerStop
		}
	}
	s.interceptor.Store(nil)
	return s, wait()
}

func (s *soak) hasAllFollowers() bool {
	return !slices.ContainsFunc(s.getStatus().GetServers(), func(status *controlv1.ServerStatus) bool {
		return status.GetState() != "leader" && status.GetState() != "follower"
	})
}

func TestSoak(t *testing.T) {
	t.Parallel()
	s, err := runSoak(t, *soakCheckpointCount)
	require.NoError(t, err)
	s.collect()
	retainedCount := 0
	for request := (&controlv1.ListRetainedRequest{}); ; {
		page, err := s.host.ListRetained(t.Context(), request)
		require.NoError(t, err)
		for _, checkpoint := range page.GetCheckpoints() {
			_, err := s.readContents(checkpoint)
			require.NoError(t, err)
			retainedCount++
		}
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			break
		}
	}
	t.Logf("%d checkpoints, %d rejected for a released source, %d retained, %d terms",
		s.checkpointCount.Load(), s.sourceGoneCount.Load(), retainedCount, s.getStatus().GetTerm())
	require.GreaterOrEqual(t, retainedCount, soakJobCount)
	_, err = s.host.DeleteMatching(t.Context(), &controlv1.DeleteMatchingRequest{
		Filter: &controlv1.WorkspaceFilter{Selector: "!absent"},
	})
	require.NoError(t, err)
	s.requireEmpty()
}
