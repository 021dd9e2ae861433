package lowerfs

import (
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// meters finds the overlay behind a request, though all overlays share one filesystem.
//
// Overlayfs uses its lower layers with the credentials of the thread that created it. So an overlay that was created
// with a file system gid of its own, its tag, sends that in the header of each request. A page fault is the exception,
// since it has the job's credentials. It counts for the overlay that last sent a request in the snapshot that last
// looked up the file's directory.
type meters struct {
	// byTag maps a gid to its *taggedMeter.
	byTag sync.Map
	mutex sync.RWMutex
	// bySnapshot has an entry for each snapshot with a meter.
	bySnapshot map[inode.SnapshotID]*snapshotMeters
}

type snapshotMeters struct {
	// meterCount is guarded by meters.mutex.
	meterCount int
	latest     atomic.Pointer[taggedMeter]
}

type taggedMeter struct {
	*readstat.Meter
	tag      uint32
	snapshot *snapshotMeters
}

// AddMeter counts in meter the reads of an overlay with the given tag, until remove is called.
// The other arguments are those of its Attach.
func (f *Filesystem) AddMeter(meter *readstat.Meter, tag uint32, root tree.Entry, uid, gid uint32) (remove func()) {
	m := &f.meters
	id := inode.ComputeSnapshotID(root, inode.Owner{UID: uid, GID: gid})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.bySnapshot == nil {
		m.bySnapshot = map[inode.SnapshotID]*snapshotMeters{}
	}
	if m.bySnapshot[id] == nil {
		m.bySnapshot[id] = &snapshotMeters{}
	}
	added := &taggedMeter{meter, tag, m.bySnapshot[id]}
	added.snapshot.meterCount++
	added.snapshot.latest.CompareAndSwap(nil, added)
	m.byTag.Store(tag, added)
	return sync.OnceFunc(func() {
		m.byTag.CompareAndDelete(tag, added)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		added.snapshot.meterCount--
		if added.snapshot.meterCount == 0 {
			delete(m.bySnapshot, id)
		}
	})
}

// findMeter returns nil if no overlay is known to have sent the request.
func (f *Filesystem) findMeter(header *fuse.InHeader) *taggedMeter {
	if value, isTagged := f.meters.byTag.Load(header.Gid); isTagged {
		tagged := value.(*taggedMeter)
		if tagged.snapshot.latest.Load() != tagged {
			tagged.snapshot.latest.Store(tagged)
		}
		return tagged
	}
	id, _ := f.inodes.FindSnapshot(inode.ID(header.NodeId)) // No meter has the zero id.
	f.meters.mutex.RLock()
	defer f.meters.mutex.RUnlock()
	if snapshot := f.meters.bySnapshot[id]; snapshot != nil {
		return snapshot.latest.Load()
	}
	return nil
}

// beginRequest is callers.begin for a request whose reads are metered.
func (f *Filesystem) beginRequest(header *fuse.InHeader) *request {
	if found := f.findMeter(header); found != nil {
		return f.callers.begin(header.Pid, found.Meter)
	}
	return f.callers.begin(header.Pid, nil)
}

// findTag returns the tag of the overlay that has sent a request, which may be a page fault.
func (f *Filesystem) findTag(header *fuse.InHeader) uint32 {
	if found := f.findMeter(header); found != nil {
		return found.tag
	}
	return header.Gid
}

// Value supplies the request's meter without the allocation of context.WithValue.
func (r *request) Value(key any) any {
	if _, isMeter := key.(readstat.Key); isMeter && r.meter != nil {
		return r.meter
	}
	return r.Context.Value(key)
}
