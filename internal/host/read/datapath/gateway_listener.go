package datapath

import (
	"context"
	"crypto/tls"
	"net"
	"sync"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// GatewayListener yields the connections that gateways open to the peer port, after their handshakes.
type GatewayListener struct {
	// peers is nil in the worker that only serves a crashed one, which never uses this listener.
	peers       net.Listener
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newGatewayListener(peers net.Listener) *GatewayListener {
	return &GatewayListener{peers: peers, connections: make(chan net.Conn), closed: make(chan struct{})}
}

// takeConnection is a transport.ServerConfig.Divert. It waits while the worker does not serve the API yet.
func (l *GatewayListener) takeConnection(ctx context.Context, connection *tls.Conn) bool {
	identity, _ := pki.GetPeerIdentity(new(connection.ConnectionState())) // An error leaves no role.
	if identity.Role != pki.RoleGateway {
		return false
	}
	select {
	case l.connections <- connection:
		return true
	case <-l.closed:
	case <-ctx.Done():
	}
	return false
}

// Accept implements net.Listener.
func (l *GatewayListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. The peer port stays open.
func (l *GatewayListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *GatewayListener) Addr() net.Addr { return l.peers.Addr() }
