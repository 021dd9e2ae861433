package cache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A segment is a pair of append-only files, NUMBER.v1.data and NUMBER.v1.index. The first holds blocks back to back.
// The second has one little-endian record for each: the pack id (32 bytes), then the block's index in its pack, its
// offset in the data file, its length, and a CRC-32C of the block and its key (4 bytes each).
//
// Nothing relies on a sync. A record that a crash tore, or whose data never reached the disk, fails its checksum
// when read.
const (
	dataSuffix  = ".v1.data"
	indexSuffix = ".v1.index"
	keySize     = 36
	recordSize  = keySize + 12
	// minBlockCost is the least that a block counts toward the size limit, which so bounds the index in memory too.
	minBlockCost = 2 << 10
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// location says where a block is stored.
type location struct {
	segment, offset, length, checksum uint32
}

type record struct {
	key blockKey
	location
}

type segment struct {
	number uint32
	// path has no suffix. It is empty for a segment in memory, which has no index file.
	path string
	data *os.File
	// packs has each pack of which the index may have a block in this segment. Disk.mutex guards it.
	packs map[pack.ID]struct{}

	// Disk.writeMutex guards the rest. index is open only while the segment takes appends.
	index          *os.File
	isSealed       bool
	dataSize, cost int64
	// uncopied lists the protected blocks that must move before the segment is evicted.
	uncopied []record
}

func getSegmentPath(directory string, number uint32) string {
	return filepath.Join(directory, fmt.Sprintf("%010d", number))
}

// createSegment creates an empty segment in directory, or in memory if directory is empty.
func createSegment(directory string, number uint32) (*segment, error) {
	s := &segment{number: number, packs: map[pack.ID]struct{}{}}
	if directory == "" {
		descriptor, err := unix.MemfdCreate("tine-cache", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, os.NewSyscallError("memfd_create", err)
		}
		s.data = os.NewFile(uintptr(descriptor), "tine-cache")
		return s, nil
	}
	var err error
	s.path = getSegmentPath(directory, number)
	s.data, err = os.OpenFile(s.path+dataSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	s.index, err = os.OpenFile(s.path+indexSuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, errors.Join(err, s.remove())
	}
	return s, nil
}

// appendBlocks stores the blocks of extent, whose bytes are data, and returns their records.
func (s *segment) appendBlocks(extent pack.Extent, data []byte) ([]record, error) {
	records := make([]record, 0, blocksPerStripe)
	encoded := make([]byte, 0, blocksPerStripe*recordSize)
	offset := uint32(s.dataSize)
	for key := range listBlocks(extent) {
		block := sliceBlock(data, extent.Offset, key)
		r := record{
			key: key,
			location: location{
				segment:  s.number,
				offset:   offset,
				length:   uint32(len(block)),
				checksum: computeChecksum(key, block),
			},
		}
		records = append(records, r)
		encoded = appendRecord(encoded, r)
		offset += r.length
	}
	_, err := s.data.WriteAt(data, s.dataSize)
	if err == nil && s.index != nil {
		_, err = s.index.Write(encoded)
	}
	s.dataSize = int64(offset)
	return records, err
}

func (s *segment) seal() {
	if s.index != nil {
		_ = s.index.Close() // A lost write only loses cached blocks.
	}
	s.index = nil
	s.isSealed = true
}

func (s *segment) close() {
	s.seal()
	_ = s.data.Close() // As in seal. A concurrent read fails, and counts as a miss.
}

func (s *segment) remove() error {
	s.close()
	if s.path == "" {
		return nil
	}
	return errors.Join(os.RemoveAll(s.path+indexSuffix), os.RemoveAll(s.path+dataSuffix))
}

// getCost returns how much the blocks of extent count toward the size limit.
func getCost(extent pack.Extent, data []byte) (cost int64) {
	for key := range listBlocks(extent) {
		cost += int64(max(len(sliceBlock(data, extent.Offset, key)), minBlockCost) + recordSize)
	}
	return cost
}

// computeChecksum covers BlockSize too, so that a build with another block size uses no block of this one.
func computeChecksum(key blockKey, block []byte) uint32 {
	keyChecksum := crc32.Update(BlockSize, castagnoliTable, appendKey(make([]byte, 0, keySize), key))
	return crc32.Update(keyChecksum, castagnoliTable, block)
}

func appendKey(encoded []byte, key blockKey) []byte {
	for _, field := range [...]uint64{key.pack.Workspace, key.pack.Epoch, key.pack.Attempt, key.pack.Nonce} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	return binary.LittleEndian.AppendUint32(encoded, key.index)
}

func appendRecord(encoded []byte, r record) []byte {
	encoded = appendKey(encoded, r.key)
	for _, field := range [...]uint32{r.offset, r.length, r.checksum} {
		encoded = binary.LittleEndian.AppendUint32(encoded, field)
	}
	return encoded
}

// decodeRecords returns the records of an index file that lie within a data file of dataSize bytes.
func decodeRecords(encoded []byte, segmentNumber uint32, dataSize int64) []record {
	records := make([]record, 0, len(encoded)/recordSize)
	for order := binary.LittleEndian; len(encoded) >= recordSize; encoded = encoded[recordSize:] {
		id := pack.ID{
			Workspace: order.Uint64(encoded),
			Epoch:     order.Uint64(encoded[8:]),
			Attempt:   order.Uint64(encoded[16:]),
			Nonce:     order.Uint64(encoded[24:]),
		}
		r := record{
			key: blockKey{pack: id, index: order.Uint32(encoded[32:])},
			location: location{
				segment:  segmentNumber,
				offset:   order.Uint32(encoded[36:]),
				length:   order.Uint32(encoded[40:]),
				checksum: order.Uint32(encoded[44:]),
			},
		}
		if r.length <= BlockSize && int64(r.offset)+int64(r.length) <= dataSize {
			records = append(records, r)
		}
	}
	return records
}
