// Package control is the client of the control service. It finds the leader, and is the only layer that retries.
//
// The class of a call's error says what happened. After errcode.OutcomeUnknown the call may have committed, or may yet.
// After any other error, errcode.Unavailable included, no try of it has committed and none ever will. Release and
// Reconcile, which are idempotent, may have committed before an errcode.StaleSession.
package control

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/hedge"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	defaultOutageTimeout = 5 * time.Second
	dialTimeout          = 5 * time.Second
	// A connection that is idle for pingDelay is pinged, and is closed after a further pingTimeout.
	pingDelay   = 2 * time.Second
	pingTimeout = 3 * time.Second
	// Rejected calls are retried freely up to retryBurst times, and beyond that once per five calls.
	retryRatio = 0.2
	retryBurst = 1000
)

// Config configures a Client. Servers and TLS are required.
type Config struct {
	// Servers are HOST:PORT addresses. The client follows their redirection to a leader that is not among them.
	Servers []string
	TLS     *tls.Config
	// OutageTimeout is how long a call goes on without a response from a leader. The default is 5 s.
	OutageTimeout time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
	// Dial replaces the network in tests.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls the control service. It is safe for concurrent use, and never modifies a request.
//
// There is always one current route, which a change of leader replaces. mutex guards the pointer to it, its mutable
// fields and the name of each endpoint. Close ends lifetime, and waits for pollers.
type Client struct {
	config Config
	// Renewals and the search for the leader have their own connections, so they never queue behind other calls.
	transport, priorityTransport *http.Transport
	endpoints                    []*endpoint
	retryBudget                  *hedge.Budget
	callSeconds                  *prometheus.HistogramVec
	retryCount                   prometheus.Counter
	// Calls that start a mount have their own window, so a new job never waits behind the host's checkpoints.
	// So have deletions by selector, which wait on the leader for their scan.
	window, mountWindow, selectionWindow *window

	lifetime context.Context //nolint:containedctx // It ends the goroutines that the Client owns.
	stop     context.CancelFunc
	pollers  sync.WaitGroup

	stateSignal chan struct{}

	mutex sync.Mutex
	route *route
	state State
	// advertisedAddresses holds the address that the servers last gave for each name.
	advertisedAddresses map[string]string
	// memberEndpoints are those of state.Members.
	memberEndpoints []*endpoint
}

type service = controlv1connect.ControlServiceClient

// endpoint is one server's address.
type endpoint struct {
	address                  string
	service, priorityService service
	// name is the server's, once it has responded. Client.mutex guards it.
	name string
	// hasFailed is set if the last poll got no response, or one with no leader. Client.mutex guards it.
	hasFailed bool
	// skippedUntil is the time before which the server gets no read as a follower. Client.mutex guards it.
	skippedUntil time.Time
}

// NewClient returns a Client, which connects at its first call.
func NewClient(config Config) (*Client, error) {
	if len(config.Servers) == 0 || config.TLS == nil {
		return nil, errcode.InvalidArgument.Errorf(
			"the control client needs at least one server address and a TLS configuration",
		)
	}
	config.OutageTimeout = cmp.Or(config.OutageTimeout, defaultOutageTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{
		config:              config,
		transport:           NewTransport(config.Dial, config.TLS),
		priorityTransport:   NewTransport(config.Dial, config.TLS),
		retryBudget:         hedge.NewBudget(retryRatio, retryBurst),
		window:              newWindow(),
		mountWindow:         newWindow(),
		selectionWindow:     newWindow(),
		route:               newRoute(nil, 0),
		advertisedAddresses: map[string]string{},
		stateSignal:         make(chan struct{}, 1),
		callSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tine_control_call_seconds", Help: "Duration of calls to the control service, retries included.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}, []string{"method", "code"}),
		retryCount: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "tine_control_retries_total", Help: "Tries of calls to the control service after the first.",
		}),
	}
	for _, address := range config.Servers {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return nil, errcode.InvalidArgument.Errorf("server address %q must have the form HOST:PORT", address)
		}
		c.endpoints = append(c.endpoints, c.newEndpoint(address))
	}
	if config.Registerer != nil {
		err := cmp.Or(config.Registerer.Register(c.callSeconds), config.Registerer.Register(c.retryCount))
		if err != nil {
			return nil, err
		}
	}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	return c, nil
}

// NewTransport returns a transport for calls to the servers. A nil dial uses the network.
func NewTransport(
	dial func(ctx context.Context, network, address string) (net.Conn, error), tlsConfig *tls.Config,
) *http.Transport {
	if dial == nil {
		dial = (&net.Dialer{Timeout: dialTimeout}).DialContext
	}
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &http.Transport{
		DialTLSContext: pki.NewHTTP2Dialer(dial, tlsConfig, dialTimeout),
		Protocols:      protocols,
		// Without a limit, every call that finds no connection dials its own.
		MaxConnsPerHost: 2, DisableCompression: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingTimeout},
	}
}

func (c *Client) newEndpoint(address string) *endpoint {
	newService := func(transport http.RoundTripper) service {
		return controlv1connect.NewControlServiceClient(&http.Client{Transport: transport}, "https://"+address,
			connect.WithAcceptCompression("gzip", nil, nil))
	}
	return &endpoint{
		address:         address,
		service:         newService(progressTransport{c.transport}),
		priorityService: newService(c.priorityTransport),
	}
}

// SetHostCount lets the client send more commands at once if the fleet has few hosts.
func (c *Client) SetHostCount(hostCount int) {
	c.window.setHostCount(hostCount)
	c.mountWindow.setHostCount(hostCount)
	c.selectionWindow.setHostCount(hostCount)
}

// Close ends the calls that wait for a leader, and closes the idle connections.
func (c *Client) Close() {
	c.mutex.Lock()
	c.stop()
	c.mutex.Unlock()
	c.pollers.Wait()
	c.transport.CloseIdleConnections()
	c.priorityTransport.CloseIdleConnections()
}
