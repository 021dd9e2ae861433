package stagedcopy

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// retainerPollInterval exceeds the time for which a pack is staged while the store is healthy.
	retainerPollInterval = 5 * time.Second
	// minSyncInterval bounds the flushes of a busy host's disk. The first pack after a pause is synced at once.
	minSyncInterval = 100 * time.Millisecond
	// maxUnregisteredPollCount is the number of consecutive replies that must call a pack unregistered. Its publication
	// may be pending, or a restore may return to a state from before it became garbage.
	maxUnregisteredPollCount = 24
	// minFreeDiskBytes stay free for layers and records, which can evict the cache but not a retained pack.
	minFreeDiskBytes = 256 << 20
	// maxRetainedMemoryBytes bounds the packs for which the disk has no space.
	maxRetainedMemoryBytes = 128 << 20
)

// RetainerConfig configures a Retainer. Every field is required.
type RetainerConfig struct {
	// Directory is not that of a Copier.
	Directory   *Directory
	CheckCopies func(context.Context, *controlv1.CheckCopiesRequest) (*controlv1.CheckCopiesResponse, error)
	// StageAgain gives the servers a pack that they have lost.
	StageAgain func(ctx context.Context, id pack.ID, data []byte)
	Logger     *slog.Logger
}

// Retainer keeps each pack that this host has staged until the store has it, for a restored or recovered catalog whose
// servers lack that pack. No read of a mount uses these copies. It is safe for concurrent use.
type Retainer struct {
	config         RetainerConfig
	maxMemoryBytes int
	// syncSignal holds a value while the directory may have a copy whose sync has not started.
	syncSignal chan struct{}

	// mutex guards inMemory and memoryBytes. It is never held during I/O.
	mutex       sync.Mutex
	inMemory    map[pack.ID][]byte
	memoryBytes int

	// unregisteredCounts has each pack that the last poll kept, and how many consecutive replies have called it
	// unregistered. Only Run uses it.
	unregisteredCounts map[pack.ID]int
}

// NewRetainer returns a Retainer. The caller must call Run.
func NewRetainer(config RetainerConfig) *Retainer {
	return &Retainer{
		config: config, maxMemoryBytes: maxRetainedMemoryBytes,
		syncSignal: make(chan struct{}, 1), inMemory: map[pack.ID][]byte{},
	}
}

// RetainPack keeps a copy of data. It does not wait for the sync, and only logs a failure, because the servers are what
// makes the pack durable.
func (r *Retainer) RetainPack(id pack.ID, data []byte) {
	diskErr := r.writeToDisk(id, data)
	if diskErr == nil {
		return
	}
	if memoryErr := r.writeToMemory(id, data); memoryErr != nil {
		r.config.Logger.Warn("cannot retain a staged pack, so a recovery of the catalog may lose it",
			"pack", id.String(), "disk_error", diskErr, "memory_error", memoryErr)
	}
}

func (r *Retainer) writeToDisk(id pack.ID, data []byte) error {
	if err := r.config.Directory.checkDiskSpace(int64(len(data)) + minFreeDiskBytes); err != nil {
		return err
	}
	err := r.config.Directory.writeCopy(id, data, pack.ComputeChecksum(data))
	if err == nil {
		select {
		case r.syncSignal <- struct{}{}:
		default:
		}
	}
	return err
}

func (r *Retainer) writeToMemory(id pack.ID, data []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totalBytes := r.memoryBytes - len(r.inMemory[id]) + len(data)
	if totalBytes > r.maxMemoryBytes {
		return errcode.NoSpace.Errorf("the staged packs in memory would exceed %d bytes", r.maxMemoryBytes)
	}
	r.inMemory[id] = bytes.Clone(data)
	r.memoryBytes = totalBytes
	return nil
}

func (r *Retainer) deleteFromMemory(id pack.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.memoryBytes -= len(r.inMemory[id])
	delete(r.inMemory, id)
}

func (r *Retainer) listInMemory() map[pack.ID][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.inMemory)
}

// ReadPack returns the pack id, which the caller must not modify, or nil if it has no intact copy.
func (r *Retainer) ReadPack(id pack.ID) []byte {
	r.mutex.Lock()
	data := r.inMemory[id]
	r.mutex.Unlock()
	if data != nil {
		return data
	}
	return r.config.Directory.readWhole(id)
}

// Run syncs the new copies, and releases those that are no longer needed, until ctx ends. No other process may write
// the directory.
func (r *Retainer) Run(ctx context.Context) {
	var syncer sync.WaitGroup
	defer syncer.Wait()
	syncer.Go(func() { r.runSyncs(ctx) })
	for tick.Sleep(ctx, retainerPollInterval) {
		r.releasePacks(ctx)
	}
}

// runSyncs starts with the copies of the previous worker. It is apart from the polls, which wait for the servers.
func (r *Retainer) runSyncs(ctx context.Context) {
	for {
		if err := r.config.Directory.syncCopies(); err != nil {
			r.config.Logger.Warn("cannot sync the retained staged packs", "error", err)
		}
		if !tick.Sleep(ctx, minSyncInterval) {
			return
		}
		select {
		case <-r.syncSignal:
		case <-ctx.Done():
			return
		}
	}
}

// releasePacks makes one poll.
func (r *Retainer) releasePacks(ctx context.Context) {
	ids := r.config.Directory.listIDs()
	for id, data := range r.listInMemory() {
		if r.writeToDisk(id, data) == nil {
			r.deleteFromMemory(id)
		}
		ids = append(ids, id)
	}
	previousCounts := r.unregisteredCounts
	r.unregisteredCounts = map[pack.ID]int{}
	for page := range slices.Chunk(ids, limits.MaxCheckedCopyCount) {
		r.releasePage(ctx, page, previousCounts)
	}
}

func (r *Retainer) releasePage(ctx context.Context, ids []pack.ID, previousCounts map[pack.ID]int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, id := range ids {
		r.unregisteredCounts[id] = 0
	}
	response, _ := r.config.CheckCopies(ctx, newCheckRequest(ids)) // After an error, every pack stays.
	unneeded := slices.Clone(response.GetStored())
	for _, encodedID := range response.GetUnregistered() {
		id := contract.DecodePackID(encodedID)
		r.unregisteredCounts[id] = previousCounts[id] + 1
		if r.unregisteredCounts[id] >= maxUnregisteredPollCount {
			unneeded = append(unneeded, encodedID)
		}
	}
	for _, encodedID := range unneeded {
		id := contract.DecodePackID(encodedID)
		r.deleteFromMemory(id)
		r.config.Directory.deleteCopy(id)
		delete(r.unregisteredCounts, id)
	}
	for _, missing := range response.GetMissing() {
		id := contract.DecodePackID(missing.GetId())
		if data := r.ReadPack(id); data != nil {
			r.config.StageAgain(ctx, id, data)
		}
	}
}
