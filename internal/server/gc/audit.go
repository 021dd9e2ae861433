package gc

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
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

// Auditor finds out whether the store has every pack that a checkpoint reaches. It reads the trees, and one byte of
// each pack or object of a bundle. It remembers what it found intact, so shared objects are read once.
// It is safe for concurrent use.
type Auditor struct {
	collector *Collector
	// intactNodes are those whose whole subtree is in the store.
	intactNodes    *lru.Cache[nodeHash, struct{}]
	presentPacks   *lru.Cache[pack.ID, *packProbe]
	presentObjects *lru.Cache[objectID, struct{}]
}

// packProbe is filled by the first audit that finds the pack, while the others wait.
type packProbe struct {
	mutex     sync.Mutex
	isPresent bool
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
	objects, err := lru.New[objectID, struct{}](maxAuditedPackCount)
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
	return nil, err
}

func (a *Auditor) traceRoot(ctx context.Context, root tree.Ref) error {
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
		if err := a.checkPack(ctx, object.Ref.Locator.Pack); err != nil || !object.Ref.IsNode(object.Type) {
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

// checkPack reads the store, because a listing may include deleted objects.
func (a *Auditor) checkPack(ctx context.Context, id pack.ID) error {
	probe, isKnown := a.presentPacks.Get(id)
	if !isKnown {
		probe = &packProbe{}
		if previous, isAdded, _ := a.presentPacks.PeekOrAdd(id, probe); isAdded {
			probe = previous
		}
	}
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if probe.isPresent {
		return nil
	}
	err := a.probePack(ctx, id)
	probe.isPresent = err == nil
	if errcode.Classify(err) == errcode.NotFound {
		return errcode.Corrupt.Errorf("the store has no pack %s", id)
	}
	return err
}

func (a *Auditor) probePack(ctx context.Context, id pack.ID) error {
	object, err := a.collector.findObject(ctx, id)
	if err != nil || a.presentObjects.Contains(object) {
		return err
	}
	if _, err := a.collector.readRange(ctx, id, 0, 1); err != nil {
		return err
	}
	// The read may have moved the pack, because its object was missing.
	latest, err := a.collector.findObject(ctx, id)
	if object.number != 0 && latest == object {
		a.presentObjects.Add(object, struct{}{})
	}
	return err
}
