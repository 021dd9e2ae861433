package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/backup"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/eventlog"
	"github.com/nuvola-labs/tine/internal/server/gc"
	"github.com/nuvola-labs/tine/internal/server/scrub"
	"github.com/nuvola-labs/tine/internal/server/staging/manager"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	handshakeTimeout = 10 * time.Second
	// A connection that is idle for pingDelay is pinged, so that a dead host's connections are closed.
	pingDelay               = 30 * time.Second
	maxStreamsPerConnection = 1000
)

// server implements controlv1connect.ControlServiceHandler.
//
// It has no lock of its own: the catalog holds the durable state, and each component synchronizes itself.
type server struct {
	config      Config
	node        *consensus.Node
	metrics     *metrics
	collector   *gc.Collector
	scrubber    *scrub.Scrubber
	store       *verifiedStore
	audits      *audits
	shipper     *backup.Shipper
	events      *eventlog.Log
	staging     *manager.Manager
	hints       *hint.File
	confirmer   *storeid.Confirmer
	admission   *admission
	listings    *listings
	exclusivity *exclusivity
	leases      leaseClocks
	peerLists   peerListCache
	growth      catalogGrowth
	// syncedNameCount is the number of rejected names at the last syncRemovedNames, or nil.
	syncedNameCount atomic.Pointer[int]
	// backupSlot admits one backup at a time.
	backupSlot chan struct{}
	// removalSlot admits one removal of a server at a time.
	removalSlot chan struct{}
	startedAt   time.Time
}

// Run serves until ctx ends, when it returns nil, or the replica fails. It does not wait for a quorum before it
// listens.
func Run(ctx context.Context, config Config) (err error) {
	listener := config.Listener
	if listener == nil {
		listener, err = new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress)
		if err != nil {
			return fmt.Errorf("listen on %q: %w", config.ListenAddress, err)
		}
	}
	defer listener.Close()
	if err := config.complete(); err != nil {
		return err
	}
	if config.Store == nil {
		return errcode.InvalidArgument.Errorf("a server needs the object store, for collection and backups")
	}
	if err := config.checkStartAlone(ctx); err != nil {
		return err
	}
	s := &server{
		config:      config,
		admission:   newAdmission(config.MaxConcurrentCommands),
		backupSlot:  make(chan struct{}, 1),
		exclusivity: newExclusivity(),
	}
	s.removalSlot = make(chan struct{}, 1)
	s.store = newVerifiedStore(config, s.guardDeletion, s)
	s.confirmer = storeid.NewConfirmer(s.store.Verifier, confirmedCatalog{s}, s.confirmKey)
	s.node, err = consensus.Open(config.buildConsensusConfig())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.node.Close()) }()
	s.staging, err = s.openStaging()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.staging.Close()) }()
	s.shipper = s.newShipper()
	s.metrics, err = registerMetrics(s)
	if err != nil {
		return err
	}
	s.collector, err = gc.New(gc.Config{
		ClusterID: config.Credentials.Identity().ClusterID, Catalog: collectedCatalog{s}, Store: s.store.Verifier,
		ReadPack: s.staging.ReadPack, StorePacks: s.storeBundledPacks, IsWritingBundle: s.staging.IsWritingBundle,
		ReadRecentPack: s.staging.ReadRecentPack, PrepareDeletions: s.protectNewestBackup,
		GetLargestBundleBytes: s.staging.GetLargestBundleBytes, PauseFlushes: s.staging.PauseFlushes,
		IsOverloaded: s.admission.commands.isSaturated,
		Rate:         config.CollectionRate, Logger: config.Logger, Registerer: config.Registerer,
	})
	if err != nil {
		return err
	}
	s.audits, err = newAudits(s.collector)
	if err != nil {
		return err
	}
	s.scrubber = s.newScrubber()
	s.hints = hint.OpenFile(filepath.Join(config.Directory, HintFileName), config.Logger)
	s.events = eventlog.New(eventCatalog{s})
	s.listings = newListings()
	if config.Health != nil {
		config.Health.server.Store(s)
		defer config.Health.server.Store(nil)
	}
	return s.serve(ctx, listener)
}

func (s *server) serve(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	s.startedAt = time.Now()
	goroutines.Go(func() { s.runLeaderTasks(ctx) })
	goroutines.Go(func() { s.runRestoreChecks(ctx) })
	goroutines.Go(func() { s.store.Run(ctx, storeid.RunConfig{}) })
	goroutines.Go(func() { s.followStoreID(ctx) })
	goroutines.Go(func() { s.staging.Run(ctx) })
	goroutines.Go(func() { s.hints.Run(ctx) })
	goroutines.Go(func() { s.runFollowerReads(ctx) })
	goroutines.Go(func() { s.runGrowthSampling(ctx) })

	tlsConfig := s.config.Credentials.NewServerConfig(pki.RoleHost, pki.RoleServer, pki.RoleGateway)
	tlsConfig.NextProtos = []string{"h2", "http/1.1"} // The servers upgrade HTTP/1.1 connections for Raft.
	httpServer := &http.Server{
		Handler: s.newHandler(), ReadHeaderTimeout: handshakeTimeout,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection, SendPingTimeout: pingDelay},
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	served := make(chan error, 1)
	goroutines.Go(func() { served <- httpServer.Serve(pki.NewListener(listener, tlsConfig)) })
	s.config.Logger.Info(
		"the control service is listening", "address", listener.Addr().String(), "grace", s.config.Grace,
	)
	var err error
	select {
	case <-ctx.Done():
	case <-s.node.Done():
		err = s.node.Err()
	case err = <-served:
	case err = <-s.staging.GetFailures():
	}
	// Clients resolve an interrupted call, as they do after a crash.
	return errors.Join(err, httpServer.Close())
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(controlv1connect.NewControlServiceHandler(
		s, connect.WithInterceptors(connect.UnaryInterceptorFunc(s.interceptCall)),
		connect.WithReadMaxBytes(control.MaxMessageBytes), connect.WithCompression("gzip", nil, nil),
	))
	mux.Handle(s.authorizeLocalService(s.staging.NewHandler()))
	mux.Handle(s.authorizeLocalService(newHintHandler(s.hints.Board)))
	mux.HandleFunc(consensus.PathPrefix, func(writer http.ResponseWriter, request *http.Request) {
		if getIdentity(request.Context()).Role != pki.RoleServer {
			http.Error(writer, "replication needs a server's certificate", http.StatusForbidden)
			return
		}
		s.node.ServeHTTP(writer, request)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := pki.GetPeerIdentity(request.TLS)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), identityKey{}, identity)))
	})
}

type identityKey struct{}

func getIdentity(ctx context.Context) pki.Identity {
	identity, _ := ctx.Value(identityKey{}).(pki.Identity)
	return identity
}

// getHostName returns the certificate name of the calling host, or "" if the caller is not a host.
func getHostName(ctx context.Context) string {
	if identity := getIdentity(ctx); identity.Role == pki.RoleHost {
		return identity.Name
	}
	return ""
}
