package snapshot

import (
	"context"
	"fmt"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// decodeBuffer has room for any frame of blobs that a builder stores. A larger frame gets memory of its own.
type decodeBuffer [maxFrameBytes + object.MaxChunkSize]byte

var decodeBuffers = sync.Pool{New: func() any { return new(decodeBuffer) }}

// ReadBlob returns a chunk, a symlink's target, or a file whose Ref has level 0.
func (r *Reader) ReadBlob(ctx context.Context, ref tree.Ref) ([]byte, error) {
	blob, frame, err := r.readBlob(ctx, ref, nil)
	if frame != nil {
		r.frames.put(ref.Locator.Extent, frame, int64(cap(frame)))
	}
	return blob, err
}

// readBlob also returns the blob's frame, if it had to decode that. The frame may be in buffer, which may be nil.
func (r *Reader) readBlob(ctx context.Context, ref tree.Ref, buffer []byte) (blob, frame []byte, err error) {
	if ref.Level > 0 {
		return nil, nil, fmt.Errorf("object %s is an index node, not a blob", ref.Digest)
	}
	if !ref.Locator.IsStored() {
		blob = object.GetZeros(int(ref.Size))
		if ref.Size != object.MaxChunkSize || ref.Digest != object.ZeroChunkDigest {
			blob, err = extractBlob(blob, ref)
		}
		return blob, nil, err
	}
	if cached, isCached := r.frames.get(ref.Locator.Extent); isCached {
		if blob, err := extractBlob(cached, ref); err == nil {
			return blob, nil, nil
		}
	}
	err = r.fetchFrame(ctx, ref, buffer, func(decoded, _ []byte) (err error) {
		blob, err = extractBlob(decoded, ref)
		if err == nil {
			frame = decoded
		}
		return err
	})
	return blob, frame, err
}

func extractBlob(frame []byte, ref tree.Ref) ([]byte, error) {
	start := uint64(ref.Locator.Start)
	end := start + ref.Size
	if end > uint64(len(frame)) {
		return nil, errcode.Corrupt.Errorf("blob ends at byte %d of a frame of %d bytes", end, len(frame))
	}
	blob := frame[start:end:end]
	if digest := object.Hash(blob); digest != ref.Digest {
		return nil, errcode.Corrupt.Errorf("blob has digest %s, expected %s", digest, ref.Digest)
	}
	return blob, nil
}

// scanBuffer has room for the frames of most small subtrees.
type scanBuffer [2 << 20]byte

var scanBuffers = sync.Pool{New: func() any { return new(scanBuffer) }}

// BlobScanner reads blobs that are needed once, and are stored close to each other. The files of a directory share
// frames with those of its subdirectories, so it keeps its recent frames. Those are in memory that it reuses, so it
// evicts none of the Reader's frames. It is not safe for concurrent use.
type BlobScanner struct {
	reader *Reader
	buffer *scanBuffer
	// frames are decoded, and take the first usedBytes of buffer.
	frames    map[pack.Extent][]byte
	usedBytes int
}

// NewBlobScanner returns a BlobScanner, which the caller closes.
func (r *Reader) NewBlobScanner() *BlobScanner { return &BlobScanner{reader: r} }

// ReadBlob is Reader.ReadBlob with a result that is valid until the next call of a method.
func (s *BlobScanner) ReadBlob(ctx context.Context, ref tree.Ref) ([]byte, error) {
	if frame, isDecoded := s.frames[ref.Locator.Extent]; isDecoded && ref.Level == 0 {
		if blob, err := extractBlob(frame, ref); err == nil {
			return blob, nil
		}
	}
	if s.buffer == nil {
		s.buffer = scanBuffers.Get().(*scanBuffer)
		s.frames = map[pack.Extent][]byte{}
	}
	if len(s.buffer)-s.usedBytes < len(decodeBuffer{}) {
		clear(s.frames)
		s.usedBytes = 0
	}
	blob, frame, err := s.reader.readBlob(ctx, ref, s.buffer[s.usedBytes:])
	if frame != nil {
		s.frames[ref.Locator.Extent] = frame
		s.usedBytes += len(frame) // One that did not fit has its own memory, and the next frame replaces all.
	}
	return blob, err
}

// Close releases the scanner's memory.
func (s *BlobScanner) Close() {
	if s.buffer != nil {
		scanBuffers.Put(s.buffer)
	}
	*s = BlobScanner{reader: s.reader}
}
