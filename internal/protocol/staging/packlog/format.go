package packlog

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// The file is a superblock of one page, and then segments of equal size. Integers are big-endian.
//
//	superblock  magic (7), version (1), segment size (4), salt (16), SHA-256 of the cluster id (32), CRC-32C (4)
//	record      pack id (32), part (1), length (3), CRC-32C of the data (4), tag (16), data, zeros up to a full page
//
// A pack has a record for each PartBytes. The byte part has the record's index in its upper half, and the index of the
// pack's last record in its lower half.
// The tag is the start of the SHA-256 of the salt and the fields before it, so no file content parses as a record.
const (
	magic         = "tinestg"
	formatVersion = 1
	pageBytes     = 4096
	saltBytes     = 16
	fieldBytes    = 40
	headerBytes   = fieldBytes + 16

	// PartBytes is the size of each part of a pack but the last.
	PartBytes    = 1 << 20
	maxPartCount = 16
	// MaxPackBytes is the size of the largest pack that can be staged.
	MaxPackBytes = maxPartCount * PartBytes
)

// CountParts returns the number of records of a pack of size.
func CountParts(size int) int { return (size + PartBytes - 1) / PartBytes }

// GetRecordBytes returns the space that a part of size takes in the file.
func GetRecordBytes(size int) int64 {
	return (int64(size) + headerBytes + pageBytes - 1) / pageBytes * pageBytes
}

type superblock struct {
	Magic         [len(magic)]byte
	Version       uint8
	SegmentBytes  uint32
	Salt          [saltBytes]byte
	ClusterDigest [sha256.Size]byte
}

func newSuperblock(clusterID string, segmentBytes int64) superblock {
	s := superblock{
		Magic: [len(magic)]byte([]byte(magic)), Version: formatVersion, SegmentBytes: uint32(segmentBytes),
		ClusterDigest: sha256.Sum256([]byte(clusterID)),
	}
	_, _ = rand.Read(s.Salt[:]) // crypto/rand.Read never returns an error.
	return s
}

func (s superblock) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, s) // Every field has a fixed size.
	return binary.BigEndian.AppendUint32(encoded, pack.ComputeChecksum(encoded))
}

// decodeSuperblock returns errcode.Corrupt for a page that encode did not write.
func decodeSuperblock(page []byte, clusterID string) (superblock, error) {
	var s superblock
	_, err := binary.Decode(page, binary.BigEndian, &s)
	switch {
	case err == nil && string(s.Magic[:]) == magic && s.Version > formatVersion:
		return s, errcode.Unsupported.Errorf("it has format version %d, expected %d", s.Version, formatVersion)
	case err != nil || !bytes.HasPrefix(page, s.encode()) || s.SegmentBytes < minSegmentBytes ||
		s.SegmentBytes > maxSegmentBytes || s.SegmentBytes%pageBytes != 0:
		return s, errcode.Corrupt.Errorf("its superblock is invalid")
	case s.ClusterDigest != sha256.Sum256([]byte(clusterID)):
		return s, errcode.FailedPrecondition.Errorf("it belongs to another cluster than %s", clusterID)
	}
	return s, nil
}

// header has the fields of a record.
type header struct {
	ID pack.ID
	// Shape has the fields part and length.
	Shape    uint32
	Checksum uint32
}

func newHeader(id pack.ID, partIndex, partCount int, data []byte) header {
	return header{
		ID: id, Shape: uint32(partIndex<<28 | (partCount-1)<<24 | len(data)), Checksum: pack.ComputeChecksum(data),
	}
}

func (h header) getPartIndex() int { return int(h.Shape >> 28) }
func (h header) getPartCount() int { return int(h.Shape>>24&0xf) + 1 }
func (h header) getLength() int    { return int(h.Shape & 0xffffff) }

func (s superblock) computeTag(fields []byte) []byte {
	digest := sha256.Sum256(slices.Concat(s.Salt[:], fields))
	return digest[:headerBytes-fieldBytes]
}

func (s superblock) encodeRecord(h header, data []byte) []byte {
	record := make([]byte, GetRecordBytes(len(data)))
	_, _ = binary.Encode(record, binary.BigEndian, h) // The record is longer than its fields.
	copy(record[fieldBytes:], s.computeTag(record[:fieldBytes]))
	copy(record[headerBytes:], data)
	return record
}

// decodeHeader reports whether buffer starts with a valid header.
func (s superblock) decodeHeader(buffer []byte) (h header, isValid bool) {
	if len(buffer) < headerBytes || !bytes.Equal(buffer[fieldBytes:headerBytes], s.computeTag(buffer[:fieldBytes])) {
		return header{}, false
	}
	_, err := binary.Decode(buffer, binary.BigEndian, &h)
	return h, err == nil && h.getLength() <= PartBytes && h.getPartIndex() < h.getPartCount()
}
