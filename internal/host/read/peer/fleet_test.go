package peer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/cache"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/packstore"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// fleetConfig describes a fleet. The zero value of each field but hostCount is valid.
type fleetConfig struct {
	hostCount, maxOwners int
	// cacheBytes defaults to 4 GiB.
	cacheBytes int64
	// followedBytes is Config.MaxFollowedBytes.
	followedBytes int64
	// capacity, if set, limits the store, and gives each host a limiter. Otherwise every request takes storeLatency.
	capacity *storesim.Capacity
	// One dial in ten is delayed by up to maxDialDelay.
	maxDialDelay time.Duration
	// listPacks, if set, is what a coordinator on h calls.
	listPacks func(ctx context.Context, h *host) ([]pack.Extent, error)
}

// fleet is a set of hosts on the simulated network, with real TLS, and a simulated store.
type fleet struct {
	generatedStore
	t         *testing.T
	config    fleetConfig
	authority *pkitest.Cluster
	store     store.Store
	hints     loadedBoard
	// hosts has an element for each of peers, which is nil until that host starts. Dials use networks instead.
	hosts    []*host
	peers    []Peer
	networks []atomic.Pointer[networkInterface]

	storeDelay                     atomic.Int64
	isStoreFailed, isUnderPressure atomic.Bool
	removedName                    atomic.Value
	// packDelay is added to storeDelay for every request but a probe.
	packDelay atomic.Int64
	// isStoreStreaming makes a GET report progress before it ends.
	isStoreStreaming atomic.Bool
}

type host struct {
	*Node
	fleet       *fleet
	network     *networkInterface
	source      *cache.Cache
	store       store.Store
	limiter     *limit.Limiter
	directories *residency.DirectoryFetcher
	kill        func()
	// isCutOff blocks the host's store requests.
	isCutOff atomic.Bool
	faults   hostFaults
	// lacksCPU makes the host's machine busy.
	lacksCPU atomic.Bool
	// hasMounted is set by the host's first job.
	hasMounted atomic.Bool
}

// runFleet calls test once hostCount hosts are connected.
func runFleet(t *testing.T, hostCount, maxOwners int, test func(*testing.T, *fleet)) {
	runStoppedFleet(t, fleetConfig{hostCount: hostCount, maxOwners: maxOwners}, func(t *testing.T, f *fleet) {
		f.startHosts(hostCount)
		test(t, f)
	})
}

// runStoppedFleet calls test before any host has started.
func runStoppedFleet(t *testing.T, config fleetConfig, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{
			t: t, config: config, authority: pkitest.NewCluster(t), hosts: make([]*host, config.hostCount),
			networks: make([]atomic.Pointer[networkInterface], config.hostCount), hints: loadedBoard{hint.NewBoard()},
		}
		f.store = &f.generatedStore
		if config.capacity == nil {
			f.storeDelay.Store(int64(storeLatency))
		} else {
			limited := storesim.New(f.store, *config.capacity)
			t.Cleanup(limited.WaitUntilIdle)
			f.store = limited
		}
		for index := range config.hostCount {
			peer := Peer{ID: fmt.Sprint("host", index), Address: strconv.Itoa(index), JoinIndex: uint64(index)}
			f.peers = append(f.peers, peer)
		}
		test(t, f)
	})
}

// startHosts starts the first count hosts as the whole fleet, and returns once they are connected.
func (f *fleet) startHosts(count int) {
	for index := range count {
		f.startHost(index)
	}
	f.setPeers(f.peers[:count])
	time.Sleep(time.Duration(min(count, DefaultMaxOwners))*dialSpacing + f.config.maxDialDelay + time.Second)
}

func (f *fleet) setPeers(peers []Peer) {
	for _, h := range f.hosts {
		if h != nil {
			h.setPeers(peers)
		}
	}
}

func (h *host) setPeers(peers []Peer) {
	h.limiter.SetHostCount(len(peers))
	h.SetPeers(peers)
}

// IsUnderPressure implements store.Pressure.
func (h *host) IsUnderPressure() bool {
	return h.fleet.isUnderPressure.Load() || h.limiter.IsUnderPressure()
}

// startHost starts a host with an empty cache and no list of peers.
func (f *fleet) startHost(index int) *host {
	h := &host{fleet: f, network: newNetworkInterface(), limiter: limit.New(limit.Config{})}
	disk, err := cache.OpenDisk(cache.DiskConfig{
		MaxBytes: cmp.Or(f.config.cacheBytes, 4<<30), BeforeWrite: h.waitForDisk,
	})
	require.NoError(f.t, err)
	h.store = hostStore{Store: f.store, host: h}
	if f.config.capacity != nil {
		h.store = h.limiter.Wrap(h.store)
	}
	coordinator := h.newCoordinator()
	credentials := f.authority.NewCredentials(pki.RoleHost, f.peers[index].ID)
	packs := packstore.NewReader(h.store, clusterID, nil)
	h.Node = New(Config{
		ID: f.peers[index].ID, Disk: disk, Pressure: h,
		Store: packstore.Upstream{Packs: packs}, GetStoreIdleTime: h.limiter.GetIdleTime,
		ProbeStore: func(ctx context.Context) error { return packs.Probe(ctx, "marker.probe") },
		HandleFork: coordinator.AddReport, Listener: h.network, Authorize: f.authorize, Dial: h.dial,
		ServerTLS: credentials.NewServerConfig(pki.RoleHost), ClientTLS: credentials.NewClientConfig(pki.RoleHost),
		Hints: f.hints, MaxFollowedBytes: f.config.followedBytes, HasIdleCPU: func() bool { return !h.lacksCPU.Load() },
		MaxOwners: f.config.maxOwners, Registerer: prometheus.NewRegistry(),
	})
	h.source = cache.New(cache.Config{Disk: disk, Upstream: h.Node})
	ctx, cancel := context.WithCancel(context.Background())
	var services sync.WaitGroup
	services.Go(func() { coordinator.Run(ctx) })
	h.directories = h.newDirectoryFetcher()
	services.Go(func() { h.directories.Run(ctx) })
	h.kill = sync.OnceFunc(func() {
		cancel()
		h.faults.isDiskStalled.Store(false)
		services.Wait()
		h.source.Close()
		h.Close()
		disk.Close()
	})
	f.t.Cleanup(h.kill)
	f.hosts[index] = h
	f.networks[index].Store(h.network)
	return h
}

func (h *host) newCoordinator() *residency.Coordinator {
	config := residency.Config{
		Keep:   func(extents []pack.Extent, stream pack.Stream) { h.KeepResident(extents, stream) },
		Rank:   func(rootPack pack.ID, extents []pack.Extent) { h.RankByHead(rootPack, extents) },
		Logger: slog.New(slog.DiscardHandler),
	}
	if listPacks := h.fleet.config.listPacks; listPacks != nil {
		config.Listers = []residency.ListFunc{
			func(ctx context.Context, _ tree.Entry) ([]pack.Extent, error) { return listPacks(ctx, h) },
		}
	}
	return residency.NewCoordinator(config)
}

func (h *host) newDirectoryFetcher() *residency.DirectoryFetcher {
	return residency.NewDirectoryFetcher(residency.DirectoryConfig{
		IsCached: h.config.Disk.Has, Pace: h.PaceBackgroundFetch,
		Fetch: func(ctx context.Context, extent pack.Extent) error {
			_, err := h.source.Fetch(ctx, extent)
			return err
		},
	})
}

func (h *host) keepResident(packs []pack.Extent) { h.KeepResident(packs, pack.SmallFiles) }

// loadedBoard stands for all replicas of the hints, and for the servers' copy.
type loadedBoard struct{ *hint.Board }

func (loadedBoard) WaitUntilLoaded(context.Context) error { return nil }

func (f *fleet) authorize(state *tls.ConnectionState) error {
	if state.PeerCertificates[0].Subject.CommonName == f.removedName.Load() {
		return errcode.PermissionDenied
	}
	return nil
}

func (h *host) dial(ctx context.Context, address string) (net.Conn, error) {
	index, err := strconv.Atoi(address)
	if err != nil {
		return nil, err
	}
	if random := rand.New(rand.NewPCG(hashHostID(h.config.ID), uint64(index))); random.IntN(10) == 0 {
		tick.Sleep(ctx, time.Duration(random.Float64()*float64(h.fleet.config.maxDialDelay)))
	}
	target := h.fleet.networks[index].Load()
	if target == nil || h.faults.cannotDial.Load() {
		time.Sleep(2 * oneWayDelay)
		return nil, syscall.ECONNREFUSED
	}
	return h.network.dial(ctx, target)
}

// pause stops the host's traffic, to the store too.
func (h *host) pause() (resume func()) {
	h.isCutOff.Store(true)
	resumeNetwork := h.network.pause()
	return func() {
		h.isCutOff.Store(false)
		resumeNetwork()
	}
}

// checkRead reads extent, checks its bytes, and returns how long that took.
func (h *host) checkRead(extent pack.Extent) time.Duration {
	start := time.Now()
	data, err := h.source.Read(context.Background(), extent)
	if assert.NoError(h.fleet.t, err) {
		assert.True(h.fleet.t, bytes.Equal(getPackBytes(extent), data), "wrong bytes for %v", extent)
	}
	return time.Since(start)
}

// checkReadOnAll reads extent on all of hosts at once, and returns the longest time.
func checkReadOnAll(hosts []*host, extent pack.Extent) time.Duration {
	start := time.Now()
	var readers sync.WaitGroup
	for _, h := range hosts {
		readers.Go(func() { h.checkRead(extent) })
	}
	readers.Wait()
	return time.Since(start)
}

// importPacks uploads packs and writes them through, as many at once as a pack.Writer does. It returns its duration.
func (h *host) importPacks(packs []pack.Extent) time.Duration {
	start := time.Now()
	var uploads errgroup.Group
	uploads.SetLimit(8)
	for _, whole := range packs {
		uploads.Go(func() error {
			data := getPackBytes(whole)
			err := h.store.Put(context.Background(), whole.Pack.Key(clusterID), data)
			h.WriteThrough(context.Background(), whole.Pack, data)
			return err
		})
	}
	require.NoError(h.fleet.t, uploads.Wait())
	return time.Since(start)
}

// rankHosts returns all owners in their order for extent's stripe.
func (f *fleet) rankHosts(extent pack.Extent) []*host { return f.rankHostsByKey(getStripeKey(extent)) }

// rankLoaders returns all owners in their order for extent's pack.
func (f *fleet) rankLoaders(extent pack.Extent) []*host {
	return f.rankHostsByKey(getLoaderKey(extent.Pack))
}

func (f *fleet) rankHostsByKey(key placementKey) (ranked []*host) {
	for _, o := range f.hosts[0].membership.Load().rankOwners(key, len(f.hosts), nil) {
		index, err := strconv.Atoi(o.Address)
		require.NoError(f.t, err)
		ranked = append(ranked, f.hosts[index])
	}
	return ranked
}

func (f *fleet) sumCounters(getCounter func(metrics) prometheus.Counter) (sum int) {
	for _, h := range f.hosts {
		if h != nil {
			sum += int(testutil.ToFloat64(getCounter(h.metrics)))
		}
	}
	return sum
}

func getHedges(m metrics) prometheus.Counter        { return m.hedges }
func getFallbacks(m metrics) prometheus.Counter     { return m.fallbacks }
func getPackLoads(m metrics) prometheus.Counter     { return m.packLoads }
func getReadBytes(m metrics) prometheus.Counter     { return m.readBytes }
func getFollowedBytes(m metrics) prometheus.Counter { return m.followedBytes }
