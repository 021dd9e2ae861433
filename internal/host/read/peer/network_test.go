package peer

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The simulated network runs on the virtual clock of testing/synctest. It models delay and each host's bandwidth in
// both directions, but not CPU time, packet loss or TCP's congestion window.
const (
	oneWayDelay        = time.Millisecond
	linkBytesPerSecond = 90e6
)

// networkInterface is one host's attachment to the network. It is also the host's listener.
type networkInterface struct {
	accepted  chan net.Conn
	closed    chan struct{}
	close     func()
	sentBytes atomic.Int64
	// slowdown is nil unless the host is slower than the others.
	slowdown atomic.Pointer[slowdown]

	mutex                       sync.Mutex
	egressFreeAt, ingressFreeAt time.Time
	// resumed is open while the host is paused, and nil otherwise.
	resumed chan struct{}
}

// slowdown describes a host whose link or processor is slow.
type slowdown struct {
	bytesPerSecond float64
	// delay is added to all that the host sends.
	delay time.Duration
}

func (n *networkInterface) getSlowdown() slowdown {
	return *cmp.Or(n.slowdown.Load(), &slowdown{bytesPerSecond: linkBytesPerSecond})
}

func newNetworkInterface() *networkInterface {
	n := &networkInterface{accepted: make(chan net.Conn, 1024), closed: make(chan struct{})}
	n.close = sync.OnceFunc(func() { close(n.closed) })
	return n
}

func (n *networkInterface) Accept() (net.Conn, error) {
	select {
	case connection := <-n.accepted:
		return connection, nil
	case <-n.closed:
		return nil, net.ErrClosed
	}
}

func (n *networkInterface) Close() error   { n.close(); return nil }
func (n *networkInterface) Addr() net.Addr { return &net.TCPAddr{} }

// pause stops all traffic from and to the host until the result is called.
func (n *networkInterface) pause() (resume func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	resumed := make(chan struct{})
	n.resumed = resumed
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.resumed = nil
		close(resumed)
	}
}

func (n *networkInterface) getResumed() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.resumed
}

func (n *networkInterface) dial(ctx context.Context, target *networkInterface) (net.Conn, error) {
	select {
	case <-time.After(2 * oneWayDelay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-target.closed:
		return nil, syscall.ECONNREFUSED
	default:
	}
	client := &simulatedConnection{local: n, changed: make(chan struct{}, 1)}
	server := &simulatedConnection{local: target, changed: make(chan struct{}, 1), remote: client}
	client.remote = server
	target.accepted <- server
	return client, nil
}

func (n *networkInterface) getTransferTime(size int) time.Duration {
	return time.Duration(float64(size) / n.getSlowdown().bytesPerSecond * float64(time.Second))
}

// reserveEgress returns when the last of size bytes has left the host.
func (n *networkInterface) reserveEgress(size int) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sentBytes.Add(int64(size))
	n.egressFreeAt = getLater(n.egressFreeAt, time.Now()).Add(n.getTransferTime(size))
	return n.egressFreeAt
}

// reserveIngress returns when the last of size bytes, which would be here now on an idle link, has arrived.
func (n *networkInterface) reserveIngress(size int) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ingressFreeAt = getLater(n.ingressFreeAt.Add(n.getTransferTime(size)), time.Now())
	return n.ingressFreeAt
}

// reserveSegmentIngress returns when size bytes, which start to arrive once the link is free, have arrived.
func (n *networkInterface) reserveSegmentIngress(size int) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ingressFreeAt = getLater(n.ingressFreeAt, time.Now()).Add(n.getTransferTime(size))
	return n.ingressFreeAt
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

type packet struct {
	data       []byte // Nil ends the stream.
	hasArrived bool
}

type simulatedConnection struct {
	net.Conn // Nil: supplies the methods that nothing calls.
	local    *networkInterface
	remote   *simulatedConnection
	changed  chan struct{}

	mutex    sync.Mutex
	incoming []*packet
	deadline time.Time
	isClosed bool
}

func (c *simulatedConnection) update(change func()) {
	c.mutex.Lock()
	change()
	c.mutex.Unlock()
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *simulatedConnection) transmit(data []byte) {
	sent := &packet{data: data}
	c.remote.update(func() { c.remote.incoming = append(c.remote.incoming, sent) })
	// The slower of the two links determines the transfer time.
	excessTime := max(c.remote.local.getTransferTime(len(data))-c.local.getTransferTime(len(data)), 0)
	delay := oneWayDelay + excessTime + c.local.getSlowdown().delay
	time.AfterFunc(time.Until(c.local.reserveEgress(len(data)))+delay, func() {
		// Timers that are due at once crash the race detector of Go 1.26 when several start together in a bubble.
		time.AfterFunc(time.Until(c.remote.local.reserveIngress(len(data)))+time.Nanosecond, func() {
			c.remote.update(func() { sent.hasArrived = true })
		})
	})
}

func (c *simulatedConnection) Write(data []byte) (int, error) {
	if len(data) > 0 {
		c.transmit(bytes.Clone(data))
	}
	return len(data), nil
}

func (c *simulatedConnection) Read(buffer []byte) (int, error) {
	for {
		resumed := c.local.getResumed()
		if resumed == nil {
			resumed = c.remote.local.getResumed()
		}
		count, deadline, err := c.tryRead(buffer, resumed != nil)
		if count > 0 || err != nil {
			return count, err
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(max(time.Until(deadline), time.Nanosecond))
		}
		select {
		case <-c.changed:
		case <-resumed:
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
}

func (c *simulatedConnection) tryRead(buffer []byte, isPaused bool) (count int, deadline time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isClosed:
		return 0, c.deadline, net.ErrClosed
	case isPaused || len(c.incoming) == 0 || !c.incoming[0].hasArrived:
		return 0, c.deadline, nil
	case c.incoming[0].data == nil:
		return 0, c.deadline, io.EOF
	}
	first := c.incoming[0]
	count = copy(buffer, first.data)
	first.data = first.data[count:]
	if len(first.data) == 0 {
		c.incoming[0] = nil
		c.incoming = c.incoming[1:]
	}
	return count, c.deadline, nil
}

func (c *simulatedConnection) Close() error {
	c.update(func() { c.isClosed = true })
	c.transmit(nil)
	return nil
}

func (c *simulatedConnection) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.deadline = deadline })
	return nil
}

func (c *simulatedConnection) SetWriteDeadline(time.Time) error { return nil }
func (c *simulatedConnection) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
