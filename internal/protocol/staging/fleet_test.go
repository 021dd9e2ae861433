//go:build !race

package staging

import (
	"cmp"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// These tests are not built with the race detector, which aborts on a failed internal check under their virtual timers.
var (
	fleetScale     = flag.Int("fleet-scale", 1, "multiplies the packs of the fleet tests; 40 gives a backlog of 20,000")
	fleetHostCount = flag.Int("fleet-hosts", 50, "the number of hosts in the fleet tests")
)

const (
	minPutDuration    = 20 * time.Millisecond
	meanPutJitter     = 6 * time.Millisecond
	heartbeatInterval = time.Millisecond
	buildDuration     = time.Millisecond
)

var commitData = storetest.GenerateData(2, 180<<10)

// fleetConfig describes hosts that run the real Hedger and Client against real Services. server0 is the leader.
type fleetConfig struct {
	serverCount, packCount int
	// packsPerSecond is the mean rate of arrivals. If it is 0, all packs arrive at once.
	packsPerSecond int
	// commitPercent is the share of packs that have the size of a git commit's.
	commitPercent int
	// packBytes is the size of the other packs, if it is not that of testData.
	packBytes int
	// largeCount packs of 8 MiB arrive at the start. The result's uploadDurations omits them.
	largeCount int
	// hostCount defaults to fleetHostCount.
	hostCount int
	// isStoreLate makes each pack urgent from the start, as a bundled one is.
	isStoreLate        bool
	storePutsPerSecond int
	// syncDuration is that of simulatedLog.
	syncDuration time.Duration
	// These have the bytes per second of the servers with slower links or disks, by their index.
	ingressRates, diskRates map[int]float64
}

type fleetResult struct {
	// uploadDurations is sorted, as is each server's list in heartbeatDelays.
	uploadDurations []time.Duration
	heartbeatDelays [][]time.Duration
	// largeDuration is when the last large pack was staged.
	largeDuration time.Duration
	receivedBytes []int
	packBytes     int
	// hadBacklog is true for each server that reported a backlog at any time.
	hadBacklog []bool
}

type fleetHost struct {
	machine
	*Hedger
	publicationCount atomic.Int64
}

type fleet struct {
	fleetConfig
	servers  []*machine
	services []*Service
	hosts    []*fleetHost
	// store is the queue of PUTs, which it passes at storePutsPerSecond.
	store link
}

func startFleet(t *testing.T, config fleetConfig) *fleet {
	f := &fleet{fleetConfig: config}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The virtual clock stops when the test ends.
	cluster := pkitest.NewCluster(t)
	list := &controlv1.StagingServers{RequiredCount: uint32(config.serverCount/2 + 1)}
	var listeners []pipeListener
	for index := range config.serverCount {
		s := &testServer{name: fmt.Sprint("server", index)}
		s.incarnation.Store(1)
		s.Service = NewService(&simulatedLog{
			bytesPerSecond: cmp.Or(config.diskRates[index], diskBytesPerSecond), syncDuration: config.syncDuration,
		}, s)
		listener := pipeListener{ctx: t.Context(), connections: make(chan net.Conn)}
		_, handler := s.NewHandler()
		tlsConfig := cluster.NewCredentials(pki.RoleServer, s.name).NewServerConfig(pki.RoleHost)
		go func() { _ = (&http.Server{Handler: handler, TLSConfig: tlsConfig}).ServeTLS(listener, "", "") }()
		listeners = append(listeners, listener)
		f.services = append(f.services, s.Service)
		f.servers = append(f.servers, &machine{ingress: link{bytesPerSecond: config.ingressRates[index]}})
		list.Servers = append(list.Servers, &controlv1.StagingServer{
			Name: s.name, Address: s.name + ":1", IsLeader: index == 0,
		})
	}
	tlsConfig := cluster.NewCredentials(pki.RoleHost, "host").NewClientConfig(pki.RoleServer)
	for range config.hostCount {
		f.hosts = append(f.hosts, f.startHost(t, tlsConfig, list, listeners))
	}
	time.Sleep(probeInterval)
	return f
}

func (f *fleet) startHost(
	t *testing.T, tlsConfig *tls.Config, list *controlv1.StagingServers, listeners []pipeListener,
) *fleetHost {
	host := &fleetHost{}
	client := NewClient(ClientConfig{
		TLS: tlsConfig, GetHostCount: func() uint64 { return uint64(f.hostCount) },
		GetPublicationCount: func() int { return int(host.publicationCount.Load()) },
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			index := slices.IndexFunc(list.Servers, func(s *controlv1.StagingServer) bool {
				return s.Address == address
			})
			clientEnd, serverEnd := connectMachines(t.Context(), &host.machine, f.servers[index])
			listeners[index].connections <- serverEnd
			return clientEnd, nil
		},
	})
	client.SetServers(list)
	go client.Run(t.Context())
	host.Hedger = NewHedger(HedgerConfig{Stager: client})
	host.isStoreLate = f.isStoreLate
	host.putDurations = [putSampleCount]time.Duration(slices.Repeat([]time.Duration{minPutDuration}, putSampleCount))
	return host
}

// newPut returns a PUT that waits for its turn in the store, and then shares the link of host with staging.
func (f *fleet) newPut(host *fleetHost, size int, jitter time.Duration) PutFunc {
	return func(ctx context.Context) error {
		turn := f.store.enqueue(linkBytesPerSecond / f.storePutsPerSecond)
		if err := newFakePut(time.Until(turn), nil)(ctx); err != nil {
			return err
		}
		return newFakePut(time.Until(host.egress.enqueue(size))+minPutDuration+jitter, nil)(ctx)
	}
}

func (f *fleet) uploadPacks(t *testing.T, result *fleetResult) {
	random := rand.New(rand.NewPCG(1, 1))
	result.uploadDurations = make([]time.Duration, f.packCount)
	var uploads sync.WaitGroup
	largeDurations := make([]time.Duration, f.largeCount+1)
	largeData := make([]byte, min(f.largeCount, 1)*8<<20)
	for index := range f.largeCount {
		uploads.Go(func() {
			startedAt := time.Now()
			host := f.hosts[index%len(f.hosts)]
			_, err := host.Upload(t.Context(), pack.NewID(1, 1, 1), largeData, false, newFakePut(time.Minute, nil))
			assert.NoError(t, err)
			largeDurations[index] = time.Since(startedAt)
		})
	}
	for index := range f.packCount {
		if f.packsPerSecond > 0 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(f.packsPerSecond)))
		}
		data := testData[:cmp.Or(f.packBytes, len(testData))]
		if random.IntN(100) < f.commitPercent {
			data = commitData
		}
		result.packBytes += len(data)
		host := f.hosts[random.IntN(len(f.hosts))]
		put := f.newPut(host, len(data), time.Duration(random.ExpFloat64()*float64(meanPutJitter)))
		host.publicationCount.Add(1)
		uploads.Go(func() {
			defer host.publicationCount.Add(-1)
			time.Sleep(buildDuration)
			startedAt := time.Now()
			_, err := host.Upload(t.Context(), pack.NewID(1, 1, 1), data, false, put)
			assert.NoError(t, err)
			result.uploadDurations[index] = time.Since(startedAt)
		})
	}
	uploads.Wait()
	slices.Sort(result.uploadDurations)
	result.largeDuration = slices.Max(largeDurations)
}

func runFleet(t *testing.T, config fleetConfig) *fleetResult {
	config.packCount *= *fleetScale
	config.hostCount = cmp.Or(config.hostCount, *fleetHostCount)
	result := &fleetResult{heartbeatDelays: make([][]time.Duration, config.serverCount)}
	result.hadBacklog = make([]bool, config.serverCount)
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t, config)
		ctx, cancel := context.WithCancel(t.Context())
		var heartbeats sync.WaitGroup
		for index, server := range f.servers {
			result.receivedBytes = append(result.receivedBytes, -server.ingress.getByteCount())
			heartbeats.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(heartbeatInterval) {
					result.heartbeatDelays[index] = append(
						result.heartbeatDelays[index], server.ingress.getQueueDelay(),
					)
					result.hadBacklog[index] = result.hadBacklog[index] || f.services[index].HasBacklog()
				}
				slices.Sort(result.heartbeatDelays[index])
			})
		}
		f.uploadPacks(t, result)
		cancel()
		heartbeats.Wait()
		for index, server := range f.servers {
			result.receivedBytes[index] += server.ingress.getByteCount()
		}
	})
	t.Logf("%+v: uploads %s; large ones %v", config, formatPercentiles(result.uploadDurations), result.largeDuration)
	for index, delays := range result.heartbeatDelays {
		t.Logf("server%d received %.2f copies; heartbeats waited %s",
			index, float64(result.receivedBytes[index])/float64(result.packBytes), formatPercentiles(delays))
	}
	return result
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func formatPercentiles(sorted []time.Duration) string {
	const precision = 100 * time.Microsecond
	return fmt.Sprintf("p50 %v, p99 %v, max %v", getPercentile(sorted, 50).Round(precision),
		getPercentile(sorted, 99).Round(precision), getPercentile(sorted, 100).Round(precision))
}

func TestBacklogFillsTheLinksAndDelaysHeartbeatsByOneWindow(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{serverCount: 5, packCount: 500, storePutsPerSecond: 580})
	packsPerSecond := float64(len(result.uploadDurations)) / getPercentile(result.uploadDurations, 100).Seconds()
	require.Greater(t, packsPerSecond, 20_000/15.0)
	for _, delays := range result.heartbeatDelays {
		require.Less(t, getPercentile(delays, 50), getTransferDuration(smallWindowBytes, linkBytesPerSecond))
		require.Less(t, getPercentile(delays, 100), getTransferDuration(fleetUnreservedBytes, linkBytesPerSecond))
	}
}

func TestSteadyPacksAreStagedBeforeTheirPutsAndSpareTheLeader(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, packCount: 200, packsPerSecond: 250, commitPercent: 20, storePutsPerSecond: 580,
	})
	require.Less(t, getPercentile(result.uploadDurations, 50), 4*oneWayDelay+3*syncDuration)
	require.Less(t, getPercentile(result.uploadDurations, 90), minPutDuration)
	require.Less(t, result.receivedBytes[0], result.packBytes/10)
}

func TestPacksBeyondTheOptionalRateAreLeftToTheStore(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{serverCount: 3, packCount: 600, packsPerSecond: 2500, storePutsPerSecond: 10_000})
	require.Less(t, getPercentile(result.uploadDurations, 90), minPutDuration+5*meanPutJitter)
	require.Less(t, result.receivedBytes[1], result.packBytes*3/4)
}

func TestSlowFollowerDelaysFewPacksInAStoreOutage(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, packCount: 600, packsPerSecond: 250, storePutsPerSecond: 1, diskRates: map[int]float64{1: 3e6},
	})
	require.Less(t, getPercentile(result.uploadDurations, 90), 50*time.Millisecond)
}

func TestStoreAndServersTakeDifferentPacksOfABacklog(t *testing.T) {
	t.Parallel()
	const packCount, storeRate, linkRate = 2000, 500, 500 * 47_000
	result := runFleet(t, fleetConfig{
		serverCount: 1, packCount: packCount, packsPerSecond: 50_000, storePutsPerSecond: storeRate,
		ingressRates: map[int]float64{0: linkRate},
	})
	packsPerSecond := float64(len(result.uploadDurations)) / getPercentile(result.uploadDurations, 100).Seconds()
	require.Greater(t, packsPerSecond, 1.25*storeRate)
}

func TestFollowersReportABacklogOnFastAndSlowLinks(t *testing.T) {
	t.Parallel()
	// A follower gets about two of three packs. Their bytes must be well above those that it takes without a backlog.
	const toleratedBytes = fleetUnreservedBytes + smallWindowBytes + backlogBurstBytes
	packCount := 3 * toleratedBytes / len(testData)
	for _, linkRate := range []float64{linkBytesPerSecond, 12e6} {
		result := runFleet(t, fleetConfig{
			serverCount: 3, packCount: packCount, storePutsPerSecond: 1,
			ingressRates: map[int]float64{1: linkRate, 2: linkRate},
		})
		require.Equal(t, []bool{true, true}, result.hadBacklog[1:], "links of %v bytes per second", linkRate)
	}
}

func TestSteadyPacksInAStoreOutageAreNoBacklog(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 3, packCount: 600, packsPerSecond: 250, commitPercent: 20, storePutsPerSecond: 1,
	})
	require.NotContains(t, result.hadBacklog, true)
}

func TestSlowFollowerSendsFewPacksToAHealthyStore(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, packCount: 600, packsPerSecond: 250, storePutsPerSecond: 580,
		diskRates: map[int]float64{1: 1e6},
	})
	require.Less(t, getPercentile(result.uploadDurations, 75), minPutDuration)
}

func TestLargePacksDoNotStarveSmallOnes(t *testing.T) {
	t.Parallel()
	const largeCount = 8
	result := runFleet(t, fleetConfig{
		serverCount: 3, packCount: 250, packsPerSecond: 250, largeCount: largeCount, storePutsPerSecond: 1,
		isStoreLate: true,
	})
	require.Less(t, getPercentile(result.uploadDurations, 99), 50*time.Millisecond)
	require.Less(t, result.largeDuration, 3*getTransferDuration(largeCount*8<<20, linkBytesPerSecond))
	maxHeartbeatDelay := getPercentile(result.heartbeatDelays[1], 100)
	require.Less(t, maxHeartbeatDelay, getTransferDuration(2*windowBytes, linkBytesPerSecond))
}

func TestDesignRateOfOrdinaryPacksIsStagedInOneRoundTrip(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, hostCount: 600, packCount: 1000, packsPerSecond: 2500, packBytes: 25_000, storePutsPerSecond: 1,
		isStoreLate: true,
	})
	require.Less(t, getPercentile(result.uploadDurations, 50), 4*oneWayDelay+2*syncDuration)
	require.Less(t, getPercentile(result.uploadDurations, 99), 20*time.Millisecond)
}

func TestDesignRateIsStagedOnDisksWithASlowSync(t *testing.T) {
	t.Parallel()
	const slowSync = 15 * time.Millisecond
	result := runFleet(t, fleetConfig{
		serverCount: 5, hostCount: 200, packCount: 1000, packsPerSecond: 2500, packBytes: 25_000, storePutsPerSecond: 1,
		isStoreLate: true, syncDuration: slowSync,
	})
	require.Less(t, getPercentile(result.uploadDurations, 99), 5*slowSync)
}

func TestBacklogOfALargeFleetIsNotSentWithoutReservations(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 3, hostCount: 200, packCount: 1500, packBytes: 25_000, storePutsPerSecond: 1, isStoreLate: true,
	})
	for _, delays := range result.heartbeatDelays {
		require.Less(t, getPercentile(delays, 100), getTransferDuration(2*windowBytes, linkBytesPerSecond))
	}
}

func TestOverloadUsesEveryLinkAndSendsFewHedges(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, hostCount: 200, packCount: 2000, packsPerSecond: 5000, packBytes: 45_000, storePutsPerSecond: 1,
		isStoreLate: true,
	})
	totalBytes := 0
	for _, receivedBytes := range result.receivedBytes {
		require.Greater(t, receivedBytes, result.packBytes*4/10)
		totalBytes += receivedBytes
	}
	require.Less(t, totalBytes, result.packBytes*35/10)
}
