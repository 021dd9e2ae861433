package gc

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

// maxFullBlockCount holds the trees of a trunk of about 1M files, in 256 MiB.
const maxFullBlockCount = 2048

// treeSource is where traces read nodes. Each is checked against its digest, so any copy will do.
type treeSource struct {
	pack.Source
	stored pack.Source
}

func (c *Collector) newTreeSource() (pack.Source, error) {
	nearest, err := packstore.NewBlockSource(cacheFullBlocks(c.readNearest))
	if err != nil {
		return nil, err
	}
	stored, err := packstore.NewBlockSource(c.readRange)
	return treeSource{Source: nearest, stored: stored}, err
}

// cacheFullBlocks keeps the blocks of large packs apart from the far more numerous small packs, which would evict them.
// Each small pack serves one trace, while the deltas of all forks have their bases in the blocks of their trunk.
func cacheFullBlocks(readRange packstore.ReadRangeFunc) packstore.ReadRangeFunc {
	blocks, _ := lru.New[pack.Extent, []byte](maxFullBlockCount) // It fails only for a size below 1.
	return func(ctx context.Context, id pack.ID, offset, length uint32) ([]byte, error) {
		extent := pack.Extent{Pack: id, Offset: offset, Length: length}
		if data, isCached := blocks.Get(extent); isCached {
			return data, nil
		}
		data, err := readRange(ctx, id, offset, length)
		if err == nil && len(data) == packstore.BlockSize {
			data = slices.Clone(data) // It may be a part of a whole staged pack.
			blocks.Add(extent, data)
		}
		return data, err
	}
}

func (s treeSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.stored.Reread(ctx, extent)
}

func (c *Collector) readNearest(ctx context.Context, id pack.ID, offset, length uint32) ([]byte, error) {
	if data, isFound := c.config.ReadRecentPack(ctx, pack.Extent{Pack: id, Offset: offset, Length: length}); isFound {
		return data, c.pacer.waitForOperations(ctx, 1)
	}
	return c.readRange(ctx, id, offset, length)
}

// readRange reads where the catalog has the pack.
func (c *Collector) readRange(ctx context.Context, id pack.ID, offset, length uint32) ([]byte, error) {
	if err := c.pacer.waitForOperations(ctx, 1); err != nil {
		return nil, err
	}
	c.metrics.readCount.Inc()
	read := func(ctx context.Context) ([]byte, error) {
		return c.config.ReadPack(ctx, id, int64(offset), int64(length))
	}
	data, err := readWithTimeout(ctx, read)
	if _, hasBundle := id.GetBundle(); !hasBundle || err == nil {
		return data, err
	}
	if errcode.Classify(err) != errcode.NotFound {
		if !c.moveFromUnreadable(ctx, id, err) {
			return nil, err
		}
		return readWithTimeout(ctx, read)
	}
	if err := c.searchForMoved(ctx, id); err != nil {
		// The class of a failed write must not make the pack look lost.
		return nil, errcode.Unavailable.Errorf("search for pack %s after a restore: %s", id, err.Error())
	}
	return readWithTimeout(ctx, read)
}

// moveFromUnreadable is searchForMoved after a read of the pack id has failed with readErr. It reports whether the pack
// has a new location.
func (c *Collector) moveFromUnreadable(ctx context.Context, id pack.ID, readErr error) (hasMoved bool) {
	object, err := c.findObject(ctx, id)
	if err != nil || object.number == 0 {
		return false
	}
	if isInherited, _ := c.isInherited(ctx, object); !isInherited || c.checkUnreadable(ctx, readErr) != nil {
		return false
	}
	_ = c.searchForMoved(ctx, id) // Its error may concern another pack, and readErr stands for this one.
	latest, err := c.findObject(ctx, id)
	return err == nil && latest != object
}
