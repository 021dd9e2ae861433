package packstore

import (
	"context"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// BlockSize makes one read serve all nodes of a small checkpoint, or hundreds of an import.
	BlockSize        = 128 << 10
	cachedBlockCount = 512
)

// ReadRangeFunc reads a range of the pack id from the store. The result is short where the pack ends.
type ReadRangeFunc func(ctx context.Context, id pack.ID, offset, length uint32) ([]byte, error)

type blockSource struct {
	readRange ReadRangeFunc
	blocks    *lru.Cache[blockKey, *block]
}

type blockKey struct {
	pack   pack.ID
	offset uint32
}

// block is filled by the first reader that succeeds, while the others wait.
type block struct {
	mutex sync.Mutex
	data  []byte
}

// NewBlockSource returns a source for traces of trees, which reads aligned blocks and keeps the recent ones.
func NewBlockSource(readRange ReadRangeFunc) (pack.Source, error) {
	blocks, err := lru.New[blockKey, *block](cachedBlockCount)
	return &blockSource{readRange: readRange, blocks: blocks}, err
}

func (s *blockSource) Read(ctx context.Context, extent pack.Extent) (data []byte, err error) {
	start := extent.Offset % BlockSize
	end := uint64(start) + uint64(extent.Length)
	if end > BlockSize {
		return s.Reread(ctx, extent)
	}
	key := blockKey{pack: extent.Pack, offset: extent.Offset - start}
	cached := &block{}
	if previous, isCached, _ := s.blocks.PeekOrAdd(key, cached); isCached {
		cached = previous
	}
	cached.mutex.Lock()
	defer cached.mutex.Unlock()
	if cached.data == nil {
		cached.data, err = s.readRange(ctx, key.pack, key.offset, BlockSize)
		if err != nil {
			return nil, err
		}
	}
	if uint64(len(cached.data)) < end {
		return nil, newShortPackError(extent)
	}
	return cached.data[start:end], nil
}

func (s *blockSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := s.readRange(ctx, extent.Pack, extent.Offset, extent.Length)
	if err == nil && len(data) != int(extent.Length) {
		return nil, newShortPackError(extent)
	}
	return data, err
}

func (*blockSource) Prefetch(...pack.Extent) {}

func newShortPackError(extent pack.Extent) error {
	return errcode.Corrupt.Errorf("the pack ends before %s", extent)
}
