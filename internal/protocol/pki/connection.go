package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

// NewClientConnection is tls.Client for a connection that closes once the server's certificate is no longer accepted.
// The caller must close the result or its NetConn, which ends the checks.
func NewClientConnection(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Client(watchSocket(socket, config))
}

// NewServerConnection is NewClientConnection for the listening side.
func NewServerConnection(socket net.Conn, config *tls.Config) *tls.Conn {
	return tls.Server(watchSocket(socket, config))
}

// watchedSocket repeats the handshake's VerifyConnection after each reloadInterval, and closes when that fails, as it
// does after the peer's certificate has expired or its CA has left the bundle.
type watchedSocket struct {
	net.Conn
	isClosed atomic.Bool
}

func watchSocket(socket net.Conn, config *tls.Config) (net.Conn, *tls.Config) {
	verify := config.VerifyConnection
	if verify == nil {
		return socket, config
	}
	watched := &watchedSocket{Conn: socket}
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		watched.scheduleCheck(func() error { return verify(state) })
		return verify(state)
	}
	return watched, config
}

func (s *watchedSocket) scheduleCheck(check func() error) {
	time.AfterFunc(tick.GetDelay(reloadInterval), func() {
		switch {
		case s.isClosed.Load():
		case check() != nil:
			_ = s.Close() // The next handshake reports the reason.
		default:
			s.scheduleCheck(check)
		}
	})
}

func (s *watchedSocket) Close() error {
	s.isClosed.Store(true)
	return s.Conn.Close()
}

// NewListener is tls.NewListener with NewServerConnection.
func NewListener(inner net.Listener, config *tls.Config) net.Listener {
	return &listener{Listener: inner, config: config}
}

type listener struct {
	net.Listener
	config *tls.Config
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewServerConnection(socket, l.config), nil
}

// DialFunc opens a connection, as in http.Transport.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// NewHTTP2Dialer returns an http.Transport.DialTLSContext that uses NewClientConnection on the sockets of dial.
func NewHTTP2Dialer(dial DialFunc, config *tls.Config, handshakeTimeout time.Duration) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := config.Clone()
		config.NextProtos = []string{"h2"}
		host, _, _ := net.SplitHostPort(address) // The dialer has accepted the address.
		config.ServerName = cmp.Or(config.ServerName, host)
		connection := NewClientConnection(socket, config)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := connection.HandshakeContext(ctx); err != nil {
			_ = connection.Close()
			// A timeout of the handshake must not pass for one of the request.
			return nil, errors.New("TLS handshake: " + err.Error())
		}
		return connection, nil
	}
}
