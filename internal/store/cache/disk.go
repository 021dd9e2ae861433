package cache

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// MinBytes is the smallest size limit of a Disk.
	MinBytes = 2 * StripeSize
	// fallbackBytes bounds the blocks that are kept in memory while the disk takes none.
	fallbackBytes = 32 << 20
)

// DiskConfig configures a Disk.
type DiskConfig struct {
	// Directory belongs to the Disk, and may be wiped whenever no Disk is open. Empty keeps all blocks in memory.
	Directory string
	// MaxBytes limits the size of the files, and is at least MinBytes. The index takes about 0.25% of it in memory.
	MaxBytes int64
	// BeforeWrite runs at the start of each write, so that a simulation can stall the disk. It may be nil.
	BeforeWrite func()

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Disk is a size-bounded set of blocks that survives a restart. It is safe for concurrent use.
//
// Blocks are appended to segments, and the oldest segment is evicted whole; a block that is read shortly before its
// eviction is appended again, and so is a protected one. No failure of the disk is an error: it only turns hits into
// misses.
type Disk struct {
	maxBytes      int64
	beforeWrite   func()
	logger        *slog.Logger
	corruptBlocks prometheus.Counter
	stopLoading   context.CancelFunc
	loaded        chan struct{}

	// mutex guards index and segments, and is never held during I/O.
	mutex    sync.RWMutex
	index    map[pack.ID]map[uint32]location
	segments map[uint32]*segment

	// writeMutex serializes appends and evictions. It is taken before mutex, and no read waits for it.
	writeMutex       writeLock
	onDisk, inMemory segmentLog
	lastNumber       uint32
	isClosed         bool
	// protected is the argument of SetProtected.
	protected map[pack.ID]StripeSet

	// expiringNumber is the newest segment that is close to eviction.
	expiringNumber atomic.Uint32
	// reduction is nil until Free or a failed write lowers the limit of onDisk. It changes under writeMutex.
	reduction atomic.Pointer[limitReduction]
}

// limitReduction is a size limit that applies until growAt.
type limitReduction struct {
	limit  int64
	growAt time.Time
}

var blockBuffers = sync.Pool{New: func() any { return new([BlockSize]byte) }}

// OpenDisk returns at once. It loads the index in the background, newest blocks first; the others are misses meanwhile.
func OpenDisk(config DiskConfig) (*Disk, error) {
	if config.MaxBytes < MinBytes {
		return nil, errcode.InvalidArgument.Errorf(
			"the cache's size limit is %d bytes, and must be at least %d", config.MaxBytes, MinBytes,
		)
	}
	d := &Disk{
		maxBytes:    config.MaxBytes,
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		loaded:      make(chan struct{}),
		index:       map[pack.ID]map[uint32]location{},
		segments:    map[uint32]*segment{},
		writeMutex:  writeLock{slot: make(chan struct{}, 1)},
		beforeWrite: config.BeforeWrite,
	}
	if config.Directory == "" {
		d.inMemory.limit = config.MaxBytes
	} else {
		d.onDisk.directory = config.Directory
		d.onDisk.limit = config.MaxBytes
		d.inMemory.limit = min(config.MaxBytes, fallbackBytes)
	}
	existing, err := d.openSegments()
	if err != nil {
		return nil, err
	}
	factory := promauto.With(config.Registerer)
	d.corruptBlocks = factory.NewCounter(prometheus.CounterOpts{
		Name: "tine_cache_corrupt_blocks_total",
		Help: "Cached blocks dropped for a bad checksum or a read error.",
	})
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tine_cache_bytes", Help: "Size of the block cache on disk."},
		func() float64 { return float64(d.GetSize()) },
	)
	ctx, cancel := context.WithCancel(context.Background())
	d.stopLoading = cancel
	go d.loadIndex(ctx, existing)
	return d, nil
}

// Close releases the files. Later reads miss, and later writes are ignored.
func (d *Disk) Close() {
	d.stopLoading()
	<-d.loaded
	d.writeMutex.lock()
	defer d.writeMutex.unlock()
	d.mutex.Lock()
	segments := d.segments
	d.index = nil
	d.segments = nil
	d.isClosed = true
	d.mutex.Unlock()
	for _, s := range segments {
		s.close()
	}
}

// GetSize returns the bytes that the cache takes on disk.
func (d *Disk) GetSize() int64 { return d.onDisk.cost.Load() }

// Read fills buffer, which has space for extent, if all of the extent's blocks are cached.
// The result is short where the pack ends.
func (d *Disk) Read(extent pack.Extent, buffer []byte) (data []byte, isHit bool) {
	extent = clampExtent(extent)
	result := assembly{offset: extent.Offset, data: buffer[:extent.Length]}
	for key := range listBlocks(extent) {
		if !d.readBlock(key, &result) {
			return nil, false
		}
	}
	return result.data, true
}

// Has reports whether the index lists all blocks of extent. It reads none of them.
func (d *Disk) Has(extent pack.Extent) bool {
	for key := range listBlocks(clampExtent(extent)) {
		if !d.hasBlock(key) {
			return false
		}
	}
	return true
}

// HasUpToEnd is Has for an extent that may pass the end of its pack, which a short block shows.
func (d *Disk) HasUpToEnd(extent pack.Extent) bool {
	for key := range listBlocks(clampExtent(extent)) {
		found, s := d.findBlock(key)
		if s == nil || found.length < BlockSize {
			return s != nil
		}
	}
	return true
}

// IndexLoaded returns a channel that is closed once the index lists the blocks from before OpenDisk.
func (d *Disk) IndexLoaded() <-chan struct{} { return d.loaded }

// Drop forgets the blocks that extent overlaps.
func (d *Disk) Drop(extent pack.Extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key := range listBlocks(clampExtent(extent)) {
		delete(d.index[key.pack], key.index)
	}
}

func (d *Disk) findBlock(key blockKey) (location, *segment) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	found, exists := d.index[key.pack][key.index]
	if !exists {
		return location{}, nil
	}
	return found, d.segments[found.segment]
}

func (d *Disk) hasBlock(key blockKey) bool {
	_, s := d.findBlock(key)
	return s != nil
}

// readBlock adds the block key to result, and reports whether it was cached and intact.
func (d *Disk) readBlock(key blockKey, result *assembly) bool {
	found, s := d.findBlock(key)
	if s == nil {
		return false
	}
	buffer := blockBuffers.Get().(*[BlockSize]byte)
	defer blockBuffers.Put(buffer)
	block, isIntact := d.readRecord(s, record{key, found}, buffer[:])
	if !isIntact {
		return false
	}
	result.addBlock(key, block)
	if found.segment <= d.expiringNumber.Load() {
		d.renewBlock(key, block)
	}
	return true
}

// readRecord reads a block of s into buffer, and drops the block from the index if it is corrupt.
func (d *Disk) readRecord(s *segment, r record, buffer []byte) (block []byte, isIntact bool) {
	block = buffer[:r.length]
	_, err := s.data.ReadAt(block, int64(r.offset))
	if err == nil && computeChecksum(r.key, block) == r.checksum {
		return block, true
	}
	if current, _ := d.findBlock(r.key); current == r.location { // Otherwise it was evicted or replaced meanwhile.
		d.corruptBlocks.Inc()
		d.Drop(r.key.getExtent())
	}
	return nil, false
}

// addRecords indexes the blocks of s, unless it has been evicted. A newer segment's copy of a block wins.
func (d *Disk) addRecords(s *segment, records []record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.segments[s.number] != s {
		return
	}
	var blocks map[uint32]location
	for position, r := range records {
		if position == 0 || r.key.pack != records[position-1].key.pack {
			s.packs[r.key.pack] = struct{}{}
			blocks = d.index[r.key.pack]
			if blocks == nil {
				blocks = map[uint32]location{}
				d.index[r.key.pack] = blocks
			}
		}
		if blocks[r.key.index].segment <= s.number {
			blocks[r.key.index] = r.location
		}
	}
}

func (d *Disk) removeRecords(s *segment) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.segments, s.number)
	for id := range s.packs {
		blocks := d.index[id]
		for index, found := range blocks {
			if found.segment == s.number {
				delete(blocks, index)
			}
		}
		if len(blocks) == 0 {
			delete(d.index, id)
		}
	}
}
