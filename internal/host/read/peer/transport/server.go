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

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const (
	maxServerConnections = 4096
	acceptRetryDelay     = 100 * time.Millisecond
)

// Handler responds to request with exactly one final reply, after at most one StatusAccepted.
// It runs in its own goroutine, and ctx ends with the connection. reply does not keep payload.
type Handler func(ctx context.Context, request Request, reply func(status Status, payload []byte))

// ServerConfig configures Serve.
type ServerConfig struct {
	// TLS must require and verify client certificates.
	TLS *tls.Config
	// Authorize may be nil. It runs for every request, so a rejection also ends established connections.
	Authorize Authorizer
	// Divert lets another server share the port, with one of TLS.NextProtos. It may be nil.
	Divert Diverter
	Handle Handler
	// Joined is closed once this host has its share of the resident packs. Clients see it as their link's State.
	Joined <-chan struct{}
	// IsStalled runs for each reply, which carries its result to Link.GetStalledTime. It may be nil.
	IsStalled func() bool
	Logger    *slog.Logger
}

// Serve handles the connections of listener. When ctx ends it closes the listener, and returns after every handler.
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
	c, err := establishConnection(ctx, socket, pki.NewServerConnection, config.TLS, config.Authorize, config.Divert)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	defer c.closeSocket()
	sendReply := func(status Status, id uint32, payload []byte) {
		header := replyHeader{status: status, id: id, length: uint32(len(payload))}
		header.isStalled = config.IsStalled != nil && config.IsStalled()
		c.send(appendReplyHeader(make([]byte, 0, replyHeaderSize), header), payload)
	}
	handlers.Go(func() { sendState(ctx, config.Joined, func(status Status) { sendReply(status, 0, nil) }) })
	// A request weighs at least minWeight, which bounds the number of requests as well as their payloads.
	const minWeight = maxBufferedBytes / maxPendingCount
	buffered := semaphore.NewWeighted(2 * maxBufferedBytes)
	for encoded := new([requestHeaderSize]byte); ; {
		if _, err := io.ReadFull(c, encoded[:]); err != nil {
			return err
		}
		header, err := decodeRequestHeader(encoded)
		err = errors.Join(err, config.Authorize.check(&c.state))
		if err != nil {
			return err
		}
		weight := max(int64(header.payloadLength), minWeight)
		if err := buffered.Acquire(ctx, weight); err != nil {
			return err
		}
		request := Request{Kind: header.kind, Extent: header.extent, Payload: make([]byte, header.payloadLength)}
		if _, err := io.ReadFull(c, request.Payload); err != nil {
			return err
		}
		handlers.Go(func() {
			defer buffered.Release(weight)
			config.Handle(ctx, request, func(status Status, payload []byte) { sendReply(status, header.id, payload) })
		})
	}
}

// sendState returns once it has sent statusJoined, or when ctx ends.
func sendState(ctx context.Context, joined <-chan struct{}, send func(Status)) {
	select {
	case <-joined:
	default:
		send(statusJoining)
	}
	select {
	case <-joined:
		send(statusJoined)
	case <-ctx.Done():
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
