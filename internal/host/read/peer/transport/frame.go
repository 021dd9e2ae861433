// Package transport is the protocol between peer hosts: requests and their replies, multiplexed over one mutual TLS
// connection. docs/design/caching.md has the layout of its frames.
package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// protocolName is negotiated by ALPN, and carries the version.
	protocolName = "tine-peer/3"
	// MaxPayloadSize bounds the extent of a request, and the payload of a request or a reply.
	MaxPayloadSize = 1 << 20
	// maxPendingCount bounds the pending requests on a connection. It exceeds the fetches that a host runs at once.
	maxPendingCount = 2048
	// maxBufferedBytes bounds the payloads of the requests that a connection has not yet sent, or not yet handled.
	maxBufferedBytes = 16 << 20

	packIDSize        = 32
	requestHeaderSize = 17 + packIDSize
	replyHeaderSize   = 9
	// stalledFlag is set in the status byte of each reply while ServerConfig.IsStalled reports true.
	stalledFlag = 0x80
)

// Kind says what a request asks for.
type Kind uint8

// The values are part of the protocol.
const (
	// KindPing asks only for a reply.
	KindPing Kind = iota
	// KindRead asks the extent's owner, which asks the pack's loader on a miss, and may reply with StatusHot.
	KindRead
	// KindReadForRelay is KindRead from a host that serves others in turn, and so never gets StatusHot.
	KindReadForRelay
	// KindRelay asks a secondary owner, which asks the owner on a miss.
	KindRelay
	// KindWarm asks the owner to load the extent soon, without sending it.
	KindWarm
	// KindInvalidate asks a host to drop its copy.
	KindInvalidate
	// KindReadCached asks for a host's own copy, and gets StatusMiss if the host has none.
	KindReadCached
	// KindLoad asks the pack's loader, which reads the store on a miss.
	KindLoad
	// KindLoadHedged is KindLoad while another host may still reply. Its reply is StatusMiss if the store is busy.
	KindLoadHedged
	// KindLoadResident is KindLoad of a resident stripe for which no reader waits.
	KindLoadResident
	// KindClaim says that the sender is about to read the whole pack from the store, and asks who has it already.
	KindClaim
	// KindCopy is KindReadCached that also waits for the receiver's load of the whole pack.
	KindCopy
	// KindWrite gives a stripe to its owner. The payload is short where the pack ends.
	KindWrite
	// KindAddResident adds the payload's entries to the receiver's list of resident packs.
	KindAddResident
	// KindListResident asks for the entries of the resident packs from the extent's on, up to the extent's length.
	KindListResident
	// KindFork tells a workspace's coordinator of a fork. The payload is the snapshot's root.
	KindFork
	// KindFill asks an owner to get a resident stripe from its loader, and to reply once it has it.
	KindFill
	// KindCall passes the payload to the receiver's handler of calls. The extent's length bounds the reply.
	KindCall
	// KindFollow is KindReadCached that a busy receiver declines with StatusHot.
	KindFollow
	// KindLoadBackup is KindLoadResident while the pack's first loader may still reply. Its reply is StatusMiss if that
	// host is fast enough.
	KindLoadBackup
	// KindLoadAwaited is KindLoadResident for a caller that waits, so the load needs no permit.
	KindLoadAwaited
	// KindAcquirePermit asks the fleet's gate for a permit to load a pack. The reply waits until it is granted.
	KindAcquirePermit
	// KindReleasePermit ends a permit, or the wait for it.
	KindReleasePermit
	// KindReportDemand tells the fleet's gate that a job waits for the store.
	KindReportDemand
	// KindReadFromCell asks the stripe's holder in the sender's cell, which asks the owner on a miss.
	KindReadFromCell
	// KindReadForCell is KindRead from such a holder, which gets StatusHot only if the owner needs its relays.
	KindReadForCell
	// KindFollowFromCell is KindFollow to such a holder, which asks the owners for their copy on a miss.
	KindFollowFromCell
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
	// StatusHot says that many hosts are reading the extent, and this one should ask its cell or a relay.
	StatusHot
	// StatusNotFound says that the store has no such pack.
	StatusNotFound
	// StatusFailed says that the peer could not handle the request, or that the connection was lost.
	StatusFailed
	// StatusMiss says that the peer has no copy, and has not asked anyone for one.
	StatusMiss
	// StatusStoreFailed says that the store failed the request that the peer waited for.
	StatusStoreFailed
	// statusJoining and statusJoined reply to no request. The server sends its State first, and again when it changes.
	statusJoining
	statusJoined
	statusCount
)

// Request is one question to a peer.
type Request struct {
	Kind   Kind
	Extent pack.Extent
	// Payload must not be modified after Link.Send.
	Payload []byte
}

type requestHeader struct {
	kind              Kind
	id, payloadLength uint32
	extent            pack.Extent
}

type replyHeader struct {
	status     Status
	id, length uint32
	isStalled  bool
}

var order = binary.LittleEndian

// AppendPackID appends the 32 bytes that encode id.
func AppendPackID(encoded []byte, id pack.ID) []byte {
	for _, field := range [...]uint64{id.Workspace, id.Epoch, id.Attempt, id.Nonce} {
		encoded = order.AppendUint64(encoded, field)
	}
	return encoded
}

// DecodePackID is the inverse of AppendPackID. encoded has at least 32 bytes.
func DecodePackID(encoded []byte) pack.ID {
	return pack.ID{
		Workspace: order.Uint64(encoded), Epoch: order.Uint64(encoded[8:]),
		Attempt: order.Uint64(encoded[16:]), Nonce: order.Uint64(encoded[24:]),
	}
}

func appendRequestHeader(encoded []byte, header requestHeader) []byte {
	encoded = order.AppendUint32(append(encoded, byte(header.kind)), header.id)
	encoded = AppendPackID(encoded, header.extent.Pack)
	for _, field := range [...]uint32{header.extent.Offset, header.extent.Length, header.payloadLength} {
		encoded = order.AppendUint32(encoded, field)
	}
	return encoded
}

func decodeRequestHeader(encoded *[requestHeaderSize]byte) (requestHeader, error) {
	extent := pack.Extent{
		Pack: DecodePackID(encoded[5:]), Offset: order.Uint32(encoded[37:]), Length: order.Uint32(encoded[41:]),
	}
	header := requestHeader{kind: Kind(encoded[0]), id: order.Uint32(encoded[1:]), extent: extent}
	header.payloadLength = order.Uint32(encoded[45:])
	if header.kind >= kindCount || max(extent.Length, header.payloadLength) > MaxPayloadSize ||
		extent.Offset > pack.MaxSize {
		return requestHeader{}, fmt.Errorf("invalid request: kind %d, offset %d, length %d, payload length %d",
			header.kind, extent.Offset, extent.Length, header.payloadLength)
	}
	return header, nil
}

func appendReplyHeader(encoded []byte, header replyHeader) []byte {
	status := byte(header.status)
	if header.isStalled {
		status |= stalledFlag
	}
	return order.AppendUint32(order.AppendUint32(append(encoded, status), header.id), header.length)
}

func decodeReplyHeader(encoded *[replyHeaderSize]byte) (replyHeader, error) {
	header := replyHeader{
		status: Status(encoded[0] &^ stalledFlag), isStalled: encoded[0]&stalledFlag != 0,
		id: order.Uint32(encoded[1:]), length: order.Uint32(encoded[5:]),
	}
	if header.status >= statusCount || header.length > MaxPayloadSize ||
		(header.status != StatusOK && header.length > 0) {
		return replyHeader{}, fmt.Errorf("invalid reply: status %d, length %d", header.status, header.length)
	}
	return header, nil
}
