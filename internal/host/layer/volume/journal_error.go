package volume

import (
	"encoding/binary"
	"io"
)

const (
	// journalExtentsOffset is the position of s_jnl_blocks in ext4's superblock: the root of the journal's extent tree.
	journalExtentsOffset = 0x10C
	// These are positions in a node of an extent tree: eh_depth, and ei_leaf_lo and ee_start_lo of its first entry.
	extentDepthOffset = 6
	firstChildOffset  = 16
	firstExtentOffset = 20
	// maxExtentDepth is EXT4_MAX_EXTENT_DEPTH.
	maxExtentDepth = 5
	// journalMagic starts jbd2's superblock, which is big-endian and has s_errno at journalErrnoOffset.
	journalMagic       = 0xC03B3998
	journalErrnoOffset = 0x20
)

// hasHiddenAbort reports whether the journal of an unmounted image has aborted while its error flag was already set.
// A mount moves the journal's error into that flag, so readErrorChecksum would not change.
func hasHiddenAbort(device io.ReaderAt) bool {
	readBytes := func(offset int64) []byte {
		data := make([]byte, journalErrnoOffset+4)
		_, _ = device.ReadAt(data, offset) // The mount fails too.
		return data
	}
	if readBytes(superblockOffset + stateOffset)[0]&errorState == 0 {
		return false
	}
	order := binary.LittleEndian
	node := readBytes(superblockOffset + journalExtentsOffset)
	for range min(order.Uint16(node[extentDepthOffset:]), maxExtentDepth) {
		node = readBytes(int64(order.Uint32(node[firstChildOffset:])) * BlockSize)
	}
	journal := readBytes(int64(order.Uint32(node[firstExtentOffset:])) * BlockSize)
	return binary.BigEndian.Uint32(journal) == journalMagic &&
		binary.BigEndian.Uint32(journal[journalErrnoOffset:]) != 0
}
