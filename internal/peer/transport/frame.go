// Package transport is the protocol between peer hosts: fixed-size requests and their replies, multiplexed over one
// mutual TLS connection. docs/caching.md specifies it, and journal/peer-transport.md compares it with HTTP/2.
package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/nuvola-labs/tine/internal/pack"
)

const (
	// protocolName is negotiated by ALPN, and carries the version.
	protocolName = "tine-peer/1"
	// MaxPayloadSize bounds the extent of a request.
	MaxPayloadSize = 1 << 20
	// maxPendingCount bounds the unanswered requests on a connection.
	maxPendingCount = 512

	requestSize     = 45
	replyHeaderSize = 9
)

// Kind says what a request asks for.
type Kind uint8

// The values are part of the protocol.
const (
	// KindPing asks only for a reply.
	KindPing Kind = iota
	// KindRead asks the extent's owner, which reads the store on a miss, and may answer StatusHot.
	KindRead
	// KindReadForRelay is KindRead from a host that serves others in turn, and so is never answered StatusHot.
	KindReadForRelay
	// KindRelay asks a secondary owner, which asks the owner on a miss.
	KindRelay
	// KindWarm asks the owner to load the extent soon, without sending it.
	KindWarm
	// KindInvalidate asks a host to drop its copy.
	KindInvalidate
	kindCount
)

// Status says what a reply holds.
type Status uint8

// The values are part of the protocol.
const (
	// StatusOK has the bytes of a read, which are short where the pack ends.
	StatusOK Status = iota
	// StatusAccepted says that the final reply waits for a fetch. It tells a slow store from a slow peer.
	StatusAccepted
	// StatusHot says that many hosts are reading the extent, and this one should ask a secondary owner.
	StatusHot
	// StatusNotFound says that the store has no such pack.
	StatusNotFound
	// StatusFailed says that the peer could not get the bytes, or that the connection was lost.
	StatusFailed
	statusCount
)

// Request is one question to a peer.
type Request struct {
	Kind   Kind
	Extent pack.Extent
}

type replyHeader struct {
	status     Status
	id, length uint32
}

var order = binary.LittleEndian

func appendRequest(encoded []byte, id uint32, r Request) []byte {
	encoded = order.AppendUint32(append(encoded, byte(r.Kind)), id)
	for _, field := range [...]uint64{r.Extent.Pack.Workspace, r.Extent.Pack.Epoch, r.Extent.Pack.Attempt, r.Extent.Pack.Nonce} {
		encoded = order.AppendUint64(encoded, field)
	}
	return order.AppendUint32(order.AppendUint32(encoded, r.Extent.Offset), r.Extent.Length)
}

func decodeRequest(encoded *[requestSize]byte) (id uint32, r Request, err error) {
	r = Request{Kind: Kind(encoded[0]), Extent: pack.Extent{
		Pack: pack.ID{
			Workspace: order.Uint64(encoded[5:]), Epoch: order.Uint64(encoded[13:]),
			Attempt: order.Uint64(encoded[21:]), Nonce: order.Uint64(encoded[29:]),
		},
		Offset: order.Uint32(encoded[37:]), Length: order.Uint32(encoded[41:]),
	}}
	if r.Kind >= kindCount || r.Extent.Length > MaxPayloadSize || r.Extent.Offset > pack.MaxSize {
		return 0, Request{}, fmt.Errorf("invalid request: kind %d, offset %d, length %d", r.Kind, r.Extent.Offset, r.Extent.Length)
	}
	return order.Uint32(encoded[1:]), r, nil
}

func appendReplyHeader(encoded []byte, header replyHeader) []byte {
	return order.AppendUint32(order.AppendUint32(append(encoded, byte(header.status)), header.id), header.length)
}

func decodeReplyHeader(encoded *[replyHeaderSize]byte) (replyHeader, error) {
	header := replyHeader{status: Status(encoded[0]), id: order.Uint32(encoded[1:]), length: order.Uint32(encoded[5:])}
	if header.status >= statusCount || header.length > MaxPayloadSize || (header.status != StatusOK && header.length > 0) {
		return replyHeader{}, fmt.Errorf("invalid reply: status %d, length %d", header.status, header.length)
	}
	return header, nil
}
