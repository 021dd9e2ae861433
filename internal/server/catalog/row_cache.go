package catalog

import "bytes"

const (
	// maxGenerationBytes holds the workspace and mount rows of 200,000 mounts. A rowCache takes up to twice as much.
	maxGenerationBytes = 128 << 20
	// rowOverheadBytes approximates a map slot and the rounding of two allocations.
	rowOverheadBytes = 96
)

// cachedRow is the value of a row, or its absence.
type cachedRow struct {
	value  []byte
	exists bool
}

// rowCache is the applier's write-through cache of the rows that every call of a host reads.
// When the current generation is full it replaces the previous one, which evicts the rows that were not used meanwhile.
// A nil rowCache holds nothing.
type rowCache struct {
	current, previous      map[string]cachedRow
	currentBytes, maxBytes int
}

func newRowCache(maxBytes int) *rowCache {
	return &rowCache{current: map[string]cachedRow{}, maxBytes: maxBytes}
}

func (c *rowCache) isCacheable(k key) bool {
	switch k[0] {
	case clusterTable, workspaceTable, hostTable, mountTable, removedNameTable, stagingRegistryTable, bundleTable:
		return c != nil
	default:
		return false
	}
}

func (c *rowCache) getRow(k key) (row cachedRow, isCached bool) {
	row, isCached = c.current[string(k)]
	if !isCached {
		row, isCached = c.previous[string(k)]
		if isCached {
			c.putRow(k, row)
		}
	}
	return row, isCached
}

// putRow takes ownership of row.value.
func (c *rowCache) putRow(k key, row cachedRow) {
	if !c.isCacheable(k) {
		return
	}
	if c.currentBytes >= c.maxBytes {
		c.previous = c.current
		c.current = map[string]cachedRow{}
		c.currentBytes = 0
	}
	if old, isCached := c.current[string(k)]; isCached {
		c.currentBytes -= len(old.value)
	} else {
		c.currentBytes += len(k) + rowOverheadBytes
	}
	c.current[string(k)] = row
	c.currentBytes += len(row.value)
}

func (r *Reader) visitCached(k key, use func(value []byte)) bool {
	row, isCached := r.cache.getRow(k)
	if !isCached {
		row.exists = r.visitIn(r.rows, k, func(value []byte) { row.value = bytes.Clone(value) })
		r.cache.putRow(k, row)
	}
	if row.exists {
		use(row.value)
	}
	return row.exists
}
