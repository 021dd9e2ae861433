package host

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lowerfs"
	"github.com/nuvola-labs/tine/internal/peer"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/prefetch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

const (
	// jobRetryTimeout is how long a job waits for an unreachable store before it gets EIO. An API call can be repeated, so it waits less.
	jobRetryTimeout = 30 * time.Second
	apiRetryTimeout = 3 * time.Second
	// maxIdleSnapshots keeps a trunk's files in the page cache between one job's unmount and the next one's fork.
	maxIdleSnapshots = 4
)

// dataPath is all that a job's read passes through. No part of it uses the control service.
type dataPath struct {
	store      store.Store
	disk       *cache.Disk
	peers      *peer.Node
	blocks     *cache.Cache
	reader     *snapshot.Reader
	prefetcher *prefetch.Prefetcher
	lower      *lowerfs.Filesystem
	peerCount  atomic.Uint64
	// removedNames is sorted.
	removedNames atomic.Pointer[[]string]
}

func openDataPath(config *Config, worker *supervisor.Worker, hostID string, credentials *pki.Credentials, registerer prometheus.Registerer) (*dataPath, error) {
	p := &dataPath{}
	storeConfig := config.Store
	storeConfig.Logger, storeConfig.Registerer = config.Logger, registerer
	var err error
	if p.store, err = backend.Open(storeConfig); err != nil {
		return nil, err
	}
	p.disk, err = cache.OpenDisk(cache.DiskConfig{
		Directory: filepath.Join(config.DataDirectory, "cache"), MaxBytes: config.CacheBytes, Logger: config.Logger, Registerer: registerer,
	})
	if err != nil {
		return nil, err
	}
	p.peers = peer.New(peer.Config{
		ID: hostID, Disk: p.disk, Store: cache.NewStoreUpstream(p.store, credentials.Identity().ClusterID), Listener: worker.Listeners[peerListenerName],
		ServerTLS: credentials.NewServerConfig(pki.RoleHost), ClientTLS: credentials.NewClientConfig(pki.RoleHost),
		Authorize: p.authorizePeer, Logger: config.Logger, Registerer: registerer,
	})
	p.blocks = cache.New(cache.Config{Disk: p.disk, Upstream: p.peers, Registerer: registerer})
	p.reader = snapshot.NewReader(p.blocks, snapshot.ReaderConfig{RetryTimeout: apiRetryTimeout})
	p.prefetcher = prefetch.New(p.reader, config.CacheBytes, p.peers.Warm)
	p.lower, err = lowerfs.New(lowerfs.Config{
		Connection: worker.Connection, Reader: p.reader.WithRetryTimeout(jobRetryTimeout), Observer: p.prefetcher,
		MaxIdleSnapshots: maxIdleSnapshots, Logger: config.Logger, Registerer: registerer,
	})
	return p, err
}

func (p *dataPath) setPeers(listed []*controlv1.Peer, removedNames []string) {
	slices.Sort(removedNames)
	p.removedNames.Store(&removedNames)
	peers := make([]peer.Peer, len(listed))
	for index, host := range listed {
		peers[index] = peer.Peer{ID: host.GetHostId(), Address: host.GetAddress()}
	}
	p.peers.SetPeers(peers)
	p.peerCount.Store(uint64(len(peers)))
}

// authorizePeer refuses a host that an operator has removed, whose certificate is still valid.
func (p *dataPath) authorizePeer(state *tls.ConnectionState) error {
	identity, err := pki.GetPeerIdentity(state)
	if names := p.removedNames.Load(); err == nil && names != nil {
		if _, isRemoved := slices.BinarySearch(*names, identity.Name); isRemoved {
			return errcode.PermissionDenied.Errorf("host %q has been removed from the cluster", identity.Name)
		}
	}
	return err
}

// getPeerAddress returns the address that other hosts dial to reach listener.
func getPeerAddress(config *Config, listener net.Listener) (string, error) {
	if config.PeerAddress != "" {
		return config.PeerAddress, nil
	}
	host, port, err := net.SplitHostPort(listener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		var nameErr error
		host, nameErr = os.Hostname()
		err = errors.Join(err, nameErr)
	}
	return net.JoinHostPort(host, port), err
}
