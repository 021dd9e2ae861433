package staging

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	// requestTimeout covers a server's queue of reservations.
	requestTimeout = maxQueueDuration + 2*time.Second
	probeInterval  = time.Second
	// A connection that is idle for pingDelay is pinged, and is closed after a further requestTimeout.
	pingDelay = 10 * time.Second
)

// ClientConfig configures a Client. Only TLS is required.
type ClientConfig struct {
	TLS *tls.Config
	// GetHostCount returns the number of hosts that share the servers' links, or 0 if that is unknown.
	GetHostCount func() uint64
	// GetPublicationCount returns the number of small publications that this host has under way. It must not block.
	GetPublicationCount func() int
	// Dial replaces the network in tests.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls the StagingService of every server. It is safe for concurrent use.
type Client struct {
	config    ClientConfig
	transport *http.Transport
	// stageShare is for small packs.
	stageShare, largeShare *share
	// probeSignal tells Run of an endpoint that is new or late.
	probeSignal chan struct{}

	// mutex guards the fields below, and those of each endpoint. It is never held during I/O.
	mutex         sync.Mutex
	endpoints     []*endpoint
	requiredCount int
	bundlePlan    BundlePlan
	// meanStageDuration is a moving average over the calls of Stage that met no busy server.
	meanStageDuration time.Duration
	optionalPauseEnd  time.Time
}

type service = controlv1connect.StagingServiceClient

type endpoint struct {
	name, address string
	service       service

	isLeader bool
	// isResponsive is set by any reply, and cleared by a late or failed request. Other servers are preferred until a
	// reply or a probe sets it again.
	isResponsive bool
	// busyUntil is the end of the time in which each pack needs a reservation, which may wait in a queue.
	busyUntil       time.Time
	unreservedBytes int
	// receiptAt is when the server last took a pack or a part.
	receiptAt time.Time
}

// NewClient returns a Client without servers. The caller should call Run.
func NewClient(config ClientConfig) *Client {
	if config.Dial == nil {
		config.Dial = (&net.Dialer{Timeout: requestTimeout}).DialContext
	}
	if config.GetHostCount == nil {
		config.GetHostCount = func() uint64 { return 0 }
	}
	if config.GetPublicationCount == nil {
		config.GetPublicationCount = func() int { return 0 }
	}
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &Client{
		config: config, stageShare: &share{available: fleetQueuedBytes}, probeSignal: make(chan struct{}, 1),
		largeShare: &share{available: maxLargeStageCount}, meanStageDuration: initialStageDuration,
		transport: &http.Transport{
			DialTLSContext: pki.NewHTTP2Dialer(config.Dial, config.TLS, requestTimeout),
			Protocols:      protocols, MaxConnsPerHost: 2, DisableCompression: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: requestTimeout},
		},
	}
}

// SetServers replaces the list of servers, which may be nil. It does not block.
func (c *Client) SetServers(list *controlv1.StagingServers) {
	servers := list.GetServers()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endpoints := make([]*endpoint, len(servers))
	for index, server := range servers {
		endpoints[index] = c.findEndpoint(server.Name)
		if endpoints[index] == nil || endpoints[index].address != server.Address {
			endpoints[index] = c.newEndpoint(server)
		}
		endpoints[index].isLeader = server.IsLeader
	}
	c.endpoints = endpoints
	c.requiredCount = int(list.GetRequiredCount())
	c.bundlePlan = BundlePlan{list: list, receivedAt: time.Now()}
	c.requestProbes()
}

func (c *Client) requestProbes() {
	select {
	case c.probeSignal <- struct{}{}:
	default:
	}
}

// HasServers reports whether the cluster stages packs.
func (c *Client) HasServers() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.endpoints) > 0
}

func (c *Client) newEndpoint(server *controlv1.StagingServer) *endpoint {
	client := controlv1connect.NewStagingServiceClient(&http.Client{Transport: c.transport}, "https://"+server.Address,
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxMessageBytes))
	return &endpoint{name: server.Name, address: server.Address, service: client}
}

// findEndpoint requires c.mutex.
func (c *Client) findEndpoint(name string) *endpoint {
	if index := slices.IndexFunc(c.endpoints, func(e *endpoint) bool { return e.name == name }); index >= 0 {
		return c.endpoints[index]
	}
	return nil
}

func (c *Client) getEndpoint(name string) (*endpoint, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e := c.findEndpoint(name); e != nil {
		return e, nil
	}
	return nil, errcode.Unavailable.Errorf("server %q is not a known member", name)
}

// listEndpoints returns the idle followers, an idle leader, the busy servers, and then the unresponsive ones, each in
// a random order. So the leader's link is spared until the followers' are full.
// requiredCount is the number of receipts that a publication needs.
func (c *Client) listEndpoints() (_ []*endpoint, requiredCount int) {
	now := time.Now()
	getRank := func(e *endpoint) int {
		switch {
		case !e.isResponsive:
			return 3
		case now.Before(e.busyUntil):
			return 2
		case e.isLeader:
			return 1
		}
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	endpoints := make([]*endpoint, len(c.endpoints))
	for index, sourceIndex := range rand.Perm(len(endpoints)) {
		endpoints[index] = c.endpoints[sourceIndex]
	}
	slices.SortStableFunc(endpoints, func(a, b *endpoint) int { return getRank(a) - getRank(b) })
	return endpoints, c.requiredCount
}

// IsOverloaded reports whether a majority of the servers has just been busy or full.
func (c *Client) IsOverloaded() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.endpoints) > 0 && countBusy(c.endpoints) >= c.requiredCount
}

// countBusy requires the mutex of the endpoints' Client.
func countBusy(endpoints []*endpoint) (count int) {
	for _, e := range endpoints {
		if time.Now().Before(e.busyUntil) {
			count++
		}
	}
	return count
}

// Run connects to each new server, and probes those that are not responsive, until ctx ends.
func (c *Client) Run(ctx context.Context) {
	defer c.transport.CloseIdleConnections()
	for {
		select {
		case <-c.probeSignal:
		case <-time.After(probeInterval):
		case <-ctx.Done():
			return
		}
		var probes sync.WaitGroup
		c.mutex.Lock()
		for _, e := range c.endpoints {
			if !e.isResponsive {
				probes.Go(func() { _, _ = c.GetState(ctx, e.name) }) // The reply marks e as responsive.
			}
		}
		c.mutex.Unlock()
		probes.Wait()
	}
}

// invoke makes one request. Its error has the server's class, or is errcode.Unavailable.
func invoke[Request, Response any](
	parent context.Context, c *Client, e *endpoint, message *Request,
	method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	return invokeWithin(parent, requestTimeout, c, e, message, method)
}

func invokeWithin[Request, Response any](
	parent context.Context, timeout time.Duration, c *Client, e *endpoint, message *Request,
	method func(service, context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
) (*Response, error) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	response, err := method(e.service, ctx, connect.NewRequest(message))
	rejection := errcode.FromConnect(err)
	if parent.Err() == nil {
		c.setResponsive(e, err == nil || rejection != nil)
	}
	if err != nil {
		return nil, errcode.Classify(cmp.Or(rejection, error(errcode.Unavailable))).Errorf(
			"server %s: %s", e.name, cmp.Or(rejection, err).Error())
	}
	return response.Msg, nil
}

func (c *Client) setResponsive(e *endpoint, isResponsive bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.isResponsive = isResponsive
}

// GetState returns the state of the server name.
func (c *Client) GetState(ctx context.Context, name string) (*controlv1.GetStateResponse, error) {
	e, err := c.getEndpoint(name)
	if err != nil {
		return nil, err
	}
	return invoke(ctx, c, e, &controlv1.GetStateRequest{}, service.GetState)
}

// CheckStore has the server name look for key in its store, or write a probe if key is empty.
func (c *Client) CheckStore(ctx context.Context, name, key string, timeout time.Duration) error {
	e, err := c.getEndpoint(name)
	if err != nil {
		return err
	}
	_, err = invokeWithin(ctx, timeout, c, e, &controlv1.CheckStoreRequest{Key: key}, service.CheckStore)
	return err
}
