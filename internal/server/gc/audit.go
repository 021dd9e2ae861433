package gc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server/scrub"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// The trees of a snapshot of 2M files take about a quarter of maxAuditedNodeCount. An entry takes about 150 bytes.
	maxAuditedNodeCount = 1 << 20
	maxAuditedPackCount = 1 << 18
	// An audit that meets more than smallAuditNodeCount new nodes needs one of the collector's large slots.
	// So the forks of a trunk wait for the first of them to read it, instead of each reading it.
	smallAuditNodeCount = 1024
	// auditConcurrency is high because forks wait for the audit of their trunk.
	auditConcurrency = 64
)

// ErrUnreadable marks the failure of an audit while the store returns its marker, so other audits can succeed.
var ErrUnreadable = errors.New("a pack is unreadable")

// Auditor finds out whether the store has every pack that a checkpoint reaches. It reads the trees, the last byte of
// each pack, and all of a pack that it once found lost. It remembers what it found intact, so shared objects are read
// once. It is safe for concurrent use.
type Auditor struct {
	collector *Collector
	// intactNodes are those whose whole subtree is in the store.
	intactNodes  *lru.Cache[nodeHash, struct{}]
	presentPacks *lru.Cache[pack.ID, *packProbe]
	// presentObjects has a length that each object of a bundle is known to reach.
	presentObjects *lru.Cache[objectID, uint64]
}

// packProbe is filled by the first audit that finds the pack, while the others wait.
type packProbe struct {
	mutex sync.Mutex
	// foundAt is the start of the last read that found the pack whole, or zero.
	foundAt time.Time
	wasLost bool
	// A failed read stands for as long again as it took, so the checkpoints that share a pack do not each wait for it.
	failure    error
	failsUntil time.Time
}

// NewAuditor returns an Auditor that shares the collector's rate limit and caches.
func (c *Collector) NewAuditor() (*Auditor, error) {
	nodes, err := lru.New[nodeHash, struct{}](maxAuditedNodeCount)
	if err != nil {
		return nil, err
	}
	packs, err := lru.New[pack.ID, *packProbe](maxAuditedPackCount)
	if err != nil {
		return nil, err
	}
	objects, err := lru.New[objectID, uint64](maxAuditedPackCount)
	return &Auditor{collector: c, intactNodes: nodes, presentPacks: packs, presentObjects: objects}, err
}

// FindCorruption returns why checkpoint is corrupt, or nil if it is intact. With an error, there is no result.
func (a *Auditor) FindCorruption(ctx context.Context, checkpoint *controlv1.Checkpoint) (corruption, err error) {
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err == nil {
		err = a.traceRoot(ctx, root.Ref)
	}
	if isCorruption(err) {
		return err, nil
	}
	if err != nil && a.collector.isStoreServing(ctx) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return nil, err
}

func (a *Auditor) traceRoot(ctx context.Context, root tree.Ref) error {
	start := time.Now()
	var mutex sync.Mutex
	slot := largeSlot{slots: a.collector.largeSlots}
	defer slot.release()
	visited := map[nodeHash]struct{}{}
	// markVisited reports whether the subtree of the node has yet to be read.
	markVisited := func(ctx context.Context, hash nodeHash) (bool, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(visited) >= smallAuditNodeCount {
			if err := slot.acquire(ctx); err != nil {
				return false, err
			}
		}
		// Checked after the wait, in which another audit may have read the same trunk.
		_, isVisited := visited[hash]
		_, isIntact := a.intactNodes.Get(hash)
		if !isVisited && !isIntact && len(visited) < maxAuditedNodeCount {
			visited[hash] = struct{}{}
		}
		return !isVisited && !isIntact, nil
	}
	visit := func(ctx context.Context, object snapshot.Object) (bool, error) {
		if err := a.checkPack(ctx, object.Ref.Locator.Pack, start); err != nil || !object.Ref.IsNode(object.Type) {
			return false, err
		}
		return markVisited(ctx, hashNode(node{entryType: object.Type, ref: object.Ref}))
	}
	config := snapshot.TraceConfig{Visit: visit, Concurrency: auditConcurrency}
	if err := a.collector.trees.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: root}, config); err != nil {
		return err
	}
	for hash := range visited {
		a.intactNodes.Add(hash, struct{}{})
	}
	return nil
}

func (a *Auditor) lockProbe(id pack.ID) *packProbe {
	probe, isKnown := a.presentPacks.Get(id)
	if !isKnown {
		probe = &packProbe{}
		if previous, isAdded, _ := a.presentPacks.PeekOrAdd(id, probe); isAdded {
			probe = previous
		}
	}
	probe.mutex.Lock()
	return probe
}

func (a *Auditor) recordLoss(id pack.ID) {
	probe := a.lockProbe(id)
	defer probe.mutex.Unlock()
	probe.wasLost = true
	probe.foundAt = time.Time{}
}

// checkPack reads the store, because a listing may include deleted objects. A pack that was lost is read again for
// an audit that began at auditStart, since the copy that puts it back may have been started over.
func (a *Auditor) checkPack(ctx context.Context, id pack.ID, auditStart time.Time) error {
	probe := a.lockProbe(id)
	defer probe.mutex.Unlock()
	wasFound := !probe.foundAt.IsZero()
	if wasFound && (!probe.wasLost || !probe.foundAt.Before(auditStart)) {
		return nil
	}
	start := time.Now()
	if start.Before(probe.failsUntil) {
		return probe.failure
	}
	err := a.probePack(ctx, id, probe.wasLost)
	if err == nil && probe.wasLost && !wasFound {
		err = a.verifyChecksum(ctx, id)
	}
	if err == nil {
		probe.foundAt = start
	} else if isLoss(err) {
		probe.wasLost = true
		probe.foundAt = time.Time{}
	}
	if err != nil && !isLoss(err) && ctx.Err() == nil {
		probe.failure = err
		probe.failsUntil = time.Now().Add(time.Since(start))
	}
	if errcode.Classify(err) == errcode.NotFound {
		return errcode.Corrupt.Errorf("the store has no pack %s", id)
	}
	return err
}

// probePack returns nil if the store has the last byte of the pack id.
func (a *Auditor) probePack(ctx context.Context, id pack.ID, wasLost bool) error {
	row, object, err := a.collector.findPack(ctx, id)
	end := uint64(row.GetBundleOffset()) + row.GetSize()
	presentBytes, isKnown := a.presentObjects.Get(object)
	if err != nil || (isKnown && end <= presentBytes && !wasLost) {
		return err
	}
	lastOffset := uint32(max(row.GetSize(), 1) - 1)
	data, err := a.collector.readRange(ctx, id, lastOffset, 1)
	if err == nil && len(data) == 0 {
		if err := a.collector.searchForMoved(ctx, id); err != nil {
			return errcode.Unavailable.Errorf("search for a whole copy of pack %s: %s", id, err.Error())
		}
		data, err = a.collector.readRange(ctx, id, lastOffset, 1)
	}
	if err != nil {
		return err
	}
	if len(data) == 0 {
		return errcode.Corrupt.Errorf("pack %s in the store is shorter than its %d bytes", id, row.GetSize())
	}
	// The read may have moved the pack, because its object was missing.
	latest, err := a.collector.findObject(ctx, id)
	if object.number != 0 && latest == object {
		a.presentObjects.Add(object, end)
	}
	return err
}

// verifyChecksum reads all of a pack that has been put back. Its copy may have the final size before the final bytes.
func (a *Auditor) verifyChecksum(ctx context.Context, id pack.ID) error {
	row, _, err := a.collector.findPack(ctx, id)
	if err != nil || row == nil || row.Crc32C == nil {
		return err
	}
	return store.FindGoodCopy(ctx, func(ctx context.Context) error {
		data, err := a.collector.readRange(ctx, id, 0, uint32(row.GetSize()))
		if err == nil && scrub.ExtractPack(data, 0, row) == nil {
			return errcode.Corrupt.Errorf("pack %s in the store does not have the CRC-32C %08x", id, row.GetCrc32C())
		}
		return err
	})
}
