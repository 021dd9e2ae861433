package object

import (
	"bytes"
	"encoding/binary"
)

// The chunking parameters are part of the stored format: changing one changes the digest of every large file.
const (
	// MaxChunkSize is the size of the largest blob. A file of at most this size is a single blob.
	MaxChunkSize    = 256 << 10
	minChunkSize    = 16 << 10
	normalChunkSize = 64 << 10
	// A boundary is 16 times more likely after normalChunkSize than before, which narrows the size distribution.
	strictMask = uint64(1<<18-1) << (64 - 18)
	looseMask  = uint64(1<<14-1) << (64 - 14)
)

var (
	gearTable = buildGearTable()
	zeroChunk [MaxChunkSize]byte
	// ZeroChunkDigest is the digest of MaxChunkSize zero bytes. FindChunkLength never cuts such a run.
	ZeroChunkDigest = Hash(zeroChunk[:])
)

func buildGearTable() (table [256]uint64) {
	for value := range table {
		digest := Hash([]byte{byte(value)})
		table[value] = binary.BigEndian.Uint64(digest[:])
	}
	return table
}

// FindChunkLength returns the length of the chunk that starts at data[0].
// data must hold at least MaxChunkSize bytes, or all that is left of the file.
func FindChunkLength(data []byte) int {
	limit := min(len(data), MaxChunkSize)
	var hash uint64
	index := minChunkSize
	for ; index < min(limit, normalChunkSize); index++ {
		hash = hash<<1 + gearTable[data[index]]
		if hash&strictMask == 0 {
			return index + 1
		}
	}
	for ; index < limit; index++ {
		hash = hash<<1 + gearTable[data[index]]
		if hash&looseMask == 0 {
			return index + 1
		}
	}
	return limit
}

// IsZero reports whether data, which is at most MaxChunkSize long, holds only zero bytes.
func IsZero(data []byte) bool { return bytes.Equal(data, zeroChunk[:len(data)]) }

// GetZeros returns size zero bytes, which the caller must not modify. size is at most MaxChunkSize.
func GetZeros(size int) []byte { return zeroChunk[:size:size] }
