package requestlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	segmentMagic   = "tinereq"
	segmentVersion = 1
	// segmentHeaderBytes is the length of the magic and the version.
	segmentHeaderBytes = 8
	// An index entry is a prefix of a key, followed by a record's offset in offsetBits.
	offsetBits      = 24
	offsetMask      = 1<<offsetBits - 1
	minSegmentBytes = 1 << 20
	maxSegmentBytes = 1 << offsetBits

	indexSuffix      = ".index"
	temporarySuffix  = ".tmp"
	indexHeaderBytes = 16
	// unresolvedFlag marks the entries of an index file that are in segment.unresolved. No aligned offset has this bit.
	unresolvedFlag = 1
	// indexChecksumSeed makes the releases with and without unresolvedFlag reject each other's index files.
	indexChecksumSeed = 1
)

// segment is a file of records that no longer grows. In memory it takes 8 bytes for each request.
type segment struct {
	path string
	size int64
	// end is the offset after the last record.
	end int64
	// lastTime is that of the last record.
	lastTime time.Duration
	// index is sorted.
	index []uint64
	// unresolved has the offset of each record in stateRemoving or stateNote that is its key's last in this segment.
	unresolved map[int64]struct{}
}

func getKeyPrefix(k key) uint64 { return binary.BigEndian.Uint64(k[:]) &^ offsetMask }

// find returns the latest entry of k, or nil.
func (s *segment) find(k key) (*entry, error) {
	prefix := getKeyPrefix(k)
	first, _ := slices.BinarySearch(s.index, prefix)
	for _, candidate := range s.index[first:] {
		if candidate&^offsetMask != prefix {
			break
		}
		found, err := s.readEntry(int64(candidate & offsetMask))
		if err != nil || found.key == k {
			return found, err
		}
	}
	return nil, nil
}

func (s *segment) readEntry(offset int64) (*entry, error) {
	data, err := s.readRange(offset, min(maxRecordBytes, s.end-offset))
	if err != nil {
		return nil, err
	}
	found, length := decodeEntry(data)
	if length == 0 {
		return nil, errcode.Corrupt.Errorf("%s: the record at offset %d has a wrong checksum", s.path, offset)
	}
	return &found, nil
}

func (s *segment) readRange(offset, length int64) ([]byte, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	return data, errors.Join(err, file.Close())
}

// saveIndex writes a cache with which the next start needs no scan. loadIndex rejects one that a crash left incomplete.
func (s *segment) saveIndex() error {
	data := make([]byte, 4, indexHeaderBytes+8*len(s.index))
	data = binary.BigEndian.AppendUint32(data, uint32(s.end))
	data = binary.BigEndian.AppendUint64(data, uint64(s.lastTime))
	for _, value := range s.index {
		if _, isUnresolved := s.unresolved[int64(value&offsetMask)]; isUnresolved {
			value |= unresolvedFlag
		}
		data = binary.BigEndian.AppendUint64(data, value)
	}
	binary.BigEndian.PutUint32(data, crc32.Update(indexChecksumSeed, crcTable, data[4:]))
	return os.WriteFile(s.path+indexSuffix, data, 0o600)
}

// loadIndex returns nil unless the segment at path has an index that covers all of its records.
func loadIndex(path string) *segment {
	data, err := os.ReadFile(path + indexSuffix)
	if err != nil || len(data) < indexHeaderBytes ||
		binary.BigEndian.Uint32(data) != crc32.Update(indexChecksumSeed, crcTable, data[4:]) {
		return nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	s := &segment{
		path: path, size: info.Size(), end: int64(binary.BigEndian.Uint32(data[4:])),
		lastTime:   time.Duration(binary.BigEndian.Uint64(data[8:])),
		index:      make([]uint64, len(data[indexHeaderBytes:])/8),
		unresolved: map[int64]struct{}{},
	}
	if s.end > s.size {
		return nil
	}
	next, err := s.readRange(s.end, min(recordHeaderBytes, s.size-s.end))
	if err != nil || len(bytes.Trim(next, "\x00")) > 0 {
		return nil
	}
	for position := range s.index {
		value := binary.BigEndian.Uint64(data[indexHeaderBytes+8*position:])
		s.index[position] = value &^ unresolvedFlag
		if value&unresolvedFlag != 0 {
			s.unresolved[int64(s.index[position]&offsetMask)] = struct{}{}
		}
	}
	return s
}

func (s *segment) remove() error {
	_ = os.Remove(s.path + indexSuffix) // It may not exist.
	return os.Remove(s.path)
}
