package snapshot

import (
	"context"
	"io"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	// Read-ahead in a large file or directory starts at minReadAhead stored bytes, and grows with the position.
	minReadAhead    = 512 << 10
	maxReadAhead    = 8 << 20
	readAheadGrowth = 8
	// readAheadInterval is the number of parts between two read-ahead hints.
	readAheadInterval = 4
)

// findPart returns the blob or leaf of content that holds position, which is less than content.Size,
// and the position within that part. It prefetches the parts that follow.
func (r *Reader) findPart(
	ctx context.Context, content tree.Ref, entryType tree.Type, position uint64,
) (tree.Ref, uint64, error) {
	readAhead := int64(min(minReadAhead+readAheadGrowth*position, maxReadAhead))
	for content.Level > 0 {
		node, err := r.ReadNode(ctx, content, entryType)
		if err != nil {
			return tree.Ref{}, 0, err
		}
		index := 0
		for ; position >= node.Children[index].Ref.Size; index++ {
			position -= node.Children[index].Ref.Size
		}
		content = node.Children[index].Ref
		if node.Level == 1 && position == 0 && index%readAheadInterval == 0 {
			r.prefetchParts(node.Children[index:], readAhead)
		}
	}
	return content, position, nil
}

func (r *Reader) prefetchParts(parts []tree.Child, byteBudget int64) {
	var extents []pack.Extent
	for index := 0; index < len(parts) && byteBudget > 0; index++ {
		if locator := parts[index].Ref.Locator; locator.IsStored() {
			extents = append(extents, locator.Extent)
			byteBudget -= int64(locator.Length)
		}
	}
	r.source.Prefetch(pack.Coalesce(extents, 0)...)
}

// PrefetchFile reads the index of a file of several chunks, and prefetches its first chunks.
func (r *Reader) PrefetchFile(ctx context.Context, file tree.Ref) error {
	_, _, err := r.findPart(ctx, file, tree.File, 0)
	return err
}

// ReadAt fills buffer from offset of file. It returns fewer bytes only at the end of the file, with no error.
func (r *Reader) ReadAt(ctx context.Context, file tree.Ref, buffer []byte, offset uint64) (int, error) {
	count := 0
	for count < len(buffer) && offset+uint64(count) < file.Size {
		chunk, position, err := r.findPart(ctx, file, tree.File, offset+uint64(count))
		if err != nil {
			return 0, err
		}
		if file.Level > 0 && chunk.Size <= uint64(len(buffer)-count) && position == 0 {
			if err := r.copyChunk(ctx, chunk, buffer[count:]); err != nil {
				return 0, err
			}
			count += int(chunk.Size)
			continue
		}
		data, err := r.ReadBlob(ctx, chunk)
		if err != nil {
			return 0, err
		}
		count += copy(buffer[count:], data[position:])
	}
	return count, nil
}

// copyChunk fills the start of target with a whole chunk. No neighbouring read needs that, so it is not cached.
func (r *Reader) copyChunk(ctx context.Context, chunk tree.Ref, target []byte) error {
	buffer := decodeBuffers.Get().(*decodeBuffer)
	defer decodeBuffers.Put(buffer)
	data, _, err := r.readBlob(ctx, chunk, buffer[:])
	if err == nil {
		copy(target, data)
	}
	return err
}

// ReadChunks passes the chunks of file to visit, in order. isHole is true for a chunk of zeros.
func (r *Reader) ReadChunks(ctx context.Context, file tree.Ref, visit func(data []byte, isHole bool) error) error {
	for offset := uint64(0); offset < file.Size; {
		chunk, _, err := r.findPart(ctx, file, tree.File, offset)
		if err != nil {
			return err
		}
		data, err := r.ReadBlob(ctx, chunk)
		if err != nil {
			return err
		}
		if err := visit(data, !chunk.Locator.IsStored()); err != nil {
			return err
		}
		offset += chunk.Size
	}
	return nil
}

// OpenFile returns a value for Change.Open that serves file, until ctx ends.
func (r *Reader) OpenFile(ctx context.Context, file tree.Ref) func() (Content, error) {
	return func() (Content, error) {
		return storedContent(func(buffer []byte, offset int64) (int, error) {
			count, err := r.ReadAt(ctx, file, buffer, uint64(offset))
			if err == nil && count < len(buffer) {
				err = io.EOF
			}
			return count, err
		}), nil
	}
}

type storedContent func(buffer []byte, offset int64) (int, error)

func (c storedContent) ReadAt(buffer []byte, offset int64) (int, error) { return c(buffer, offset) }
func (storedContent) Close() error                                      { return nil }

// FindData returns the first offset of file at or after offset that is not in a chunk of zeros, or the file's size.
func (r *Reader) FindData(ctx context.Context, file tree.Ref, offset uint64) (uint64, error) {
	return r.findChunk(ctx, file, offset, true)
}

// FindHole returns the first offset of file at or after offset that is in a chunk of zeros, or the file's size.
func (r *Reader) FindHole(ctx context.Context, file tree.Ref, offset uint64) (uint64, error) {
	return r.findChunk(ctx, file, offset, false)
}

func (r *Reader) findChunk(ctx context.Context, part tree.Ref, offset uint64, isStored bool) (uint64, error) {
	if offset >= part.Size || (part.Level == 0 && part.Locator.IsStored() != isStored) {
		return part.Size, nil
	} else if part.Level == 0 {
		return offset, nil
	}
	node, err := r.ReadNode(ctx, part, tree.File)
	if err != nil {
		return 0, err
	}
	var start uint64
	for index := range node.Children {
		child := node.Children[index].Ref
		found, err := r.findChunk(ctx, child, max(offset, start)-start, isStored)
		if err != nil || found < child.Size {
			return start + found, err
		}
		start += child.Size
	}
	return part.Size, nil
}
