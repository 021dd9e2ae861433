package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

const (
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 4 * time.Second
)

// Run keeps the link connected until ctx ends. The first dial waits for initialDelay or the first request.
func (l *Link) Run(ctx context.Context, initialDelay time.Duration) {
	defer l.failRequests()
	waitFor(ctx, initialDelay, l.dialNow)
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		start := time.Now()
		err := l.runConnection(ctx)
		if !l.isFailed.Load() && ctx.Err() == nil {
			l.dialer.Logger.Debug("peer is unreachable", "address", l.address, "error", err)
		}
		l.failRequests()
		if time.Since(start) > 2*stallTimeout {
			delay = minRedialDelay
		}
		waitFor(ctx, delay/2+rand.N(delay/2), nil)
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
	c, err := establishConnection(ctx, socket, tls.Client, prepareTLSConfig(l.dialer.TLS), l.dialer.Authorize)
	if err != nil {
		return err
	}
	if waiting := l.adoptConnection(c); len(waiting) > 0 {
		c.send(waiting, nil)
	}
	for encoded := new([replyHeaderSize]byte); ; {
		if _, err := io.ReadFull(c, encoded[:]); err != nil {
			return err
		}
		header, err := decodeReplyHeader(encoded)
		if err == nil {
			err = l.receiveReply(c, header)
		}
		if err != nil {
			return err
		}
	}
}

// adoptConnection returns the encoding of the requests that waited for c.
func (l *Link) adoptConnection(c *connection) (waiting []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connection = c
	l.isFailed.Store(false)
	l.recordActivity()
	for id, request := range l.pending {
		request.sentAt = l.getTime()
		waiting = appendRequest(waiting, id, request.Request)
	}
	return waiting
}

func (l *Link) receiveReply(c *connection, header replyHeader) error {
	l.mutex.Lock()
	request := l.pending[header.id]
	l.recordActivity()
	l.mutex.Unlock()
	if request == nil || header.length > request.Extent.Length {
		return fmt.Errorf("reply %d of %d bytes matches no request", header.id, header.length)
	}
	if !request.isAccepted {
		l.dialer.ObserveLatency(time.Duration(l.getTime() - request.sentAt))
	}
	data := make([]byte, header.length)
	for remaining := data; len(remaining) > 0; {
		count, err := c.Read(remaining)
		if remaining = remaining[count:]; err != nil && len(remaining) > 0 {
			return err
		}
		// A peer whose payload trickles in is not silent.
		if since := l.silentSince.Load(); since != 0 {
			l.silentSince.CompareAndSwap(since, l.getTime())
		}
	}

	l.mutex.Lock()
	if !request.isAccepted {
		request.isAccepted = true
		l.unansweredCount--
	}
	if header.status != StatusAccepted {
		delete(l.pending, header.id)
	}
	l.recordActivity()
	l.mutex.Unlock()
	if header.status != StatusAccepted {
		l.dialer.ObserveBytes(len(data))
		request.deliver(Reply{From: l, Status: header.status, Data: data})
	}
	return nil
}

// recordActivity notes that the peer has sent something. The caller holds the mutex.
func (l *Link) recordActivity() {
	now := l.getTime()
	l.heardAt.Store(now)
	if l.unansweredCount == 0 {
		now = 0
	}
	l.setSilentSince(now)
}

func (l *Link) failRequests() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFailed.Store(true)
	l.connection, l.unansweredCount = nil, 0
	l.setSilentSince(0)
	for _, request := range l.pending {
		request.deliver(Reply{From: l, Status: StatusFailed})
	}
	clear(l.pending)
}

func (r *pendingRequest) deliver(reply Reply) {
	if r.replies != nil {
		r.replies <- reply
	}
}
