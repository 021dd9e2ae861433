// Package client calls a Tine host daemon over its Unix socket.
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
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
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
	// Timeout is how long a call may run without progress. A context's deadline limits the whole call.
	Timeout time.Duration
}

// Client is a pool of connections to one daemon. It is safe for concurrent use.
type Client struct {
	config    Config
	transport *http.Transport
	// service sends JSON, in which every release rejects a field that it does not know. Those before 0.3.0 ignore one
	// in the encoding of bulkService, so that is only for large responses to requests whose fields 0.1.0 has.
	service, bulkService tinev1connect.HostServiceClient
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
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil)
	transport := callTransport{c.transport}
	c.service = tinev1connect.NewHostServiceClient(transport, baseURL, uncompressed, connect.WithProtoJSON())
	c.bulkService = tinev1connect.NewHostServiceClient(transport, baseURL, uncompressed)
	return c
}

// pagedRequest is a request whose page fields release 0.1.0 lacks.
type pagedRequest interface {
	GetPageSize() uint32
}

// selectService looks only at the page size, since a page token comes from a daemon that knows both fields.
func (c *Client) selectService(request pagedRequest) tinev1connect.HostServiceClient {
	if request.GetPageSize() != 0 {
		return c.service
	}
	return c.bulkService
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// GetMetrics returns the daemon's metrics in the Prometheus text format.
func (c *Client) GetMetrics(ctx context.Context) ([]byte, error) {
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
