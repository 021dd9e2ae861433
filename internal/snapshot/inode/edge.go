package inode

import (
	"encoding/binary"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// edgeType is the Type of a record that is no inode, but maps a parent's ID and a path to a child.
// Its key has the parent's ID in Snapshot, and its parent field has the child's ID.
//
// The kernel keeps one dentry for a directory, and moves it to the parent of the latest lookup. An overlay of another
// snapshot then revalidates the dentry by a lookup in that parent, whose stored node may have been collected.
// A file has a dentry in each parent, and overlayfs may decode the origin of its modified copy to any of them.
// So an inode that has had several parents has an edge from each, which serves that lookup without a read.
const edgeType tree.Type = 0xff

func newEdgeKey(parent ID, path PathHash) *Key {
	key := &Key{Path: path, Type: edgeType}
	binary.LittleEndian.PutUint64(key.Snapshot[:], uint64(parent))
	return key
}

// addEdge records that parent contains child. The caller holds the mutex.
func (t *Table) addEdge(parent ID, child *record) error {
	edge, err := t.findOrInsert(newEdgeKey(parent, child.key.Path))
	if err != nil {
		return err
	}
	edge.parent = ID(child.id.Load())
	t.retain(edge)
	return nil
}

func (t *Table) isEdgeLive(edge *record) bool {
	parent := ID(binary.LittleEndian.Uint64(edge.key.Snapshot[:]))
	return t.getRecord(parent) != nil && t.getRecord(edge.parent) != nil
}

// FindSharedChild returns the key of the child of parent at path, if it has had another parent too.
func (t *Table) FindSharedChild(parent ID, path PathHash) (Key, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := newEdgeKey(parent, path)
	edge := &t.records[t.search(t.getBucket(key), key).Load()]
	if edge.lookupCount.Load() > 0 {
		if child := t.getRecord(edge.parent); child != nil {
			return child.key, true
		}
	}
	return Key{}, false
}
