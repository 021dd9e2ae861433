// Package peer makes the block caches of a fleet act as one, so that the store serves each block about once.
//
// Rendezvous hashing ranks the owner hosts of each stripe. The first that is up reads the store; the next ones relay
// its blocks when it is busy or slow. A request moves only forward through three roles, and each role merges
// concurrent misses in a cache.Cache of its own:
//
//	reader -> relay -> owner -> store
//
// No role waits for an earlier or equal one, so hosts cannot deadlock, whatever each believes the membership to be.
// Peers are never a dependency: when none helps, a host reads the store itself.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/hedge"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/peer/transport"
)

// DefaultMaxOwners bounds a host's outgoing connections, so that all of them can be open before a storm.
// See journal/peer-cache.md.
const DefaultMaxOwners = 128

// Config configures a Node.
type Config struct {
	// ID is this host's id, as the lists given to SetPeers name it.
	ID string
	// Disk is this host's block cache. Close it after the Node.
	Disk *cache.Disk
	// Store reads packs from the object store: see cache.NewStoreUpstream.
	Store cache.Upstream

	// Listener accepts TCP connections from peers. Close closes it.
	Listener net.Listener
	// ServerTLS and ClientTLS must each present a certificate and verify the other end's.
	ServerTLS, ClientTLS *tls.Config
	// Authorize refuses a host with a valid certificate, such as a removed one. It runs for each connection that
	// this host makes and each request that it gets, so it must be fast. Nil allows all.
	Authorize func(*tls.ConnectionState) error
	// Dial replaces TCP, for simulations. It may be nil.
	Dial func(ctx context.Context, address string) (net.Conn, error)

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
	// owned reads the store, and relayed reads other owners.
	owned, relayed *cache.Cache

	// ctx ends with Close, and scopes the goroutines in tasks.
	ctx    context.Context //nolint:containedctx // SetPeers starts goroutines that outlive it.
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	membershipMutex sync.Mutex
	membership      atomic.Pointer[membership]
	latency         hedge.Estimator
	heat            heatTable
	warmQueue       chan pack.Extent
}

// New starts serving config.Listener. The Node reads the store directly until SetPeers names other hosts.
func New(config Config) *Node {
	config.MaxOwners = cmp.Or(max(config.MaxOwners, 0), DefaultMaxOwners)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	n := &Node{config: config, warmQueue: make(chan pack.Extent, maxQueuedWarmCount)}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.membership.Store(&membership{})
	n.latency.Observe(initialLatency)
	n.metrics = newMetrics(config.Registerer, n)
	n.owned = cache.New(cache.Config{Disk: config.Disk, Upstream: config.Store})
	n.relayed = cache.New(cache.Config{Disk: config.Disk, Upstream: relayUpstream{n}})
	n.dialer = &transport.Dialer{
		TLS: config.ClientTLS, Authorize: config.Authorize, Dial: config.Dial, Logger: config.Logger,
		// The limit keeps the first reply after a long pause from slowing every hedge.
		ObserveLatency: func(latency time.Duration) { n.latency.Observe(min(latency, 2*n.getHedgeDelay())) },
		ObserveBytes:   func(count int) { n.metrics.readBytes.Add(float64(count)) },
	}
	n.tasks.Go(func() {
		transport.Serve(n.ctx, config.Listener, transport.ServerConfig{
			TLS: config.ServerTLS, Authorize: config.Authorize, Handle: n.handleRequest, Logger: config.Logger,
		})
	})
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
	n.relayed.Close()
	n.owned.Close()
}

// Fetch implements cache.Upstream. extent lies in one stripe.
func (n *Node) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return n.fetchFromOwners(ctx, extent, false)
}

// Refetch implements cache.Upstream. It reads the store, and tells the stripe's owners to drop their copies.
func (n *Node) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	members := n.membership.Load()
	for _, owner := range members.rankOwners(extent, members.relayCount+maxAttemptCount, nil) {
		if owner.link != nil {
			owner.link.Send(transport.Request{Kind: transport.KindInvalidate, Extent: extent}, nil)
		}
	}
	n.relayed.Invalidate(extent)
	return n.owned.Refetch(ctx, extent)
}

type relayUpstream struct{ *Node }

func (r relayUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return r.fetchFromOwners(ctx, extent, true)
}
