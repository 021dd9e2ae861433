// Package packlog is the preallocated file in which a server keeps staged packs.
package packlog

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Log is safe for concurrent use. One goroutine, the writer, makes every change to the file. A segment is in one of
// these states:
//
//	active  The writer appends to it. There is at most one, and none after Open.
//	sealed  It is not active, and the index refers to it.
//	free    It is neither, and the writer may overwrite it. A read detects that by the record's checksum.
//
// The index has only synced records. Drop and Release change only the index, so a pack may reappear after Open.
// A released pack takes no space, and can be read until its segment is overwritten or the Log is closed. The writer
// overwrites the segments that became free last only if it has no other.
type Log struct {
	device        device
	superblock    superblock
	segmentBytes  int64
	reportFailure func(error)
	requests      chan *request
	// dropSignal tells the writer that a segment may have become free.
	dropSignal       chan struct{}
	closing, stopped chan struct{}
	// maxSegmentCount is the number to which the writer may add segments.
	maxSegmentCount int

	// mutex guards the fields below. It is never held during I/O.
	mutex           sync.Mutex
	index, released map[pack.ID]parts
	segments        []segment
	// usedBytes counts the records of index, and largeBytes those of its packs of several parts.
	usedBytes, largeBytes int64
	// freedCount is the number of times that a segment has lost its last record.
	freedCount   int
	corruptCount uint64
}

type location struct {
	header
	offset int64
}

// parts has the location of each part of a pack. That of an absent part is zero.
type parts []location

func (p parts) isComplete() bool { return len(p) > 0 && !slices.Contains(p, location{}) }

func (p parts) getSize() int { return (len(p)-1)*PartBytes + p[len(p)-1].getLength() }

type segment struct {
	// records has the locations of the index in this segment, and usedBytes is their size.
	records   map[location]struct{}
	usedBytes int64
	// hasRecords is false once a scan would find nothing in the segment.
	hasRecords bool
	// releasedIDs has the packs that were released from the segment, and freedCount is that of the Log when the segment
	// first had no record in its present use, or 0.
	releasedIDs []pack.ID
	freedCount  int
}

func newSegment() segment { return segment{records: map[location]struct{}{}} }

// Usage counts whole records, with their headers and padding.
type Usage struct {
	PackCount                int
	UsedBytes, CapacityBytes int64
	// LargeBytes is the part of UsedBytes in packs over PartBytes.
	LargeBytes int64
	// CorruptCount is the number of corrupt copies that a read has dropped since Open.
	CorruptCount uint64
}

var errClosed = errcode.Unavailable.Errorf("the staging file is closed")

func newLog(d device, block superblock, reportFailure func(error)) *Log {
	return &Log{
		device: d, superblock: block, segmentBytes: int64(block.SegmentBytes), reportFailure: reportFailure,
		requests: make(chan *request), dropSignal: make(chan struct{}, 1),
		closing: make(chan struct{}), stopped: make(chan struct{}),
		index: map[pack.ID]parts{}, released: map[pack.ID]parts{},
	}
}

// Close waits for the writer, and closes the file.
func (l *Log) Close() error {
	close(l.closing)
	<-l.stopped
	return l.device.Close()
}

// Append returns nil once the pack id is synced. It is AppendPart for each part, so other packs wait for one part only.
func (l *Log) Append(ctx context.Context, id pack.ID, data []byte) error {
	for offset := 0; offset == 0 || offset < len(data); offset += PartBytes {
		part := data[offset:min(offset+PartBytes, len(data))]
		if err := l.AppendPart(ctx, id, len(data), offset, part); err != nil {
			return err
		}
	}
	return nil
}

// AppendPart returns nil once the part at offset of the pack id, of packSize, is synced. It returns errcode.NoSpace if
// the file is full, and errcode.AlreadyExists if the log has other data under id. It does not keep data.
func (l *Log) AppendPart(ctx context.Context, id pack.ID, packSize, offset int, data []byte) error {
	if packSize > MaxPackBytes || offset%PartBytes != 0 || len(data) == 0 ||
		len(data) != min(packSize-offset, PartBytes) {
		return errcode.InvalidArgument.Errorf(
			"%d bytes at offset %d are no part of pack %s, of %d bytes; the limit is %d",
			len(data), offset, id, packSize, MaxPackBytes)
	}
	h := newHeader(id, offset/PartBytes, CountParts(packSize), data)
	if existing := l.getParts(id, false); len(existing) > 0 {
		if len(existing) == h.getPartCount() && existing[h.getPartIndex()].header == h {
			return nil
		} else if len(existing) != h.getPartCount() || existing[h.getPartIndex()].offset != 0 {
			return errcode.AlreadyExists.Errorf("pack %s is staged with other content", id)
		}
	}
	r := &request{target: location{header: h}, record: l.superblock.encodeRecord(h, data), done: make(chan error, 1)}
	select {
	case l.requests <- r:
		return <-r.done
	case <-l.stopped:
		return errClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Has reports whether all of the pack id is synced, and is not released.
func (l *Log) Has(id pack.ID) bool { return l.getParts(id, false).isComplete() }

// List returns the packs of which some part is synced and not released, in no order.
func (l *Log) List() []pack.ID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.AppendSeq(make([]pack.ID, 0, len(l.index)), maps.Keys(l.index))
}

// GetUsage does not block on I/O.
func (l *Log) GetUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return Usage{
		PackCount: len(l.index), UsedBytes: l.usedBytes, LargeBytes: l.largeBytes, CorruptCount: l.corruptCount,
		CapacityBytes: int64(max(len(l.segments), l.maxSegmentCount)) * l.segmentBytes,
	}
}

// MeasureCapacityBytes is Usage.CapacityBytes without the segments for which the disk has no space at present.
func (l *Log) MeasureCapacityBytes() int64 {
	growthCount := int(l.device.MeasureGrowthBytes() / l.segmentBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return int64(max(len(l.segments), min(len(l.segments)+growthCount, l.maxSegmentCount))) * l.segmentBytes
}

// GetGuaranteedBytes returns the Usage.UsedBytes up to which the file, at a size of capacityBytes, has space for any
// records after any drops. An append may first fail while compaction frees that space. One segment is reserved for
// compaction, and each other can have an unused end or dropped records of up to the largest record's size.
func (l *Log) GetGuaranteedBytes(capacityBytes int64) int64 {
	return (capacityBytes/l.segmentBytes - 1) * (l.segmentBytes - GetRecordBytes(PartBytes))
}

// Drop frees the space of the pack id, if there is one. It does no I/O.
func (l *Log) Drop(id pack.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.removePack(id)
}

// Release is Drop, except that ReadRange can still return the pack until its space is needed.
func (l *Log) Release(id pack.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found := l.index[id]; found.isComplete() {
		l.released[id] = slices.Clone(found)
		for _, part := range found {
			s := l.getSegment(part)
			s.releasedIDs = append(s.releasedIDs, id)
		}
	}
	l.removePack(id)
}

// getParts returns a copy. It prefers the index to the released packs.
func (l *Log) getParts(id pack.ID, includesReleased bool) parts {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if found := l.index[id]; !includesReleased || found.isComplete() {
		return slices.Clone(found)
	}
	return slices.Clone(l.released[id])
}

func (l *Log) getOffset(segmentIndex int) int64 {
	return pageBytes + int64(segmentIndex)*l.segmentBytes
}

// The methods below require l.mutex.

func (l *Log) getSegment(found location) *segment {
	return &l.segments[(found.offset-pageBytes)/l.segmentBytes]
}

// getIndexed returns the location that the index has for the part of h, which is zero if there is none.
func (l *Log) getIndexed(h header) location {
	if found := l.index[h.ID]; len(found) == h.getPartCount() {
		return found[h.getPartIndex()]
	}
	return location{}
}

func (l *Log) addLocation(added location) {
	if len(l.index[added.ID]) != added.getPartCount() {
		l.removePack(added.ID)
		l.index[added.ID] = make(parts, added.getPartCount())
	}
	l.removeRecord(l.getIndexed(added.header))
	l.index[added.ID][added.getPartIndex()] = added
	s := l.getSegment(added)
	s.records[added] = struct{}{}
	s.hasRecords = true
	l.countRecord(added, 1)
}

func (l *Log) removePack(id pack.ID) {
	for _, part := range l.index[id] {
		l.removeRecord(part)
	}
	delete(l.index, id)
}

// removeRecord frees the space of removed, unless that is zero. The caller updates the index.
func (l *Log) removeRecord(removed location) {
	if removed.offset == 0 {
		return
	}
	s := l.getSegment(removed)
	delete(s.records, removed)
	l.countRecord(removed, -1)
	if len(s.records) > 0 {
		return
	}
	if s.freedCount == 0 { // The active segment can lose its last record many times.
		l.freedCount++
		s.freedCount = l.freedCount
	}
	select {
	case l.dropSignal <- struct{}{}:
	default:
	}
}

func (l *Log) countRecord(record location, sign int64) {
	recordBytes := sign * GetRecordBytes(record.getLength())
	l.getSegment(record).usedBytes += recordBytes
	l.usedBytes += recordBytes
	if record.getPartCount() > 1 {
		l.largeBytes += recordBytes
	}
}
