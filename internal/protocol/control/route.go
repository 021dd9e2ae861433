package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
)

const (
	pollTimeout  = MaxLeaderWait + 2*time.Second
	minPollDelay = 20 * time.Millisecond
	maxPollDelay = 400 * time.Millisecond
	// maxLearnedEndpointCount bounds the addresses that redirections add.
	maxLearnedEndpointCount = 8
)

// route is the client's view of the leader. It is replaced, never changed, which redirects all calls that use it.
//
// While a call waits for a leader, or has waited too long for the leader's response, one goroutine per other server
// holds a GetLeader call open. So a new leader is known one round trip after its election, whether the old one was
// killed or paused, and a leader that is merely slow gets no additional request.
type route struct {
	// leader is nil while none is known.
	leader *endpoint
	term   uint64
	// lifetime ends when the route is replaced.
	lifetime context.Context //nolint:containedctx // Calls and pollers of the route derive from it.
	end      context.CancelFunc

	// Client.mutex guards the remaining fields.
	watcherCount int
	isPolled     map[*endpoint]bool
	lastError    error
}

func newRoute(leader *endpoint, term uint64) *route {
	r := &route{leader: leader, term: term, isPolled: map[*endpoint]bool{}}
	r.lifetime, r.end = context.WithCancel(context.Background())
	return r
}

func (c *Client) getRoute() *route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.route
}

// replaceRoute has no effect if old has been replaced already.
func (c *Client) replaceRoute(old *route, leader *endpoint, term uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.route == old {
		c.route = newRoute(leader, term)
		old.end()
		if leader != nil {
			c.config.Logger.Debug("found the leader", "address", leader.address, "term", term)
		}
	}
}

// watchRoute searches for a leader to replace r until ctx or r ends, and returns the search's last failure.
func (c *Client) watchRoute(ctx context.Context, r *route) error {
	c.mutex.Lock()
	r.watcherCount++
	for _, server := range c.endpoints {
		c.startPoller(r, server)
	}
	c.startMemberPollers(r)
	c.mutex.Unlock()
	select {
	case <-ctx.Done():
	case <-r.lifetime.Done():
	case <-c.lifetime.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.watcherCount--
	return r.lastError
}

// startPoller requires c.mutex.
func (c *Client) startPoller(r *route, server *endpoint) {
	if server != r.leader && !r.isPolled[server] && c.lifetime.Err() == nil {
		r.isPolled[server] = true
		c.pollers.Go(func() { c.pollServer(r, server) })
	}
}

func (c *Client) pollServer(r *route, server *endpoint) {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	request := &controlv1.GetLeaderRequest{Wait: r.leader != nil, KnownTerm: r.term}
	for delay := minPollDelay; ; {
		pollCtx, cancelPoll := context.WithTimeout(ctx, pollTimeout)
		poll := connect.NewRequest(request)
		c.GetCatalogVersion().WriteHeader(poll.Header())
		response, err := server.priorityService.GetLeader(pollCtx, poll)
		cancelPoll()
		switch {
		case err != nil && ctx.Err() != nil:
		case err != nil:
			c.recordFailure(r, server, err)
			sleepWithJitter(ctx, delay)
			delay = min(2*delay, maxPollDelay)
		case response.Msg.GetIsLeader() && response.Msg.GetTerm() > r.term:
			c.recordResponse(r, server, response.Msg)
			c.replaceRoute(r, server, response.Msg.GetTerm())
			return
		default:
			c.recordResponse(r, server, response.Msg)
			request = &controlv1.GetLeaderRequest{Wait: true, KnownTerm: request.GetKnownTerm()}
			if response.Msg.GetLeaderName() != "" && response.Msg.GetLeaderName() != response.Msg.GetName() {
				request.KnownTerm = max(r.term, response.Msg.GetTerm())
			}
		}
		if !c.continuePolling(ctx, r, server) {
			return
		}
	}
}

func (c *Client) continuePolling(ctx context.Context, r *route, server *endpoint) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.isPolled[server] = r.watcherCount > 0 && ctx.Err() == nil
	return r.isPolled[server]
}

func (c *Client) recordFailure(r *route, server *endpoint, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.lastError = err
	server.hasFailed = true
	c.startMemberPollers(r)
}

// recordResponse adds the leader's address if the leader is known to be none of the servers that the client has.
func (c *Client) recordResponse(r *route, server *endpoint, reply *controlv1.GetLeaderResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	server.name = reply.GetName()
	server.hasFailed = reply.GetLeaderAddress() == ""
	if server.hasFailed {
		c.startMemberPollers(r)
		r.lastError = errors.New(
			"server " + reply.GetName() + " knows of no leader, so a majority of the servers may be down",
		)
		return
	}
	c.recordAddress(reply.GetLeaderName(), reply.GetLeaderAddress())
	isLeader := func(other *endpoint) bool {
		return other.address == reply.GetLeaderAddress() || other.name == reply.GetLeaderName()
	}
	if slices.ContainsFunc(c.endpoints, isLeader) || c.hasUnresponsiveEndpoint(r) {
		return
	}
	if configuredCount := len(c.config.Servers); len(c.endpoints) == configuredCount+maxLearnedEndpointCount {
		c.endpoints = slices.Delete(c.endpoints, configuredCount, configuredCount+1)
	}
	learned := c.newEndpoint(reply.GetLeaderAddress())
	c.endpoints = append(c.endpoints, learned)
	c.startPoller(r, learned)
}

// hasUnresponsiveEndpoint reports whether a first response is still pending from a server, which may be the leader at
// another address.
func (c *Client) hasUnresponsiveEndpoint(r *route) bool {
	return r.lastError == nil &&
		slices.ContainsFunc(c.endpoints, func(server *endpoint) bool { return server.name == "" })
}

// sleepWithJitter waits for between one and two times delay, or until ctx ends.
func sleepWithJitter(ctx context.Context, delay time.Duration) {
	timer := time.NewTimer(delay + rand.N(delay+1))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
}
