package servertest

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// port keeps a server's address bound across restarts, so that no other process can take it, and pauses its traffic.
type port struct {
	listener net.Listener

	mutex sync.Mutex
	// session is the running server's listener, or nil.
	session *sessionListener
	// resumed is closed unless the port is paused.
	resumed chan struct{}
}

func openPort(t testing.TB) *port {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	p := &port{listener: listener, resumed: make(chan struct{})}
	close(p.resumed)
	var acceptor sync.WaitGroup
	acceptor.Go(p.acceptConnections)
	t.Cleanup(func() { listener.Close(); acceptor.Wait() })
	return p
}

func (p *port) acceptConnections() {
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			return
		}
		p.mutex.Lock()
		session := p.session
		p.mutex.Unlock()
		if session == nil {
			connection.Close()
			continue
		}
		select {
		case session.accepted <- p.wrapConnection(connection):
		case <-session.closed:
			connection.Close()
		}
	}
}

func (p *port) newListener() net.Listener {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session = &sessionListener{address: p.listener.Addr(), accepted: make(chan net.Conn), closed: make(chan struct{})}
	return p.session
}

func (p *port) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return p.wrapConnection(connection), nil
}

func (p *port) setPaused(isPaused bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-p.resumed:
		if isPaused {
			p.resumed = make(chan struct{})
		}
	default:
		if !isPaused {
			close(p.resumed)
		}
	}
}

type sessionListener struct {
	address   net.Addr
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *sessionListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *sessionListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *sessionListener) Addr() net.Addr { return l.address }

type pausableConnection struct {
	net.Conn
	port *port
}

func (p *port) wrapConnection(connection net.Conn) net.Conn {
	return &pausableConnection{Conn: connection, port: p}
}

func (c *pausableConnection) waitUntilResumed() {
	c.port.mutex.Lock()
	resumed := c.port.resumed
	c.port.mutex.Unlock()
	<-resumed
}

func (c *pausableConnection) Read(buffer []byte) (int, error) {
	defer c.waitUntilResumed()
	return c.Conn.Read(buffer)
}

func (c *pausableConnection) Write(data []byte) (int, error) {
	c.waitUntilResumed()
	return c.Conn.Write(data)
}

func (c *pausableConnection) Close() error {
	c.waitUntilResumed()
	return c.Conn.Close()
}
