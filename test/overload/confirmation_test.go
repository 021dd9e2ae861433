package overload

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storeid"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// The tests of this file send every request of a checkpoint that is not staged, through a host's real uploaders and
// the leader's real Confirmer. The others send one request a job, and so test the limit by itself.

const (
	clusterID = "cluster"
	// confirmedGetCount is the read-back, the marker, and one byte for each of two of the three servers.
	confirmedGetCount = 4
	// These are the limits of the leader's admission control for confirmations.
	maxConfirmationCount      = 256
	maxConfirmationQueueDelay = time.Second
)

// uniformContents has the marker, and under every other key the first checkpointBytes of content.
type uniformContents struct{ emptyContents }

func (uniformContents) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	if strings.Contains(key, "/identity/") {
		return content[:1], nil
	}
	return content[offset:min(offset+length, checkpointBytes)], nil
}

// simulatedLeader implements unconfirmed.Leader and storeid.Catalog.
type simulatedLeader struct {
	confirmer *storeid.Confirmer
	slots     *semaphore.Weighted
}

func (*simulatedLeader) GetPackRecord(context.Context, pack.ID) (storeid.PackRecord, error) {
	return storeid.PackRecord{}, nil
}

func (*simulatedLeader) IsGarbage(context.Context, pack.ID) (bool, error) { return false, nil }

func (l *simulatedLeader) ConfirmPack(
	ctx context.Context, request *controlv1.ConfirmPackRequest,
) (*controlv1.ConfirmPackResponse, error) {
	time.Sleep(roundTrip)
	queueCtx, cancel := context.WithTimeout(ctx, maxConfirmationQueueDelay)
	defer cancel()
	if l.slots.Acquire(queueCtx, 1) != nil {
		return nil, errcode.Unavailable.Errorf("the control service is overloaded")
	}
	defer l.slots.Release(1)
	state, err := l.confirmer.ConfirmReadBack(ctx, contract.DecodePackID(request.GetId()))
	return &controlv1.ConfirmPackResponse{State: state}, err
}

// confirmingHost is a host's store with its uploaders.
type confirmingHost struct {
	store.Store
	uploader checkpoint.Uploader
}

func uploadConfirmedCheckpoint(ctx context.Context, host store.Store) error {
	p := &checkpoint.Publication{Call: call.New(caller.Identity{})}
	writer := pack.NewWriter(ctx, pack.WriterConfig{
		Upload: func(ctx context.Context, id pack.ID, _ []byte) error {
			return host.(confirmingHost).uploader.Upload(ctx, p, id, content[:checkpointBytes])
		},
	}, 0)
	if _, err := writer.Append(pack.LargeFiles, content[:1]); err != nil {
		return err
	}
	_, err := writer.Finish()
	return err
}

// startVerifier runs a Verifier, as a node of a fleet of hostCount does, until ctx ends.
func startVerifier(ctx context.Context, objects store.Store, hostCount int) *storeid.Verifier {
	verifier := storeid.NewVerifier(objects, clusterID, nil)
	go verifier.Run(ctx, storeid.RunConfig{GetHostCount: func() uint64 { return uint64(hostCount) }})
	verifier.SetStoreID("marker")
	return verifier
}

// startConfirmingFleet returns hostCount confirmingHosts that have found the marker, and share three servers.
func (s *simulation) startConfirmingFleet(ctx context.Context, t *testing.T, hostCount int) fleet {
	follower := s.openHost(t, limit.UnknownHostCount, linkBytesPerSecond)
	checkKey := func(ctx context.Context, key string) error {
		time.Sleep(roundTrip)
		_, err := follower.Get(store.WithRemotePacing(ctx), key, 0, 1)
		return err
	}
	leader := &simulatedLeader{slots: semaphore.NewWeighted(maxConfirmationCount)}
	leaderStore := startVerifier(ctx, s.openHost(t, limit.UnknownHostCount, linkBytesPerSecond), 1)
	leader.confirmer = storeid.NewConfirmer(leaderStore, leader, checkKey)
	directory := t.TempDir()
	hosts := make(fleet, hostCount)
	var starts errgroup.Group
	for index := range hosts {
		limiter := limit.New(limit.Config{HostCount: hostCount})
		confirmationLimiter := limit.New(limit.Config{HostCount: hostCount})
		verifier := startVerifier(ctx, limiter.Wrap(s.openClient(t, limiter, linkBytesPerSecond)), hostCount)
		starts.Go(func() error { return verifier.Verify(ctx) })
		packs, err := unconfirmed.Open(unconfirmed.Config{
			Directory: directory, ClusterID: clusterID, Store: verifier, Leader: leader, Limiter: confirmationLimiter,
		})
		require.NoError(t, err)
		uploader := checkpoint.NewConfirmingUploader(checkpoint.NewStoreUploader(verifier, clusterID), packs)
		uploader = checkpoint.NewQueueingUploader(uploader, func() uint64 {
			return limiter.GetProgressCount() + confirmationLimiter.GetProgressCount()
		})
		hosts[index] = confirmingHost{Store: verifier, uploader: uploader}
	}
	require.NoError(t, starts.Wait())
	time.Sleep(10 * time.Second) // The windows become idle.
	return hosts
}

func runForEachConfirmingFleet(t *testing.T, capacity storesim.Capacity, test func(*testing.T, *simulation, fleet)) {
	t.Parallel()
	for _, hostCount := range []int{50, 1000} {
		t.Run(fmt.Sprint(hostCount, "Hosts"), func(t *testing.T) {
			simulate(t, capacity, func(t *testing.T, s *simulation) {
				s.store = storesim.New(uniformContents{}, capacity)
				s.cluster.handler = storesim.NewHandler(s.store)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				test(t, s, s.startConfirmingFleet(ctx, t, hostCount))
			})
		})
	}
}

// getConfirmedGoodput returns the confirmed checkpoints that a store of capacity serves in a second, at best.
func getConfirmedGoodput(capacity storesim.Capacity) float64 {
	return 1 / (1/capacity.PutsPerSecond + confirmedGetCount/capacity.GetsPerSecond +
		2*checkpointBytes/capacity.BytesPerSecond)
}

// checkConfirmedBurst sends 5,000 checkpoints in 3 s. It requires no error, 10% more requests than the least, 90% of
// the store's peak goodput, and the latency of an idle store 2 s later.
func checkConfirmedBurst(t *testing.T, s *simulation, hosts fleet, capacity storesim.Capacity) {
	const jobCount = 5000
	before := s.store.GetStatistics()
	result := hosts.runJobs(t.Context(), jobCount, 3*time.Second, uploadConfirmedCheckpoint)
	after := s.store.GetStatistics()
	requestsPerJob := float64(after.PutCount+after.GetCount-before.PutCount-before.GetCount) / jobCount
	peakGoodput := getConfirmedGoodput(capacity)
	t.Logf("%v; %.3f requests a job, %.1f%% of peak goodput, at most %d requests in the store",
		result, requestsPerJob, 100*result.getGoodput()/peakGoodput, after.PeakActiveCount)
	result.requireNoError(t)
	assert.GreaterOrEqual(t, requestsPerJob, 1.0+confirmedGetCount)
	assert.LessOrEqual(t, requestsPerJob, 1.1*(1+confirmedGetCount))
	assert.GreaterOrEqual(t, result.getGoodput(), 0.9*peakGoodput)

	time.Sleep(2 * time.Second)
	result = hosts.runJobs(t.Context(), int(peakGoodput/2), 2*time.Second, uploadConfirmedCheckpoint)
	t.Logf("2 s later: %v", result)
	result.requireNoError(t)
	assert.Less(t, result.getPercentile(99), 250*time.Millisecond)
}

func TestBurstOfConfirmedCheckpoints(t *testing.T) {
	runForEachConfirmingFleet(t, storesim.SmallCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		checkConfirmedBurst(t, s, hosts, storesim.SmallCapacity)
	})
}

// The queue takes longer to drain than any timeout.
func TestBurstOfConfirmedCheckpointsOnAStoreOfEightyPutsASecond(t *testing.T) {
	runForEachConfirmingFleet(t, storesim.TinyCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		checkConfirmedBurst(t, s, hosts, storesim.TinyCapacity)
	})
}

// A checkpoint is four requests in a row, of about 28 ms each.
func TestLimitAddsNoLatencyToConfirmedCheckpointsOnAnAmpleStore(t *testing.T) {
	runForEachConfirmingFleet(t, storesim.AmpleCapacity, func(t *testing.T, _ *simulation, hosts fleet) {
		result := hosts.runJobs(t.Context(), 1000, 4*time.Second, uploadConfirmedCheckpoint)
		t.Log(result)
		result.requireNoError(t)
		assert.Less(t, result.getPercentile(50), 120*time.Millisecond)
		assert.Less(t, result.getPercentile(99), 150*time.Millisecond)
	})
}
