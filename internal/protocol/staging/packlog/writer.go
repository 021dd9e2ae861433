package packlog

import (
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// maxBatchBytes bounds the time of one sync.
	maxBatchBytes = 4 << 20
	// Compaction starts when at most one segment, or this fraction of them, is free.
	compactionDivisor = 16
	// The last segments to become free keep their released packs: this fraction of the file, or maxRetainedBytes.
	retentionDivisor = 4
	maxRetainedBytes = 4 << 30
)

var errFull = errcode.NoSpace.Errorf("the staging file is full")

// request is one record for the writer, which sets target.offset.
type request struct {
	target location
	record []byte
	// done is nil for a record that compaction moves from source.
	done   chan error
	source location
}

// writer is the state of the goroutine that changes the file.
type writer struct {
	*Log
	// activeIndex is -1 while no segment is active. offset is the end of its records.
	activeIndex int
	offset      int64
	// batchSegments has the segments with records of the current batch, which the index lacks until their sync.
	batchSegments []int
	// cannotGrow is true while the last try to add a segment has failed.
	cannotGrow bool
	failure    error
}

// runWriter uses no timer: a batch is what has arrived during the previous sync.
func (l *Log) runWriter() {
	defer close(l.stopped)
	w := &writer{Log: l, activeIndex: -1}
	for {
		select {
		case first := <-l.requests:
			w.compactSegment()
			w.writeBatch(l.collectBatch(first))
		case <-l.dropSignal:
			w.clearFreeSegments()
		case <-l.closing:
			return
		}
	}
}

func (l *Log) collectBatch(first *request) []*request {
	batch := []*request{first}
	for batchBytes := len(first.record); batchBytes < maxBatchBytes; {
		select {
		case next := <-l.requests:
			batch = append(batch, next)
			batchBytes += len(next.record)
		default:
			return batch
		}
	}
	return batch
}

// writeBatch writes the records that fit, syncs them, indexes them, and then replies.
func (w *writer) writeBatch(batch []*request) {
	var written []*request
	for _, r := range batch {
		if !w.allocateRecord(r) {
			r.reply(errFull)
			continue
		}
		written = append(written, r)
		if w.failure == nil {
			_, err := w.device.WriteAt(r.record, r.target.offset)
			w.recordFailure(err)
		}
	}
	if w.failure == nil && len(written) > 0 {
		w.recordFailure(w.device.SyncData())
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batchSegments = nil
	for _, r := range written {
		// A pack that was dropped while it moved stays dropped.
		if w.failure == nil && (r.done != nil || w.getIndexed(r.source.header) == r.source) {
			w.addLocation(r.target)
		}
		r.reply(w.failure)
	}
}

func (r *request) reply(err error) {
	if r.done != nil {
		r.done <- err
	}
}

// recordFailure is final, because a sync that follows a failed one may succeed without the lost pages.
func (w *writer) recordFailure(err error) {
	if err == nil {
		return
	}
	w.failure = errcode.Unavailable.Errorf("write the staging file: %w", err)
	if w.reportFailure != nil {
		w.reportFailure(w.failure)
	}
}

// allocateRecord reports whether r fits. Only compaction may take the last free segment.
func (w *writer) allocateRecord(r *request) bool {
	if w.activeIndex < 0 || w.offset+int64(len(r.record)) > w.getOffset(w.activeIndex+1) {
		free := w.listFreeSegments()
		if len(free) <= 1 || w.isRetained(free[0]) {
			w.addSegment()
			free = w.listFreeSegments()
		}
		if len(free) == 0 || (len(free) == 1 && r.done != nil) {
			w.activeIndex = -1 // Compaction frees the dropped records of a sealed segment only.
			return false
		}
		w.activateSegment(free[0])
	}
	w.batchSegments = append(w.batchSegments, w.activeIndex)
	r.target.offset = w.offset
	w.offset += int64(len(r.record))
	return true
}

// addSegment grows the file if it may. The next sync makes the new size durable.
func (w *writer) addSegment() {
	if len(w.segments) >= w.maxSegmentCount {
		return
	}
	w.cannotGrow = w.device.Grow(w.getOffset(len(w.segments)), w.segmentBytes) != nil
	if !w.cannotGrow {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.segments = append(w.segments, newSegment())
	}
}

func (w *writer) activateSegment(index int) {
	w.activeIndex = index
	w.offset = w.getOffset(index)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range w.segments[index].releasedIDs {
		delete(w.released, id)
	}
	w.segments[index].releasedIDs = nil
	w.segments[index].freedCount = 0
}

// getRetentionRank returns the freedCount of a segment that keeps released packs, and otherwise 0. It requires w.mutex.
func (w *writer) getRetentionRank(index int) int {
	s := &w.segments[index]
	retainedCount := min(max(len(w.segments), w.maxSegmentCount)/retentionDivisor, int(maxRetainedBytes/w.segmentBytes))
	if len(s.releasedIDs) == 0 || w.freedCount-s.freedCount >= retainedCount {
		return 0
	}
	return s.freedCount
}

func (w *writer) isRetained(index int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getRetentionRank(index) > 0
}

// listFreeSegments returns them in the order of use. The lowest comes first, so that a healthy cluster overwrites the
// same blocks and its syncs write no metadata. Those that keep released packs come last, oldest first.
func (w *writer) listFreeSegments() []int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var free []int
	for index := range w.segments {
		if w.isFree(index) {
			free = append(free, index)
		}
	}
	slices.SortStableFunc(free, func(a, b int) int { return w.getRetentionRank(a) - w.getRetentionRank(b) })
	return free
}

// isFree requires w.mutex.
func (w *writer) isFree(index int) bool {
	return len(w.segments[index].records) == 0 && index != w.activeIndex && !slices.Contains(w.batchSegments, index)
}

// needsCompaction reports whether few segments are free or can be added.
func (w *writer) needsCompaction() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	freeCount := 0
	if !w.cannotGrow {
		freeCount = max(w.maxSegmentCount-len(w.segments), 0)
	}
	minFreeCount := max(1, len(w.segments)/compactionDivisor)
	for index := len(w.segments) - 1; index >= 0 && freeCount <= minFreeCount; index-- {
		if w.isFree(index) {
			freeCount++
		}
	}
	return freeCount <= minFreeCount
}

// clearFreeSegments erases the first header of each, so that the next Open need not read them. That needs no sync.
func (w *writer) clearFreeSegments() {
	var clearedIndexes []int
	w.mutex.Lock()
	for index := range w.segments {
		if w.segments[index].hasRecords && w.isFree(index) {
			w.segments[index].hasRecords = false
			clearedIndexes = append(clearedIndexes, index)
		}
	}
	w.mutex.Unlock()
	for _, index := range clearedIndexes {
		if w.failure == nil {
			_, err := w.device.WriteAt(make([]byte, headerBytes), w.getOffset(index))
			w.recordFailure(err)
		}
	}
}

// compactSegment frees the emptiest sealed segment if few are free, by appending its records again.
func (w *writer) compactSegment() {
	if w.failure != nil || !w.needsCompaction() {
		return
	}
	var batch []*request
	for _, source := range w.listEmptiestSegment() {
		data, err := w.readRecord(source, make([]byte, source.getLength()))
		if err != nil {
			w.dropCorrupt(source.ID, w.getParts(source.ID, false))
			continue
		}
		record := w.superblock.encodeRecord(source.header, data)
		batch = append(batch, &request{target: location{header: source.header}, record: record, source: source})
	}
	w.writeBatch(batch)
}

// listEmptiestSegment returns the records of a sealed segment, unless moving them would gain no space.
func (w *writer) listEmptiestSegment() []location {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A segment without a dropped record is fuller than this, and so is never moved.
	emptiest := segment{usedBytes: w.segmentBytes - GetRecordBytes(PartBytes)}
	for index, s := range w.segments {
		if index != w.activeIndex && len(s.records) > 0 && s.usedBytes < emptiest.usedBytes {
			emptiest = s
		}
	}
	return slices.Collect(maps.Keys(emptiest.records))
}
