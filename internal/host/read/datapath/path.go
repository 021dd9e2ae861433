// Package datapath assembles all that a job's read passes through. No such read needs the control service.
package datapath

import (
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/read/peer"
	"github.com/nuvola-labs/tine/internal/host/read/prefetch"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/cache"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/packstore"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	// jobRetryTimeout is how long a job waits for an unreachable store before it gets EIO.
	jobRetryTimeout = 30 * time.Second
	// APIRetryTimeout is shorter, because an API call can be repeated.
	APIRetryTimeout = 3 * time.Second
	// maxIdleSnapshots keeps a trunk's files in the page cache between one job's unmount and the next one's fork.
	// On a moving trunk a directory stays cached for this many commits after its last use, unless memory runs low.
	maxIdleSnapshots = 64
)

// Config configures a Path.
type Config struct {
	HostID      string
	Credentials *pki.Credentials
	// Store needs no Logger or Registerer.
	Store          backend.Config
	CacheDirectory string
	CacheBytes     int64
	// MaxFollowedBytes is that of a peer.Config.
	MaxFollowedBytes int64
	// Connection is the lower filesystem's FUSE connection.
	Connection   *fusedev.Connection
	Views        view.Store
	PeerListener net.Listener
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
	// FlushBases are the saved ones of Path.Packs.
	FlushBases []uint64
	// SavedPeers and RemovedNames are the arguments of an earlier worker's last SetPeers.
	SavedPeers   []peer.Peer
	RemovedNames []string
	// AddStagedPacks returns an upstream that reads the staged packs too.
	AddStagedPacks func(stored cache.Upstream) cache.Upstream
}

// Path is the chain of caches from the lower filesystem down to the object store.
type Path struct {
	Limiter *limit.Limiter
	// ConfirmationLimiter admits the calls that make the servers read the store. It is apart from Limiter, so that a
	// slow control service delays no read.
	ConfirmationLimiter *limit.Limiter
	Store               *storeid.Verifier
	Packs               *packstore.Reader
	Disk                *cache.Disk
	Peers               *peer.Node
	Blocks              *cache.Cache
	Reader              *snapshot.Reader
	Lower               *lowerfs.Filesystem
	// Hints needs ReplicateHints.
	Hints              *hint.Board
	profileCoordinator *profile.Coordinator
	// Profiles needs a StartJob for each new mount.
	Profiles *profile.Service
	// StoreUpstream reads packs from Store, past every cache.
	StoreUpstream cache.Upstream
	// MissingPacks receives the packs that a read did not find in the store. It drops them while it is full.
	MissingPacks chan pack.ID
	// Gateways shares the peer port.
	Gateways     *GatewayListener
	prefetcher   *prefetch.Prefetcher
	coordinator  *residency.Coordinator
	directories  *residency.DirectoryFetcher
	listerSource residency.ThrottledSource
	peerCount    atomic.Uint64
	// removedNames is sorted.
	removedNames atomic.Pointer[[]string]
}

// Open assembles the path. The caller runs Store.Run, Lower.Serve and Run.
func Open(config Config) (*Path, error) {
	p := &Path{MissingPacks: make(chan pack.ID, 1), Hints: hint.NewBoard()}
	p.profileCoordinator = profile.NewCoordinator(p.Hints, p.GetPeerCount)
	p.setRemovedNames(config.RemovedNames)
	credentials := config.Credentials
	registerer := config.Registerer
	storeConfig := config.Store
	storeConfig.Logger = config.Logger
	storeConfig.Registerer = registerer
	p.Limiter = limit.New(limit.Config{HostCount: limit.UnknownHostCount, Registerer: registerer})
	p.ConfirmationLimiter = limit.New(limit.Config{HostCount: limit.UnknownHostCount})
	storeConfig.Limiter = p.Limiter
	objects, err := backend.Open(storeConfig)
	if err != nil {
		return nil, err
	}
	p.Store = storeid.NewVerifier(objects, credentials.Identity().ClusterID, config.Logger)
	registerer.MustRegister(p.Store.NewCollector())
	p.Disk, err = cache.OpenDisk(cache.DiskConfig{
		Directory: config.CacheDirectory, MaxBytes: config.CacheBytes, Logger: config.Logger, Registerer: registerer,
	})
	if err != nil {
		return nil, err
	}
	p.coordinator = p.newCoordinator(config.Logger)
	p.Packs = p.Store.NewPackReader()
	p.Packs.SetFlushBases(config.FlushBases)
	p.StoreUpstream = packstore.Upstream{Packs: p.Packs, MissingPacks: p.MissingPacks}
	p.Gateways = newGatewayListener(config.PeerListener)
	serverTLS := credentials.NewServerConfig(pki.RoleHost, pki.RoleGateway)
	serverTLS.NextProtos = []string{"h2"}
	p.Peers = peer.New(peer.Config{
		ID: config.HostID, Disk: p.Disk, Store: p.StoreUpstream, SavedPeers: config.SavedPeers,
		Listener: config.PeerListener, Divert: p.Gateways.takeConnection,
		ServerTLS: serverTLS, ClientTLS: credentials.NewClientConfig(pki.RoleHost),
		Pressure: p.Limiter, ProbeStore: p.newStoreProbe(credentials.Identity().ClusterID),
		GetStoreIdleTime: p.Limiter.GetIdleTime,
		Hints:            p.Hints, MaxFollowedBytes: config.MaxFollowedBytes,
		HasIdleCPU: new(processors.IdleMeter).IsIdle,
		HandleCall: p.handleCall,
		HandleFork: p.coordinator.AddReport, Authorize: p.authorizePeer, Logger: config.Logger, Registerer: registerer,
	})
	upstream := config.AddStagedPacks(p.Peers)
	p.Blocks = cache.New(cache.Config{Disk: p.Disk, Upstream: upstream, Registerer: registerer})
	p.listerSource.Source = p.Blocks
	p.directories = p.newDirectoryFetcher()
	p.Reader = snapshot.NewReader(p.Blocks, snapshot.ReaderConfig{RetryTimeout: APIRetryTimeout})
	p.prefetcher = prefetch.New(p.Reader, config.CacheBytes, p.warmMissing)
	jobReader := p.Reader.WithRetryTimeout(jobRetryTimeout)
	jobLoads := &profile.JobLoads{}
	p.Lower, err = lowerfs.New(lowerfs.Config{
		Connection: config.Connection, Reader: jobReader, Filter: gitmount.NewFilter(jobReader),
		Observer: jobLoads.FilterObserver(p.prefetcher),
		Views:    config.Views, MaxIdleSnapshots: maxIdleSnapshots, Logger: config.Logger, Registerer: registerer,
		ObserveAccess: func(miss lowerfs.Access) { p.Profiles.ObserveAccess(miss) },
	})
	p.Profiles = profile.NewService(profile.Config{
		Reader: p.Reader, Fetch: p.fetchExtents, FetchShared: p.fetchShared, Lower: p.Lower, Hints: p.Hints,
		CacheBytes: config.CacheBytes, Call: p.Peers.CallCoordinator, JobLoads: jobLoads,
		IsMachineBusy: processors.IsMachineBusy, Registerer: registerer,
	})
	return p, err
}

// warmMissing has the owners load the extents that this host lacks. Otherwise each mount of a checkpoint on the host
// that made it would cost a GET of every new pack.
func (p *Path) warmMissing(extents ...pack.Extent) {
	p.Peers.Warm(slices.DeleteFunc(slices.Clone(extents), p.Disk.HasUpToEnd)...)
}

// GetStoreProgress returns a number that grows while the store serves this host, or the servers confirm its packs.
func (p *Path) GetStoreProgress() uint64 {
	return p.Limiter.GetProgressCount() + p.ConfirmationLimiter.GetProgressCount()
}

// GetPeerCount returns the number of live hosts in the last SetPeers.
func (p *Path) GetPeerCount() uint64 { return p.peerCount.Load() }

// SetPeers takes the live hosts, and the certificate names of the removed ones.
func (p *Path) SetPeers(peers []peer.Peer, removedNames []string) {
	p.setRemovedNames(removedNames)
	p.Peers.SetPeers(peers)
	p.Limiter.SetHostCount(len(peers))
	p.ConfirmationLimiter.SetHostCount(len(peers))
	p.peerCount.Store(uint64(len(peers)))
}

func (p *Path) setRemovedNames(names []string) {
	p.removedNames.Store(new(slices.Sorted(slices.Values(names))))
}

// authorizePeer rejects a host that an operator has removed, whose certificate is still valid.
func (p *Path) authorizePeer(state *tls.ConnectionState) error {
	identity, err := pki.GetPeerIdentity(state)
	if err == nil && identity.Role != pki.RoleHost {
		return errcode.PermissionDenied.Errorf("%s %q is not a host", identity.Role, identity.Name)
	}
	if names := p.removedNames.Load(); err == nil && names != nil {
		if _, isRemoved := slices.BinarySearch(*names, identity.Name); isRemoved {
			return errcode.PermissionDenied.Errorf("host %q has been removed from the cluster", identity.Name)
		}
	}
	return err
}
