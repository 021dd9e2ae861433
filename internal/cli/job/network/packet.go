package network

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// The layouts are those of RFC 791 (IPv4), 8200 (IPv6), 9293 (TCP), 768 (UDP), 792 (ICMP) and 4443 (ICMPv6).
const (
	ipv4HeaderLength = 20
	ipv6HeaderLength = 40
	tcpHeaderLength  = 20
	udpHeaderLength  = 8
	icmpHeaderLength = 8
	maxPacketLength  = 1<<16 - 1
	hopLimit         = 64

	tcpSequenceOffset = 4
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16
	udpChecksumOffset = 6
	// icmpChecksumOffset is the same in both versions.
	icmpChecksumOffset = 2

	synFlag = 0x02
	rstFlag = 0x04
	ackFlag = 0x10
)

// flowKey has the two ends of a packet, or those of a flow as its first packet has them.
type flowKey struct {
	source, destination netip.AddrPort
}

// packet is an unfragmented TCP or UDP packet. Its slices are parts of data.
type packet struct {
	flowKey
	protocol uint8
	data     []byte
	// addresses has the source and then the destination. segment starts with the header of protocol.
	addresses, segment []byte
}

// parsePacket rejects every other kind of packet, and one that is shorter than its headers.
func parsePacket(data []byte) (p packet, isSupported bool) {
	if len(data) < ipv4HeaderLength+udpHeaderLength {
		return packet{}, false
	}
	headerLength := ipv6HeaderLength
	if data[0]>>4 == 4 {
		headerLength = int(data[0]&0xf) * 4
		const fragmentMask = 0x3fff
		if headerLength < ipv4HeaderLength || binary.BigEndian.Uint16(data[6:])&fragmentMask != 0 {
			return packet{}, false
		}
		p = packet{protocol: data[9], addresses: data[12:ipv4HeaderLength]}
	} else if len(data) >= ipv6HeaderLength {
		p = packet{protocol: data[6], addresses: data[8:ipv6HeaderLength]}
	}
	switch p.protocol {
	case unix.IPPROTO_TCP:
		isSupported = len(data) >= headerLength+tcpHeaderLength
	case unix.IPPROTO_UDP:
		isSupported = len(data) >= headerLength+udpHeaderLength
	}
	if !isSupported {
		return packet{}, false
	}
	p.data = data
	p.segment = data[headerLength:]
	source, _ := netip.AddrFromSlice(p.addresses[:len(p.addresses)/2])
	destination, _ := netip.AddrFromSlice(p.addresses[len(p.addresses)/2:])
	p.source = netip.AddrPortFrom(source, binary.BigEndian.Uint16(p.segment))
	p.destination = netip.AddrPortFrom(destination, binary.BigEndian.Uint16(p.segment[2:]))
	return p, true
}

// clone returns a packet that outlives the buffer of p.
func (p packet) clone() packet {
	cloned, _ := parsePacket(slices.Clone(p.data))
	return cloned
}

// reflect swaps the addresses of a TCP packet, which changes no checksum, and gives it new ports.
func (p packet) reflect(sourcePort, destinationPort uint16) []byte {
	half := len(p.addresses) / 2
	for index := range half {
		p.addresses[index], p.addresses[half+index] = p.addresses[half+index], p.addresses[index]
	}
	// This is equation 3 of RFC 1624.
	sum := uint32(^binary.BigEndian.Uint16(p.segment[tcpChecksumOffset:])) +
		uint32(^p.source.Port()) + uint32(^p.destination.Port()) + uint32(sourcePort) + uint32(destinationPort)
	binary.BigEndian.PutUint16(p.segment, sourcePort)
	binary.BigEndian.PutUint16(p.segment[2:], destinationPort)
	binary.BigEndian.PutUint16(p.segment[tcpChecksumOffset:], finishChecksum(sum))
	return p.data
}

// newDatagram returns the UDP packet that answers the flow key.
func newDatagram(key flowKey, payload []byte) []byte {
	segment := make([]byte, udpHeaderLength, udpHeaderLength+len(payload))
	binary.BigEndian.PutUint16(segment, key.destination.Port())
	binary.BigEndian.PutUint16(segment[2:], key.source.Port())
	binary.BigEndian.PutUint16(segment[4:], uint16(udpHeaderLength+len(payload)))
	return newReply(key, unix.IPPROTO_UDP, append(segment, payload...), udpChecksumOffset)
}

// getQuotation returns a copy of as much of p as an ICMP error has to contain.
func (p packet) getQuotation() []byte { return slices.Clone(p.data[:len(p.data)-len(p.segment)+8]) }

// newRejection returns the ICMP packet that makes the socket of the flow key fail as cause did.
func newRejection(key flowKey, quotation []byte, cause error) []byte {
	const unreachableIPv4, unreachableIPv6 = 3, 1
	var codeIPv4, codeIPv6 byte = 1, 3 // EHOSTUNREACH
	if errors.Is(cause, unix.ECONNREFUSED) {
		codeIPv4, codeIPv6 = 3, 4
	} else if errors.Is(cause, unix.ENETUNREACH) {
		codeIPv4, codeIPv6 = 0, 0
	}
	message := append(make([]byte, icmpHeaderLength), quotation...)
	if key.source.Addr().Is4() {
		copy(message, []byte{unreachableIPv4, codeIPv4})
		return newReply(key, unix.IPPROTO_ICMP, message, icmpChecksumOffset)
	}
	copy(message, []byte{unreachableIPv6, codeIPv6})
	return newReply(key, unix.IPPROTO_ICMPV6, message, icmpChecksumOffset)
}

// newReply sets the checksum of segment, and puts it in a packet from the destination of key to its source.
func newReply(key flowKey, protocol uint8, segment []byte, checksumOffset int) []byte {
	addresses := append(key.destination.Addr().AsSlice(), key.source.Addr().AsSlice()...)
	sum := addWords(segment)
	if protocol != unix.IPPROTO_ICMP { // The others include a pseudo-header.
		sum += addWords(addresses) + uint32(protocol) + uint32(len(segment))
	}
	checksum := finishChecksum(sum)
	if checksum == 0 { // To UDP, 0 means that there is none.
		checksum = 0xffff
	}
	binary.BigEndian.PutUint16(segment[checksumOffset:], checksum)
	if key.source.Addr().Is6() {
		header := []byte{6 << 4, 0, 0, 0, 0, 0, protocol, hopLimit}
		binary.BigEndian.PutUint16(header[4:], uint16(len(segment)))
		return slices.Concat(header, addresses, segment)
	}
	header := append([]byte{4<<4 | ipv4HeaderLength/4, 0, 0, 0, 0, 0, 0, 0, hopLimit, protocol, 0, 0}, addresses...)
	binary.BigEndian.PutUint16(header[2:], uint16(ipv4HeaderLength+len(segment)))
	binary.BigEndian.PutUint16(header[10:], finishChecksum(addWords(header)))
	return append(header, segment...)
}

// addWords returns the sum of the big-endian 16-bit words of data, which has at most maxPacketLength bytes.
func addWords(data []byte) (sum uint32) {
	for ; len(data) >= 2; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	if len(data) == 1 {
		sum += uint32(data[0]) << 8
	}
	return sum
}

func finishChecksum(sum uint32) uint16 {
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
