package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// A frame ends at the first directory boundary after minFrameBytes, so that reading one package fetches little of
// its neighbours, and anywhere after maxFrameBytes.
const (
	minFrameBytes = 8 << 10
	maxFrameBytes = 128 << 10
	// These bound a batch's work, and the directories that a source of changes has open.
	maxBatchLargeBytes     = 4 << 20
	maxBatchFileCount      = 256
	maxBatchDirectoryCount = 16
	// maxPendingBatchCount is far above the number of cores: a batch that waits for the disk, or holds a large file,
	// must not leave them idle.
	maxPendingBatchCount = 128
)

// frameBuffer holds a batch's small files. The last one may start just before maxFrameBytes.
type frameBuffer [maxFrameBytes + object.MaxChunkSize]byte

var frameBufferPool = sync.Pool{New: func() any { return new(frameBuffer) }}

// file is a file or symlink that is being built.
type file struct {
	parent      *directory
	change      *Change
	result      *tree.Entry
	isRewritten bool
	// linked is set if all names of a hard link share one reading. isAlias is true for all but the first.
	linked  *linkedFile
	isAlias bool
}

// batch is consecutive files, and the directories that end among them.
type batch struct {
	files                  []file
	directories            []*directory
	smallBytes, largeBytes int64

	index int
	blobs []newBlob
	// content is that of ownFrame. It grows over the buffer that holds the data of blobs in order.
	content  []byte
	ownFrame *frame
	// isPlanned is closed once blobs have their positions.
	isPlanned chan struct{}
	// isRead is closed once encoded is the stored form of ownFrame, and the large files are stored.
	isRead  chan struct{}
	encoded []byte
	// isReported, if not nil, is closed once the entries of files and of all earlier batches have been reported.
	isReported chan struct{}
}

func newBatch(index int) *batch {
	return &batch{index: index, ownFrame: &frame{}, isPlanned: make(chan struct{}), isRead: make(chan struct{})}
}

func (b *builder) addFile(ctx context.Context, added file) error {
	open := b.openBatch
	b.joinLink(&added)
	open.files = append(open.files, added)
	switch size := added.change.Size; {
	case added.change.HasOriginContent:
		if err := b.copyOriginContent(ctx, &added); err != nil {
			return added.addPath(err)
		}
	case added.isAlias:
	case size > object.MaxChunkSize:
		open.largeBytes += size
	default:
		open.smallBytes += size
	}
	if open.smallBytes >= maxFrameBytes || open.largeBytes >= maxBatchLargeBytes ||
		len(open.files) >= maxBatchFileCount {
		return b.submitBatch(ctx)
	}
	return nil
}

func (b *builder) copyOriginContent(ctx context.Context, f *file) error {
	origin, err := b.resolveOrigin(ctx, f.change.Origin)
	if err != nil {
		return err
	}
	if origin == nil || origin.Type != f.change.Type {
		return errcode.Internal.Errorf("its origin %q is not an entry of type %d", f.change.Origin.Path, f.change.Type)
	}
	f.result.Ref = origin.Ref
	return nil
}

func (b *builder) closeDirectory(ctx context.Context, closed *directory) error {
	open := b.openBatch
	open.directories = append(open.directories, closed)
	if open.smallBytes >= minFrameBytes || len(open.directories) >= maxBatchDirectoryCount {
		return b.submitBatch(ctx)
	}
	return nil
}

func (b *builder) submitBatch(ctx context.Context) error {
	full := b.openBatch
	b.openBatch = newBatch(full.index + 1)
	submittedBytes := b.submittedBytes.Add(full.smallBytes + full.largeBytes)
	if b.config.AdmitBytes != nil {
		if err := b.config.AdmitBytes(ctx, submittedBytes); err != nil {
			return err
		}
	}
	select {
	case b.batches <- full:
	case <-ctx.Done():
		return ctx.Err()
	}
	b.group.Go(func() error { return b.readBatch(ctx, full) })
	return nil
}

// waitForBatches returns once the entries of all files that were added have been reported.
func (b *builder) waitForBatches(ctx context.Context) error {
	isReported := make(chan struct{})
	b.openBatch.isReported = isReported
	if err := b.submitBatch(ctx); err != nil {
		return err
	}
	select {
	case <-isReported:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (full *batch) reportEntries() error {
	for _, f := range full.files {
		if f.change.ReportEntry == nil {
			continue
		}
		if err := f.change.ReportEntry(f.result); err != nil {
			return err
		}
	}
	if full.isReported != nil {
		close(full.isReported)
	}
	return nil
}

func (b *builder) readBatch(ctx context.Context, full *batch) error {
	if err := b.readSmallFiles(ctx, full); err != nil {
		return err
	}
	for _, f := range full.files {
		if f.needsReading() && f.change.Size > object.MaxChunkSize {
			if err := b.buildLargeFile(ctx, f); err != nil {
				return f.addPath(err)
			}
		}
	}
	b.config.ReportProgress(int64(len(full.files)), full.smallBytes)
	close(full.isRead)
	return nil
}

func (b *builder) readSmallFiles(ctx context.Context, full *batch) error {
	buffer := frameBufferPool.Get().(*frameBuffer)
	free := buffer[:]
	for _, f := range full.files {
		if f.needsReading() && f.change.Size <= object.MaxChunkSize {
			usedCount, err := b.readSmallFile(ctx, free, full, f)
			if err != nil {
				return f.addPath(err)
			}
			free = free[usedCount:]
		}
	}
	// Most batches share nothing. Compressing before the wait keeps the cores busy while an
	// earlier batch is being read.
	unshared := buffer[:len(buffer)-len(free)]
	full.encoded = b.encodeFrame(unshared)
	full.content = buffer[:0]
	if err := b.waitForPlan(ctx, full); err != nil {
		return err // Another goroutine may still use buffer.
	}
	if len(full.content) < len(unshared) {
		full.encoded = b.encodeFrame(full.content)
	}
	full.content = nil
	for index := range full.blobs {
		full.blobs[index].data = nil
	}
	frameBufferPool.Put(buffer)
	return nil
}

func (f *file) addPath(err error) error {
	return fmt.Errorf("file %q: %w", JoinPath(f.parent.path, f.change.Name), err)
}

func (b *builder) listFileCandidates(ctx context.Context, f file) ([]candidate, error) {
	// Only a hint makes a large file be rewritten, and only its hinted chunks.
	if f.change.Size == 0 || b.config.StoresAllChanges || (f.isRewritten && f.change.Size <= object.MaxChunkSize) {
		return nil, nil
	}
	var candidates []candidate
	if kind := f.change.Origin.Kind; kind == FromHead || kind == FromBase {
		moved, err := b.resolveOrigin(ctx, f.change.Origin)
		if err := ignoreUnreadable(ctx, err); err != nil {
			return nil, err
		}
		candidates = appendCandidate(candidates, candidate{moved, noReference}, f.change.Type)
	}
	return b.appendChildCandidates(ctx, candidates, f.parent, f.change.Name, f.change.Type)
}

func readContent(change *Change, read func(Content) error) error {
	content, err := change.Open()
	if err != nil {
		return err
	}
	err = read(content)
	if closeErr := content.Close(); err == nil {
		return closeErr
	}
	return err
}

func readExactly(content Content, buffer []byte, offset int64) error {
	count, err := content.ReadAt(buffer, offset)
	switch {
	case count == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return ErrChanged
	default:
		return err
	}
}

func (b *builder) storeBatch(ctx context.Context, full *batch) error {
	select {
	case <-full.isRead:
	case <-ctx.Done():
		return ctx.Err()
	}
	extent, err := b.appendFrame(pack.SmallFiles, full.encoded)
	if err != nil {
		return err
	}
	full.ownFrame.extent = extent
	for _, blob := range full.blobs {
		blob.result.Ref.Locator = pack.Locator{Extent: blob.source.getExtent(), Start: blob.start}
	}
	for index := range full.files {
		full.files[index].finishLink()
	}
	if err := full.reportEntries(); err != nil {
		return err
	}
	for _, closed := range full.directories {
		if closed.done != nil {
			closed.done()
		}
		if err := b.storeDirectory(ctx, closed); err != nil {
			return fmt.Errorf("directory %q: %w", closed.path, err)
		}
	}
	return nil
}
