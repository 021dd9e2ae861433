package peer

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

const (
	// The gate's window starts at minLoadWindow, which about saturates a store of four nodes.
	minLoadWindow = 3
	maxLoadWindow = 2 * DefaultMaxOwners
	// A read is slow if a byte takes slowReadFactor times as long as in the fastest read since the gate was idle.
	slowReadFactor = 2
	// The window is 1 for demandHoldTime after a job's miss. A loader reports those at most every demandReportInterval.
	demandHoldTime       = 500 * time.Millisecond
	demandReportInterval = 100 * time.Millisecond
	// permitTimeout ends the permit of a host that is slow, or whose release was lost.
	permitTimeout = 2 * time.Second
	// After gateIdleTime without a permit, the gate forgets what it has measured.
	gateIdleTime = 10 * time.Second

	// The payload of KindAcquirePermit is the permit's id (8 bytes). That of KindReleasePermit adds the nanoseconds
	// that each MiB of the read took (8 bytes), which are 0 if the load read too little to tell.
	permitIDSize = 8
)

// gateKey ranks the owners that may run the fleet's loadGate.
var gateKey = getLoaderKey(pack.ID{})

// loadGate limits the whole fleet's loads of packs for which nobody waits. A store shares its bandwidth equally among
// requests, so if every loader ran such loads, a job's read would take as long as the whole snapshot.
//
// One owner runs the gate. It grants permits in the order of the requests, as many at once as its window. The window
// grows by one with each fast read and shrinks by one with each slow one, so it finds the concurrency that saturates
// the store. The gate affects only timing: hosts that disagree about its owner only run more loads at once.
type loadGate struct {
	mutex   sync.Mutex
	waiters []permitRequest
	// holders has the timer of each granted permit.
	holders map[uint64]*time.Timer
	window  int
	// baseTime is the least time that a MiB has taken, or 0.
	baseTime             time.Duration
	demandAt, lastUsedAt time.Time
}

type permitRequest struct {
	id      uint64
	granted chan struct{}
}

func newLoadGate() *loadGate { return &loadGate{holders: map[uint64]*time.Timer{}} }

// requestPermit returns a channel that is closed once the permit is granted, or released.
func (g *loadGate) requestPermit(id uint64) <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.lastUsedAt) >= gateIdleTime {
		g.window = minLoadWindow
		g.baseTime = 0
	}
	request := permitRequest{id: id, granted: make(chan struct{})}
	g.waiters = append(g.waiters, request)
	g.grantPermits()
	return request.granted
}

// releasePermit ends a permit or the wait for it. timePerMiB is that of the load's read, or 0.
func (g *loadGate) releasePermit(id uint64, timePerMiB time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timer := g.holders[id]; timer != nil {
		timer.Stop()
		delete(g.holders, id)
	} else if index := slices.IndexFunc(g.waiters, func(r permitRequest) bool { return r.id == id }); index >= 0 {
		close(g.waiters[index].granted)
		g.waiters = slices.Delete(g.waiters, index, index+1)
	}
	if timePerMiB > 0 {
		g.recordRead(timePerMiB)
	}
	g.grantPermits()
}

// recordRead needs the mutex.
func (g *loadGate) recordRead(timePerMiB time.Duration) {
	if g.baseTime == 0 || timePerMiB < g.baseTime {
		g.baseTime = timePerMiB
	}
	switch {
	case timePerMiB > slowReadFactor*g.baseTime:
		g.window = max(g.window-1, minLoadWindow)
	case len(g.waiters) > 0 && !g.hasDemand():
		g.window = min(g.window+1, maxLoadWindow)
	}
}

// recordDemand notes that a job waits for the store.
func (g *loadGate) recordDemand() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.demandAt = time.Now()
}

// hasDemand needs the mutex.
func (g *loadGate) hasDemand() bool { return time.Since(g.demandAt) < demandHoldTime }

// grantPermits needs the mutex.
func (g *loadGate) grantPermits() {
	g.lastUsedAt = time.Now()
	window := g.window
	if g.hasDemand() {
		window = 1
	}
	for len(g.waiters) > 0 && len(g.holders) < window {
		request := g.waiters[0]
		g.waiters = g.waiters[1:]
		if g.holders[request.id] == nil {
			g.holders[request.id] = time.AfterFunc(permitTimeout, func() { g.releasePermit(request.id, 0) })
		}
		close(request.granted)
	}
}

// handleRequest serves KindAcquirePermit and KindReleasePermit.
func (g *loadGate) handleRequest(ctx context.Context, request transport.Request, reply replyFunc) {
	payload := request.Payload
	switch {
	case request.Kind == transport.KindAcquirePermit && len(payload) == permitIDSize:
		id := binary.LittleEndian.Uint64(payload)
		granted := g.requestPermit(id)
		reply(transport.StatusAccepted, nil)
		select {
		case <-granted:
		case <-ctx.Done():
			g.releasePermit(id, 0)
		}
		reply(transport.StatusOK, nil)
	case request.Kind == transport.KindReleasePermit && len(payload) == permitIDSize+8:
		timePerMiB := time.Duration(binary.LittleEndian.Uint64(payload[permitIDSize:]))
		g.releasePermit(binary.LittleEndian.Uint64(payload), timePerMiB)
		reply(transport.StatusOK, nil)
	default:
		reply(transport.StatusFailed, nil)
	}
}

// findGateLink returns the link to the owner that runs the fleet's gate, or nil if this host does.
func (n *Node) findGateLink() *transport.Link {
	ranked := n.membership.Load().rankOwners(gateKey, 1, (*owner).isDead)
	if len(ranked) == 0 {
		return nil
	}
	return ranked[0].link
}

// loadPermit is one request to a loadGate. link is nil for this host's gate.
type loadPermit struct {
	node *Node
	link *transport.Link
	id   uint64
}

// acquireLoadPermit returns a permit, which the caller must release, or nil if ctx ends first.
func (n *Node) acquireLoadPermit(ctx context.Context) *loadPermit {
	for ctx.Err() == nil {
		permit := &loadPermit{node: n, link: n.findGateLink(), id: rand.Uint64()}
		if permit.waitUntilGranted(ctx) {
			return permit
		}
		permit.release(0)
		tick.Sleep(ctx, minHedgeDelay)
	}
	return nil
}

// waitUntilGranted reports false if ctx ends, the request fails, or the gate moves to another host.
func (p *loadPermit) waitUntilGranted(ctx context.Context) bool {
	var granted <-chan struct{}
	replies := make(chan transport.Reply, 1)
	payload := binary.LittleEndian.AppendUint64(nil, p.id)
	if p.link == nil {
		granted = p.node.gate.requestPermit(p.id)
	} else if !p.link.Send(transport.Request{Kind: transport.KindAcquirePermit, Payload: payload}, replies) {
		return false
	}
	for ctx.Err() == nil && p.node.findGateLink() == p.link {
		select {
		case <-granted:
			return true
		case reply := <-replies:
			return reply.Status == transport.StatusOK
		case <-time.After(maxPollInterval):
			if p.link != nil {
				p.link.PingIfIdle(maxPollInterval)
			}
		case <-ctx.Done():
		}
	}
	return false
}

// release never blocks. timePerMiB is that of the load's read, or 0.
func (p *loadPermit) release(timePerMiB time.Duration) {
	if p.link == nil {
		p.node.gate.releasePermit(p.id, timePerMiB)
		return
	}
	payload := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.id), uint64(timePerMiB))
	p.link.Send(transport.Request{Kind: transport.KindReleasePermit, Payload: payload}, nil)
}

// reportDemand tells the gate that a job waits for the store. It never blocks.
func (l *loader) reportDemand() {
	if l.hasReportedDemand.isSet() {
		return
	}
	l.hasReportedDemand.set(demandReportInterval)
	if link := l.node.findGateLink(); link != nil {
		link.Send(transport.Request{Kind: transport.KindReportDemand}, nil)
	} else {
		l.node.gate.recordDemand()
	}
}

// admitWithPermit lets load start once the gate permits it, and releases the permit when the load ends.
// ctx ends if the load is admitted without one.
func (l *loader) admitWithPermit(ctx context.Context, load *packLoad) {
	permit := l.node.acquireLoadPermit(ctx)
	if permit == nil {
		return
	}
	l.mutex.Lock()
	load.admit()
	l.startLoads()
	l.mutex.Unlock()
	select {
	case <-load.done:
		permit.release(load.timePerMiB)
	case <-l.node.ctx.Done():
		permit.release(0)
	}
}
