package capture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	chunkBytes      = 64 << 10
	hasherCount     = 16
	hashBatchLength = 64
)

// chunk is the digest of chunkBytes of a file, or of its end. A chunk that is one hole has none.
type chunk struct {
	offset int64
	digest xxh3.Uint128
}

func findChunk(chunks []chunk, offset int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(chunks, offset-offset%chunkBytes, func(c chunk, offset int64) int {
		return cmp.Compare(c.offset, offset)
	})
}

// readChunk reads the chunk at offset into buffer, and gives snapshot.ErrChanged if the file has become shorter.
func (c *fileContent) readChunk(buffer *[copyBufferBytes]byte, offset int64) ([]byte, error) {
	data := buffer[:min(chunkBytes, c.size-offset)]
	_, err := c.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = snapshot.ErrChanged
	}
	return data, err
}

// listChunks returns the chunks from offset on, which is a multiple of chunkBytes, without their digests.
func (c *fileContent) listChunks(offset int64) (chunks []chunk, err error) {
	for offset < c.size {
		start, startErr := c.FindData(offset)
		end, endErr := c.findHole(start)
		if err := errors.Join(startErr, endErr); err != nil {
			return nil, err
		} else if start == c.size {
			break
		}
		for offset = start - start%chunkBytes; offset < max(end, start+1); offset += chunkBytes {
			chunks = append(chunks, chunk{offset: offset})
		}
	}
	return chunks, nil
}

// hashChunks is listChunks with the digests.
func (c *fileContent) hashChunks(ctx context.Context, offset int64) ([]chunk, error) {
	chunks, err := c.listChunks(offset)
	if err != nil {
		return nil, err
	}
	return chunks, c.computeDigests(ctx, chunks)
}

func (c *fileContent) computeDigests(ctx context.Context, chunks []chunk) error {
	hashBatch := func(batch []chunk) error {
		buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
		defer copyBuffers.Put(buffer)
		for index := range batch {
			data, err := c.readChunk(buffer, batch[index].offset)
			if err != nil {
				return err
			}
			batch[index].digest = xxh3.Hash128(data)
		}
		return ctx.Err()
	}
	if len(chunks) <= hashBatchLength {
		return hashBatch(chunks)
	}
	var group errgroup.Group
	group.SetLimit(hasherCount)
	for batch := range slices.Chunk(chunks, hashBatchLength) {
		group.Go(func() error { return hashBatch(batch) })
	}
	return group.Wait()
}

// verifiedContent is a file that may be written while it is read. It returns the hashed bytes or snapshot.ErrChanged.
type verifiedContent struct {
	*fileContent
	path   string
	chunks []chunk
}

// verifyChunks returns snapshot.ErrChanged if a chunk has another digest now.
func (c verifiedContent) verifyChunks(ctx context.Context) error {
	current := slices.Clone(c.chunks)
	if err := c.computeDigests(ctx, current); err != nil || !slices.Equal(current, c.chunks) {
		return fmt.Errorf("%q: %w", c.path, cmp.Or(err, snapshot.ErrChanged))
	}
	return nil
}

// verifyHoles returns snapshot.ErrChanged if a hole has data now. Readahead can make a preallocated one look like data.
func (c verifiedContent) verifyHoles() error {
	current, err := c.listChunks(0)
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	for _, listed := range current {
		if _, isHashed := findChunk(c.chunks, listed.offset); isHashed {
			continue
		}
		if data, err := c.readChunk(buffer, listed.offset); err != nil || bytes.Count(data, []byte{0}) != len(data) {
			return fmt.Errorf("%q: %w", c.path, cmp.Or(err, snapshot.ErrChanged))
		}
	}
	return err
}

func (c verifiedContent) ReadAt(target []byte, offset int64) (readCount int, err error) {
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	for readCount < len(target) && offset < c.size {
		start := offset - offset%chunkBytes
		data := buffer[:min(chunkBytes, c.size-start)]
		if index, isFound := findChunk(c.chunks, start); !isFound {
			clear(data)
		} else if _, err := c.readChunk(buffer, start); err != nil || xxh3.Hash128(data) != c.chunks[index].digest {
			return readCount, fmt.Errorf("%q: %w", c.path, cmp.Or(err, snapshot.ErrChanged))
		}
		length := copy(target[readCount:], data[offset-start:])
		readCount += length
		offset += int64(length)
	}
	if readCount < len(target) {
		return readCount, io.EOF
	}
	return readCount, nil
}

func (c verifiedContent) FindData(offset int64) (int64, error) {
	index, _ := findChunk(c.chunks, offset)
	if index == len(c.chunks) {
		return c.size, nil
	}
	return max(offset, c.chunks[index].offset), nil
}

func (c verifiedContent) findHole(offset int64) (int64, error) {
	return min(offset-offset%chunkBytes+chunkBytes, c.size), nil
}
