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
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// startCopy starts a process of the host "a" on a disk that has mountID with syncedAttempt.
func startCopy(
	t *testing.T, cluster *servertest.Cluster, instanceID, mountID string, syncedAttempt uint64,
) (*host, *lease.Lease) {
	h := &host{service: &faultyService{Service: cluster.NewClient(t, "a")}}
	config := lease.Config{Service: h.service, HostID: "a", InstanceID: instanceID, CallTimeout: 4 * waitTimeout}
	h.Keeper = lease.NewKeeper(config)
	adopted := h.Adopt(mountID, lease.State{}, syncedAttempt)
	h.stop = runKeeper(t, h.Keeper)
	return h, adopted
}

// createStoppedMount returns a mount with one checkpoint, whose host has stopped.
func createStoppedMount(t *testing.T, cluster *servertest.Cluster) (mountID string, syncedAttempt uint64) {
	h := startHost(t, cluster, "a", nil)
	defer h.stop()
	held, attempt := h.createMain(t)
	return held.GetMountID(), attempt
}

func requirePublished(t *testing.T, held *lease.Lease, attempt lease.Attempt) {
	t.Helper()
	_, isPublished, err := publishAttempt(t, held, attempt, "")
	require.NoError(t, err)
	require.True(t, isPublished)
}

func TestDiskCopyWithUnpublishedAttemptsIsStillOlder(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{})
	mountID, copiedAttempt := createStoppedMount(t, cluster)

	first, held := startCopy(t, cluster, "", mountID, copiedAttempt)
	beginAttempt(t, held)
	unpublished := beginAttempt(t, held)
	first.stop()
	second, held := startCopy(t, cluster, "", mountID, copiedAttempt)
	requirePublished(t, held, beginAttempt(t, held))
	second.stop()

	_, held = startCopy(t, cluster, "", mountID, unpublished.Number)
	_, err := held.BeginAttempt(t.Context())
	require.ErrorIs(t, err, errcode.Fenced)
}

// With equal instance ids, nothing distinguishes the clone from a restart, and it takes the session at once.
func TestProcessWhoseSessionWasTakenNeverPublishes(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{})
	mountID, copiedAttempt := createStoppedMount(t, cluster)
	original, held := startCopy(t, cluster, "same", mountID, copiedAttempt)
	uploading := beginAttempt(t, held)
	_, cloned := startCopy(t, cluster, "same", mountID, copiedAttempt)
	beginAttempt(t, cloned)

	_, _, err := publishAttempt(t, held, uploading, "")
	require.ErrorIs(t, err, errcode.Fenced)
	require.ErrorContains(t, err, "clone")
	require.Equal(t, lease.Lost, held.GetState().Phase)
	require.ErrorContains(t, original.GetStatus().Err, "same host id")
	requirePublished(t, cloned, beginAttempt(t, cloned))
}

func TestCloneOfARunningHostIsFenced(t *testing.T) {
	t.Parallel()
	// No pause of this process may make the original count as stopped.
	cluster := servertest.Start(t, servertest.Options{
		Grace:     time.Hour,
		Configure: func(_ int, config *server.Config) { config.TakeoverDelay = time.Hour },
	})
	mountID, copiedAttempt := createStoppedMount(t, cluster)
	_, held := startCopy(t, cluster, "original", mountID, copiedAttempt)
	uploading := beginAttempt(t, held)

	clone, cloned := startCopy(t, cluster, "clone", mountID, copiedAttempt)
	require.ErrorIs(t, clone.WaitForSession(t.Context()), errcode.Fenced)
	require.Equal(t, lease.Lost, cloned.GetState().Phase)
	cloned.Release(t.Context())
	requirePublished(t, held, uploading)
}

// delayingService delays one reply to a renewal, and closes announced after the next renewal.
type delayingService struct {
	lease.Service
	isSlow, wasSlow atomic.Bool
	announced       chan struct{}
}

func (s *delayingService) Renew(
	ctx context.Context, request *controlv1.RenewRequest,
) (*controlv1.RenewResponse, error) {
	response, err := s.Service.Renew(ctx, request)
	switch {
	case err != nil:
	case s.isSlow.Swap(false):
		time.Sleep(2 * time.Second) // The interval for this latency exceeds waitTimeout.
		s.wasSlow.Store(true)
	case s.wasSlow.Swap(false):
		close(s.announced)
	}
	return response, err
}

func TestHostThatBacksOffKeepsItsSession(t *testing.T) {
	t.Parallel()
	const takeoverDelay = time.Millisecond
	cluster := servertest.Start(t, servertest.Options{
		Grace:     time.Hour,
		Configure: func(_ int, config *server.Config) { config.TakeoverDelay = takeoverDelay },
	})
	service := &delayingService{Service: cluster.NewClient(t, "a"), announced: make(chan struct{})}
	original := lease.NewKeeper(lease.Config{
		Service: service, HostID: "a", InstanceID: "original", CallTimeout: waitTimeout,
	})
	runKeeper(t, original)
	require.NoError(t, original.WaitForSession(t.Context()))
	renewAsClone := func() *controlv1.SessionHolder {
		response, err := service.Service.Renew(t.Context(), &controlv1.RenewRequest{HostId: "a", InstanceId: "clone"})
		require.NoError(t, err)
		return response.GetOtherInstance()
	}
	require.Eventually(t, func() bool { return renewAsClone() == nil }, waitTimeout, pollInterval)

	service.isSlow.Store(true)
	select {
	case <-service.announced:
	case <-time.After(waitTimeout):
		require.Fail(t, "no renewal followed the slow reply")
	}
	time.Sleep(2 * takeoverDelay)
	require.NotNil(t, renewAsClone())
}

// An original that sends no renewal for the takeover delay looks like a host that has rebooted.
func TestStalledOriginalIsFencedByItsClone(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{})
	mountID, copiedAttempt := createStoppedMount(t, cluster)
	original, held := startCopy(t, cluster, "original", mountID, copiedAttempt)
	uploading := beginAttempt(t, held)

	original.service.renewalMutex.Lock()
	resumeRenewals := sync.OnceFunc(original.service.renewalMutex.Unlock)
	defer resumeRenewals()
	_, cloned := startCopy(t, cluster, "clone", mountID, copiedAttempt)
	clonedAttempt := beginAttempt(t, cloned)
	resumeRenewals()

	_, _, err := publishAttempt(t, held, uploading, "")
	require.ErrorIs(t, err, errcode.Fenced)
	require.Equal(t, lease.Lost, held.GetState().Phase)
	requirePublished(t, cloned, clonedAttempt)
	require.Equal(t, uploading.Head.GetSequence()+1, cloned.GetState().Head.GetSequence())
}

func TestRebootedHostKeepsItsLeases(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{})
	mountID, syncedAttempt := createStoppedMount(t, cluster)
	before, held := startCopy(t, cluster, "first boot", mountID, syncedAttempt)
	epoch := beginAttempt(t, held).Epoch
	before.stop()
	_, held = startCopy(t, cluster, "second boot", mountID, syncedAttempt)
	attempt := beginAttempt(t, held)
	require.Equal(t, epoch, attempt.Epoch)
	requirePublished(t, held, attempt)
}

// recordingService keeps the last Publish request.
type recordingService struct {
	lease.Service
	request *controlv1.PublishRequest
}

func (s *recordingService) Publish(
	ctx context.Context, request *controlv1.PublishRequest,
) (*controlv1.PublishResponse, error) {
	s.request = request
	return s.Service.Publish(ctx, request)
}

// A copy of a running virtual machine has the session and the attempt counter of its original.
func TestCheckpointOfAClonedProcessFencesTheOther(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*testing.T, *lease.Lease) error{
		"no change": func(t *testing.T, held *lease.Lease) error {
			_, err := held.Confirm(t.Context(), "")
			return err
		},
		"checkpoint": func(t *testing.T, held *lease.Lease) error {
			_, _, err := publishAttempt(t, held, beginAttempt(t, held), "")
			require.ErrorIs(t, err, errcode.FailedPrecondition)
			_, err = held.BeginAttempt(t.Context())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := &recordingService{Service: servertest.Start(t, servertest.Options{}).NewClient(t, "a")}
			h := &host{Keeper: lease.NewKeeper(lease.Config{Service: service, HostID: "a", CallTimeout: time.Minute})}
			runKeeper(t, h.Keeper)
			held, _ := h.createMain(t)
			cloned := service.request
			cloned.RequestId = ""
			cloned.Digest = make([]byte, len(cloned.GetDigest()))
			cloned.ParentSequence++
			cloned.Attempt++
			_, err := service.Service.Publish(t.Context(), cloned)
			require.NoError(t, err)

			err = use(t, held)
			require.ErrorIs(t, err, errcode.Fenced)
			require.ErrorContains(t, err, "clone")
		})
	}
}

// Both copies of a process sync one attempt number. Only the copy that published it may continue after a restart.
func TestRestartedCloneAcceptsOnlyAHeadThatItsLayerContains(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"own", "foreign", "unpublished"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, servertest.Options{})
			mountID, syncedAttempt := createStoppedMount(t, cluster)
			original, held := startCopy(t, cluster, "same", mountID, syncedAttempt)
			attempt := beginAttempt(t, held)
			cloned := attempt
			state := lease.State{LastCapture: attempt.IdentifyCapture()}
			if name != "own" {
				state.LastCapture = cloned.IdentifyCapture()
			}
			if name != "unpublished" {
				requirePublished(t, held, attempt)
			}
			original.stop()

			config := lease.Config{
				Service: cluster.NewClient(t, "a"), HostID: "a", InstanceID: "same", CallTimeout: waitTimeout,
			}
			restarted := lease.NewKeeper(config)
			held = restarted.Adopt(mountID, state, attempt.Number)
			runKeeper(t, restarted)
			_, err := held.BeginAttempt(t.Context())
			if name == "foreign" {
				require.ErrorIs(t, err, errcode.Fenced)
				require.ErrorContains(t, err, "clone")
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// A copy of a running virtual machine shares the session and the instance id, but not the mounts made since.
func TestRunningCloneReleasesOnlyItsOwnMounts(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Grace: time.Hour})
	original := cluster.NewClient(t, "a")
	clone := &host{service: &faultyService{Service: original}}
	clone.Keeper = lease.NewKeeper(lease.Config{
		Service: clone.service, HostID: "a", InstanceID: "same", CallTimeout: waitTimeout,
	})
	runKeeper(t, clone.Keeper)
	held, _ := clone.createMain(t)
	renewal, err := original.Renew(t.Context(), &controlv1.RenewRequest{HostId: "a", InstanceId: "same"})
	require.NoError(t, err)
	_, err = original.Fork(t.Context(), &controlv1.ForkRequest{
		Ref: "main", Name: "original",
		Mount: &controlv1.MountIdentity{HostId: "a", Session: renewal.GetSession(), MountId: "later"},
	})
	require.NoError(t, err)

	clone.service.isReplyLost.Store(true)
	_, _, err = clone.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "abandoned"})
	require.ErrorIs(t, err, errcode.OutcomeUnknown)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	held.Release(cancelled)
	require.NoError(t, clone.WaitForSession(t.Context()))

	_, err = original.DeleteMatching(t.Context(), &controlv1.DeleteMatchingRequest{
		Filter: &controlv1.WorkspaceFilter{Selector: "!label"},
	})
	require.NoError(t, err)
	pinned, err := original.ListRetained(t.Context(), &controlv1.ListRetainedRequest{})
	require.NoError(t, err)
	require.Len(t, pinned.GetCheckpoints(), 1)
	require.Equal(t, "original", pinned.GetCheckpoints()[0].GetWorkspace())
}

// cutOffService keeps the renewals that a Keeper sends while their replies are lost.
type cutOffService struct {
	lease.Service
	isCutOff atomic.Bool
	delayed  chan *controlv1.RenewRequest
}

func (s *cutOffService) Renew(
	ctx context.Context, request *controlv1.RenewRequest,
) (*controlv1.RenewResponse, error) {
	if !s.isCutOff.Load() {
		return s.Service.Renew(ctx, request)
	}
	select {
	case s.delayed <- request:
	case <-ctx.Done():
	}
	return nil, errcode.Unavailable
}

func TestDelayedRenewalsOfADeadProcessDoNotShowThatItRuns(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{
		Grace:     time.Hour,
		Configure: func(_ int, config *server.Config) { config.TakeoverDelay = time.Hour },
	})
	service := &cutOffService{Service: cluster.NewClient(t, "a"), delayed: make(chan *controlv1.RenewRequest)}
	keeper := lease.NewKeeper(lease.Config{Service: service, HostID: "a", InstanceID: "dead", CallTimeout: waitTimeout})
	runKeeper(t, keeper)
	require.NoError(t, keeper.WaitForSession(t.Context()))
	getRenewalCount := func() uint64 {
		request := &controlv1.RenewRequest{HostId: "a", InstanceId: "rebooted"}
		response, err := service.Service.Renew(t.Context(), request)
		require.NoError(t, err)
		return response.GetOtherInstance().GetRenewalCount()
	}
	require.Eventually(t, func() bool { return getRenewalCount() >= 2 }, waitTimeout, pollInterval,
		"the renewals of a running process count")

	service.isCutOff.Store(true)
	var counts []uint64
	for range 5 {
		_, err := service.Service.Renew(t.Context(), <-service.delayed)
		require.NoError(t, err)
		counts = append(counts, getRenewalCount())
	}
	require.Equal(t, counts[0], counts[4])
}
