package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	maxServerConnections = 4096
	acceptRetryDelay     = 100 * time.Millisecond
)

// Handler answers request with exactly one final reply, after at most one StatusAccepted.
// It runs in its own goroutine, and ctx ends with the connection. reply does not keep payload.
type Handler func(ctx context.Context, request Request, reply func(status Status, payload []byte))

// ServerConfig configures Serve.
type ServerConfig struct {
	// TLS must require and verify client certificates.
	TLS *tls.Config
	// Authorize may be nil. It runs for every request, so a refusal also ends established connections.
	Authorize Authorizer
	Handle    Handler
	Logger    *slog.Logger
}

// Serve answers the connections of listener. When ctx ends it closes the listener, and returns after every handler.
func Serve(ctx context.Context, listener net.Listener, config ServerConfig) {
	config.TLS = prepareTLSConfig(config.TLS)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	defer listener.Close()
	var connections sync.WaitGroup
	defer connections.Wait()
	slots := make(chan struct{}, maxServerConnections)
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			config.Logger.Warn("cannot accept a peer's connection", "error", err)
			waitFor(ctx, acceptRetryDelay, nil)
			continue
		}
		select {
		case slots <- struct{}{}:
			connections.Go(func() {
				defer func() { <-slots }()
				err := serveConnection(ctx, socket, config)
				config.Logger.Debug("peer connection ended", "address", socket.RemoteAddr(), "error", err)
			})
		default:
			_ = socket.Close()
		}
	}
}

func serveConnection(ctx context.Context, socket net.Conn, config ServerConfig) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c, err := establishConnection(ctx, socket, tls.Server, config.TLS, config.Authorize)
	if err != nil {
		return err
	}
	slots := make(chan struct{}, maxPendingCount)
	for encoded := new([requestSize]byte); ; {
		if _, err := io.ReadFull(c, encoded[:]); err != nil {
			return err
		}
		id, request, err := decodeRequest(encoded)
		if err = errors.Join(err, config.Authorize.check(&c.state)); err != nil {
			return err
		}
		slots <- struct{}{}
		handlers.Go(func() {
			defer func() { <-slots }()
			config.Handle(ctx, request, func(status Status, payload []byte) {
				c.send(appendReplyHeader(make([]byte, 0, replyHeaderSize), replyHeader{status: status, id: id, length: uint32(len(payload))}), payload)
			})
		})
	}
}

// waitFor returns after delay, when ctx ends, or on a value from wake.
func waitFor(ctx context.Context, delay time.Duration, wake <-chan struct{}) {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	case <-wake:
	}
}
