package network

import (
	"encoding/binary"
	"math"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// acceptTimeout bounds the time from a successful dial to the end of the job's handshake.
const acceptTimeout = 10 * time.Second

// streamState is how far a streamFlow has got. It only advances.
type streamState int

const (
	// dialing has no connection yet, so the job's packets are dropped.
	dialing streamState = iota
	// connected waits for the listener to accept the job's side.
	connected
	// relaying copies bytes, until the job has no more to send.
	relaying
	// ending still has its packets translated, but gives its port up if every other is taken.
	ending
)

// streamFlow is a TCP connection of the job.
type streamFlow struct {
	key flowKey
	// port identifies the flow as the source port of its packets to the listener.
	port            uint16
	initialSequence uint32
	state           streamState
	// peer is the Relay's own connection, in the state connected.
	peer *net.TCPConn
}

// router handles the packets of the TUN device.
type router struct {
	relay        *Relay
	device       *os.File
	listenerPort uint16

	mutex sync.Mutex
	// A flow stays in both maps until its port is reused, which bounds them.
	byKey    map[flowKey]*streamFlow
	byPort   map[uint16]*streamFlow
	lastPort uint16
}

func (r *Relay) startRouter(device, listener int) {
	address, _ := unix.Getsockname(listener) // It fails only for an invalid descriptor.
	t := &router{
		relay: r, device: r.open(device), listenerPort: convertSocketAddress(address).Port(),
		byKey: map[flowKey]*streamFlow{}, byPort: map[uint16]*streamFlow{},
	}
	buffer := make([]byte, maxPacketLength)
	r.serve(t.device, func(descriptor int) error {
		length, err := unix.Read(descriptor, buffer)
		if err == nil {
			t.routePacket(buffer[:length])
		}
		return err
	})
	r.serveListener(listener, t.acceptFlow)
}

func (t *router) routePacket(data []byte) {
	p, isSupported := parsePacket(data)
	if !isSupported {
		return
	}
	// A privileged job can send a packet for any address.
	if address := p.destination.Addr(); !address.IsGlobalUnicast() && !address.IsLinkLocalUnicast() {
		return
	}
	if p.protocol == unix.IPPROTO_UDP {
		key := p.flowKey
		quotation := p.getQuotation()
		t.relay.datagrams.send(key, p.segment[udpHeaderLength:], datagramSender{
			reply:  func(payload []byte) { t.writePacket(newDatagram(key, payload)) },
			reject: func(cause error) { t.writePacket(newRejection(key, quotation, cause)) },
		})
	} else if translated := t.translateSegment(p); translated != nil {
		t.writePacket(translated)
	}
}

// writePacket may lose the packet, as any network may.
func (t *router) writePacket(data []byte) { _, _ = t.device.Write(data) }

// translateSegment returns the packet to send back into the job's namespace, or nil.
func (t *router) translateSegment(p packet) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.source.Port() == t.listenerPort {
		if flow := t.byPort[p.destination.Port()]; flow != nil {
			return p.reflect(flow.key.destination.Port(), flow.key.source.Port())
		}
		return nil
	}
	flow := t.byKey[p.flowKey]
	flags := p.segment[tcpFlagsOffset]
	if flags&(synFlag|ackFlag) == synFlag {
		sequence := binary.BigEndian.Uint32(p.segment[tcpSequenceOffset:])
		if flow == nil || flow.initialSequence != sequence {
			t.startFlow(p.clone(), sequence)
			return nil
		}
	}
	if flow == nil || flow.state == dialing {
		return nil
	}
	if flags&rstFlag != 0 {
		t.abandonFlow(flow)
	}
	return p.reflect(flow.port, t.listenerPort)
}

// startFlow dials the destination of syn. If no port is free, the job's next SYN tries again. It needs the mutex.
func (t *router) startFlow(syn packet, sequence uint32) {
	for range math.MaxUint16 {
		t.lastPort = t.lastPort%math.MaxUint16 + 1
		if earlier := t.byPort[t.lastPort]; earlier != nil {
			if earlier.state != ending {
				continue
			}
			t.forgetKey(earlier)
		}
		flow := &streamFlow{key: syn.flowKey, port: t.lastPort, initialSequence: sequence}
		t.byKey[flow.key] = flow
		t.byPort[flow.port] = flow
		go t.dialFlow(flow, syn)
		return
	}
}

// forgetKey needs the mutex.
func (t *router) forgetKey(flow *streamFlow) {
	if t.byKey[flow.key] == flow {
		delete(t.byKey, flow.key)
	}
}

func (t *router) dialFlow(flow *streamFlow, syn packet) {
	peer, err := t.relay.dial(flow.key.destination)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		flow.state = ending
		t.forgetKey(flow)
		t.writePacket(newRejection(flow.key, syn.getQuotation(), err))
		return
	}
	flow.state = connected
	flow.peer = peer
	time.AfterFunc(acceptTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.abandonFlow(flow)
	})
	t.writePacket(syn.reflect(flow.port, t.listenerPort))
}

// abandonFlow ends a flow whose handshake the job has not finished. It needs the mutex.
func (t *router) abandonFlow(flow *streamFlow) {
	if flow.state == connected {
		resetConnection(flow.peer)
		flow.peer = nil
		flow.state = ending
	}
}

func (t *router) acceptFlow(job *net.TCPConn) {
	flow, peer := t.claimFlow(job)
	if flow == nil {
		resetConnection(job)
		return
	}
	t.relay.copyStreams(job, peer)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flow.state = ending
}

// claimFlow returns nil for a connection that the job has made to the listener itself, or has already reset.
func (t *router) claimFlow(job *net.TCPConn) (flow *streamFlow, peer *net.TCPConn) {
	address, isConnected := job.RemoteAddr().(*net.TCPAddr)
	if !isConnected {
		return nil, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	flow = t.byPort[address.AddrPort().Port()]
	if flow == nil || flow.state != connected || flow.key.destination.Addr() != address.AddrPort().Addr().Unmap() {
		return nil, nil
	}
	flow.state = relaying
	peer, flow.peer = flow.peer, nil
	return flow, peer
}
