// Package stagedcopy keeps a host's copies of the staged packs that its mounts need. Retainer keeps those
// that the host has written.
//
// A mount must read during an outage of the control service, and only the servers have a staged pack. So a call that
// mounts or restores an incomplete checkpoint first copies that checkpoint's staged packs. The invariants are:
//
//  1. The call succeeds only once each pack has a copy here, or is in the store.
//  2. A copy is not evicted. It is deleted once the catalog says that the store has the pack, or that it is garbage,
//     or if every call that needed it has failed.
//  3. A copy is checked against the catalog's checksum before its first use by a process.
//
// A mount's copy is not what makes a pack durable, so it is synced only if the pack is still staged at the next poll.
// One that a power loss has damaged is deleted, and the recovery of its mount copies the pack again.
package stagedcopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// fileNameFormat has the fields of the pack's id, and its checksum.
	fileNameFormat = "%x-%x-%x-%x-%x"
	// maxDirectoryBytes bounds the copies. A mount that needs more waits for the store.
	maxDirectoryBytes = 4 << 30
	// maxConcurrentSyncs is the number of files that can share one commit of the filesystem's journal.
	maxConcurrentSyncs = 16
)

// Directory has one file for each copy. It is safe for concurrent use.
type Directory struct {
	path     string
	maxBytes int64

	// mutex guards the fields below. It is never held during I/O.
	mutex     sync.Mutex
	files     map[pack.ID]file
	usedBytes int64
}

type file struct {
	size                int64
	checksum            uint32
	isChecked, isSynced bool
}

// OpenDirectory lists the copies in path, which is created with the first one.
func OpenDirectory(path string) (*Directory, error) {
	d := &Directory{path: path, maxBytes: maxDirectoryBytes, files: map[pack.ID]file{}}
	return d, d.loadFiles()
}

// loadFiles adds the files that another process has written.
func (d *Directory) loadFiles() error {
	entries, err := os.ReadDir(d.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		var id pack.ID
		var found file
		_, scanErr := fmt.Sscanf(entry.Name(), fileNameFormat,
			&id.Workspace, &id.Epoch, &id.Attempt, &id.Nonce, &found.checksum)
		info, statErr := entry.Info()
		if scanErr == nil && statErr == nil {
			found.size = info.Size()
			d.addFile(id, found)
		}
	}
	return err
}

func (d *Directory) getPath(id pack.ID, f file) string {
	return filepath.Join(d.path, fmt.Sprintf(fileNameFormat, id.Workspace, id.Epoch, id.Attempt, id.Nonce, f.checksum))
}

func (d *Directory) getFile(id pack.ID) (file, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f, isFound := d.files[id]
	return f, isFound
}

func (d *Directory) addFile(id pack.ID, f file) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isFound := d.files[id]; !isFound {
		d.files[id] = f
		d.usedBytes += f.size
	}
}

func (d *Directory) updateFile(id pack.ID, change func(*file)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f, isFound := d.files[id]; isFound {
		change(&f)
		d.files[id] = f
	}
}

func (d *Directory) listIDs() []pack.ID {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ids := make([]pack.ID, 0, len(d.files))
	for id := range d.files {
		ids = append(ids, id)
	}
	return ids
}

func (d *Directory) getFreeBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.maxBytes - d.usedBytes
}

// checkLimit returns NoSpace if addedBytes more would exceed maxBytes.
func (d *Directory) checkLimit(addedBytes int64) error {
	if addedBytes > d.getFreeBytes() {
		return errcode.NoSpace.Errorf("the copies of staged packs would exceed %d bytes", d.maxBytes)
	}
	return nil
}

// checkDiskSpace returns NoSpace if the filesystem reports less than addedBytes free, root's reserve included.
func (d *Directory) checkDiskSpace(addedBytes int64) error {
	var disk unix.Statfs_t
	_ = unix.Statfs(filepath.Dir(d.path), &disk) // After an error Blocks is 0, and the writes decide.
	if freeBytes := int64(disk.Bfree) * disk.Bsize; disk.Blocks > 0 && addedBytes > freeBytes {
		return errcode.NoSpace.Errorf("the copies need %d more bytes in %s, and its disk has %d free",
			addedBytes, d.path, freeBytes)
	}
	return nil
}

// writeCopy stores data, which has checksum. The name has the checksum, so a partial file is never taken for a copy.
func (d *Directory) writeCopy(id pack.ID, data []byte, checksum uint32) error {
	f := file{size: int64(len(data)), checksum: checksum, isChecked: true}
	if err := d.checkLimit(f.size); err != nil {
		return err
	}
	err := os.MkdirAll(d.path, 0o700)
	if err == nil {
		err = os.WriteFile(d.getPath(id, f), data, 0o600)
	}
	if err != nil {
		_ = os.Remove(d.getPath(id, f)) // The next process deletes a file that remains.
		return err
	}
	d.addFile(id, f)
	return nil
}

func (d *Directory) deleteCopy(id pack.ID) {
	f, isFound := d.getFile(id)
	if !isFound {
		return
	}
	_ = os.Remove(d.getPath(id, f)) // The next process deletes a file that remains.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedBytes -= d.files[id].size
	delete(d.files, id)
}

// syncCopies makes all copies survive a power loss.
func (d *Directory) syncCopies() error {
	paths := d.takeUnsyncedPaths()
	if len(paths) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	for _, path := range append(paths, d.path, filepath.Dir(d.path)) {
		group.Go(func() error { return syncFile(path) })
	}
	return group.Wait()
}

// takeUnsyncedPaths returns each copy only once, since a repeated fsync would not write the pages of a failed one.
func (d *Directory) takeUnsyncedPaths() (paths []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for id, f := range d.files {
		if !f.isSynced {
			f.isSynced = true
			d.files[id] = f
			paths = append(paths, d.getPath(id, f))
		}
	}
	return paths
}

// syncFile takes a directory too. It ignores a copy that has been deleted meanwhile.
func syncFile(path string) error {
	opened, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(opened.Sync(), opened.Close())
}

// readWhole returns the copy of the pack id, or nil. It deletes a copy that does not match its checksum.
func (d *Directory) readWhole(id pack.ID) []byte {
	f, isFound := d.getFile(id)
	if !isFound {
		return nil
	}
	data, err := os.ReadFile(d.getPath(id, f))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil // The cause may be temporary, such as a lack of descriptors.
	}
	if len(data) == 0 || pack.ComputeChecksum(data) != f.checksum {
		d.deleteCopy(id)
		return nil
	}
	d.updateFile(id, func(f *file) { f.isChecked = true })
	return data
}

// HasCopy reports whether the pack id has an intact copy.
func (d *Directory) HasCopy(id pack.ID) bool {
	f, _ := d.getFile(id)
	return f.isChecked || d.readWhole(id) != nil
}

// readExtent returns a result that is short where the pack ends.
func (d *Directory) readExtent(extent pack.Extent) (data []byte, isHit bool) {
	if !d.HasCopy(extent.Pack) {
		return nil, false
	}
	f, _ := d.getFile(extent.Pack)
	opened, err := os.Open(d.getPath(extent.Pack, f))
	if err != nil {
		return nil, false
	}
	data = make([]byte, min(int64(extent.Length), max(f.size-int64(extent.Offset), 0)))
	_, err = opened.ReadAt(data, int64(extent.Offset))
	return data, errors.Join(err, opened.Close()) == nil
}

// NewUpstream returns a cache.Upstream that reads the copies, and all other packs from base.
func (d *Directory) NewUpstream(base cache.Upstream) cache.Upstream {
	return upstream{directory: d, base: base}
}

type upstream struct {
	directory *Directory
	base      cache.Upstream
}

func (u upstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if data, isHit := u.directory.readExtent(extent); isHit {
		return data, nil
	}
	return u.base.Fetch(ctx, extent)
}

// Refetch checks the copy again, since its bytes may be those that the caller has found corrupt.
func (u upstream) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	u.directory.updateFile(extent.Pack, func(f *file) { f.isChecked = false })
	if data, isHit := u.directory.readExtent(extent); isHit {
		return data, nil
	}
	return u.base.Refetch(ctx, extent)
}
