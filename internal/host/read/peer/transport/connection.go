package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// handshakeTimeout applies to a dial and to a handshake. In a large fleet a first packet can take seconds.
	handshakeTimeout = 10 * time.Second
	// stallTimeout closes a connection whose other end accepts no bytes, or owes a reply and sends none.
	stallTimeout = 10 * time.Second
)

// Authorizer returns an error for a peer that must be rejected although its certificate is valid. It must be fast.
type Authorizer func(*tls.ConnectionState) error

// Diverter reports whether it has taken ownership of a connection, whose handshake is complete.
type Diverter func(context.Context, *tls.Conn) bool

var errDiverted = errors.New("another server has taken the connection")

// sendBuffers are shared, so that an idle connection holds none.
var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection is an established TLS connection. One goroutine reads from it, and any may send.
type connection struct {
	*tls.Conn
	socket    *batchingSocket
	state     tls.ConnectionState
	sendMutex sync.Mutex
}

// batchingSocket joins the TLS records of a frame into one system call. crypto/tls makes one for each 16 KiB.
type batchingSocket struct {
	net.Conn
	// mutex is needed because crypto/tls also writes from Read, for alerts and key updates.
	mutex sync.Mutex
	batch *[]byte
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	*s.batch = append(*s.batch, data...)
	return len(data), nil
}

func (s *batchingSocket) startBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = sendBuffers.Get().(*[]byte)
}

func (s *batchingSocket) flushBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.SetWriteDeadline(time.Now().Add(stallTimeout))
	if err == nil {
		_, err = s.Conn.Write(*s.batch)
	}
	*s.batch = (*s.batch)[:0]
	sendBuffers.Put(s.batch)
	s.batch = nil
	return err
}

func prepareTLSConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = append([]string{protocolName}, config.NextProtos...)
	config.DynamicRecordSizingDisabled = true // A frame is useful only when it is complete.
	return config
}

// establishConnection runs the handshake of newTLS, which is a client's or a server's.
// It returns errDiverted if divert, which may be nil, has taken the connection.
func establishConnection(
	ctx context.Context,
	socket net.Conn,
	newTLS func(net.Conn, *tls.Config) *tls.Conn,
	config *tls.Config,
	authorize Authorizer,
	divert Diverter,
) (_ *connection, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c := &connection{socket: &batchingSocket{Conn: socket}}
	c.Conn = newTLS(c.socket, config)
	defer func() {
		if err != nil && !errors.Is(err, errDiverted) {
			c.closeSocket()
		}
	}()
	if err := c.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if divert != nil && divert(ctx, c.Conn) {
		return nil, errDiverted
	}
	c.state = c.ConnectionState()
	if c.state.NegotiatedProtocol != protocolName || len(c.state.PeerCertificates) == 0 {
		return nil, fmt.Errorf("the peer needs a certificate and the protocol %s", protocolName)
	}
	return c, authorize.check(&c.state)
}

// closeSocket also ends the checks of the peer's certificate. Unlike Close it writes nothing, and so never blocks.
func (c *connection) closeSocket() { _ = c.NetConn().Close() }

func (authorize Authorizer) check(state *tls.ConnectionState) error {
	if authorize == nil {
		return nil
	}
	return authorize(state)
}

// send writes one frame. On an error it closes the connection, which the reading goroutine then reports.
func (c *connection) send(header, payload []byte) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.socket.startBatch()
	_, err := c.Write(header)
	if err == nil && len(payload) > 0 {
		_, err = c.Write(payload)
	}
	if flushErr := c.socket.flushBatch(); err != nil || flushErr != nil {
		_ = c.socket.Close()
	}
}
