//go:build !race

package staging

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// The simulated hardware. It runs in the virtual time of synctest, so no result depends on the machine's load.
const (
	linkBytesPerSecond = 90e6
	oneWayDelay        = time.Millisecond
	diskBytesPerSecond = 200e6
	syncDuration       = 1100 * time.Microsecond
	// maxQueuedChunkCount is the socket buffer of one direction of a connection, in writes.
	maxQueuedChunkCount = 128
)

// link is one direction of a machine's network interface, with a single FIFO queue.
type link struct {
	mutex     sync.Mutex
	idleAt    time.Time
	byteCount int
	// bytesPerSecond defaults to linkBytesPerSecond.
	bytesPerSecond float64
}

// enqueue returns the time at which size bytes have passed the link.
func (l *link) enqueue(size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	duration := getTransferDuration(size, cmp.Or(l.bytesPerSecond, linkBytesPerSecond))
	l.idleAt = time.Now().Add(max(time.Until(l.idleAt), 0) + duration)
	l.byteCount += size
	return l.idleAt
}

// getQueueDelay returns how long a heartbeat that arrived now would wait.
func (l *link) getQueueDelay() time.Duration { return time.Until(l.enqueue(0)) }

func (l *link) getByteCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byteCount
}

func getTransferDuration(size int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

type machine struct{ ingress, egress link }

type chunk struct {
	data    []byte
	readyAt time.Time
}

// linkConnection reads from a pipe, and sends its writes through the links of two machines.
type linkConnection struct {
	net.Conn
	ctx    context.Context
	egress *link
	sent   chan chunk
}

func (c *linkConnection) Write(data []byte) (int, error) {
	select {
	case c.sent <- chunk{data: append([]byte(nil), data...), readyAt: c.egress.enqueue(len(data)).Add(oneWayDelay)}:
		return len(data), nil
	case <-c.ctx.Done():
		return 0, net.ErrClosed
	}
}

// connectMachines returns both ends of a connection that lasts until ctx ends.
func connectMachines(ctx context.Context, client, server *machine) (clientEnd, serverEnd net.Conn) {
	wrapPipe := func(pipe net.Conn, sender, receiver *machine) net.Conn {
		c := &linkConnection{Conn: pipe, ctx: ctx, egress: &sender.egress, sent: make(chan chunk, maxQueuedChunkCount)}
		arrived := make(chan chunk, maxQueuedChunkCount)
		go forwardChunks(ctx, c.sent, func(data []byte) {
			select {
			case arrived <- chunk{data: data, readyAt: receiver.ingress.enqueue(len(data))}:
			case <-ctx.Done():
			}
		})
		go forwardChunks(ctx, arrived, func(data []byte) { _, _ = pipe.Write(data) }) // The reader sees any error.
		context.AfterFunc(ctx, func() { _ = pipe.Close() })
		return c
	}
	clientPipe, serverPipe := net.Pipe()
	return wrapPipe(clientPipe, client, server), wrapPipe(serverPipe, server, client)
}

func forwardChunks(ctx context.Context, chunks <-chan chunk, forward func(data []byte)) {
	for {
		select {
		case next := <-chunks:
			time.Sleep(time.Until(next.readyAt))
			forward(next.data)
		case <-ctx.Done():
			return
		}
	}
}

// pipeListener accepts the connections that are sent to it, until ctx ends.
type pipeListener struct {
	ctx         context.Context
	connections chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// simulatedLog keeps nothing, and takes as long as a log whose batch is what arrived during the previous sync.
type simulatedLog struct {
	Log
	bytesPerSecond float64
	// syncDuration defaults to the constant of that name.
	syncDuration time.Duration
	mutex        sync.Mutex
	// The last batch is written from startAt until *endAt.
	startAt time.Time
	endAt   *time.Time
}

func (*simulatedLog) Has(pack.ID) bool { return true }

func (l *simulatedLog) AppendPart(_ context.Context, _ pack.ID, _, _ int, data []byte) error {
	l.mutex.Lock()
	if !time.Now().Before(l.startAt) {
		l.startAt = time.Now()
		if l.endAt != nil && l.endAt.After(l.startAt) {
			l.startAt = *l.endAt
		}
		l.endAt = new(l.startAt.Add(cmp.Or(l.syncDuration, syncDuration)))
	}
	endAt := l.endAt
	*endAt = endAt.Add(getTransferDuration(len(data), l.bytesPerSecond))
	for time.Now().Before(*endAt) {
		remaining := time.Until(*endAt)
		l.mutex.Unlock()
		time.Sleep(remaining)
		l.mutex.Lock()
	}
	l.mutex.Unlock()
	return nil
}
