package transport

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	minRedialDelay = 200 * time.Millisecond
	maxRedialDelay = 4 * time.Second
)

// Run keeps the link connected until ctx ends. The first dial waits for initialDelay or the first request.
func (l *Link) Run(ctx context.Context, initialDelay time.Duration) {
	defer l.writers.Wait()
	defer l.failRequests()
	waitFor(ctx, initialDelay, l.dialNow)
	l.unresponsiveSince.CompareAndSwap(0, l.getTime())
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		start := time.Now()
		err := l.runConnection(ctx)
		if l.GetState() != StateFailed && ctx.Err() == nil {
			l.dialer.Logger.Debug("peer is unreachable", "address", l.address, "error", err)
		}
		l.failRequests()
		if time.Since(start) > 2*stallTimeout {
			delay = minRedialDelay
		}
		waitFor(ctx, minRedialDelay/2+rand.N(minRedialDelay/2), nil)
		waitFor(ctx, (delay-minRedialDelay)/2+rand.N(delay/2), l.dialNow)
	}
}

func (l *Link) runConnection(ctx context.Context) error {
	dialContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	socket, err := l.dialer.Dial(dialContext, l.address)
	cancel()
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	tlsConfig := prepareTLSConfig(l.dialer.TLS)
	c, err := establishConnection(ctx, socket, pki.NewClientConnection, tlsConfig, l.dialer.Authorize, nil)
	if err != nil {
		return err
	}
	defer c.closeSocket()
	// The server owes its state.
	if err := c.SetReadDeadline(time.Now().Add(stallTimeout)); err != nil {
		return err
	}
	for encoded := new([replyHeaderSize]byte); ; {
		if _, err := io.ReadFull(c, encoded[:]); err != nil {
			return err
		}
		header, err := decodeReplyHeader(encoded)
		if header.isStalled {
			l.stalledSince.CompareAndSwap(0, l.getTime())
		} else {
			l.stalledSince.Store(0)
		}
		switch {
		case err != nil:
		case header.status == statusJoining:
			l.adoptConnection(c, StateJoining)
		case header.status == statusJoined:
			l.adoptConnection(c, StateJoined)
		default:
			err = l.receiveReply(c, header)
		}
		if err != nil {
			return err
		}
	}
}

// adoptConnection records the state that the peer has sent on c, and sends the requests that waited for c.
func (l *Link) adoptConnection(c *connection, state State) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection = c
	l.state.Store(int32(state))
	l.recordActivity()
	for _, request := range l.queue {
		request.sentAt = l.getTime()
	}
	l.startWriter()
}

func (l *Link) receiveReply(c *connection, header replyHeader) error {
	l.mutex.Lock()
	request := l.pending[header.id]
	l.recordActivity()
	l.mutex.Unlock()
	if request == nil || header.length > request.Extent.Length {
		return fmt.Errorf("reply %d of %d bytes matches no request", header.id, header.length)
	}
	isSample := !request.isAccepted && len(request.Payload) == 0
	if isSample {
		l.dialer.ObserveLatency(time.Duration(l.getTime() - request.sentAt))
	}
	data := make([]byte, header.length)
	for remaining := data; len(remaining) > 0; {
		count, err := c.Read(remaining)
		remaining = remaining[count:]
		if err != nil && len(remaining) > 0 {
			return err
		}
		// A peer whose payload trickles in is not unresponsive.
		if since := l.unresponsiveSince.Load(); since != 0 {
			l.unresponsiveSince.CompareAndSwap(since, l.getTime())
		}
	}
	if now := l.getTime(); isSample {
		l.peakLatency.record(now, time.Duration(now-request.sentAt))
	}

	l.mutex.Lock()
	if !request.isAccepted {
		request.isAccepted = true
		l.awaitingReplyCount--
	}
	if header.status != StatusAccepted {
		delete(l.pending, header.id)
	}
	l.recordActivity()
	l.mutex.Unlock()
	if header.status != StatusAccepted {
		if request.Kind != KindCall {
			l.dialer.ObserveBytes(len(data))
		}
		request.deliver(Reply{From: l, Kind: request.Kind, Status: header.status, Data: data})
	}
	return nil
}

// recordActivity notes that the peer has sent something. The caller holds the mutex.
func (l *Link) recordActivity() {
	now := l.getTime()
	l.lastContactAt.Store(now)
	if l.awaitingReplyCount == 0 {
		now = 0
	}
	l.setUnresponsiveSince(now)
}

func (l *Link) failRequests() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.Store(int32(StateFailed))
	l.connection = nil
	l.awaitingReplyCount = 0
	l.queue = nil
	l.queuedBytes = 0
	l.setUnresponsiveSince(0)
	for _, request := range l.pending {
		request.deliver(Reply{From: l, Kind: request.Kind, Status: StatusFailed})
	}
	clear(l.pending)
}

func (r *pendingRequest) deliver(reply Reply) {
	if r.replies != nil {
		r.replies <- reply
	}
}
