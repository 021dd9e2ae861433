// Package inode keeps the inodes that the kernel knows in shared memory, so that a new worker can serve them at once.
package inode

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	// formatVersion changes with the layout of header, record or Key, and with any hash or derivation in key.go.
	formatVersion = 3
	bucketCount   = 1 << 20
	// MaxCount is the capacity of a table. It is address space only: a record takes memory when it is first used.
	MaxCount = 1 << 26
	// RecordBytes is the shared memory that one inode takes.
	RecordBytes = int(unsafe.Sizeof(record{}))
)

// ErrFull reports that the kernel holds as many inodes as the table can.
var ErrFull = errors.New("inode table is full")

// ID is a FUSE node id: a reuse count in the high half and a record index in the low half. IDs are not reused, so a
// stale one, such as a hint or the target of a notification, cannot name another file. No ID is below 1<<32.
//
// The ID of a hard link is a hash of its key instead, with linkBit set. It is the same in every table.
type ID uint64

const linkBit ID = 1 << 63

// IsLink reports whether id is that of a hard link.
func (id ID) IsLink() bool { return id&linkBit != 0 }

type header struct {
	version    atomic.Uint32
	capacity   uint32
	seed       uint64
	generation uint32
	// lastIndex is the highest record index ever used. Index 0 ends a list.
	lastIndex atomic.Uint32
	freeList  atomic.Uint32
	liveCount atomic.Int64
	// retainedCount counts the records with isRetained set. clock counts the stamps that were given out.
	retainedCount atomic.Int64
	clock         atomic.Uint64
	buckets       [bucketCount]atomic.Uint32
}

type record struct {
	key         Key
	parent      ID
	id          atomic.Uint64
	lookupCount atomic.Uint64
	// stamp is the clock at the record's creation or latest retention.
	stamp      atomic.Uint64
	reuseCount atomic.Uint32
	// isRetained means that one of lookupCount is the table's own. See Retain.
	isRetained atomic.Bool
	// next links the record into a bucket or into the free list.
	next atomic.Uint32
}

// Table is a hash table from Key to ID, with the kernel's lookup count for each.
//
// The process may be killed after any instruction, and the next one uses the memory as it is, with no scan or repair.
// So a record joins or leaves a list by one atomic store, and is complete before it joins a bucket. A kill can leak one
// record, or leave a lookup count too high; it cannot make an ID that the kernel holds invalid.
// One process uses a table at a time. Its methods are safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	header  *header
	records []record
}

// Open maps the table in file, and formats it for capacity records if it is new.
// The mapping lasts until the Table is unreachable.
func Open(file *os.File, capacity uint32) (*Table, error) {
	const headerBytes = int(unsafe.Sizeof(header{}))
	const size = headerBytes + (MaxCount+1)*RecordBytes
	info, err := file.Stat()
	if err == nil && info.Size() == 0 {
		err = file.Truncate(int64(size))
	}
	if err != nil {
		return nil, fmt.Errorf("size the inode table: %w", err)
	}
	memory, err := unix.Mmap(
		int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE,
	)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of address space for the inode table: %w", size, err)
	}
	t := &Table{header: (*header)(unsafe.Pointer(&memory[0]))}
	runtime.AddCleanup(t, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	switch version := t.header.version.Load(); version {
	case 0:
		t.header.capacity = min(capacity, MaxCount)
		t.header.seed = rand.Uint64()
		t.header.generation = rand.Uint32()
		t.header.version.Store(formatVersion)
	case formatVersion:
	default:
		return nil, errcode.Unsupported.Errorf(
			"inode table has format version %d, and this release uses version %d: drain and restart the host",
			version, formatVersion)
	}
	t.records = unsafe.Slice((*record)(unsafe.Pointer(&memory[headerBytes])), t.header.capacity+1)
	return t, nil
}

// GetGeneration returns a random number that is fixed for the life of the table, and so of its FUSE connection.
// Overlayfs stores (ID, generation) on disk, and must not find another file under it after the next mount.
// A hard link has generation 0 instead, because its ID always names the same file.
func (t *Table) GetGeneration() uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.header.generation
}

// Prefault maps the buckets and the first records, which the first job would otherwise fault in one page at a time.
// It takes a few milliseconds, and may run while the table is in use.
func (t *Table) Prefault() {
	const recordCount = 8192
	memory := unsafe.Slice((*byte)(unsafe.Pointer(t.header)), int(unsafe.Sizeof(header{}))+recordCount*RecordBytes)
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) // A failure leaves the faults for later.
	runtime.KeepAlive(t)
}

// Acquire returns the ID of key, creating it if needed, and adds one to its lookup count. Call it before the reply that
// gives the ID to the kernel. parent is the directory in which key was found.
func (t *Table) Acquire(key *Key, parent ID) (ID, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r, err := t.findOrInsert(key)
	if err != nil {
		return 0, err
	}
	// The parents of a hard link are all in its own snapshot.
	if key.LinkCount == 0 && r.lookupCount.Load() > 0 && r.parent != parent {
		if err := errors.Join(t.addEdge(r.parent, r), t.addEdge(parent, r)); err != nil {
			return 0, err
		}
	}
	r.parent = parent
	r.lookupCount.Add(1)
	if key.LinkCount > 0 {
		t.retain(r)
	}
	return ID(r.id.Load()), nil
}

func (t *Table) findOrInsert(key *Key) (*record, error) {
	bucket := t.getBucket(key)
	index := t.search(bucket, key).Load()
	if index == 0 {
		var err error
		index, err = t.insert(bucket, key)
		if err != nil {
			return nil, err
		}
	}
	return &t.records[index], nil
}

func (t *Table) insert(bucket *atomic.Uint32, key *Key) (index uint32, err error) {
	var id ID
	if key.LinkCount > 0 {
		id = key.ComputeLinkID()
		if t.getRecord(id) != nil {
			return 0, fmt.Errorf("two hard links have the node id %#x", uint64(id))
		}
	}
	index = t.allocate()
	if index == 0 {
		return 0, ErrFull
	}
	r := &t.records[index]
	r.key = *key
	r.reuseCount.Store(r.reuseCount.Load()%math.MaxInt32 + 1)
	r.id.Store(uint64(cmp.Or(id, ID(r.reuseCount.Load())<<32|ID(index))))
	r.stamp.Store(t.header.clock.Add(1))
	r.next.Store(bucket.Load())
	bucket.Store(index)
	t.header.liveCount.Add(1)
	return index, nil
}

// Find returns the ID of key, if the kernel holds it or the table retains it.
func (t *Table) Find(key *Key) (ID, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := &t.records[t.search(t.getBucket(key), key).Load()]
	return ID(r.id.Load()), r.lookupCount.Load() > 0
}

// Get returns the key of id and the parent of its latest Acquire.
// An inode has a parent in each snapshot that shares it, so parent is a hint and may be stale.
func (t *Table) Get(id ID) (key Key, parent ID, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.getRecord(id); r != nil {
		return r.key, r.parent, true
	}
	return Key{}, 0, false
}

// FindSnapshot returns the snapshot in which id and its ancestors were last looked up.
// The dentry of a directory is there.
func (t *Table) FindSnapshot(id ID) (SnapshotID, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for r := t.getRecord(id); r != nil; r = t.getRecord(r.parent) {
		if r.key.Type == HolderType {
			return r.key.Snapshot, true
		}
	}
	return SnapshotID{}, false
}

// FindRoot returns the root directory of the snapshot in which id and its ancestors were last looked up.
func (t *Table) FindRoot(id ID) (tree.Ref, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for r := t.getRecord(id); r != nil; r = t.getRecord(r.parent) {
		if r.key.Type == tree.Directory && r.key.Path == (PathHash{}) {
			return r.key.Ref, true
		}
	}
	return tree.Ref{}, false
}

// Release subtracts count from the lookup count of id, and frees the record at zero. It ignores an unknown id.
func (t *Table) Release(id ID, count uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.getRecord(id); r != nil {
		t.release(r, count)
	}
}

func (t *Table) release(r *record, count uint64) {
	if r.lookupCount.Add(-min(count, r.lookupCount.Load())) > 0 {
		return
	}
	index := t.search(t.getBucket(&r.key), &r.key).Swap(r.next.Load())
	r.next.Store(t.header.freeList.Load())
	t.header.freeList.Store(index)
	t.header.liveCount.Add(-1)
}

// GetUsage returns the number of inodes, which a kill may leave off by one, and the most that there have ever been.
func (t *Table) GetUsage() (count, peakCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int(t.header.liveCount.Load()), int(t.header.lastIndex.Load())
}

func (t *Table) getBucket(key *Key) *atomic.Uint32 {
	return &t.header.buckets[key.hash(t.header.seed)%bucketCount]
}

// search returns the link that points to key's record, or the final link of the list, which holds 0.
func (t *Table) search(link *atomic.Uint32, key *Key) *atomic.Uint32 {
	for index := link.Load(); index != 0 && !key.isSameInode(&t.records[index].key); index = link.Load() {
		link = &t.records[index].next
	}
	return link
}

// allocate returns the index of a record that is in no list and has no lookups, or 0.
func (t *Table) allocate() uint32 {
	if index := t.header.freeList.Load(); index != 0 {
		t.header.freeList.Store(t.records[index].next.Load())
		return index
	}
	if t.header.lastIndex.Load() == t.header.capacity {
		return 0
	}
	return t.header.lastIndex.Add(1)
}

func (t *Table) getRecord(id ID) *record {
	index := uint32(id)
	if id.IsLink() {
		index = t.header.buckets[id%bucketCount].Load()
		for index != 0 && ID(t.records[index].id.Load()) != id {
			index = t.records[index].next.Load()
		}
	}
	if index > t.header.lastIndex.Load() {
		return nil
	}
	if r := &t.records[index]; ID(r.id.Load()) == id && r.lookupCount.Load() > 0 {
		return r
	}
	return nil
}
