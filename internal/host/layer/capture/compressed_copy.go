package capture

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	compressedBlockBytes = chunkBytes
	// blockOverheadBytes is the size of a compressedBlock, with room for the growth of its slice.
	blockOverheadBytes = 64
)

// compressedCopy is a file's content in memory, without its holes.
type compressedCopy struct {
	size int64
	// blocks are in the order of their offsets.
	blocks []compressedBlock
}

// compressedBlock has compressedBlockBytes from an aligned offset, or fewer at the end of the file.
type compressedBlock struct {
	offset int64
	data   []byte
}

// copyCompressed adds what it takes of the budget to added.budgetBytes, also if it fails. It measures the copy first,
// so that one which cannot fit keeps no memory from other captures.
func (s *spool) copyCompressed(ctx context.Context, source sparseContent, added *spooledCopy) error {
	copied := &compressedCopy{size: added.version.size}
	fullErr := fmt.Errorf("a copy of %d bytes fits neither in %s nor, compressed, in memory: %w",
		copied.size, s.directory, unix.ENOSPC)
	var totalBytes, nextProbeBytes int64
	probeBudget := func() error {
		if !s.budget.TryAcquire(totalBytes) {
			return fullErr
		}
		s.budget.Release(totalBytes)
		return nil
	}
	err := compressBlocks(ctx, source, copied.size, func(block compressedBlock) error {
		totalBytes += int64(len(block.data)) + blockOverheadBytes
		if totalBytes < nextProbeBytes {
			return nil
		}
		nextProbeBytes = totalBytes + totalBytes/8
		return probeBudget()
	})
	if err := cmp.Or(err, probeBudget()); err != nil {
		return err
	}
	added.open = func() (snapshot.Content, error) { return copied, nil }
	return compressBlocks(ctx, source, copied.size, func(block compressedBlock) error {
		costBytes := int64(len(block.data)) + blockOverheadBytes
		if !s.budget.TryAcquire(costBytes) {
			return fullErr
		}
		added.budgetBytes += costBytes
		copied.blocks = append(copied.blocks, compressedBlock{block.offset, slices.Clone(block.data)})
		return nil
	})
}

// compressBlocks calls visit with each block of source that is not a hole. Its data is valid until visit returns.
func compressBlocks(ctx context.Context, source sparseContent, size int64, visit func(compressedBlock) error) error {
	buffer := make([]byte, compressedBlockBytes)
	encoded := make([]byte, s2.MaxEncodedLen(compressedBlockBytes))
	for offset := int64(0); offset < size; offset += compressedBlockBytes {
		start, err := source.FindData(offset)
		if err := cmp.Or(ctx.Err(), err); err != nil || start >= size {
			return err
		}
		offset = start - start%compressedBlockBytes
		data := buffer[:min(compressedBlockBytes, size-offset)]
		if _, err := source.ReadAt(data, offset); err != nil {
			return err
		}
		if err := visit(compressedBlock{offset, s2.Encode(encoded, data)}); err != nil {
			return err
		}
	}
	return nil
}

// listBlocksFrom returns the blocks that end after offset.
func (c *compressedCopy) listBlocksFrom(offset int64) []compressedBlock {
	index, _ := slices.BinarySearchFunc(c.blocks, offset-offset%compressedBlockBytes,
		func(block compressedBlock, target int64) int { return cmp.Compare(block.offset, target) })
	return c.blocks[index:]
}

func (c *compressedCopy) ReadAt(buffer []byte, offset int64) (int, error) {
	target := buffer[:max(min(int64(len(buffer)), c.size-offset), 0)]
	clear(target)
	var decoded []byte
	for _, block := range c.listBlocksFrom(offset) {
		if len(target) == 0 || block.offset >= offset+int64(len(target)) {
			break
		}
		var err error
		if decoded, err = s2.Decode(decoded, block.data); err != nil {
			return 0, err
		}
		start := max(block.offset, offset)
		copy(target[start-offset:], decoded[start-block.offset:])
	}
	if len(target) < len(buffer) {
		return len(target), io.EOF
	}
	return len(target), nil
}

func (c *compressedCopy) FindData(offset int64) (int64, error) {
	if blocks := c.listBlocksFrom(offset); len(blocks) > 0 {
		return min(max(blocks[0].offset, offset), c.size), nil
	}
	return c.size, nil
}

func (c *compressedCopy) Close() error { return nil }
