package cache

import (
	"cmp"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// minProtectingBytes is the smallest size limit that leaves space to copy protected blocks out of a segment.
	minProtectingBytes = 16 * StripeSize
	// Copying starts 1/copyFactor of the size limit early, and an append copies up to copyFactor times its own cost.
	// So all protected blocks can move before the cache is full, and no append waits for more than a few MiB.
	copyFactor = 16
)

// StripeSet has bit n set for stripe n of a pack.
type StripeSet uint64

// A StripeSet has a bit for each stripe of the largest pack.
const _ = StripeSet(1) << (pack.MaxSize/StripeSize - 1)

// Add returns s with the stripe that holds offset.
func (s StripeSet) Add(offset uint32) StripeSet { return s | 1<<(offset/StripeSize) }

// Contains reports whether s has the stripe that holds offset.
func (s StripeSet) Contains(offset uint32) bool { return s>>(offset/StripeSize)&1 != 0 }

// GetStripeCost returns the most that a stripe with length bytes counts toward the size limit.
func GetStripeCost(length uint32) int64 {
	emptyBlockCount := blocksPerStripe - int64(length/BlockSize)
	return int64(length) + emptyBlockCount*minBlockCost + blocksPerStripe*recordSize
}

// GetPackCost returns the most that a pack with length bytes counts toward the size limit.
func GetPackCost(length uint32) int64 {
	return int64(length/StripeSize)*GetStripeCost(StripeSize) + GetStripeCost(length%StripeSize)
}

// GetProtectionLimit returns how much may be protected: half of the size limit, which is lower after Free.
// It waits for no write.
func (d *Disk) GetProtectionLimit() int64 {
	limit := d.getLimit()
	if limit < minProtectingBytes {
		return 0
	}
	return limit / 2
}

// SetProtected replaces the set of stripes that other blocks cannot evict, and keeps the map. Their GetStripeCost must
// total at most GetProtectionLimit. Free and a failed write end the protection.
func (d *Disk) SetProtected(stripes map[pack.ID]StripeSet) {
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	d.protected = stripes
}

// evictToFit evicts until log has space for cost, and copies the protected blocks of each evicted segment to the
// newest. It handles each segment at most once, so it ends even if too much is protected. It needs d.writeMutex.
func (d *Disk) evictToFit(log *segmentLog, cost int64) error {
	// The copies exist before their segment is removed, so they need space within the limit.
	hardTarget := log.limit - cost - log.getSegmentLimit() - GetStripeCost(StripeSize)
	softTarget := hardTarget - log.limit/copyFactor
	copyBudget := copyFactor * cost
	for count := len(log.segments); len(d.protected) > 0 && count > 1 && log.isOver(softTarget); {
		oldest := log.segments[0]
		if len(oldest.uncopied) == 0 {
			oldest.uncopied = d.listProtected(oldest)
		}
		if len(oldest.uncopied) == 0 {
			d.evictOldest(log)
			count--
			continue
		}
		if copyBudget <= 0 && !log.isOver(hardTarget) {
			break
		}
		if err := d.copyRecord(log, oldest, oldest.uncopied[0]); err != nil {
			return err
		}
		copyBudget -= int64(oldest.uncopied[0].length)
		oldest.uncopied = oldest.uncopied[1:]
	}
	d.evictTo(log, log.limit-cost)
	return nil
}

// copyRecord appends a block of source to log, unless it has been dropped or copied already.
func (d *Disk) copyRecord(log *segmentLog, source *segment, r record) error {
	if current, _ := d.findBlock(r.key); current != r.location {
		return nil
	}
	buffer := blockBuffers.Get().(*[BlockSize]byte)
	defer blockBuffers.Put(buffer)
	block, isIntact := d.readRecord(source, r, buffer[:])
	if !isIntact {
		return nil
	}
	return d.appendToNewest(log, r.key.getExtent(), block)
}

// listProtected returns the protected blocks whose current copy is in s.
func (d *Disk) listProtected(s *segment) (records []record) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for id := range s.packs {
		stripes := d.protected[id]
		if stripes == 0 {
			continue
		}
		for index, found := range d.index[id] {
			key := blockKey{pack: id, index: index}
			if found.segment == s.number && stripes.Contains(key.getOffset()) {
				records = append(records, record{key, found})
			}
		}
	}
	// The order keeps the blocks of a stripe adjacent in the new segment.
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.offset, b.offset) })
	return records
}
