package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// A segment is the unit of eviction: a 16th of the limit, at most 64 MiB unless that would take too many files.
	minSegmentCount   = 16
	maxSegmentCount   = 4096
	usualSegmentBytes = 64 << 20
	maxSegmentBytes   = 2 << 30
	// growthDelay is how long the cache keeps out of the space that Free has released.
	growthDelay = 30 * time.Second
)

// segmentLog is a queue of segments, oldest first, in a directory or in memory.
type segmentLog struct {
	directory string
	limit     int64
	segments  []*segment
	cost      atomic.Int64
}

func (l *segmentLog) getSegmentLimit() int64 {
	return min(max(min(l.limit/minSegmentCount, usualSegmentBytes), 2*l.limit/maxSegmentCount), maxSegmentBytes)
}

func (l *segmentLog) isOver(target int64) bool {
	return l.cost.Load() > target || len(l.segments) > maxSegmentCount
}

// InsertStripe caches the whole stripe that starts at stripe.Offset. data is short where the pack ends.
func (d *Disk) InsertStripe(stripe pack.Extent, data []byte) {
	stripe = clampExtent(GetStripe(stripe))
	if stripe.Length > 0 {
		d.putBlocks(stripe, data[:min(len(data), StripeSize)])
	}
}

// Insert caches a whole pack, such as one that this host has just uploaded.
func (d *Disk) Insert(id pack.ID, data []byte) {
	for extent := range SplitExtent(pack.Extent{Pack: id, Length: uint32(min(len(data), pack.MaxSize))}) {
		d.putBlocks(alignExtent(extent), data[extent.Offset:extent.End()])
	}
}

// Sync waits until the blocks of the two newest segments are on the disk. A writer of many blocks calls it regularly,
// so that their writeback does not delay other processes later.
func (d *Disk) Sync() {
	d.writeMutex.lock()
	newest := slices.Clone(d.onDisk.segments[max(len(d.onDisk.segments)-2, 0):])
	d.writeMutex.unlock()
	for _, s := range newest {
		_ = s.data.Sync() // The segment may have been closed, and a lost write only loses cached blocks.
	}
}

// Free evicts at least byteCount bytes, or everything, and returns how many. Call it when the host's disk is short of
// space. The cache then does not grow for 30 s; if it has no space left, it keeps a few blocks in memory.
func (d *Disk) Free(byteCount int64) int64 {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	return d.shrink(byteCount)
}

func (d *Disk) shrink(byteCount int64) int64 {
	if d.isClosed {
		return 0
	}
	d.protected = nil
	before := d.GetSize()
	d.evictTo(&d.onDisk, before-max(byteCount, 0))
	d.onDisk.limit = d.GetSize()
	d.reduction.Store(&limitReduction{limit: d.onDisk.limit, growAt: time.Now().Add(growthDelay)})
	return before - d.GetSize()
}

// getLimit returns the present size limit. It needs no lock.
func (d *Disk) getLimit() int64 {
	if reduced := d.reduction.Load(); reduced != nil && d.onDisk.directory != "" && time.Now().Before(reduced.growAt) {
		return reduced.limit
	}
	return d.maxBytes
}

// putBlocks caches whole blocks of one stripe, unless it has all of them. data is short where the pack ends.
func (d *Disk) putBlocks(extent pack.Extent, data []byte) {
	d.putBlocksUnlessStale(extent, data, new(atomic.Bool))
}

func (d *Disk) appendBlocks(extent pack.Extent, data []byte) {
	if d.isClosed {
		return
	}
	if d.beforeWrite != nil {
		d.beforeWrite()
	}
	if d.onDisk.directory != "" {
		d.onDisk.limit = d.getLimit()
	}
	if d.onDisk.limit >= MinBytes {
		err := d.appendToLog(&d.onDisk, extent, data)
		if err == nil {
			return
		}
		d.logger.Warn("cannot write to the block cache, so it shrinks", "error", err)
		d.shrink(1)
	}
	if err := d.appendToLog(&d.inMemory, extent, data); err != nil {
		d.logger.Warn("cannot cache blocks in memory", "error", err)
	}
}

func (d *Disk) appendToLog(log *segmentLog, extent pack.Extent, data []byte) error {
	if err := d.evictToFit(log, getCost(extent, data)); err != nil {
		return err
	}
	return d.appendToNewest(log, extent, data)
}

func (d *Disk) appendToNewest(log *segmentLog, extent pack.Extent, data []byte) error {
	cost := getCost(extent, data)
	if count := len(log.segments); count == 0 || log.segments[count-1].isSealed {
		d.lastNumber++
		created, err := createSegment(log.directory, d.lastNumber)
		if err != nil {
			return err
		}
		d.addSegment(log, created)
	}
	active := log.segments[len(log.segments)-1]
	active.cost += cost
	log.cost.Add(cost)
	records, err := active.appendBlocks(extent, data)
	if err != nil || active.cost >= log.getSegmentLimit() {
		active.seal()
	}
	if err == nil {
		d.addRecords(active, records)
	}
	return err
}

func (d *Disk) addSegment(log *segmentLog, s *segment) {
	log.segments = append(log.segments, s)
	log.cost.Add(s.cost)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.segments[s.number] = s
}

// evictTo removes the oldest segments until log costs at most target.
func (d *Disk) evictTo(log *segmentLog, target int64) {
	for len(log.segments) > 0 && log.isOver(target) {
		d.evictOldest(log)
	}
}

func (d *Disk) evictOldest(log *segmentLog) {
	oldest := log.segments[0]
	log.segments[0] = nil
	log.segments = log.segments[1:]
	log.cost.Add(-oldest.cost)
	d.removeRecords(oldest)
	if err := oldest.remove(); err != nil {
		d.logger.Warn("cannot remove a segment of the block cache", "error", err)
	}
	// Only a full cache has segments that are close to eviction: the oldest quarter.
	if count := len(log.segments) / 4; count > 0 && log.limit == d.maxBytes {
		d.expiringNumber.Store(log.segments[count-1].number)
	}
}
