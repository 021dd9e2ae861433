// Package peer makes the block caches of a fleet act as one, so that the store serves each byte about once, and keeps
// imported and often forked packs in them.
//
// Rendezvous hashing ranks the owner hosts for each stripe, and for each pack. A stripe's first owner serves it, and
// the next ones relay its blocks when it is busy or unresponsive. A pack's first owner is its loader, which alone reads
// the pack from the store. In a large fleet the other hosts form cells, in each of which one holder fetches a stripe
// that many hosts read. A request moves only forward through five roles, and each role merges concurrent misses in a
// cache.Cache of its own:
//
//	reader -> holder -> relay -> owner -> loader -> store
//
// No role waits for an earlier or equal one, so hosts cannot deadlock, whatever each believes the membership to be.
// (packLoad explains the one exception.) Any host can play any role, so a wrong choice of relay or owner costs a hop
// and no store read. Peers are never a dependency: when none is alive or helps in time, a host reads the store
// itself.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/base/hedge"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// DefaultMaxOwners bounds a host's outgoing connections, so that all of them can be open before a storm.
const DefaultMaxOwners = 128

// Config configures a Node.
type Config struct {
	// ID is this host's id, as the lists given to SetPeers name it.
	ID string
	// Disk is this host's block cache. Close it after the Node.
	Disk *cache.Disk
	// Store reads packs from the object store: see packstore.Upstream.
	Store cache.Upstream
	// ProbeStore makes one small request, and returns nil if the store replies. It must end in a bounded time.
	ProbeStore func(ctx context.Context) error
	// GetStoreIdleTime returns for how long the store has moved no byte for this host, and must be fast.
	// If it is nil, only a finished read counts as progress.
	GetStoreIdleTime func() time.Duration
	// Pressure says when this host should read whole packs, and decline hedges. Nil means never.
	Pressure store.Pressure
	// Hints carries the list of resident packs to the hosts that are no owners, and to the servers. It may be nil.
	Hints HintBoard
	// MaxFollowedBytes bounds the resident packs that this host copies whole. Half of the Disk is a bound too.
	MaxFollowedBytes int64
	// HasIdleCPU reports whether the machine has processor time left for background transfers. Nil means always.
	HasIdleCPU func() bool
	// HandleFork gets the roots that ReportFork passes to this host. It must not block, and may be nil.
	HandleFork func(root []byte)
	// HandleCall replies to a CallFunc with at most 1 MiB. It may block until ctx ends, and may be nil.
	HandleCall func(ctx context.Context, payload []byte) []byte

	// Listener accepts TCP connections from peers. Close closes it. If it is nil, the Node serves no peer.
	Listener net.Listener
	// ServerTLS and ClientTLS must each present a certificate and verify the other end's.
	ServerTLS, ClientTLS *tls.Config
	// Authorize rejects a host with a valid certificate, such as a removed one. It runs for each connection that
	// this host makes and each request that it gets, so it must be fast. Nil allows all.
	Authorize func(*tls.ConnectionState) error
	// Divert is that of a transport.ServerConfig.
	Divert transport.Diverter
	// Dial replaces TCP, for simulations. It may be nil.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// SavedPeers is the list of an earlier process. It applies if SetPeers is not called within savedListDelay.
	SavedPeers []Peer
	// MaxOwners is how many hosts of the fleet own blocks. Zero means DefaultMaxOwners. All hosts should agree on it.
	MaxOwners int

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Node is one host's part of the fleet cache. It implements cache.Upstream, and is safe for concurrent use.
type Node struct {
	config  Config
	dialer  *transport.Dialer
	metrics metrics
	// owned searches the other copies and the loader, relayed reads other owners, and held reads for this host's cell.
	owned, relayed, held *cache.Cache
	store                *storeHealth
	loader               *loader
	gate                 *loadGate
	residents            *residentSet
	share                *share
	follower             *follower
	// listed is closed by markListed once reads need not wait for SetPeers. joined is closed once share is complete.
	listed, joined chan struct{}
	markListed     func()

	// ctx ends with Close, and scopes the goroutines in tasks.
	ctx    context.Context //nolint:containedctx // SetPeers starts goroutines that outlive it.
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// membershipMutex serializes SetPeers and Close. Readers load the immutable membership without it.
	membershipMutex sync.Mutex
	membership      atomic.Pointer[membership]
	latency         hedge.Estimator
	heat            heatTable
	activity        activity
	// sharedStripes has the time at which each stripe was last known to be read by most hosts.
	sharedMutex   sync.Mutex
	sharedStripes *simplelru.LRU[pack.Extent, time.Time]
	warmQueue     chan pack.Extent
	writeQueue    chan writtenPack
	writeSlots    *semaphore.Weighted
	sendBudget    sendBudget
	// noWritesUntil is set when sending a pack to its owners was too slow, and noFillsUntil when their load of one was.
	noWritesUntil, noFillsUntil expiringFlag
	// isStallCommon is set when many owners are stalled at once.
	isStallCommon expiringFlag
	// overdueTurn holds the earliest time of the next read of fetchOverdue, and is empty while a call has its turn.
	overdueTurn chan time.Time
}

// New starts serving config.Listener. Without SavedPeers or SetPeers, the Node soon reads the store directly.
func New(config Config) *Node {
	config.MaxOwners = cmp.Or(max(config.MaxOwners, 0), DefaultMaxOwners)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	if config.HandleCall == nil {
		config.HandleCall = func(context.Context, []byte) []byte { return nil }
	}
	if config.HasIdleCPU == nil {
		config.HasIdleCPU = func() bool { return true }
	}
	if config.GetStoreIdleTime == nil {
		config.GetStoreIdleTime = func() time.Duration { return math.MaxInt64 }
	}
	if config.HandleFork == nil {
		config.HandleFork = func([]byte) {}
	}
	n := &Node{
		config: config, warmQueue: make(chan pack.Extent, maxQueuedWarmCount),
		writeQueue: make(chan writtenPack, maxWriteBehindCount), writeSlots: semaphore.NewWeighted(maxWriteCount),
		residents: newResidentSet(), listed: make(chan struct{}), joined: make(chan struct{}),
		sharedStripes: newSharedStripes(), overdueTurn: make(chan time.Time, 1),
	}
	n.overdueTurn <- time.Time{}
	n.markListed = sync.OnceFunc(func() { close(n.listed) })
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.membership.Store(&membership{replaced: make(chan struct{})})
	n.latency.Observe(initialLatency)
	n.store = &storeHealth{node: n}
	n.loader = newLoader(n)
	n.gate = newLoadGate()
	n.share = newShare(n)
	n.owned = cache.New(cache.Config{Disk: config.Disk, Upstream: ownerUpstream{n}})
	n.relayed = cache.New(cache.Config{Disk: config.Disk, Upstream: relayUpstream{n}})
	n.held = cache.New(cache.Config{Disk: config.Disk, Upstream: holderUpstream{n}})
	n.follower = newFollower(n)
	n.metrics = newMetrics(config.Registerer, n)
	n.dialer = &transport.Dialer{
		TLS: config.ClientTLS, Authorize: config.Authorize, Dial: config.Dial, Logger: config.Logger,
		// The limit keeps the first reply after a long pause from slowing every hedge.
		ObserveLatency: func(latency time.Duration) { n.latency.Observe(min(latency, 2*n.getHedgeDelay())) },
		ObserveBytes:   func(count int) { n.metrics.readBytes.Add(float64(count)) },
	}
	if config.Listener != nil {
		n.tasks.Go(func() {
			transport.Serve(n.ctx, config.Listener, transport.ServerConfig{
				TLS: config.ServerTLS, Authorize: config.Authorize, Handle: n.handleRequest, Joined: n.joined,
				Divert: config.Divert, IsStalled: n.isStalled, Logger: config.Logger,
			})
		})
	}
	if len(config.SavedPeers) > 0 {
		n.tasks.Go(func() { n.applySavedPeers(n.ctx) })
	}
	n.tasks.Go(func() { n.share.run(n.ctx) })
	n.tasks.Go(func() { n.runResidentSync(n.ctx) })
	n.tasks.Go(func() { n.runWriteBehind(n.ctx) })
	n.tasks.Go(func() { n.follower.run(n.ctx) })
	if config.Hints != nil {
		n.tasks.Go(func() { n.loadResidentHints(n.ctx) })
		n.tasks.Go(func() { n.saveResidentHints(n.ctx) })
	}
	for range warmWorkerCount {
		n.tasks.Go(n.sendWarmRequests)
	}
	return n
}

// Close ends all connections and fetches, and waits for them.
func (n *Node) Close() {
	n.membershipMutex.Lock()
	n.cancel()
	n.membershipMutex.Unlock()
	n.tasks.Wait()
	n.follower.copies.Close()
	n.held.Close()
	n.relayed.Close()
	n.owned.Close()
	n.loader.close()
	n.store.close()
}

// Fetch implements cache.Upstream. extent lies in one stripe.
func (n *Node) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	n.waitForFirstList(ctx)
	n.activity.recordWork(fetchHoldTime)
	return n.fetchAsReader(ctx, extent)
}

// Refetch implements cache.Upstream. It reads the store, and then tells the hosts that may have a copy to drop it.
// If the store cannot supply extent, they keep their copies.
func (n *Node) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := n.store.Refetch(ctx, extent)
	if err != nil {
		return nil, err
	}
	members := n.membership.Load()
	holders := members.rankOwners(getStripeKey(extent), members.relayCount+maxRank, nil)
	for _, o := range members.rankOwners(getLoaderKey(extent.Pack), maxRank, nil) {
		if !slices.Contains(holders, o) {
			holders = append(holders, o)
		}
	}
	holders = append(holders, members.cell...)
	replies := make(chan transport.Reply, len(holders))
	pendingCount := 0
	for _, o := range holders {
		if o.link != nil && o.link.Send(transport.Request{Kind: transport.KindInvalidate, Extent: extent}, replies) {
			pendingCount++
		}
	}
	// The caller's next read should not get the bad copy again from a responsive host.
	ctx, cancel := context.WithTimeout(ctx, n.getTakeoverDelay())
	defer cancel()
	for range pendingCount {
		select {
		case <-replies:
		case <-ctx.Done():
		}
	}
	n.invalidate(extent)
	return data, nil
}

func (n *Node) invalidate(extent pack.Extent) {
	n.loader.ranges.Invalidate(extent)
	n.owned.Invalidate(extent)
	n.relayed.Invalidate(extent)
	n.held.Invalidate(extent)
	n.follower.copies.Invalidate(extent)
}

type ownerUpstream struct{ *Node }

func (o ownerUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return o.searchFleet(ctx, extent, transport.KindLoad)
}

type relayUpstream struct{ *Node }

func (r relayUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return r.fetchFromOwners(ctx, extent, roleRelay)
}
