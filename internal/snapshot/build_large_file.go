package snapshot

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

// windowSize is how much of a large file is in memory at once. Its chunks are hashed and compressed in parallel.
const windowSize = 16 * object.MaxChunkSize

// maxWindowCount bounds the large files that one build reads at once.
const maxWindowCount = 12

var (
	windowPool = sync.Pool{New: func() any { return new([windowSize]byte) }}
	// zeroChunkRefs is the most of a hole that one step skips.
	zeroChunkRefs = slices.Repeat([]tree.Ref{{Digest: object.ZeroChunkDigest, Size: object.MaxChunkSize}}, 1024)
)

func (b *builder) buildLargeFile(ctx context.Context, change *Change, candidates []candidate) (tree.Ref, error) {
	reusable, err := b.listReusable(ctx, candidates)
	if err != nil {
		return tree.Ref{}, err
	}
	select {
	case b.windowSlots <- struct{}{}:
		defer func() { <-b.windowSlots }()
	case <-ctx.Done():
		return tree.Ref{}, ctx.Err()
	}
	window := windowPool.Get().(*[windowSize]byte)
	defer windowPool.Put(window)
	index := indexWriter{builder: b, entryType: tree.File, reusable: reusable}
	err = readContent(change, func(content Content) error {
		for offset := int64(0); offset < change.Size; {
			refs, err := b.storeNextChunks(content, window[:min(windowSize, change.Size-offset)], offset, change.Size, reusable)
			if err != nil {
				return err
			}
			start := offset
			for _, ref := range refs {
				if err := index.add(0, tree.Child{Ref: ref}); err != nil {
					return err
				}
				offset += int64(ref.Size)
			}
			b.config.ReportProgress(0, offset-start)
			if ctx.Err() != nil {
				return ctx.Err()
			}
		}
		return nil
	})
	if err != nil {
		return tree.Ref{}, err
	}
	return index.finish()
}

// storeNextChunks stores at least one chunk of content, from the chunk boundary at offset on.
func (b *builder) storeNextChunks(content Content, window []byte, offset, size int64, reusable reusableObjects) ([]tree.Ref, error) {
	if sparse, isSparse := content.(SparseContent); isSparse {
		dataOffset, err := sparse.FindData(offset)
		if err != nil {
			return nil, err
		}
		if count := (min(dataOffset, size) - offset) / object.MaxChunkSize; count > 0 {
			return zeroChunkRefs[:min(count, int64(len(zeroChunkRefs)))], nil
		}
	}
	if err := readExactly(content, window, offset); err != nil {
		return nil, err
	}
	isLastWindow := offset+int64(len(window)) == size
	var chunks [][]byte
	for len(window) >= object.MaxChunkSize || (isLastWindow && len(window) > 0) {
		length := object.FindChunkLength(window)
		chunks, window = append(chunks, window[:length]), window[length:]
	}
	return b.storeChunks(chunks, reusable)
}

// storeChunks stores the chunks that are neither zeros nor in reusable, and adds them to reusable.
func (b *builder) storeChunks(chunks [][]byte, reusable reusableObjects) ([]tree.Ref, error) {
	refs, frames := make([]tree.Ref, len(chunks)), make([][]byte, len(chunks))
	var group sync.WaitGroup
	for index, chunk := range chunks {
		group.Go(func() {
			refs[index] = tree.Ref{Digest: object.Hash(chunk), Size: uint64(len(chunk))}
			if _, isStored := reusable[reusableKey{digest: refs[index].Digest}]; !isStored && !object.IsZero(chunk) {
				frames[index] = b.encodeFrame(chunk)
			}
		})
	}
	group.Wait()
	for index := range refs {
		ref := &refs[index]
		if found, isStored := b.findReusable(reusable, *ref); isStored {
			*ref = found.ref
			continue
		}
		var err error
		if ref.Locator.Extent, err = b.appendFrame(pack.LargeFiles, frames[index]); err != nil {
			return nil, err
		}
		reusable[reusableKey{digest: ref.Digest}] = reusableObject{ref: *ref, referenceIndex: noReference}
	}
	return refs, nil
}

// HasContent reports whether the file or symlink that change describes has the content expected.
func HasContent(ctx context.Context, change Change, expected tree.Ref) (bool, error) {
	if uint64(change.Size) != expected.Size {
		return false, nil
	}
	b := newBuilder(nil, BuildConfig{})
	b.unstoredNodes = map[object.Digest]*tree.Node{}
	var actual tree.Entry
	var err error
	if change.Size > object.MaxChunkSize {
		actual.Ref, err = b.buildLargeFile(ctx, &change, nil)
	} else {
		_, err = b.appendSmallFile(make([]byte, 0, change.Size), newBatch(), file{change: &change, result: &actual}, nil)
	}
	return err == nil && actual.Ref.Digest == expected.Digest, err
}
