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
	// ObserveLatency gets the time from each request to the first byte of its first reply.
	ObserveLatency func(time.Duration)
	// ObserveBytes gets the size of each payload, also of replies that nobody awaits any more.
	ObserveBytes func(int)
	Logger       *slog.Logger
}

// Reply is the final answer to a request.
type Reply struct {
	From   *Link
	Status Status
	Data   []byte
}

// Link is the client's side of the connection to one peer. It is safe for concurrent use.
type Link struct {
	dialer  *Dialer
	address string
	// dialNow cuts the delay before the first dial short.
	dialNow chan struct{}

	// isFailed is set from the failure of a connection or a dial until the next connection.
	isFailed atomic.Bool
	// silentSince and heardAt are times from getTime. silentSince is zero unless the peer owes a first reply.
	silentSince, heardAt atomic.Int64
	createdAt            time.Time

	mutex      sync.Mutex
	connection *connection
	pending    map[uint32]*pendingRequest
	lastID     uint32
	// unansweredCount counts the pending requests that have had no reply at all.
	unansweredCount int
}

type pendingRequest struct {
	Request
	replies    chan<- Reply
	sentAt     int64
	isAccepted bool
}

// NewLink returns a link that connects once Run is called.
func NewLink(dialer *Dialer, address string) *Link {
	return &Link{dialer: dialer, address: address, dialNow: make(chan struct{}, 1), createdAt: time.Now(), pending: map[uint32]*pendingRequest{}}
}

// Send sends request, and reports whether it could. If so, replies gets exactly one value and must have room for it;
// it may be nil. Before the first connection, requests wait for it. Send does not wait for the peer:
// maxPendingCount requests fit in the socket buffers.
func (l *Link) Send(request Request, replies chan<- Reply) bool {
	l.mutex.Lock()
	if l.isFailed.Load() || len(l.pending) >= maxPendingCount {
		l.mutex.Unlock()
		return false
	}
	l.lastID++
	id, c, now := l.lastID, l.connection, l.getTime()
	l.pending[id] = &pendingRequest{Request: request, replies: replies, sentAt: now}
	if l.unansweredCount++; l.unansweredCount == 1 {
		l.setSilentSince(now)
	}
	l.mutex.Unlock()

	if c != nil {
		c.send(appendRequest(make([]byte, 0, requestSize), id, request), nil)
		return true
	}
	select {
	case l.dialNow <- struct{}{}:
	default:
	}
	return true
}

// IsFailed reports whether the link has lost its connection, or could not get one. Send then returns false.
func (l *Link) IsFailed() bool { return l.isFailed.Load() }

// GetSilence returns how long the peer has sent nothing while it owes a first reply. A peer that waits for the store
// has accepted its requests, and so is not silent. A paused peer stays silent until it resumes, without any probe.
func (l *Link) GetSilence() time.Duration {
	since := l.silentSince.Load()
	if since == 0 {
		return 0
	}
	return time.Duration(l.getTime() - since)
}

// PingIfIdle sends a ping if the peer has sent nothing for idleTime. A caller that waits for a request calls it
// periodically, so that a peer that stops after accepting the request becomes silent too.
func (l *Link) PingIfIdle(idleTime time.Duration) {
	if l.silentSince.Load() == 0 && time.Duration(l.getTime()-l.heardAt.Load()) >= idleTime {
		l.Send(Request{Kind: KindPing}, nil)
	}
}

// getTime returns positive nanoseconds on the monotonic clock.
func (l *Link) getTime() int64 { return int64(time.Since(l.createdAt)) + 1 }

// setSilentSince also moves the deadline at which the connection is given up. The caller holds the mutex.
func (l *Link) setSilentSince(since int64) {
	l.silentSince.Store(since)
	if l.connection != nil {
		var deadline time.Time
		if since != 0 {
			deadline = l.createdAt.Add(time.Duration(since) + stallTimeout)
		}
		_ = l.connection.SetReadDeadline(deadline) // Fails only on a closed connection, which the reader reports.
	}
}
