// Package gateway serves the public API over TLS for a whole fleet, to callers that have a token.
//
// A call passes four steps: admission (the token and its rate), authorization (rules.go), routing, and redaction of the
// response. Hosts run every call, so a method needs no code here but its rules.
//
// A gateway stores nothing, and any replica can continue what another began. The invariants that make this safe:
//
//  1. Hosts and servers record a request id only with its token's id appended, so tokens share no ids.
//  2. A fork or a writable mount may go to any host, also to several at once. The catalog gives the lease to one try,
//     and the others fail with lease_held. No error is returned before the gateway has looked for an earlier try, and
//     has sent the call to the host that holds its lease. A lease that has only expired still counts.
//  3. A change to a mount that is selected by name, a read-only mount and a move first bind their request id to a
//     route in the catalog. Every try follows that route, to the host whose request log has the outcome.
//  4. A mount id contains its host's name, so it needs no lookup.
//  5. Every other change is one command of the catalog, which recognizes its request id from any host.
//  6. What a gateway knows of the hosts' load only orders its choices. A host enforces its own limits, and the catalog
//     those of a token.
//  7. A call or a stream's message passes only after a poll that began less than control.RevocationDelay before it, so
//     no gateway has missed a revocation that has succeeded. A call that is running by then is canceled.
//
// Locks: fleet.mutex guards the hosts and their load, and no other lock is taken under it.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/net/netutil"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

const (
	maxConnectionCount = 20_000
	// maxStreamCount lets one connection carry a storm.
	maxStreamCount = 10_000
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	// startTimeout is how long a new gateway waits for the servers before it responds without them.
	startTimeout = 2 * time.Second
	// shutdownTimeout is how long running calls may take to finish. A client repeats one that is cut off.
	shutdownTimeout = 5 * time.Second
)

// Config configures a Gateway.
type Config struct {
	// Credentials have the role gateway. Their CAs also sign the tokens.
	Credentials *pki.Credentials
	// Servers are the addresses of the control service.
	Servers []string
	// PublicCertificatePath, if set, has the certificate chain and the key that callers see instead of Credentials.
	PublicCertificatePath string
	AuditLogPath          string
	// CallRate and ReadRate are the calls per second that one token may make of each class. 0 selects the default.
	CallRate, ReadRate int
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// Gateway is one replica.
type Gateway struct {
	config      Config
	tlsConfig   *tls.Config
	control     *control.Client
	hosts       *hostClient
	fleet       *fleet
	admission   *admission
	audit       *audit.Log
	callSeconds *prometheus.HistogramVec
	// runningCalls maps a scoped request id to the *progressTarget of its call.
	runningCalls sync.Map
	// recentMounts is only a prediction, which routeStatus checks.
	recentMounts *lru.Cache[recentMountKey, *controlv1.Route]
}

// New returns a Gateway that has no connection yet.
func New(config Config) (*Gateway, error) {
	config.CallRate = cmp.Or(config.CallRate, DefaultCallRate)
	config.ReadRate = cmp.Or(config.ReadRate, DefaultReadRate)
	tlsConfig, err := config.Credentials.NewPublicServerConfig(config.PublicCertificatePath)
	if err != nil {
		return nil, err
	}
	client, err := control.NewClient(control.Config{
		Servers: config.Servers, TLS: config.Credentials.NewClientConfig(pki.RoleServer),
		Logger: config.Logger, Registerer: config.Registerer,
	})
	if err != nil {
		return nil, err
	}
	client.SetHostCount(1) // That gives its commands the widest window, since they stand for many hosts' calls.
	g := &Gateway{
		config: config, tlsConfig: tlsConfig, control: client, hosts: newHostClient(config.Credentials),
		audit: audit.New(config.AuditLogPath, config.Logger),
		callSeconds: promauto.With(config.Registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_gateway_call_duration_seconds", Help: "API calls by method and error code.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"method", "code"}),
	}
	g.recentMounts, _ = lru.New[recentMountKey, *controlv1.Route](maxRecentMountCount) // The size is valid.
	g.fleet = newFleet(client.GetFleet, g.hosts.getStatus, config.Logger)
	g.fleet.registerMetrics(config.Registerer)
	g.admission = newAdmission(config, g.fleet)
	return g, nil
}

// ServeHealth responds with status 200 while the gateway can serve calls.
func (g *Gateway) ServeHealth(writer http.ResponseWriter, _ *http.Request) {
	if g.fleet.isInOutage() {
		http.Error(writer, errNoContact.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = writer.Write([]byte("ok\n")) // The caller may be gone.
}

// Serve serves the API on listener until ctx ends.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	fleetCtx, stopFleet := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	background.Go(func() { g.fleet.run(fleetCtx) })
	// Connections queue meanwhile, so a restart fails no call.
	g.fleet.waitUntilCurrent(ctx, startTimeout)
	server := &http.Server{
		Handler: g.newHandler(), TLSConfig: g.tlsConfig,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 32 << 10,
		HTTP2:    wire.NewHTTP2Config(maxStreamCount, 10*wire.PingDelay),
		ErrorLog: slog.NewLogLogger(g.config.Logger.Handler(), slog.LevelDebug),
	}
	served := make(chan error, 1)
	background.Go(func() { served <- server.ServeTLS(netutil.LimitListener(listener, maxConnectionCount), "", "") })
	var err error
	select {
	case err = <-served:
	case <-ctx.Done():
		shutdownCtx, cancel := context.WithTimeout(fleetCtx, shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(shutdownCtx) // Close ends the calls that remain.
	}
	err = errors.Join(err, server.Close())
	stopFleet()
	background.Wait()
	g.control.Close()
	g.hosts.transport.CloseIdleConnections()
	return errors.Join(err, g.audit.Close())
}
