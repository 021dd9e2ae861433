package snapshot

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	maxRelocationCount    = 8
	relocationConcurrency = 32
)

// relocation corrects the locators of packs that were uploaded under another ID than the one that they were built with.
// It stores again only the nodes above such a pack, so a failed upload costs a large import neither its other packs
// nor a second reading of its files.
type relocation struct {
	*builder
	// storedIDs maps the ID in a locator to the ID in the store, for every pack of this build.
	storedIDs map[pack.ID]pack.ID
}

// finishPacks waits for the uploads, and returns a snapshot equal to root that refers to no ID
// whose upload is in doubt.
func (b *builder) finishPacks(ctx context.Context, root tree.Entry) (*BuildResult, error) {
	result := &BuildResult{Root: root}
	r := relocation{builder: b, storedIDs: map[pack.ID]pack.ID{}}
	for count := 0; ; count++ {
		packs, err := b.writer.Finish()
		if err != nil {
			return nil, err
		}
		result.Packs = append(result.Packs, packs...)
		if !slices.ContainsFunc(packs, func(info pack.Info) bool { return info.ID != info.OriginalID }) {
			return result, nil
		}
		if count == maxRelocationCount {
			return nil, errcode.Unavailable.Errorf(
				"uploads were interrupted %d times in a row; check the store's health", count+1,
			)
		}
		for _, info := range result.Packs {
			r.storedIDs[info.OriginalID] = info.ID
			r.storedIDs[info.ID] = info.ID
		}
		b.writer = pack.NewWriter(ctx, b.config.Packs, singlePackBytes)
		b.builtParts.locators = recentMap[reusableKey, pack.Locator]{} // These locators are the ones to correct.
		err = r.fetchNodes(ctx, result.Root.Ref)
		if err == nil {
			err = r.relocateEntry(ctx, &result.Root)
		}
		if err != nil {
			b.writer.Abort()
			return nil, err
		}
	}
}

// fetchNodes caches the new nodes concurrently. relocateEntry is serial, to keep path order in the packs.
func (r relocation) fetchNodes(ctx context.Context, root tree.Ref) error {
	reader := *r.reader
	reader.source = renamedSource{r.reader.source, r.storedIDs}
	return reader.Trace(ctx, Object{Type: tree.Directory, Ref: root}, TraceConfig{
		Concurrency: relocationConcurrency,
		Visit: func(_ context.Context, visited Object) (bool, error) {
			_, isNew := r.storedIDs[visited.Ref.Locator.Pack]
			return isNew, nil
		},
	})
}

func (r relocation) relocateEntry(ctx context.Context, entry *tree.Entry) error {
	ref, layout, err := r.relocateRef(ctx, entry.Ref, entry.Type)
	if err == nil && ref != entry.Ref {
		entry.Ref = ref
		if entry.Type == tree.Directory {
			entry.Layout = addOwnNode(layout, ref)
		}
	}
	return err
}

// relocateRef returns the corrected ref. For a directory whose ref changes, layout covers all but its own node.
func (r relocation) relocateRef(
	ctx context.Context, ref tree.Ref, entryType tree.Type,
) (_ tree.Ref, layout *tree.Layout, err error) {
	storedID, isNew := r.storedIDs[ref.Locator.Pack]
	if !isNew {
		return ref, nil, nil // An older object cannot refer to a new pack.
	}
	ref.Locator.Pack = storedID
	if !ref.IsNode(entryType) {
		return ref, nil, nil
	}
	original, err := r.reader.ReadNode(ctx, ref, entryType)
	if err != nil {
		return ref, nil, err
	}
	node := &tree.Node{
		Level:    original.Level,
		Entries:  slices.Clone(original.Entries),
		Children: slices.Clone(original.Children),
	}
	for index := range node.Children {
		node.Children[index].Ref, _, err = r.relocateRef(ctx, node.Children[index].Ref, entryType)
		if err != nil {
			return ref, nil, err
		}
	}
	for index := range node.Entries {
		if err := r.relocateEntry(ctx, &node.Entries[index]); err != nil {
			return ref, nil, err
		}
	}
	layout = &tree.Layout{}
	stream := pack.LargeTrees
	if node.Level == 0 {
		layout, stream = planLeaf(node.Entries, pack.Extent{})
	}
	isUnchanged := slices.Equal(node.Entries, original.Entries) && slices.Equal(node.Children, original.Children)
	if isUnchanged && original.Delta == nil { // layout lacks the base of a delta.
		return ref, layout, nil
	}
	stored, _, err := r.storeNode(node, entryType, stream, nodeSources{})
	stored.ref.Summary = ref.Summary
	return stored.ref, layout, err
}

// renamedSource reads each pack under the ID that it has in the store.
type renamedSource struct {
	pack.Source
	storedIDs map[pack.ID]pack.ID
}

func (s renamedSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	extent.Pack = cmp.Or(s.storedIDs[extent.Pack], extent.Pack)
	return s.Source.Read(ctx, extent)
}

func (s renamedSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	extent.Pack = cmp.Or(s.storedIDs[extent.Pack], extent.Pack)
	return s.Source.Reread(ctx, extent)
}
