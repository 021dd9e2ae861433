package network

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// drainTimeout bounds the time for which Close sends what an ended job has left in its sockets.
	drainTimeout  = 30 * time.Second
	drainInterval = time.Millisecond
	// retryDelay follows a failed read or accept, as during a shortage of descriptors.
	retryDelay = 50 * time.Millisecond
)

// Relay repeats the traffic of sockets from another network namespace in that of this process.
type Relay struct {
	// lifetime ends every connection and goroutine.
	lifetime context.Context
	stop     context.CancelFunc
	// inputs are the descriptors that serve reads.
	inputs []unix.PollFd
	// pendingCount is not 0 while data from the job has left an input, and is not yet sent on.
	pendingCount atomic.Int64
	datagrams    datagramFlows
}

func newRelay() *Relay {
	r := &Relay{}
	r.lifetime, r.stop = context.WithCancel(context.Background())
	r.datagrams.initialize(r.lifetime)
	return r
}

// StartRelay serves the job whose namespace Configure has set up, and takes ownership of device and sockets.
func (p Plan) StartRelay(device int, sockets []int) *Relay {
	r := newRelay()
	for index, forward := range p.HostPorts {
		if forward.IsUDP {
			r.forwardDatagrams(sockets[index], forward.Address)
		} else {
			r.serveListener(sockets[index], func(job *net.TCPConn) {
				if host := r.dialLocal(job); host != nil {
					r.copyStreams(job, host)
				}
			})
		}
	}
	if p.NeedsDevice() {
		r.startRouter(device, sockets[len(p.HostPorts)])
	}
	return r
}

// StartPublisher runs in the job's namespace, and takes ownership of listeners of the caller's.
func StartPublisher(listeners []int) *Relay {
	r := newRelay()
	for _, listener := range listeners {
		r.serveListener(listener, func(client *net.TCPConn) {
			if job := r.dialLocal(client); job != nil {
				r.copyStreams(job, client)
			}
		})
	}
	return r
}

// Close follows the end of the job's processes. It first sends on what they have written, as the kernel would.
func (r *Relay) Close() error {
	defer r.stop()
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); time.Sleep(drainInterval) {
		// In this order, data that moves from an input to a goroutine is seen in one of them.
		if readableCount, _ := unix.Poll(r.inputs, 0); readableCount == 0 && r.pendingCount.Load() == 0 {
			return nil
		}
	}
	return errors.New("a peer has not received all that the command sent within " + drainTimeout.String())
}

// open returns descriptor as a file that Close closes.
func (r *Relay) open(descriptor int) *os.File {
	_ = unix.SetNonblock(descriptor, true) // It fails only for an invalid descriptor.
	file := os.NewFile(uintptr(descriptor), "job network")
	context.AfterFunc(r.lifetime, func() { _ = file.Close() }) // It has no buffer.
	r.inputs = append(r.inputs, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return file
}

// serve calls handleNext, which must not block, whenever file is readable.
func (r *Relay) serve(file *os.File, handleNext func(descriptor int) error) {
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	var handleErr error
	try := func(descriptor uintptr) (isDone bool) {
		r.pendingCount.Add(1)
		defer r.pendingCount.Add(-1)
		handleErr = handleNext(int(descriptor))
		return !errors.Is(handleErr, unix.EAGAIN)
	}
	go func() {
		for raw.Read(try) == nil {
			if handleErr != nil {
				time.Sleep(retryDelay)
			}
		}
	}()
}

// serveListener calls handle for each connection, which counts in pendingCount until handle returns.
func (r *Relay) serveListener(listener int, handle func(*net.TCPConn)) {
	r.serve(r.open(listener), func(descriptor int) error {
		socket, _, err := unix.Accept4(descriptor, unix.SOCK_CLOEXEC)
		if err != nil {
			return err
		}
		file := os.NewFile(uintptr(socket), "connection")
		defer file.Close() //nolint:errcheck // FileConn has a duplicate.
		connection, err := net.FileConn(file)
		if err != nil {
			return err
		}
		r.pendingCount.Add(1)
		go func() {
			defer r.pendingCount.Add(-1)
			handle(connection.(*net.TCPConn))
		}()
		return nil
	})
}

// dialLocal connects to the address that accepted was made to, or else to its port on a loopback address, since its
// client can no longer try the other family. It resets accepted and returns nil if nothing listens.
func (r *Relay) dialLocal(accepted *net.TCPConn) *net.TCPConn {
	local := accepted.LocalAddr().(*net.TCPAddr).AddrPort()
	for _, address := range []netip.Addr{local.Addr().Unmap(), loopbackIPv4, netip.IPv6Loopback()} {
		if connection, err := r.dial(netip.AddrPortFrom(address, local.Port())); err == nil {
			return connection
		}
	}
	resetConnection(accepted)
	return nil
}

func (r *Relay) dial(address netip.AddrPort) (*net.TCPConn, error) {
	return new(net.Dialer).DialTCP(r.lifetime, "tcp", netip.AddrPort{}, address)
}

// copyStreams returns once the job has nothing more to send. It closes both connections when both directions have
// ended. A failure of one connection resets the other, so that no truncated stream looks complete.
func (r *Relay) copyStreams(job, peer *net.TCPConn) {
	var directions sync.WaitGroup
	directions.Add(1)
	directions.Go(func() { copyStream(job, peer) })
	closeBoth := func() {
		_ = job.Close() // The kernel sends the rest.
		_ = peer.Close()
	}
	cancelClose := context.AfterFunc(r.lifetime, closeBoth)
	go func() {
		directions.Wait()
		cancelClose()
		closeBoth()
	}()
	copyStream(peer, job)
	directions.Done()
}

// copyStream leaves target open if only a write has failed, because the reply that target has sent before may still
// be on its way in the other direction. That direction then ends by itself, and closing source with unread data
// resets it.
func copyStream(target, source *net.TCPConn) {
	writer := &recordingWriter{connection: target}
	_, err := io.Copy(writer, struct{ io.Reader }{source})
	if err == nil {
		_ = target.CloseWrite() // If target has failed, the other direction notices.
	} else if !writer.hasFailed {
		abortConnection(target)
	}
}

// recordingWriter tells a failed write from a failed read, which io.Copy reports alike.
type recordingWriter struct {
	connection *net.TCPConn
	hasFailed  bool
}

func (w *recordingWriter) Write(data []byte) (int, error) {
	byteCount, err := w.connection.Write(data)
	w.hasFailed = err != nil
	return byteCount, err
}

// abortConnection resets connection once its peer has received what was written, or after drainTimeout.
func abortConnection(connection *net.TCPConn) {
	raw, _ := connection.SyscallConn() // It fails only for a nil connection.
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); time.Sleep(drainInterval) {
		var info *unix.TCPInfo
		_ = raw.Control(func(socket uintptr) { // info stays nil for a closed connection.
			info, _ = unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO)
		})
		if info == nil || info.State == unix.BPF_TCP_CLOSE || info.Notsent_bytes == 0 {
			break
		}
	}
	resetConnection(connection)
}

func resetConnection(connection *net.TCPConn) {
	_ = connection.SetLinger(0) // Both calls fail only if it is closed.
	_ = connection.Close()
}
