package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	linkCacheBytes = 64 << 20
	// countedFileBytes estimates the memory of one item of a map from tree.FileID.
	countedFileBytes = 48
)

// LinkCounts has the number of names of each hard link in one snapshot. It is immutable.
//
// Link.Count can differ from that number in either direction. An excluded name keeps its entry when other names are
// removed, and a checkpoint can have that entry both at its old path and at the one that it was moved to.
type LinkCounts struct {
	// corrected has the files whose Link.Count is wrong.
	corrected map[tree.FileID]uint32
	// isPartial is true if a corrupt directory could not be counted. No count is then below Link.Count.
	isPartial bool
}

// GetCount returns the number of names of the file id, whose Link.Count is storedCount.
func (c *LinkCounts) GetCount(id tree.FileID, storedCount uint32) uint32 {
	if count, isCorrected := c.corrected[id]; isCorrected {
		return count
	}
	return storedCount
}

// ListSingleNameFiles returns the hard links that have only one name in the snapshot.
func (c *LinkCounts) ListSingleNameFiles() (ids []tree.FileID) {
	for id, count := range c.corrected {
		if count == 1 {
			ids = append(ids, id)
		}
	}
	return ids
}

// CountLinks counts the names of the hard links below the directory root. The first call for a root reads every
// directory that has a hard link, and the result is cached. Concurrent calls share that work, and one that fails leaves
// its progress to the next.
func (r *Reader) CountLinks(ctx context.Context, root tree.Ref) (*LinkCounts, error) {
	key := newNodeKey(root, tree.Directory)
	counter := r.linkCounters.getOrPut(key, func() *linkCounter { return newLinkCounter(root) })
	part, counts := counter.takePart()
	if counts != nil {
		return counts, nil
	}
	// A larger size would evict the counter at once.
	defer func() { r.linkCounters.put(key, counter, min(counter.getSize(), linkCacheBytes/4)) }()
	for ; counts == nil; part, counts = counter.takePart() {
		if err := ctx.Err(); err != nil {
			return nil, errcode.Unavailable.Errorf("count the names of hard links: %w", err)
		}
		node, err := r.ReadNode(ctx, *part, tree.Directory)
		if err != nil && !errors.Is(err, errcode.Corrupt) {
			return nil, err
		}
		for _, child := range counter.addNode(part, node, err != nil) {
			r.Prefetch(child.Locator.Extent)
		}
	}
	return counts, nil
}

// PeekLinkCounts returns the cached result of CountLinks, or nil.
func (r *Reader) PeekLinkCounts(root tree.Ref) *LinkCounts {
	counter, isCached := r.linkCounters.get(newNodeKey(root, tree.Directory))
	if !isCached {
		return nil
	}
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	return counter.result
}

// linkCounter is the state of CountLinks for one root. No caller waits for another, because each has its own context
// and retry timeout: one that finds no pending part reads a part that another has taken. mutex guards all fields.
type linkCounter struct {
	mutex sync.Mutex
	// pending has the directories, and parts of them, that no caller has taken. taken has those not counted yet.
	pending   []*tree.Ref
	taken     map[*tree.Ref]bool
	files     map[tree.FileID]countedFile
	isPartial bool
	result    *LinkCounts
}

type countedFile struct{ storedCount, nameCount uint32 }

func newLinkCounter(root tree.Ref) *linkCounter {
	return &linkCounter{pending: []*tree.Ref{&root}, taken: map[*tree.Ref]bool{}, files: map[tree.FileID]countedFile{}}
}

// takePart returns either the next part to read, or the result.
func (c *linkCounter) takePart() (*tree.Ref, *LinkCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count := len(c.pending); count > 0 {
		part := c.pending[count-1]
		c.pending = c.pending[:count-1]
		c.taken[part] = true
		return part, nil
	}
	for part := range c.taken {
		return part, nil
	}
	if c.result == nil {
		c.result = &LinkCounts{corrected: map[tree.FileID]uint32{}, isPartial: c.isPartial}
		for id, file := range c.files {
			if file.nameCount > file.storedCount || file.nameCount < file.storedCount && !c.isPartial {
				c.result.corrected[id] = file.nameCount
			}
		}
		c.files = nil
		c.pending = nil
	}
	return nil, c.result
}

// addNode counts node, which is the content of part, unless another caller has. It returns the new pending parts.
func (c *linkCounter) addNode(part *tree.Ref, node *tree.Node, isCorrupt bool) (children []*tree.Ref) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.taken[part] {
		return nil
	}
	delete(c.taken, part)
	if isCorrupt {
		c.isPartial = true
		return nil
	}
	// Each child is a copy, because equal directories share their cached node, and each of them must be counted.
	addChild := func(child tree.Ref) {
		if child.HasLinks {
			children = append(children, &child)
		}
	}
	for index := range node.Children {
		addChild(node.Children[index].Ref)
	}
	for index := range node.Entries {
		if entry := &node.Entries[index]; entry.Link == nil {
			addChild(entry.Ref)
		} else {
			id := entry.ComputeFileID()
			c.files[id] = countedFile{storedCount: entry.Link.Count, nameCount: c.files[id].nameCount + 1}
		}
	}
	for _, child := range slices.Backward(children) {
		c.pending = append(c.pending, child)
	}
	return children
}

func (c *linkCounter) getSize() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.result != nil {
		return int64(len(c.result.corrected)) * countedFileBytes
	}
	return int64(len(c.files)) * countedFileBytes
}
