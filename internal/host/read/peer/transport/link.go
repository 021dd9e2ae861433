package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Dialer holds what the links of a host share.
type Dialer struct {
	// TLS must verify the server, and present this host's certificate.
	TLS *tls.Config
	// Authorize may be nil.
	Authorize Authorizer
	Dial      func(ctx context.Context, address string) (net.Conn, error)
	// ObserveLatency gets the time from each request without a payload to the first byte of its first reply.
	ObserveLatency func(time.Duration)
	// ObserveBytes gets the size of each payload but that of a KindCall, even if nobody awaits the reply any more.
	ObserveBytes func(int)
	Logger       *slog.Logger
}

// Reply is the final response to a request.
type Reply struct {
	From *Link
	// Kind is the request's.
	Kind   Kind
	Status Status
	Data   []byte
}

// State is what a Link knows of its peer.
type State int32

// A Link starts as StateConnecting. Each later state can follow any other.
const (
	// StateConnecting lasts until the first dial has an outcome. Requests wait for it.
	StateConnecting State = iota
	// StateJoining is that of a connected peer whose ServerConfig.Joined is open.
	StateJoining
	// StateJoined is that of a connected peer whose ServerConfig.Joined is closed.
	StateJoined
	// StateFailed lasts from the failure of a connection or a dial until the next connection. Send returns false.
	StateFailed
)

// Link is the client's side of the connection to one peer. It is safe for concurrent use.
//
// Run reads the connection. Send only queues a request, and a goroutine that exists while the queue is not empty
// writes it, so a peer that accepts no bytes blocks no caller.
type Link struct {
	dialer  *Dialer
	address string
	// dialNow cuts the delay before the next dial short.
	dialNow chan struct{}
	writers sync.WaitGroup

	// state holds a State. It changes under mutex.
	state atomic.Int32
	// unresponsiveSince and lastContactAt are times from getTime.
	// unresponsiveSince is zero unless the peer owes a first reply.
	unresponsiveSince, lastContactAt atomic.Int64
	createdAt                        time.Time
	peakLatency                      peakLatency
	// stalledSince is the getTime of the first of the latest replies that all had stalledFlag, or zero.
	stalledSince atomic.Int64

	mutex      sync.Mutex
	connection *connection
	pending    map[uint32]*pendingRequest
	lastID     uint32
	// awaitingReplyCount counts the pending requests that have had no reply at all.
	awaitingReplyCount int
	// queue has the requests that wait for the writer, and queuedBytes the sum of their payloads.
	queue       []*pendingRequest
	queuedBytes int
	hasWriter   bool
}

type pendingRequest struct {
	Request
	id         uint32
	replies    chan<- Reply
	sentAt     int64
	isAccepted bool
}

// NewLink returns a link that connects once Run is called.
func NewLink(dialer *Dialer, address string) *Link {
	return &Link{
		dialer:    dialer,
		address:   address,
		dialNow:   make(chan struct{}, 1),
		createdAt: time.Now(),
		pending:   map[uint32]*pendingRequest{},
	}
}

// Send queues request, and reports whether it could. If so, replies gets exactly one value and must have capacity for
// it; it may be nil. Before the first connection, requests wait for it. Send never blocks.
func (l *Link) Send(request Request, replies chan<- Reply) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil {
		l.Redial()
	}
	isFull := len(l.pending) >= maxPendingCount || l.queuedBytes+len(request.Payload) > maxBufferedBytes
	// Without a ping, a peer that stops after it has accepted maxPendingCount requests would never become unresponsive.
	isOnlyPing := request.Kind == KindPing && l.awaitingReplyCount == 0
	if (isFull && !isOnlyPing) || l.GetState() == StateFailed {
		return false
	}
	l.lastID++
	pending := &pendingRequest{Request: request, id: l.lastID, replies: replies, sentAt: l.getTime()}
	l.pending[pending.id] = pending
	l.awaitingReplyCount++
	if l.unresponsiveSince.Load() == 0 {
		l.setUnresponsiveSince(pending.sentAt)
	}
	l.queue = append(l.queue, pending)
	l.queuedBytes += len(request.Payload)
	l.startWriter()
	return true
}

// startWriter needs the mutex.
func (l *Link) startWriter() {
	if l.connection != nil && len(l.queue) > 0 && !l.hasWriter {
		l.hasWriter = true
		l.writers.Go(l.writeQueue)
	}
}

func (l *Link) writeQueue() {
	for {
		c, headers, payload := l.takeRequests()
		if c == nil {
			return
		}
		c.send(headers, payload)
	}
}

// takeRequests dequeues requests up to the first that has a payload. If there are none, it ends the writer.
func (l *Link) takeRequests() (c *connection, headers, payload []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil || len(l.queue) == 0 {
		l.hasWriter = false
		return nil, nil, nil
	}
	for len(l.queue) > 0 && len(payload) == 0 {
		request := l.queue[0]
		l.queue[0] = nil
		l.queue = l.queue[1:]
		payload = request.Payload
		headers = appendRequestHeader(headers, requestHeader{
			kind: request.Kind, id: request.id, extent: request.Extent, payloadLength: uint32(len(payload)),
		})
	}
	l.queuedBytes -= len(payload)
	return l.connection, headers, payload
}

// GetState returns what the link knows of its peer.
func (l *Link) GetState() State { return State(l.state.Load()) }

// Redial makes a link without a connection dial at once, or as soon after its last dial as minRedialDelay allows.
func (l *Link) Redial() {
	select {
	case l.dialNow <- struct{}{}:
	default:
	}
}

// GetUnresponsiveTime returns how long the peer has sent nothing while it owes a first reply,
// or the first dial's outcome.
// A peer that waits for the store has accepted its requests, and so is not unresponsive. A paused peer stays
// unresponsive until it resumes, without any probe.
func (l *Link) GetUnresponsiveTime() time.Duration {
	since := l.unresponsiveSince.Load()
	if since == 0 {
		return 0
	}
	return time.Duration(l.getTime() - since)
}

// GetStalledTime returns for how long the peer's replies have said that it is stalled. It is zero unless the last reply
// said so, and is at most maxAge old.
func (l *Link) GetStalledTime(maxAge time.Duration) time.Duration {
	since := l.stalledSince.Load()
	if since == 0 || time.Duration(l.getTime()-l.lastContactAt.Load()) > maxAge {
		return 0
	}
	return time.Duration(l.getTime()-since) + 1
}

// GetPeakLatency returns the longest time that a recent request without a payload has taken until the end of its first
// reply. Each such time counts for half as much after every 2 s.
func (l *Link) GetPeakLatency() time.Duration { return l.peakLatency.get(l.getTime()) }

// PingIfIdle sends a ping if the peer has sent nothing for idleTime. A caller that waits for a request calls it
// periodically, so that a peer that stops after accepting the request becomes unresponsive too.
func (l *Link) PingIfIdle(idleTime time.Duration) {
	if l.unresponsiveSince.Load() == 0 && time.Duration(l.getTime()-l.lastContactAt.Load()) >= idleTime {
		l.Send(Request{Kind: KindPing}, nil)
	}
}

// getTime returns positive nanoseconds on the monotonic clock.
func (l *Link) getTime() int64 { return int64(time.Since(l.createdAt)) + 1 }

// setUnresponsiveSince also moves the deadline at which the connection is closed. The caller holds the mutex.
func (l *Link) setUnresponsiveSince(since int64) {
	l.unresponsiveSince.Store(since)
	if l.connection != nil {
		var deadline time.Time
		if since != 0 {
			deadline = l.createdAt.Add(time.Duration(since) + stallTimeout)
		}
		_ = l.connection.SetReadDeadline(deadline) // Fails only on a closed connection, which the reader reports.
	}
}
