package prefetch

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// minEntryCost makes the byte budget bound a walk over empty entries too.
const minEntryCost = 16

// walker prefetches entries in path order until its budget is spent.
type walker struct {
	reader         *snapshot.Reader
	remainingBytes int64
	includesData   bool
	// isRecursive descends into large directories. A crawl does not need that, since it will list each of them.
	isRecursive bool
	// send, if set, gets the extents instead of the reader's source.
	send       func(...pack.Extent)
	extents    []pack.Extent
	lastByPack map[pack.ID]pack.Extent
}

func (w *walker) add(extents ...pack.Extent) {
	if w.lastByPack == nil {
		w.lastByPack = map[pack.ID]pack.Extent{}
	}
	for _, extent := range extents {
		// Neighbours share frames, so the budget pays only for what the last extent of the same pack does not hold.
		last := w.lastByPack[extent.Pack]
		overlap := max(int64(min(last.End(), extent.End()))-int64(max(last.Offset, extent.Offset)), 0)
		if overlap < int64(extent.Length) {
			w.extents = append(w.extents, extent)
			w.lastByPack[extent.Pack] = extent
			w.remainingBytes -= int64(extent.Length) - overlap
		}
	}
}

func (w *walker) flush() {
	if w.send == nil {
		w.send = w.reader.Prefetch
	}
	w.send(pack.Coalesce(w.extents, 0)...)
	w.extents = nil
}

func (w *walker) walkDirectory(ctx context.Context, directory tree.Ref) {
	for start := uint64(0); start < directory.Size && w.remainingBytes > 0; {
		entries, err := w.reader.ReadEntries(ctx, directory, start)
		if err != nil {
			return
		}
		w.walkEntries(ctx, entries)
		start += uint64(len(entries))
	}
}

func (w *walker) walkEntries(ctx context.Context, entries []tree.Entry) {
	for index := 0; index < len(entries) && w.remainingBytes > 0; index++ {
		w.remainingBytes -= minEntryCost
		switch entry := &entries[index]; {
		case entry.Layout == nil:
			if w.includesData && entry.Ref.Locator.IsStored() {
				w.add(entry.Ref.Locator.Extent)
			}
		case entry.Layout.Complete || !w.isRecursive:
			w.add(entry.Layout.Trees...)
			if w.includesData {
				w.add(entry.Layout.Data...)
			}
		default:
			// Reading the node may wait, so what is known goes out first.
			w.flush()
			w.walkDirectory(ctx, entry.Ref)
		}
	}
}
