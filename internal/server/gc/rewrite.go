package gc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// A pack is sparse below this live share, so packs that are not sparse hold at most 1.33 times their live data.
	sparseLivePercent = 75
	// Rewriting delays a checkpoint, so it waits until sparse packs waste this share of the workspace's live bytes.
	minWastePercent    = 10
	maxHintedPackCount = 512
	maxHintedPathBytes = 32 << 10
	// maxForeignNodeCount bounds the nodes of deleted workspaces that one search for sparse packs reads.
	maxForeignNodeCount = 4096
)

var errHintFull = errors.New("the rewrite hint is full")

// planRewrite finds the packs that few live objects keep from being deleted. The writer of the workspace is asked to
// store those objects again; a deleted workspace's packs are flagged for the one workspace that still uses them.
func (c *cycle) planRewrite(
	ctx context.Context, reader *catalog.Reader, inventory *catalog.Inventory, m *marks,
	completion *catalogv1.WorkspaceCollection,
) error {
	sparse := findSparsePacks(inventory, m.own)
	if inventory.Workspace.GetIsDeleted() {
		// Several writers would each store their own copy.
		if inventory.WriterCount > 1 || len(inventory.Roots) > 0 {
			return nil
		}
		for _, id := range slices.SortedFunc(maps.Keys(sparse), pack.ID.Compare) {
			if !inventory.Packs[id].GetIsSparse() && len(completion.SparsePacks) < maxHintedPackCount {
				completion.SparsePacks = append(completion.SparsePacks, contract.EncodePackID(id))
			}
		}
		return nil
	}
	if inventory.Workspace.HeadSequence == nil || (len(sparse) == 0 && !m.isNarrowing) {
		return nil
	}
	head, err := tree.DecodeRoot(inventory.Roots[len(inventory.Roots)-1])
	if err != nil {
		return err
	}
	search := &hintSearch{
		marks:       m,
		reader:      reader,
		ownSparse:   sparse,
		foreign:     map[pack.ID]foreignPack{},
		hintedPacks: map[pack.ID]bool{},
		hintedPaths: map[string]bool{},
	}
	// A hint is optional, so a search that fails leaves what it has found.
	start := snapshot.Object{Type: tree.Directory, Ref: head.Ref}
	_ = c.chooseReader(inventory).Trace(ctx, start, snapshot.TraceConfig{
		Visit:       search.visitObject,
		VisitNode:   func(_ snapshot.Object, decoded *tree.Node) { waitForTraceWork(ctx, decoded.GetChildCount()) },
		Concurrency: getTraceConcurrency(),
	})
	completion.RewriteHint = search.buildHint()
	return ctx.Err()
}

func findSparsePacks(inventory *catalog.Inventory, live *usage) map[pack.ID]bool {
	if live.isSummary {
		return nil
	}
	sparse := map[pack.ID]bool{}
	var liveBytes, wastedBytes uint64
	for id, used := range live.packs {
		usedBytes := used.estimateBytes()
		size := inventory.Packs[id].GetSize()
		liveBytes += usedBytes
		if usedBytes*100 < size*sparseLivePercent {
			sparse[id] = true
			wastedBytes += size - usedBytes
		}
	}
	if wastedBytes*100 < liveBytes*minWastePercent {
		return nil
	}
	return sparse
}

type foreignPack struct{ isOwnerDeleted, isSparse bool }

// hintSearch finds the directories of a head that refer to sparse packs.
type hintSearch struct {
	marks     *marks
	ownSparse map[pack.ID]bool

	mutex                       sync.Mutex
	reader                      *catalog.Reader
	foreign                     map[pack.ID]foreignPack
	hintedPacks                 map[pack.ID]bool
	hintedPaths                 map[string]bool
	pathBytes, foreignNodeCount int
}

func (s *hintSearch) visitObject(_ context.Context, object snapshot.Object) (descend bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := object.Ref.Locator.Pack
	isSparse := s.ownSparse[id]
	descend = id.Workspace == s.marks.workspaceID
	if !descend && s.marks.isNarrowing {
		described, isKnown := s.foreign[id]
		if !isKnown {
			described.isOwnerDeleted, described.isSparse, err = s.reader.DescribePack(id)
			if err != nil {
				return false, err
			}
			s.foreign[id] = described
		}
		isSparse = described.isSparse
		descend = described.isOwnerDeleted && object.Ref.IsNode(object.Type) && s.foreignNodeCount < maxForeignNodeCount
		if descend {
			s.foreignNodeCount++
		}
	}
	if !isSparse {
		return descend, nil
	}
	if len(s.hintedPacks) >= maxHintedPackCount || s.pathBytes >= maxHintedPathBytes {
		return false, errHintFull
	}
	path := object.Path
	if object.Type != tree.Directory && !object.IsDeltaBase {
		path = path[:max(strings.LastIndexByte(path, '/'), 0)]
	}
	s.hintedPacks[id] = true
	if !s.hintedPaths[path] {
		s.hintedPaths[path] = true
		s.pathBytes += len(path) + 1
	}
	return descend, nil
}

func (s *hintSearch) buildHint() *controlv1.RewriteHint {
	if len(s.hintedPacks) == 0 {
		return nil
	}
	hint := &controlv1.RewriteHint{}
	for _, id := range slices.SortedFunc(maps.Keys(s.hintedPacks), pack.ID.Compare) {
		hint.Packs = append(hint.Packs, contract.EncodePackID(id))
	}
	for _, path := range slices.Sorted(maps.Keys(s.hintedPaths)) {
		hint.DirectoryPaths = append(hint.DirectoryPaths, []byte(path))
	}
	return hint
}
