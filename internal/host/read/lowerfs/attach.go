package lowerfs

import (
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// treeName is the snapshot's root inside its holder directory. Dropping the dentries below a name locks the parent for
// as long as that takes, seconds for a large tree. The holder takes that lock, so other snapshots can still be
// attached.
const treeName = "tree"

type attachment struct {
	name string
	root tree.Entry
	key  inode.Key
	// useCount counts the Attach calls that no Detach has matched, and the populator's running listings.
	// It is guarded by attachments.mutex, as is dropped.
	useCount int
	// dropped is set while the dentries are being dropped, and closed afterwards.
	dropped chan struct{}
	// singleNameLinks has the node ids of the hard links with one name, once mayBeSingleNameLink has needed them.
	singleNameLinks atomic.Pointer[map[inode.ID]bool]
}

func (a *attachment) getHolderKey() *inode.Key {
	return &inode.Key{Snapshot: a.key.Snapshot, Mode: privateMode, Type: inode.HolderType}
}

// attachments holds the attached snapshots. Each is in use (useCount > 0), idle, or being dropped (dropped != nil).
// An idle one can be used again; one that is being dropped cannot, so Attach waits for its removal.
// mutex guards all fields, and is not held while dentries are dropped.
type attachments struct {
	mutex  sync.Mutex
	byName map[string]*attachment
	// idle holds the attachments with no user, oldest first.
	idle         []*attachment
	maxIdleCount int
}

func newAttachments(maxIdleCount int) *attachments {
	return &attachments{byName: map[string]*attachment{}, maxIdleCount: maxIdleCount}
}

func formatName(id inode.SnapshotID) string { return hex.EncodeToString(id[:]) }

// Attach returns the path of a directory that shows the snapshot root, with every inode owned by uid and gid.
// It waits for no I/O. The path depends on the arguments alone, so a restarted worker gets the directory that existing
// overlays use. Each call needs one Detach.
func (f *Filesystem) Attach(root tree.Entry, uid, gid uint32) (string, error) {
	if root.Type != tree.Directory {
		return "", errcode.InvalidArgument.Errorf("snapshot root has type %d, expected a directory", root.Type)
	}
	id := inode.ComputeSnapshotID(root, inode.Owner{UID: uid, GID: gid})
	added := &attachment{name: formatName(id), root: root, key: inode.Key{
		Ref: root.Ref, ModTime: root.ModTime, Snapshot: id, Owner: inode.Owner{UID: uid, GID: gid},
		Mode: root.Mode & tree.ModeMask, Type: tree.Directory,
	}}
	for {
		isAcquired, dropped := f.attachments.acquire(added.name, added)
		if isAcquired {
			f.queueLinkCounting(root)
			return f.getSnapshotPath(added.name), nil
		}
		<-dropped
	}
}

func (f *Filesystem) getSnapshotPath(name string) string {
	return filepath.Join(f.connection.MountPoint, name, treeName)
}

// Detach releases a result of Attach, after the overlay on it is unmounted. The last Detach drops the kernel's
// dentries, inodes and pages of this snapshot, or of an older one (see Config.MaxIdleSnapshots), in time proportional
// to their number. A shared directory is dropped with the snapshot that looked it up last. A listing by the populator
// postpones the drop until it ends.
// An overlay that is still mounted somewhere keeps working.
func (f *Filesystem) Detach(path string) error {
	evicted, err := f.attachments.release(filepath.Base(filepath.Dir(path)))
	if evicted == nil {
		return err
	}
	if holder, isKnown := f.inodes.Find(evicted.getHolderKey()); isKnown {
		err = f.connection.InvalidateEntry(uint64(holder), treeName)
	}
	err = errors.Join(err, f.connection.InvalidateEntry(fuse.FUSE_ROOT_ID, evicted.name))
	f.attachments.remove(evicted)
	if err != nil {
		return fmt.Errorf("drop the dentries of snapshot directory %s: %w", evicted.name, err)
	}
	return nil
}

// acquire counts a use of the attachment called name. If there is none, added becomes it, unless added is nil.
// If the attachment is being dropped, acquire returns a channel to wait on instead.
func (s *attachments) acquire(name string, added *attachment) (isAcquired bool, dropped <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	existing := s.byName[name]
	switch {
	case existing == nil && added == nil:
		return false, nil
	case existing == nil:
		existing = added
		s.byName[name] = added
	case existing.dropped != nil:
		return false, existing.dropped
	case existing.useCount == 0:
		s.idle = slices.DeleteFunc(s.idle, func(idle *attachment) bool { return idle == existing })
	}
	existing.useCount++
	return true, nil
}

// release ends a use of name. The caller must drop and remove the attachment that it returns, if any.
func (s *attachments) release(name string) (*attachment, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released := s.byName[name]
	if released == nil || released.useCount == 0 {
		return nil, errcode.NotFound.Errorf("snapshot directory %q is not attached", name)
	}
	released.useCount--
	if released.useCount == 0 {
		s.idle = append(s.idle, released)
	}
	if len(s.idle) <= s.maxIdleCount {
		return nil, nil
	}
	evicted := s.idle[0]
	s.idle = slices.Delete(s.idle, 0, 1)
	evicted.dropped = make(chan struct{})
	return evicted, nil
}

func (s *attachments) remove(evicted *attachment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byName, evicted.name)
	close(evicted.dropped)
}

// listWithLinks returns the attachments in use that have hard links.
func (s *attachments) listWithLinks() (listed []*attachment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, attached := range s.byName {
		if attached.useCount > 0 && attached.root.HasLinks() {
			listed = append(listed, attached)
		}
	}
	return listed
}

func (s *attachments) isInUse(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.byName[name]
	return found != nil && found.useCount > 0
}

func (s *attachments) find(name string) *attachment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.byName[name]; found != nil && found.dropped == nil {
		return found
	}
	return nil
}
