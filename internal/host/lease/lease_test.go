package lease_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

// faultyService loses renewals, and the replies of committed calls, on demand.
type faultyService struct {
	lease.Service
	isRenewalLost, isReplyLost, isOverloaded atomic.Bool
	// renewalMutex pauses renewals while it is locked, with no error.
	renewalMutex sync.RWMutex
	// beforeAcquireRetry, if set, runs between two tries of the next Acquire, as if the first reply had been lost.
	beforeAcquireRetry atomic.Pointer[func()]
}

func (s *faultyService) Acquire(
	ctx context.Context, request *controlv1.AcquireRequest,
) (*controlv1.AcquireResponse, error) {
	response, err := s.Service.Acquire(ctx, request)
	if run := s.beforeAcquireRetry.Swap(nil); run != nil && err == nil {
		(*run)()
		return s.Service.Acquire(ctx, request)
	}
	return response, err
}

func (s *faultyService) Reconcile(
	ctx context.Context, request *controlv1.ReconcileRequest,
) (*controlv1.ReconcileResponse, error) {
	if s.isOverloaded.Load() {
		return nil, errcode.Unavailable
	}
	return s.Service.Reconcile(ctx, request)
}

func (s *faultyService) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	s.renewalMutex.RLock()
	defer s.renewalMutex.RUnlock()
	if s.isRenewalLost.Load() {
		return nil, errcode.Unavailable
	}
	return s.Service.Renew(ctx, request)
}

func loseReply[T any](s *faultyService, response *T, err error) (*T, error) {
	if s.isReplyLost.Swap(false) {
		return nil, errcode.OutcomeUnknown
	}
	return response, err
}

func (s *faultyService) Publish(
	ctx context.Context, request *controlv1.PublishRequest,
) (*controlv1.PublishResponse, error) {
	response, err := s.Service.Publish(ctx, request)
	return loseReply(s, response, err)
}

func (s *faultyService) Fork(ctx context.Context, request *controlv1.ForkRequest) (*controlv1.ForkResponse, error) {
	response, err := s.Service.Fork(ctx, request)
	return loseReply(s, response, err)
}

type host struct {
	*lease.Keeper
	service *faultyService
	stop    func()
}

func startHost(t *testing.T, cluster *servertest.Cluster, name string, adopt func(*lease.Keeper)) *host {
	t.Helper()
	h := &host{service: &faultyService{Service: cluster.NewClient(t, name)}}
	h.Keeper = lease.NewKeeper(lease.Config{Service: h.service, HostID: name, CallTimeout: 4 * waitTimeout})
	if adopt != nil {
		adopt(h.Keeper)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { h.Run(ctx) })
	h.stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(h.stop)
	require.NoError(t, h.WaitForSession(t.Context()))
	return h
}

func publishAttempt(
	t *testing.T, held *lease.Lease, attempt lease.Attempt, requestID string,
) (*controlv1.PublishResponse, bool, error) {
	t.Helper()
	root := tree.Entry{
		Type:    tree.Directory,
		ModTime: tree.Timestamp{Seconds: int64(attempt.Number)},
		Ref:     tree.EmptyDirectory,
	}
	digest := tree.HashRoot(root)
	return held.Publish(t.Context(), attempt, &controlv1.PublishRequest{
		RequestId: requestID,
		Root:      tree.EncodeRoot(root),
		Digest:    digest[:],
	})
}

func beginAttempt(t *testing.T, held *lease.Lease) lease.Attempt {
	t.Helper()
	attempt, err := held.BeginAttempt(t.Context())
	require.NoError(t, err)
	return attempt
}

// createMain returns the lease of a workspace "main" with one checkpoint, and the attempt that published it.
func (h *host) createMain(t *testing.T) (*lease.Lease, uint64) {
	t.Helper()
	held, err := h.Acquire(t.Context(), &controlv1.AcquireRequest{
		Name:            "main",
		CreateIfMissing: true,
		Purpose:         controlv1.Purpose_PURPOSE_IMPORT,
	})
	require.NoError(t, err)
	attempt := beginAttempt(t, held)
	_, isPublished, err := publishAttempt(t, held, attempt, "")
	require.NoError(t, err)
	require.True(t, isPublished)
	return held, attempt.Number
}

func TestLostPublishReplyIsResolvedBeforeTheNextAttempt(t *testing.T) {
	t.Parallel()
	h := startHost(t, servertest.Start(t, servertest.Options{Size: 1}), "a", nil)
	held, _ := h.createMain(t)
	h.service.isReplyLost.Store(true)
	_, _, err := publishAttempt(t, held, beginAttempt(t, held), "lost")
	require.ErrorIs(t, err, errcode.OutcomeUnknown)

	attempt := beginAttempt(t, held)
	require.EqualValues(t, 2, attempt.Head.GetSequence())
	response, isPublished, err := publishAttempt(t, held, attempt, "lost")
	require.NoError(t, err)
	require.False(t, isPublished)
	require.EqualValues(t, 2, response.GetCheckpoint().GetSequence())
}

func TestRepeatedForkTakesTheAbandonedLease(t *testing.T) {
	t.Parallel()
	h := startHost(t, servertest.Start(t, servertest.Options{Size: 1}), "a", nil)
	h.createMain(t)
	h.service.isReplyLost.Store(true)
	_, _, err := h.Fork(t.Context(), &controlv1.ForkRequest{RequestId: "fork", Ref: "main", Name: "child"})
	require.ErrorIs(t, err, errcode.OutcomeUnknown)

	held, isReplayed, err := h.Fork(t.Context(), &controlv1.ForkRequest{RequestId: "fork", Ref: "main", Name: "child"})
	require.NoError(t, err)
	require.True(t, isReplayed)
	_, isPublished, err := publishAttempt(t, held, beginAttempt(t, held), "")
	require.NoError(t, err)
	require.True(t, isPublished)
}

func TestTakeoverBetweenTwoTriesOfAnAcquireIsAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	first := startHost(t, cluster, "a", nil)
	second := startHost(t, cluster, "b", nil)
	first.createMain(t)
	acquire := func(h *host, requestID string) error {
		_, err := h.Acquire(t.Context(), &controlv1.AcquireRequest{
			RequestId: requestID,
			Name:      "main",
			Force:     true,
			Purpose:   controlv1.Purpose_PURPOSE_MOUNT,
		})
		return err
	}
	takeOver := func() { require.NoError(t, acquire(second, "takeover")) }
	first.service.beforeAcquireRetry.Store(&takeOver)

	require.ErrorIs(t, acquire(first, "mount"), errcode.OutcomeUnknown)
	require.ErrorIs(t, acquire(first, "mount"), errcode.LeaseHeld)
}

func TestTakeoverFencesTheHolder(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	held, _ := startHost(t, cluster, "a", nil).createMain(t)
	attempt := beginAttempt(t, held)
	_, err := startHost(t, cluster, "b", nil).Acquire(t.Context(), &controlv1.AcquireRequest{
		Name:    "main",
		Force:   true,
		Purpose: controlv1.Purpose_PURPOSE_MOUNT,
	})
	require.NoError(t, err)

	require.Eventually(t, func() bool { return held.GetState().Phase == lease.Lost }, waitTimeout, pollInterval)
	_, _, err = publishAttempt(t, held, attempt, "")
	require.ErrorIs(t, err, errcode.Fenced)
}

func TestLapsedLeaseResumesUnderANewEpoch(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1, Grace: time.Second})
	h := startHost(t, cluster, "a", nil)
	observer := cluster.NewClient(t, "observer")
	held, _ := h.createMain(t)
	before := beginAttempt(t, held)

	h.service.isRenewalLost.Store(true)
	require.Eventually(t, func() bool {
		resolved, err := observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "main"})
		return err == nil && resolved.GetWorkspace().GetHolder() == nil
	}, waitTimeout, pollInterval)
	require.Zero(
		t, h.GetStatus().Deadline.GetRemaining(), "the host's deadline must pass before the service lets others in",
	)

	h.service.isRenewalLost.Store(false)
	_, _, err := publishAttempt(t, held, before, "")
	require.ErrorIs(t, err, lease.ErrAttemptOutdated)
	require.Greater(t, beginAttempt(t, held).Epoch, before.Epoch)
}

func TestRestartKeepsOnlyLeasesWithCurrentLocalState(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1})
	h := startHost(t, cluster, "a", nil)
	held, publishedAttempt := h.createMain(t)
	for _, step := range []struct {
		syncedAttempt uint64
		expected      lease.Phase
	}{{publishedAttempt, lease.Held}, {publishedAttempt - 1, lease.Lost}} {
		h.stop()
		h = startHost(t, cluster, "a", func(keeper *lease.Keeper) {
			held = keeper.Adopt(held.GetMountID(), lease.State{}, step.syncedAttempt)
		})
		require.Equal(t, step.expected, held.GetState().Phase)
		require.EqualValues(t, 1, held.GetState().Head.GetSequence())
	}
}

func TestRenewalsContinueWhileAReconciliationIsRejected(t *testing.T) {
	t.Parallel()
	h := startHost(t, servertest.Start(t, servertest.Options{Size: 1}), "a", nil)
	held, _ := h.createMain(t)
	h.service.isOverloaded.Store(true)
	h.service.isReplyLost.Store(true)
	_, _, err := publishAttempt(t, held, beginAttempt(t, held), "")
	require.ErrorIs(t, err, errcode.OutcomeUnknown)

	before := h.GetStatus()
	require.Error(t, before.Err)
	require.Eventually(
		t, func() bool { return h.GetStatus().Deadline > before.Deadline+lease.Instant(time.Second) }, waitTimeout,
		pollInterval,
	)
}

func TestCallsWaitForARenewalOnceTheDeadlineHasPassed(t *testing.T) {
	t.Parallel()
	h := startHost(t, servertest.Start(t, servertest.Options{Size: 1, Grace: time.Second}), "a", nil)
	h.service.renewalMutex.Lock()
	resumeRenewals := sync.OnceFunc(h.service.renewalMutex.Unlock)
	defer resumeRenewals()
	require.Eventually(t, func() bool { return lease.Now() > h.GetStatus().Deadline }, waitTimeout, pollInterval)
	ctx, cancel := context.WithTimeout(t.Context(), 10*pollInterval)
	defer cancel()
	require.ErrorIs(t, h.WaitForSession(ctx), errcode.Unavailable)
	resumeRenewals()
	require.NoError(t, h.WaitForSession(t.Context()))
}
