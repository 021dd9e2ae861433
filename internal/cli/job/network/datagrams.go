package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

const (
	// maxDatagramFlowCount bounds the sockets of one job. The flow that has not sent for longest gives way.
	maxDatagramFlowCount = 1024
	// datagramIdleTimeout is above the minimum of RFC 4787. Each DNS query has a port of its own, and expires sooner.
	datagramIdleTimeout = 3 * time.Minute
	dnsIdleTimeout      = 15 * time.Second
)

// datagramSender reaches the job's socket.
type datagramSender struct {
	reply  func(payload []byte)
	reject func(cause error)
}

// datagramFlows has a connected UDP socket for each pair of addresses that the job uses.
type datagramFlows struct {
	mutex   sync.Mutex
	sockets *simplelru.LRU[flowKey, *net.UDPConn]
}

func (d *datagramFlows) initialize(lifetime context.Context) {
	closeSocket := func(_ flowKey, socket *net.UDPConn) { _ = socket.Close() } // It has no buffer.
	d.sockets, _ = simplelru.NewLRU(maxDatagramFlowCount, closeSocket)         // It fails only for a size below 1.
	context.AfterFunc(lifetime, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.sockets.Purge()
	})
}

func (d *datagramFlows) send(key flowKey, payload []byte, sender datagramSender) {
	socket, err := d.getSocket(key, sender)
	if err == nil {
		extendDeadline(socket, key)
		_, err = socket.Write(payload)
	}
	if err != nil {
		sender.reject(err)
	}
}

func (d *datagramFlows) getSocket(key flowKey, sender datagramSender) (*net.UDPConn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if socket, isFound := d.sockets.Get(key); isFound {
		return socket, nil
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(key.destination))
	if err != nil {
		return nil, err
	}
	d.sockets.Add(key, socket)
	go d.receiveReplies(key, socket, sender)
	return socket, nil
}

func extendDeadline(socket *net.UDPConn, key flowKey) {
	timeout := datagramIdleTimeout
	if key.destination.Port() == dnsPort {
		timeout = dnsIdleTimeout
	}
	_ = socket.SetReadDeadline(time.Now().Add(timeout)) // It fails only if socket is closed.
}

func (d *datagramFlows) receiveReplies(key flowKey, socket *net.UDPConn, sender datagramSender) {
	buffer := make([]byte, maxPacketLength)
	for {
		switch length, err := socket.Read(buffer); {
		case err == nil:
			extendDeadline(socket, key)
			sender.reply(buffer[:length])
		case errors.Is(err, net.ErrClosed):
			return
		case errors.Is(err, os.ErrDeadlineExceeded):
			d.removeSocket(key, socket)
			return
		default:
			sender.reject(err)
		}
	}
}

func (d *datagramFlows) removeSocket(key flowKey, socket *net.UDPConn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if current, _ := d.sockets.Peek(key); current == socket {
		d.sockets.Remove(key)
	}
}

// forwardDatagrams sends what arrives on socket, which the job reaches at address, to address in this namespace.
func (r *Relay) forwardDatagrams(socket int, address netip.AddrPort) {
	file := r.open(socket)
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	buffer := make([]byte, maxPacketLength)
	r.serve(file, func(descriptor int) error {
		length, source, err := unix.Recvfrom(descriptor, buffer, 0)
		if err != nil {
			return err
		}
		r.datagrams.send(flowKey{convertSocketAddress(source), address}, buffer[:length], datagramSender{
			reply: func(payload []byte) { // A datagram may be lost.
				_ = raw.Control(func(descriptor uintptr) { _ = unix.Sendto(int(descriptor), payload, 0, source) })
			},
			reject: func(error) {}, // A socket cannot send ICMP errors.
		})
		return nil
	})
}
