package packlog

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

var errInvalidRecord = errcode.Corrupt.Errorf("the record does not match its checksum")

// Read is ReadRange for all of a pack that is not released.
func (l *Log) Read(id pack.ID) ([]byte, error) {
	data, _, err := l.ReadRange(pack.Extent{Pack: id, Length: MaxPackBytes}, false)
	return data, err
}

// ReadRange returns the bytes of extent, which are short where the pack ends, or errcode.NotFound. A copy that cannot
// be read is dropped, so that it is fetched again, and reported as errcode.Corrupt.
func (l *Log) ReadRange(extent pack.Extent, includesReleased bool) (data []byte, packSize int, err error) {
	for {
		found := l.getParts(extent.Pack, includesReleased)
		if !found.isComplete() {
			return nil, 0, errcode.NotFound.Errorf("pack %s is not staged on this server", extent.Pack)
		}
		data, err := l.readParts(found, int(extent.Offset), int(extent.Offset)+int(extent.Length), includesReleased)
		if err == nil {
			return data, found.getSize(), nil
		}
		select {
		case <-l.closing:
			return nil, 0, errClosed
		default:
		}
		if l.dropCorrupt(extent.Pack, found) {
			return nil, 0, errcode.Corrupt.Errorf("read the staged pack %s: %w", extent.Pack, err)
		}
	}
}

// readParts returns the bytes of a pack in [start, end). The header of a released pack may have been erased.
func (l *Log) readParts(found parts, start, end int, ignoresHeaders bool) ([]byte, error) {
	end = min(end, found.getSize())
	if start >= end {
		return []byte{}, nil
	}
	firstOffset := start - start%PartBytes
	buffer := make([]byte, min(CountParts(end)*PartBytes, found.getSize())-firstOffset)
	for index, part := range found[start/PartBytes : CountParts(end)] {
		if !ignoresHeaders && !l.hasHeader(part) {
			return nil, errInvalidRecord
		}
		if _, err := l.readRecord(part, buffer[index*PartBytes:]); err != nil {
			return nil, err
		}
	}
	return buffer[start-firstOffset : end-firstOffset], nil
}

// hasHeader reports whether the next Open would find the record at found.
func (l *Log) hasHeader(found location) bool {
	buffer := make([]byte, headerBytes)
	_, err := l.device.ReadAt(buffer, found.offset)
	h, isValid := l.superblock.decodeHeader(buffer)
	return err == nil && isValid && h == found.header
}

// readRecord returns the data at found, in buffer.
func (l *Log) readRecord(found location, buffer []byte) ([]byte, error) {
	data := buffer[:found.getLength()]
	if _, err := l.device.ReadAt(data, found.offset+headerBytes); err != nil {
		return nil, err
	}
	if pack.ComputeChecksum(data) != found.Checksum {
		return nil, errInvalidRecord
	}
	return data, nil
}

// dropCorrupt forgets the copy at stale, and reports whether that was still in the index. Otherwise it has moved, or
// was released.
func (l *Log) dropCorrupt(id pack.ID, stale parts) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Equal(l.released[id], stale) {
		delete(l.released, id)
	}
	if !slices.Equal(l.index[id], stale) {
		return false
	}
	l.removePack(id)
	l.corruptCount++
	return true
}
