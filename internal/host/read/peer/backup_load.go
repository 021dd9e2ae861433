package peer

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// A loader with a slow link replies to pings, and cannot tell that it is slow and not the store. So a search that has
// waited lateHedgeDelay for a resident pack also asks the next loader for a backup load. That host starts it after its
// own packs, and claims the pack like any other. It reads the store if the first loader has not started, or takes
// backupTimeoutFactor times as long as this host's last read of a pack.
const (
	backupTimeoutFactor = 3
	// A read of less than minSampleBytes says too little about the time for a pack.
	minSampleBytes = 4 << 20
)

// askBackupLoader does nothing until the search has lasted lateHedgeDelay, or if its load may still wait for a permit.
func (s *search) askBackupLoader(ctx context.Context, first *owner) {
	if s.kind == transport.KindLoadResident {
		return
	}
	if time.Since(s.startedAt) < lateHedgeDelay || s.node.residents.getLength(s.extent.Pack) == 0 {
		return
	}
	for _, o := range s.members.rankOwners(getLoaderKey(s.extent.Pack), 1, func(o *owner) bool {
		return o == first || s.node.isUnfitLoader(o)
	}) {
		s.ask(ctx, o, transport.KindLoadBackup)
	}
}

// planBackupLoad is planRead for KindLoadBackup, which never reads a range.
func (l *loader) planBackupLoad(id pack.ID) (*packLoad, error) {
	hasRoom := l.node.config.Disk.GetProtectionLimit() >= minLoaderBytes
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if load := l.loads[id]; load != nil {
		return load, nil
	}
	if history := l.getHistory(id); !hasRoom || l.isStoreFailing || history.failure != nil || history.loadedLength > 0 {
		return nil, fmt.Errorf("load pack %s: %w", id, errNoCopy)
	}
	load := l.enqueueLoad(id)
	load.isBackup.Store(true)
	load.isUrgent.Store(true)
	load.admit()
	l.startLoads()
	return load, nil
}

// awaitFirstLoader reports whether source ends its load of the pack within the timeout of a backup load.
// If this host has read no pack yet, it has no timeout.
func (l *loader) awaitFirstLoader(ctx context.Context, id pack.ID, source *owner) bool {
	if readTime := time.Duration(l.lastReadTime.Load()); readTime > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(backupTimeoutFactor*readTime, lateHedgeDelay))
		defer cancel()
	}
	return l.requestCopy(ctx, source, pack.Extent{Pack: id, Length: cache.BlockSize}).Status != transport.StatusFailed
}
