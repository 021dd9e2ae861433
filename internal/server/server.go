package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/gc"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/staging/manager"
	"github.com/nuvola-labs/tine/internal/storeid"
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
	store       *verifiedStore
	audits      *audits
	staging     *manager.Manager
	confirmer   *storeid.Confirmer
	admission   *admission
	forkCounts  *forkCounts
	exclusivity *exclusivity
	leases      leaseClocks
	peerLists   peerListCache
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
	s := &server{
		config:      config,
		admission:   newAdmission(config.MaxConcurrentCommands),
		backupSlot:  make(chan struct{}, 1),
		exclusivity: newExclusivity(),
	}
	s.removalSlot = make(chan struct{}, 1)
	s.store = newVerifiedStore(config, s.guardDeletion)
	s.forkCounts = newForkCounts()
	s.confirmer = storeid.NewConfirmer(s.store.Verifier, confirmedCatalog{s}, s.confirmKey)
	replica := config.buildConsensusConfig()
	replica.StateMachine = countingStateMachine{replica.StateMachine, s.forkCounts}
	s.node, err = consensus.Open(replica)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.node.Close()) }()
	s.staging, err = s.openStaging()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.staging.Close()) }()
	defer s.confirmer.Close()
	s.metrics, err = registerMetrics(s)
	if err != nil {
		return err
	}
	s.collector, err = gc.New(gc.Config{
		ClusterID: config.Credentials.Identity().ClusterID, Catalog: collectedCatalog{s}, Store: s.store.Verifier,
		ReadPack: s.staging.ReadPack, PrepareDeletions: s.protectNewestBackup,
		Rate: config.CollectionRate, Logger: config.Logger, Registerer: config.Registerer,
	})
	if err != nil {
		return err
	}
	s.audits, err = newAudits(s.collector)
	if err != nil {
		return err
	}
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

	tlsConfig := s.config.Credentials.NewServerConfig(pki.RoleHost, pki.RoleServer)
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
	stagingPath, stagingHandler := s.staging.NewHandler()
	mux.HandleFunc(stagingPath, func(writer http.ResponseWriter, request *http.Request) {
		// This rejects a removed host.
		if _, err := readLocal(request.Context(), s, (*catalog.Reader).GetCluster); err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, errcode.ToConnect(err)) // The caller may be gone.
			return
		}
		stagingHandler.ServeHTTP(writer, request)
	})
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
