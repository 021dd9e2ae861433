package scrub

import (
	"context"
	"errors"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const (
	// A snapshot of 2M files has about half of maxResultCount nodes. A result takes about 250 bytes.
	maxResultCount    = 1 << 19
	maxKnownPackCount = 1 << 16
	// maxTraceDepth bounds the recursion into an untrusted tree, as snapshot.Reader.Trace does.
	maxTraceDepth = 8 * tree.MaxDepth
)

// tracer decides whether checkpoints need lost bytes of the packs that are damaged at one Cluster.DamageIndex.
// It remembers the result of each subtree, intact or not, so a fork costs only the nodes that it has changed.
// It is not safe for concurrent use.
type tracer struct {
	scrubber    *Scrubber
	damageIndex uint64
	hasSuspects bool
	reader      *snapshot.Reader
	// results is true for the nodes and blobs that are or reach a lost object.
	results      *simplelru.LRU[pack.Locator, bool]
	damagedPacks *simplelru.LRU[pack.ID, bool]
	// verification, if set, has the packs that count as damaged. It gets each bad object, which does not end the trace.
	verification *verification
}

func newTracer(s *Scrubber, cluster *catalogv1.Cluster) (*tracer, error) {
	source, sourceErr := packstore.NewBlockSource(
		func(ctx context.Context, id pack.ID, offset, length uint32) ([]byte, error) {
			return s.readLimited(ctx, int64(length), func() ([]byte, error) {
				return s.config.ReadPack(ctx, id, int64(offset), int64(length))
			})
		})
	results, resultsErr := simplelru.NewLRU[pack.Locator, bool](maxResultCount, nil)
	damagedPacks, packsErr := simplelru.NewLRU[pack.ID, bool](maxKnownPackCount, nil)
	if err := errors.Join(sourceErr, resultsErr, packsErr); err != nil {
		return nil, err
	}
	return &tracer{
		scrubber: s, damageIndex: cluster.GetDamageIndex(), hasSuspects: cluster.GetSuspectPackCount() > 0,
		reader:  snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: 1}),
		results: results, damagedPacks: damagedPacks,
	}, nil
}

func (t *tracer) needsLostData(ctx context.Context, checkpoint *controlv1.Checkpoint) (bool, error) {
	root, err := tree.DecodeRoot(checkpoint.GetRoot())
	if err != nil || !t.hasSuspects {
		return false, nil //nolint:nilerr // A root that cannot be decoded refers to no pack.
	}
	return t.reachesLoss(ctx, root.Ref, tree.Directory, 0)
}

func (t *tracer) reachesLoss(ctx context.Context, ref tree.Ref, entryType tree.Type, depth int) (bool, error) {
	if !ref.Locator.IsStored() || depth > maxTraceDepth {
		return false, ctx.Err()
	}
	isDamaged, err := t.isPackDamaged(ctx, ref.Locator.Pack)
	if err != nil || (!isDamaged && !ref.IsNode(entryType)) {
		return false, err
	}
	if isLost, isKnown := t.results.Get(ref.Locator); isKnown {
		return isLost, nil
	}
	node := &tree.Node{}
	if ref.IsNode(entryType) {
		node, err = t.reader.ReadNode(ctx, ref, entryType)
	} else {
		_, err = t.reader.ReadBlob(ctx, ref)
	}
	// A bad node of any other pack is garbage, or a pass will find its pack and queue another search.
	isLost := false
	if err == nil {
		isLost, err = t.hasLostChild(ctx, node, entryType, depth)
	} else if baseErr, hasBadBase := errors.AsType[*snapshot.DeltaBaseError](err); hasBadBase {
		isLost, err = t.isBadObjectLost(ctx, baseErr.Delta.Base.Locator.Pack, ref.IsNode(entryType))
	} else if errors.Is(err, errcode.Corrupt) {
		isLost, err = t.isBadObjectLost(ctx, ref.Locator.Pack, ref.IsNode(entryType))
	}
	if err != nil {
		return false, err
	}
	t.results.Add(ref.Locator, isLost)
	return isLost, nil
}

// isBadObjectLost is for an object that cannot be read because of the pack id.
func (t *tracer) isBadObjectLost(ctx context.Context, id pack.ID, isNode bool) (bool, error) {
	if t.verification == nil {
		return t.isPackDamaged(ctx, id)
	}
	t.verification.badPacks[id] = true
	t.verification.isIncomplete = t.verification.isIncomplete || isNode
	return false, nil
}

func (t *tracer) hasLostChild(ctx context.Context, node *tree.Node, entryType tree.Type, depth int) (bool, error) {
	for index := range node.Children {
		if isLost, err := t.reachesLoss(ctx, node.Children[index].Ref, entryType, depth); isLost || err != nil {
			return isLost, err
		}
	}
	for index := range node.Entries {
		entry := &node.Entries[index]
		if isLost, err := t.reachesLoss(ctx, entry.Ref, entry.Type, depth+1); isLost || err != nil {
			return isLost, err
		}
	}
	return false, nil
}

func (t *tracer) isPackDamaged(ctx context.Context, id pack.ID) (bool, error) {
	if t.verification != nil {
		return t.verification.packs[id] != nil, nil
	}
	if isDamaged, isKnown := t.damagedPacks.Get(id); isKnown {
		return isDamaged, nil
	}
	isDamaged, err := readCatalog(ctx, t.scrubber, func(reader *catalog.Reader) (bool, error) {
		return reader.IsPackDamaged(id)
	})
	if err == nil {
		t.damagedPacks.Add(id, isDamaged)
	}
	return isDamaged, err
}
