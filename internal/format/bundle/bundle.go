// Package bundle defines the store objects that hold many small packs: an index, and then the unchanged packs.
//
//	object = "TINEBDL" 0x01  count  entry*  CRC-32C of all earlier bytes  pack*
//	entry  = workspace epoch attempt nonce  offset length  CRC-32C of the pack
//
// The four fields of an ID have 64 bits and the other numbers 32, all big-endian. Entries ascend by ID, and the packs
// follow in that order with no gap.
package bundle

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// Header starts every object. Its last byte is the format version.
	Header = "TINEBDL\x01"
	// MaxPackCount bounds the packs of one object.
	MaxPackCount = 1024
	// MaxSize bounds one object.
	MaxSize = 16 << 20
	// MaxIndexBytes is the length of a prefix that holds the index of any object.
	MaxIndexBytes = fixedBytes + MaxPackCount*entryBytes
	// MaxContentBytes is the total size of packs that always fits in an object.
	MaxContentBytes = MaxSize - MaxIndexBytes

	numberBytes = 4
	entryBytes  = 4*8 + 3*numberBytes
	fixedBytes  = len(Header) + 2*numberBytes
)

// Pack is a member of an object.
type Pack struct {
	ID   pack.ID
	Data []byte
}

// Entry says where an object has a pack.
type Entry struct {
	ID             pack.ID
	Offset, Length uint32
	// Checksum is the pack's pack.ComputeChecksum.
	Checksum uint32
}

// Index has the entries of an object, in ascending order of ID.
type Index []Entry

// Find returns the entry of the pack id.
func (i Index) Find(id pack.ID) (entry Entry, isFound bool) {
	position, isFound := slices.BinarySearchFunc(i, id, func(e Entry, id pack.ID) int { return e.ID.Compare(id) })
	if !isFound {
		return Entry{}, false
	}
	return i[position], true
}

// GetSize returns the size of the whole object.
func (i Index) GetSize() int {
	if len(i) == 0 {
		return fixedBytes
	}
	last := i[len(i)-1]
	return int(last.Offset) + int(last.Length)
}

// Encode returns the object that holds packs, and its index. It rejects a repeated ID, and packs over the limits.
func Encode(packs []Pack) ([]byte, Index, error) {
	packs = slices.SortedFunc(slices.Values(packs), func(a, b Pack) int { return a.ID.Compare(b.ID) })
	size := fixedBytes + len(packs)*entryBytes
	index := make(Index, len(packs))
	for position, member := range packs {
		if position > 0 && packs[position-1].ID == member.ID {
			return nil, nil, errcode.InvalidArgument.Errorf("pack %s is listed twice for one bundle", member.ID)
		}
		index[position] = Entry{
			ID: member.ID, Offset: uint32(size), Length: uint32(len(member.Data)),
			Checksum: pack.ComputeChecksum(member.Data),
		}
		size += len(member.Data)
	}
	if len(packs) > MaxPackCount || size > MaxSize {
		return nil, nil, errcode.LimitExceeded.Errorf("a bundle of %d packs and %d bytes exceeds the limits, %d and %d",
			len(packs), size, MaxPackCount, MaxSize)
	}
	data := appendIndex(make([]byte, 0, size), index)
	for _, member := range packs {
		data = append(data, member.Data...)
	}
	return data, index, nil
}

func appendIndex(data []byte, index Index) []byte {
	data = binary.BigEndian.AppendUint32(append(data, Header...), uint32(len(index)))
	for _, entry := range index {
		for _, field := range [...]uint64{entry.ID.Workspace, entry.ID.Epoch, entry.ID.Attempt, entry.ID.Nonce} {
			data = binary.BigEndian.AppendUint64(data, field)
		}
		for _, field := range [...]uint32{entry.Offset, entry.Length, entry.Checksum} {
			data = binary.BigEndian.AppendUint32(data, field)
		}
	}
	return binary.BigEndian.AppendUint32(data, pack.ComputeChecksum(data))
}

// DecodeIndex returns the index of the object that starts with prefix, which is all of it or MaxIndexBytes or more.
// Its error is errcode.Corrupt, or errcode.Unsupported for an intact index of a later format version.
func DecodeIndex(prefix []byte) (Index, error) {
	versionOffset := len(Header) - 1
	if len(prefix) < fixedBytes || !bytes.HasPrefix(prefix, []byte(Header[:versionOffset])) {
		return nil, errcode.Corrupt.Errorf("the object does not start with the header of a bundle")
	}
	count := int(binary.BigEndian.Uint32(prefix[len(Header):]))
	end := fixedBytes + count*entryBytes
	if count > MaxPackCount || end > len(prefix) {
		return nil, errcode.Corrupt.Errorf("the bundle's index of %d packs exceeds %d bytes", count, len(prefix))
	}
	covered := prefix[:end-numberBytes]
	if pack.ComputeChecksum(covered) != binary.BigEndian.Uint32(prefix[len(covered):]) {
		return nil, errcode.Corrupt.Errorf("the bundle's index does not match its checksum")
	}
	if version := prefix[versionOffset]; version != Header[versionOffset] {
		return nil, errcode.Unsupported.Errorf("the bundle has format version %d; upgrade this node", version)
	}
	return decodeEntries(covered[len(Header)+numberBytes:], end)
}

// decodeEntries decodes the entries of an object whose first pack is at nextOffset.
func decodeEntries(encoded []byte, nextOffset int) (Index, error) {
	index := make(Index, 0, len(encoded)/entryBytes)
	for fields := range slices.Chunk(encoded, entryBytes) {
		order := binary.BigEndian
		entry := Entry{
			ID: pack.ID{
				Workspace: order.Uint64(fields), Epoch: order.Uint64(fields[8:]), Attempt: order.Uint64(fields[16:]),
				Nonce: order.Uint64(fields[24:]),
			},
			Offset: order.Uint32(fields[32:]), Length: order.Uint32(fields[36:]), Checksum: order.Uint32(fields[40:]),
		}
		isAscending := len(index) == 0 || index[len(index)-1].ID.Compare(entry.ID) < 0
		isAdjacent := int(entry.Offset) == nextOffset
		nextOffset += int(entry.Length)
		if !isAscending || !isAdjacent || nextOffset > MaxSize {
			return nil, errcode.Corrupt.Errorf("the bundle's entry %d, of pack %s, is out of order or out of range",
				len(index), entry.ID)
		}
		index = append(index, entry)
	}
	return index, nil
}
