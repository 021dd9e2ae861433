package snapshot

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// A reference to another frame costs the reader of a directory one more request, so a small file is stored again
// unless the reference pays for that request.
const (
	// minSharedFrameBytes is how much a batch must take from one frame to refer to it.
	minSharedFrameBytes = 32 << 10
	// maxSharedFrameCount is the number of frames to which a batch may refer if it then needs none of its own.
	// The batches of a copied directory are not aligned with the original's, so each spans two or three.
	maxSharedFrameCount = 3
	// maxLinkCopyCount bounds how often one small file is stored because it has hard links.
	maxLinkCopyCount = 4
)

// frame is the stored form of a batch's small files. Its extent is set when the batch is stored.
type frame struct {
	extent pack.Extent
	// repeated has the start of each blob that a later frame has too.
	repeated map[object.Digest]uint32
}

// frameSource is either a frame of this build or the extent of an existing one.
type frameSource struct {
	built    *frame
	existing pack.Extent
}

func (s frameSource) getExtent() pack.Extent {
	if s.built != nil {
		return s.built.extent
	}
	return s.existing
}

// builtBlob is the position of a small file in a frame of this build.
type builtBlob struct {
	frame      *frame
	start      uint32
	isRepeated bool
}

// blobPosition is where a blob is stored. The zero value means nowhere.
type blobPosition struct {
	source frameSource
	start  uint32
	// leaf is set for an existing frame, and has the entry that refers to it.
	leaf *scannedEntries
	// isRepeated is true if the blob has other positions too.
	isRepeated bool
}

func (p blobPosition) isFound() bool { return p.source != frameSource{} }

// newBlob is a small file whose content its path did not have before.
type newBlob struct {
	file
	data []byte
	// isNewName is true if the path had no file before.
	isNewName bool
	blobPosition
}

// readSmallFile reads a single-blob file into buffer, and adds it to full.blobs unless it already has a locator.
// It returns the number of bytes of buffer that stay in use.
func (b *builder) readSmallFile(ctx context.Context, buffer []byte, full *batch, f file) (int, error) {
	candidates, err := b.listFileCandidates(ctx, f)
	if err != nil {
		return 0, err
	}
	data := buffer[:f.change.Size]
	ref, err := readBlob(f.change, data)
	if err != nil {
		return 0, err
	}
	f.result.Ref = ref
	f.result.Ref.Summary.HasDatabase = f.change.Type == tree.File &&
		(tree.IsDatabase(data) || len(data) == 0 && tree.HasDatabaseName(f.change.Name))
	index := slices.IndexFunc(candidates, func(c candidate) bool {
		return c.entry.Ref.Digest == ref.Digest && c.entry.Ref.Level == 0 && !b.rewriter.isHinted(c.entry.Ref)
	})
	if index >= 0 {
		b.recordUse(candidates[index].referenceIndex)
		f.result.Ref.Locator = candidates[index].entry.Ref.Locator
		return 0, nil
	}
	if b.writer == nil || object.IsZero(data) {
		return 0, nil
	}
	full.blobs = append(full.blobs, newBlob{file: f, data: data, isNewName: len(candidates) == 0})
	return len(data), nil
}

// readBlob fills data with the content of change, and returns its Ref without a locator.
func readBlob(change *Change, data []byte) (tree.Ref, error) {
	if len(data) > 0 {
		err := readContent(change, func(content Content) error { return readExactly(content, data, 0) })
		if err != nil {
			return tree.Ref{}, err
		}
	}
	return tree.Ref{Digest: object.Hash(data), Size: uint64(len(data))}, nil
}

// planQueue holds the batches that are read but not planned. They are planned in order, so that a blob refers only to
// frames that are stored before its own.
type planQueue struct {
	mutex sync.Mutex
	// waiting is keyed by batch.index.
	waiting    map[int]*batch
	nextIndex  int
	isPlanning bool
}

// waitForPlan returns once planFrame has run for full. The goroutine that completes a run of consecutive batches plans
// all of them: waking each in turn would put the scheduler's latency between any two.
func (b *builder) waitForPlan(ctx context.Context, full *batch) error {
	queue := &b.planQueue
	queue.mutex.Lock()
	queue.waiting[full.index] = full
	for !queue.isPlanning && queue.waiting[queue.nextIndex] != nil {
		next := queue.waiting[queue.nextIndex]
		delete(queue.waiting, queue.nextIndex)
		queue.nextIndex++
		queue.isPlanning = true
		queue.mutex.Unlock()
		b.planFrame(ctx, next)
		close(next.isPlanned)
		queue.mutex.Lock()
		queue.isPlanning = false
	}
	queue.mutex.Unlock()
	select {
	case <-full.isPlanned:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// planFrame gives each of full.blobs a position, and sets full.content.
func (b *builder) planFrame(ctx context.Context, full *batch) {
	sharedBytes, isAllFound := b.findBlobs(ctx, full.blobs)
	needsNoFrame := isAllFound && len(sharedBytes) <= maxSharedFrameCount
	for index := range full.blobs {
		blob := &full.blobs[index]
		if needsNoFrame || sharedBytes[blob.source] >= minSharedFrameBytes {
			if blob.leaf != nil {
				b.recordUse(blob.leaf.referenceIndex)
			}
			continue
		}
		digest := blob.result.Ref.Digest
		position, _ := b.builtBlobs.get(digest)
		if position.frame != full.ownFrame {
			position.start = uint32(len(full.content))
			full.content = append(full.content, blob.data...)
			b.addBlob(digest, full.ownFrame, position.start)
		}
		blob.blobPosition = blobPosition{source: frameSource{built: full.ownFrame}, start: position.start}
	}
}

// addBlob records that the frame f of this build has the blob digest at start.
func (b *builder) addBlob(digest object.Digest, f *frame, start uint32) {
	earlier, isRepeated := b.builtBlobs.get(digest)
	if isRepeated {
		if earlier.frame.repeated == nil {
			earlier.frame.repeated = map[object.Digest]uint32{}
		}
		earlier.frame.repeated[digest] = earlier.start
	}
	b.builtBlobs.put(digest, builtBlob{f, start, isRepeated})
}

// findBlobs gives each blob the position of an equal one, if there is any, and sums the sizes of those by frame.
// Of the copies of a common file, such as a license, it prefers one beside the other blobs.
func (b *builder) findBlobs(ctx context.Context, blobs []newBlob) (sharedBytes map[frameSource]int, isAllFound bool) {
	isAllFound = true
	var anchors []blobPosition
	for index := range blobs {
		blob := &blobs[index]
		blob.blobPosition = b.findBlob(ctx, blob)
		isAllFound = isAllFound && blob.isFound()
		if blob.isFound() && !blob.isRepeated && len(anchors) < maxSharedFrameCount &&
			(len(anchors) == 0 || anchors[len(anchors)-1].source != blob.source) {
			anchors = append(anchors, blob.blobPosition)
		}
	}
	sharedBytes = map[frameSource]int{}
	isCounted := map[object.Digest]bool{}
	for index := range blobs {
		blob := &blobs[index]
		digest := blob.result.Ref.Digest
		for _, anchor := range anchors {
			if blob.isRepeated {
				blob.blobPosition = cmp.Or(b.findBeside(anchor, digest), blob.blobPosition)
			}
		}
		if blob.isFound() && !isCounted[digest] {
			isCounted[digest] = true
			sharedBytes[blob.source] += len(blob.data)
		}
	}
	return sharedBytes, isAllFound
}

func (b *builder) findBlob(ctx context.Context, blob *newBlob) blobPosition {
	if blob.isRewritten || blob.change.isCopy {
		return blobPosition{}
	}
	if built, isBuilt := b.builtBlobs.get(blob.result.Ref.Digest); isBuilt {
		return blobPosition{source: frameSource{built: built.frame}, start: built.start, isRepeated: built.isRepeated}
	}
	return b.search.findBlob(ctx, blob.result.Ref, blob.isNewName)
}

// findBeside returns the position of a repeated blob in the frame or the directory of anchor, or the zero position.
func (b *builder) findBeside(anchor blobPosition, digest object.Digest) blobPosition {
	if built := anchor.source.built; built != nil {
		if start, isFound := built.repeated[digest]; isFound {
			return blobPosition{source: anchor.source, start: start}
		}
		return blobPosition{}
	}
	for index := range anchor.leaf.entries {
		if entry := &anchor.leaf.entries[index]; entry.Ref.Digest == digest && b.isSharedBlob(entry) {
			return anchor.leaf.getPosition(entry)
		}
	}
	return blobPosition{}
}

// isSharedBlob reports whether the content of entry is a single blob that a new file may refer to.
func (b *builder) isSharedBlob(entry *tree.Entry) bool {
	return !entry.Ref.IsNode(entry.Type) && entry.Ref.Locator.IsStored() && !b.rewriter.isHinted(entry.Ref)
}
