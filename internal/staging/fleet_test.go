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
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/pki/pkitest"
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
)

var commitData = storetest.GenerateData(2, 180<<10)

// fleetConfig describes hosts that run the real Hedger and Client against real Services. server0 is the leader.
type fleetConfig struct {
	serverCount, packCount int
	// packsPerSecond is the mean rate of arrivals. If it is 0, all packs arrive at once.
	packsPerSecond int
	// commitPercent is the share of packs that have the size of a git commit's.
	commitPercent      int
	storePutsPerSecond int
	// These have the bytes per second of the servers with slower links or disks, by their index.
	ingressRates, diskRates map[int]float64
}

type fleetResult struct {
	// uploadDurations is sorted, as is each server's list in heartbeatDelays.
	uploadDurations []time.Duration
	heartbeatDelays [][]time.Duration
	receivedBytes   []int
	packBytes       int
	// hadBacklog is true for each server that reported a backlog at any time.
	hadBacklog []bool
}

type fleetHost struct {
	machine
	*Hedger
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
		s.Service = NewService(&simulatedLog{bytesPerSecond: cmp.Or(config.diskRates[index], diskBytesPerSecond)}, s)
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
	for range *fleetHostCount {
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
		TLS: tlsConfig, GetHostCount: func() uint64 { return uint64(*fleetHostCount) },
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
	for index := range f.packCount {
		if f.packsPerSecond > 0 {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(f.packsPerSecond)))
		}
		data := testData
		if random.IntN(100) < f.commitPercent {
			data = commitData
		}
		result.packBytes += len(data)
		host := f.hosts[random.IntN(len(f.hosts))]
		put := f.newPut(host, len(data), time.Duration(random.ExpFloat64()*float64(meanPutJitter)))
		uploads.Go(func() {
			startedAt := time.Now()
			_, err := host.Upload(t.Context(), pack.NewID(1, 1, 1), data, false, put)
			assert.NoError(t, err)
			result.uploadDurations[index] = time.Since(startedAt)
		})
	}
	uploads.Wait()
	slices.Sort(result.uploadDurations)
}

func runFleet(t *testing.T, config fleetConfig) *fleetResult {
	config.packCount *= *fleetScale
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
	t.Logf("%+v: uploads %s", config, formatPercentiles(result.uploadDurations))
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
		require.Less(t, getPercentile(delays, 50), getTransferDuration(windowBytes, linkBytesPerSecond))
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
	for _, linkRate := range []float64{linkBytesPerSecond, 12e6} {
		result := runFleet(t, fleetConfig{
			serverCount: 3, packCount: 400, storePutsPerSecond: 1,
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
