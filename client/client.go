// Package client calls a Tine host daemon over its Unix socket, or a whole fleet through its gateways.
//
// Every call ends within Config.Timeout of its last progress, and every error is an *Error. A mutating request
// without a request id gets a random one, and is sent again with that id if the connection breaks.
package client

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// SystemSocket is where an installed host daemon listens.
	SystemSocket = "/run/tine/tine.sock"
	// DevSocket belongs to the first host that `tine dev up` starts without --dir.
	DevSocket = "/var/lib/tine-dev/nodes/host0/tine.sock"
	// DefaultTimeout is the default of Config.Timeout.
	DefaultTimeout = time.Minute

	baseURL            = "http://tine"
	maxIdleConnections = 256
)

// Config configures New. The zero value is usable.
type Config struct {
	// Socket is the daemon's main socket, or a job's control socket; default: FindSocket().
	Socket string
	// Endpoint is the URL of a gateway, or several that are separated by commas. It replaces Socket.
	// The default is TINE_ENDPOINT, unless Socket is set.
	Endpoint string
	// Token is for Endpoint; default: TINE_TOKEN.
	Token string
	// CAFile has the only CAs to trust for Endpoint; default: TINE_CA_FILE. Without one, the client trusts the CAs of
	// the system, which SSL_CERT_FILE replaces, and the CA that has signed Token.
	CAFile string
	// Timeout is how long a call may run without progress. A context's deadline limits the whole call.
	Timeout time.Duration
}

// Client is a pool of connections to one daemon, or to gateways. It is safe for concurrent use.
type Client struct {
	config    Config
	transport interface {
		http.RoundTripper
		CloseIdleConnections()
	}
	// configError fails every call.
	configError *Error
	// getService sends JSON, so a daemon can name a field that it does not know. getBulkService is for large responses.
	// Each builds a client for every method at its first use, which is a visible part of a short command's time.
	getService, getBulkService func() tinev1connect.HostServiceClient
}

// FindSocket returns TINE_SOCKET if it is set, else DevSocket if only that exists, else SystemSocket.
func FindSocket() string {
	if socket := os.Getenv("TINE_SOCKET"); socket != "" {
		return socket
	}
	if _, err := os.Stat(SystemSocket); os.IsNotExist(err) {
		if _, err := os.Stat(DevSocket); err == nil {
			return DevSocket
		}
	}
	return SystemSocket
}

// New returns a client. It connects on the first call.
func New(config Config) *Client {
	if config.Socket == "" {
		config.Endpoint = cmp.Or(config.Endpoint, os.Getenv("TINE_ENDPOINT"))
		config.Socket = FindSocket()
	}
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	c := &Client{config: config, transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", config.Socket)
		},
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}}
	if c.UsesGateway() {
		if transport, err := newGatewayTransport(config); err != nil {
			c.configError = &Error{Code: errcode.Classify(err), Message: err.Error()}
		} else {
			c.transport = transport
		}
	}
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil)
	transport := callTransport{c.transport}
	c.getService = sync.OnceValue(func() tinev1connect.HostServiceClient {
		return tinev1connect.NewHostServiceClient(transport, baseURL, uncompressed, connect.WithProtoJSON())
	})
	c.getBulkService = sync.OnceValue(func() tinev1connect.HostServiceClient {
		return tinev1connect.NewHostServiceClient(transport, baseURL, uncompressed)
	})
	return c
}

// UsesGateway reports whether the client calls a gateway, whose hosts do not share this machine's paths.
func (c *Client) UsesGateway() bool { return c.config.Endpoint != "" }

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// GetMetrics returns the daemon's metrics in the Prometheus text format.
func (c *Client) GetMetrics(ctx context.Context) ([]byte, error) {
	if c.UsesGateway() {
		return nil, &Error{Code: Unsupported, Message: "a gateway does not serve a host's metrics"}
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return nil, c.newTransportError(err)
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, c.newTransportError(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, &Error{
			Code:    FailedPrecondition,
			Message: "GET /metrics on " + c.config.Socket + ": " + response.Status,
		}
	}
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, c.newTransportError(err)
	}
	return metrics, nil
}
