package pack

import (
	"context"
	"hash/crc32"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	// Header starts every pack. Its last byte is the format version.
	Header = "TINEPAK\x01"
	// targetSize is the size at which a pack is uploaded.
	targetSize = 8 << 20
	// MaxSize bounds a pack.
	MaxSize = targetSize + MaxFrameSize
	// maxConcurrentUploads bounds a Writer's memory.
	maxConcurrentUploads = 8
)

// Stream is a class of objects that are read together, and so are stored next to each other.
type Stream int

const (
	// SmallFiles holds the files that are a single blob.
	SmallFiles Stream = iota
	// LargeFiles holds the chunks and index nodes of the other files.
	LargeFiles
	// SmallTrees holds the nodes of directories whose whole subtree is worth fetching at once.
	SmallTrees
	// LargeTrees holds the nodes of the directories above those, which most jobs pass through.
	LargeTrees
	streamCount
)

// Info describes an uploaded pack.
type Info struct {
	ID   ID
	Size int64
	// Checksum is the ComputeChecksum of the pack.
	Checksum uint32
	// OriginalID is the ID in the extents that Append returned. It differs from ID if its upload was left in doubt.
	// Nothing that is published may then refer to it.
	OriginalID ID
}

// WriterConfig configures a Writer.
type WriterConfig struct {
	// Workspace, Epoch and Attempt name the new packs.
	Workspace, Epoch, Attempt uint64
	// Upload stores a pack durably. It is called concurrently, and may keep data.
	// After errcode.ErrWriteInDoubt it is called again with the same data and a new ID.
	Upload func(ctx context.Context, id ID, data []byte) error
	// OnFinish, if set, gets the size of all packs when Finish begins, before any partial pack is uploaded.
	OnFinish func(totalBytes int64)
	// ChooseBundle, if set, may return a bundle for the ID of the first pack.
	ChooseBundle func() (bundle BundleID, hasBundle bool)
}

// Writer appends frames to new packs and uploads each pack when it is full. It is safe for concurrent use.
//
// Each stream has at most one open pack. The first failed upload cancels ctx, after which Append and Finish return its
// error. mutex guards the fields below it, and is held while waiting for uploads, so an upload must not take it.
type Writer struct {
	config  WriterConfig
	ctx     context.Context // It scopes the uploads, which outlive the Append that starts them.
	cancel  context.CancelFunc
	uploads *errgroup.Group

	mutex       sync.Mutex
	sharedBytes int
	open        [streamCount]openPack
	packs       []*Info
	openedCount int
}

type openPack struct {
	id     ID
	stream Stream
	data   []byte
}

type streamKey struct{}

// GetStream returns the stream of the pack for which a Writer passed ctx to WriterConfig.Upload, or else SmallFiles.
func GetStream(ctx context.Context) Stream {
	stream, _ := ctx.Value(streamKey{}).(Stream)
	return stream
}

// NewWriter returns a Writer whose uploads end with ctx. The caller must call Finish or Abort.
// All streams share one pack for the first sharedBytes bytes, so a small checkpoint is one upload.
func NewWriter(ctx context.Context, config WriterConfig, sharedBytes int) *Writer {
	ctx, cancel := context.WithCancel(ctx)
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentUploads)
	return &Writer{config: config, ctx: ctx, cancel: cancel, uploads: uploads, sharedBytes: sharedBytes}
}

// Append adds the result of EncodeFrame to stream. It blocks while too many uploads are running.
func (w *Writer) Append(stream Stream, frame []byte) (Extent, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() != nil {
		return Extent{}, context.Cause(w.ctx)
	}
	if w.sharedBytes > 0 {
		w.sharedBytes -= len(frame)
		stream = SmallFiles
	}
	open := &w.open[stream]
	if open.data == nil {
		*open = openPack{id: w.chooseID(), stream: stream, data: []byte(Header)}
		w.openedCount++
	}
	if len(open.data) > targetSize/8 && cap(open.data) < targetSize {
		open.data = append(make([]byte, 0, targetSize+targetSize/16), open.data...)
	}
	extent := Extent{Pack: open.id, Offset: uint32(len(open.data)), Length: uint32(len(frame))}
	open.data = append(open.data, frame...)
	if len(open.data) >= targetSize {
		w.startUpload(open)
	}
	return extent, nil
}

func (w *Writer) startUpload(open *openPack) {
	full := *open
	*open = openPack{}
	info := &Info{ID: full.id, Size: int64(len(full.data)), OriginalID: full.id}
	w.packs = append(w.packs, info)
	w.uploads.Go(func() error {
		info.Checksum = ComputeChecksum(full.data)
		return w.upload(info, full.stream, full.data)
	})
}

// ComputeChecksum returns the CRC-32C of a whole pack.
func ComputeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func (w *Writer) newID() ID { return NewID(w.config.Workspace, w.config.Epoch, w.config.Attempt) }

// chooseID returns the ID of the next pack to open. It requires w.mutex.
func (w *Writer) chooseID() ID {
	if w.openedCount > 0 || w.config.ChooseBundle == nil {
		return w.newID()
	}
	if bundle, hasBundle := w.config.ChooseBundle(); hasBundle {
		return NewBundledID(w.config.Workspace, w.config.Epoch, w.config.Attempt, bundle)
	}
	return w.newID()
}

// countBytes returns the size of the full and the open packs. It requires w.mutex.
func (w *Writer) countBytes() (totalBytes int64) {
	for _, info := range w.packs {
		totalBytes += info.Size
	}
	for _, open := range w.open {
		totalBytes += int64(len(open.data))
	}
	return totalBytes
}

// ReadOpen returns the bytes of extent if its pack is still open. Callers must not modify them.
func (w *Writer) ReadOpen(extent Extent) (data []byte, isOpen bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, open := range w.open {
		if open.id == extent.Pack && int(extent.End()) <= len(open.data) {
			return open.data[extent.Offset:extent.End():extent.End()], true
		}
	}
	return nil, false
}

// HasFullPack reports whether an upload has begun.
func (w *Writer) HasFullPack() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.packs) > 0
}

// Abort cancels the uploads and waits for them to end.
func (w *Writer) Abort() {
	w.cancel()
	_ = w.uploads.Wait() // Nothing will refer to these packs.
}

// Finish uploads the open packs and returns all packs once every one is durable.
func (w *Writer) Finish() ([]Info, error) {
	defer w.cancel()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() != nil {
		_ = w.uploads.Wait() // The context's cause is the first upload error, if there was one.
		return nil, context.Cause(w.ctx)
	}
	if w.config.OnFinish != nil {
		w.config.OnFinish(w.countBytes())
	}
	for stream := range w.open {
		if w.open[stream].data != nil {
			w.startUpload(&w.open[stream])
		}
	}
	if err := w.uploads.Wait(); err != nil {
		return nil, err
	}
	packs := make([]Info, len(w.packs))
	for index, info := range w.packs {
		packs[index] = *info
	}
	return packs, nil
}
