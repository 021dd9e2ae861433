package snapshot

import (
	"context"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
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

// builtParts holds the chunks and index nodes that a build has stored lately, for all of its large files.
type builtParts struct {
	mutex    sync.Mutex
	locators recentMap[reusableKey, pack.Locator]
}

func (p *builtParts) has(ref tree.Ref) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isBuilt := p.locators.get(reusableKey{ref.Digest, ref.Level})
	return isBuilt
}

// storePart returns the chunk or index node ref with its locator. It calls getFrame, and stores the result, unless
// the build has stored an equal part.
func (b *builder) storePart(ref tree.Ref, getFrame func() []byte) (_ tree.Ref, err error) {
	b.builtParts.mutex.Lock()
	defer b.builtParts.mutex.Unlock()
	key := reusableKey{ref.Digest, ref.Level}
	if locator, isBuilt := b.builtParts.locators.get(key); isBuilt {
		ref.Locator = locator
		return ref, nil
	}
	ref.Locator.Extent, err = b.appendFrame(pack.LargeFiles, getFrame())
	if ref.Locator.IsStored() {
		b.builtParts.locators.put(key, ref.Locator)
	}
	return ref, err
}

func (b *builder) buildLargeFile(ctx context.Context, f file) (err error) {
	candidates, err := b.listFileCandidates(ctx, f)
	if err != nil {
		return err
	}
	if b.writer == nil {
		return b.previewLargeFile(ctx, f, candidates)
	}
	size := uint64(f.change.Size)
	var sameSize []candidate
	// An edit in place is the usual reason for a candidate of the same size, and needs no search.
	if !f.change.isCopy &&
		!slices.ContainsFunc(candidates, func(c candidate) bool { return c.entry.Ref.Size == size }) {
		var similar []candidate
		sameSize, similar = b.search.findLargeFiles(ctx, size, len(candidates) == 0)
		for _, found := range slices.Concat(sameSize[:min(len(sameSize), maxSimilarCount)], similar) {
			candidates = appendCandidate(candidates, found, tree.File)
		}
	}
	reusable, err := b.listReusable(ctx, candidates)
	if err != nil {
		return err
	}
	return b.readLargeFile(ctx, f, func(content Content) (err error) {
		if len(sameSize) > maxSimilarCount {
			if err := b.addEqualFile(ctx, reusable, content, sameSize); err != nil {
				return err
			}
		}
		f.result.Ref, err = b.storeContent(ctx, content, f.change.Size, reusable)
		return err
	})
}

// previewLargeFile reads no index node of candidates, which an outage of the store would block. Digests need none.
func (b *builder) previewLargeFile(ctx context.Context, f file, candidates []candidate) error {
	return b.readLargeFile(ctx, f, func(content Content) (err error) {
		f.result.Ref, err = b.storeContent(ctx, content, f.change.Size, nil)
		for _, c := range slices.Backward(candidates) {
			if c.entry.Ref.Digest == f.result.Ref.Digest && c.entry.Ref.Level == f.result.Ref.Level {
				f.result.Ref = c.entry.Ref
			}
		}
		return err
	})
}

// readLargeFile calls read with the content of f, while it holds one of the windowSlots.
func (b *builder) readLargeFile(ctx context.Context, f file, read func(Content) error) error {
	select {
	case b.windowSlots <- struct{}{}:
		defer func() { <-b.windowSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return readContent(f.change, read)
}

// addEqualFile hashes content, and adds the parts of the one among sameSize that has that content to reusable.
func (b *builder) addEqualFile(
	ctx context.Context, reusable reusableObjects, content Content, sameSize []candidate,
) error {
	ref, err := hashLargeFile(ctx, content, int64(sameSize[0].entry.Ref.Size))
	if err != nil {
		return err
	}
	index := slices.IndexFunc(sameSize, func(c candidate) bool { return c.entry.Ref.Digest == ref.Digest })
	if index < 0 {
		return nil
	}
	_, err = b.addReusable(ctx, reusable, sameSize[index], sameSize[index].entry.Ref)
	return ignoreUnreadable(ctx, err)
}

func hashLargeFile(ctx context.Context, content Content, size int64) (tree.Ref, error) {
	return newBuilder(nil, BuildConfig{}).storeContent(ctx, content, size, nil)
}

func (b *builder) storeContent(
	ctx context.Context, content Content, size int64, reusable reusableObjects,
) (tree.Ref, error) {
	window := windowPool.Get().(*[windowSize]byte)
	defer windowPool.Put(window)
	index := indexWriter{builder: b, entryType: tree.File, sources: nodeSources{reusable: reusable}}
	var summary tree.Summary
	clear(window[:tree.DatabaseHeaderSize]) // A hole is not read.
	for offset := int64(0); offset < size; {
		refs, err := b.storeNextChunks(content, window[:min(windowSize, size-offset)], offset, size, reusable)
		if err != nil {
			return tree.Ref{}, err
		}
		start := offset
		if start == 0 {
			summary.HasDatabase = tree.IsDatabase(window[:])
		}
		for _, ref := range refs {
			if err := index.add(0, tree.Child{Ref: ref}); err != nil {
				return tree.Ref{}, err
			}
			offset += int64(ref.Size)
			if !ref.Locator.IsStored() {
				summary.HoleBlockCount += uint32(ref.Size / tree.BlockSize)
			}
		}
		b.config.ReportProgress(0, offset-start)
		if ctx.Err() != nil {
			return tree.Ref{}, ctx.Err()
		}
	}
	ref, err := index.finish()
	ref.Summary = summary
	return ref, err
}

// storeNextChunks stores at least one chunk of content, from the chunk boundary at offset on.
func (b *builder) storeNextChunks(
	content Content, window []byte, offset, size int64, reusable reusableObjects,
) ([]tree.Ref, error) {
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
		chunks = append(chunks, window[:length])
		window = window[length:]
	}
	return b.storeChunks(chunks, reusable)
}

// storeChunks stores the chunks that are not zeros, not in reusable, and not yet stored by this build.
func (b *builder) storeChunks(chunks [][]byte, reusable reusableObjects) ([]tree.Ref, error) {
	refs := make([]tree.Ref, len(chunks))
	getFrames := make([]func() []byte, len(chunks))
	var group sync.WaitGroup
	for index, chunk := range chunks {
		group.Go(func() {
			refs[index] = tree.Ref{Digest: object.Hash(chunk), Size: uint64(len(chunk))}
			if _, isStored := reusable[reusableKey{digest: refs[index].Digest}]; isStored || object.IsZero(chunk) {
				return
			}
			getFrames[index] = sync.OnceValue(func() []byte { return b.encodeFrame(chunk) })
			if !b.builtParts.has(refs[index]) {
				getFrames[index]() // Compression runs here, in parallel, instead of under the lock in storePart.
			}
		})
	}
	group.Wait()
	for index, ref := range refs {
		var err error
		if found, isStored := b.findReusable(reusable, ref); isStored {
			refs[index] = found.ref
		} else if getFrames[index] != nil {
			refs[index], err = b.storePart(ref, getFrames[index])
		}
		if err != nil {
			return nil, err
		}
	}
	return refs, nil
}

// HasContent reports whether the file or symlink that change describes has the content expected.
func HasContent(ctx context.Context, change Change, expected tree.Ref) (bool, error) {
	if uint64(change.Size) != expected.Size {
		return false, nil
	}
	var actual tree.Ref
	var err error
	if change.Size > object.MaxChunkSize {
		err = readContent(&change, func(content Content) (err error) {
			actual, err = hashLargeFile(ctx, content, change.Size)
			return err
		})
	} else {
		actual, err = readBlob(&change, make([]byte, change.Size))
	}
	return err == nil && actual.Digest == expected.Digest, err
}
