package requestlog

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// key identifies a request id. It is a cryptographic hash, because jobs choose their ids.
type key [16]byte

func hashID(id string) key {
	digest := sha256.Sum256([]byte(id))
	return key(digest[:len(key{})])
}

// state is how far a request has come. The values are stored.
type state byte

const (
	// stateForgotten hides the earlier entries of a request that certainly had no effect. If it has a target, that
	// and its result still apply to a repetition of the same call.
	stateForgotten state = iota
	// statePending precedes the first step that cannot be undone. The result is that of RecordResolution, if any.
	statePending
	// stateRemoving precedes the removal of the target. The result is valid once the target is gone.
	stateRemoving
	// stateDone has the response.
	stateDone
	// stateNote belongs to no request; see PutNote.
	stateNote
)

// Target is the mount on which a request acts.
type Target struct{ MountID, Workspace, Path string }

// entry is one record of the log. The latest entry of a key is the valid one.
type entry struct {
	key   key
	state state
	// time is on the log's own clock.
	time    time.Duration
	binding Binding
	target  Target
	result  []byte
	// isCancellation lets the entry use the reserve, as the removal that it cancels did. It is not stored.
	isCancellation bool
}

const (
	// A record is a length, a CRC-32C and an entry, padded to recordAlignment.
	recordHeaderBytes = 8
	recordAlignment   = 8
	fixedEntryBytes   = len(key{}) + 1 + 8 + 8 + 4 + 4
	maxRecordBytes    = 128 << 10
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

func getPaddedLength(length int) int { return (length + recordAlignment - 1) &^ (recordAlignment - 1) }

func (e *entry) encode() []byte {
	data := make([]byte, recordHeaderBytes, 256+len(e.result))
	data = append(data, e.key[:]...)
	data = append(data, byte(e.state))
	data = binary.BigEndian.AppendUint64(data, uint64(e.time))
	data = binary.BigEndian.AppendUint64(data, e.binding.Fingerprint)
	data = binary.BigEndian.AppendUint32(data, e.binding.UID)
	data = binary.BigEndian.AppendUint32(data, e.binding.MessageHash)
	for _, field := range []string{e.binding.Selector, e.target.MountID, e.target.Workspace, e.target.Path} {
		data = protowire.AppendString(data, field)
	}
	data = append(data, e.result...)
	binary.BigEndian.PutUint32(data, uint32(len(data)-recordHeaderBytes))
	binary.BigEndian.PutUint32(data[4:], crc32.Checksum(data[recordHeaderBytes:], crcTable))
	return append(data, make([]byte, getPaddedLength(len(data))-len(data))...)
}

// decodeEntry returns the record at the start of data and its padded length, or a length of 0 if there is none.
func decodeEntry(data []byte) (e entry, length int) {
	if len(data) < recordHeaderBytes {
		return entry{}, 0
	}
	bodyLength := int(binary.BigEndian.Uint32(data))
	length = getPaddedLength(recordHeaderBytes + bodyLength)
	if bodyLength < fixedEntryBytes || length > min(len(data), maxRecordBytes) {
		return entry{}, 0
	}
	body := data[recordHeaderBytes:][:bodyLength]
	if crc32.Checksum(body, crcTable) != binary.BigEndian.Uint32(data[4:]) {
		return entry{}, 0
	}
	body = body[copy(e.key[:], body):]
	e.state = state(body[0])
	e.time = time.Duration(binary.BigEndian.Uint64(body[1:]))
	e.binding.Fingerprint = binary.BigEndian.Uint64(body[9:])
	e.binding.UID = binary.BigEndian.Uint32(body[17:])
	e.binding.MessageHash = binary.BigEndian.Uint32(body[21:])
	body = body[25:]
	for _, field := range []*string{&e.binding.Selector, &e.target.MountID, &e.target.Workspace, &e.target.Path} {
		value, fieldLength := protowire.ConsumeString(body)
		if fieldLength < 0 {
			return entry{}, 0
		}
		*field = value
		body = body[fieldLength:]
	}
	e.result = body
	return e, length
}
