package lowerfs

import (
	"cmp"
	"iter"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// PathAccess is an access for Preload. Length is the number of bytes to read, from Offset.
type PathAccess struct {
	Kind           AccessKind
	Path           string
	Offset, Length int64
}

// preloadWindowBytes is how much of a file of several chunks one request asks for.
const preloadWindowBytes = 512 << 10

// preloader is the state of one Preload.
type preloader struct {
	*populator
	attached *attachment
	root     int
	blobs    *snapshot.BlobScanner
	// pending has consecutive accesses in directoryPath, with the name in place of the path.
	directoryPath    string
	pending          []PathAccess
	isListingPending bool
	// listing has the sorted names that get inodes with the listing in progress. Its handler reads it.
	listing atomic.Pointer[lookupBatch]
}

// Preload puts what accesses need into the kernel's caches, and nothing else. No observer learns of its requests.
// snapshotPath is a result of Attach. Consecutive lookups and reads in one directory share one request, with each
// other and with a listing of that directory next to them.
//
// It ignores errors, and does nothing while all tasks are busy.
// The caller fetches the data first, because a thread that waits inside the mount delays the worker's exit.
func (f *Filesystem) Preload(snapshotPath string, accesses iter.Seq[PathAccess]) {
	attached := f.attachments.find(filepath.Base(filepath.Dir(snapshotPath)))
	if attached == nil || !f.populator.acquireSlot() {
		return
	}
	defer f.populator.releaseSlot()
	root, err := unix.Open(snapshotPath, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer fd.Close(root)
	p := &preloader{populator: f.populator, attached: attached, root: root, blobs: f.reader.NewBlobScanner()}
	defer p.blobs.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := uint32(unix.Gettid())
	p.preloaders.Store(threadID, p)
	defer p.preloaders.Delete(threadID)
	for next := range accesses {
		if p.ctx.Err() != nil {
			return
		}
		p.addAccess(next)
	}
	p.flushPending()
}

// findPreloader returns nil unless the thread that sent a request is in Preload.
func (p *populator) findPreloader(threadID uint32) *preloader {
	found, _ := p.preloaders.Load(threadID)
	result, _ := found.(*preloader)
	return result
}

func (p *preloader) addAccess(next PathAccess) {
	directoryPath := next.Path
	if next.Kind != AccessList {
		separator := strings.LastIndexByte(next.Path, '/')
		directoryPath = next.Path[:max(separator, 0)]
		next.Path = next.Path[separator+1:]
	}
	if directoryPath != p.directoryPath || len(p.pending) == maxBatchLength {
		p.flushPending()
	}
	p.directoryPath = directoryPath
	if next.Kind == AccessList {
		p.isListingPending = true
	} else {
		p.pending = append(p.pending, next)
	}
}

func (p *preloader) flushPending() {
	accesses := p.pending
	isListing := p.isListingPending
	if len(accesses) == 0 && !isListing {
		return
	}
	p.pending = p.pending[:0]
	p.isListingPending = false
	descriptor, err := openBeneath(p.root, p.directoryPath, unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer fd.Close(descriptor)
	// Files are stored in the order of their names, so each frame is then decoded once.
	slices.SortStableFunc(accesses, func(a, b PathAccess) int { return strings.Compare(a.Path, b.Path) })
	p.lookUpAccesses(descriptor, accesses, isListing)
	getDirectory := sync.OnceValue(p.resolveDirectory)
	for _, next := range accesses {
		if next.Length > 0 && !p.storeNamedFile(getDirectory(), next.Path) {
			readFileRange(descriptor, next.Path, next.Offset, next.Length)
		}
	}
}

// lookUpAccesses creates the dentries of accesses, which are sorted, and with isListing the cached listing.
func (p *preloader) lookUpAccesses(directory int, accesses []PathAccess, isListing bool) {
	batch := &lookupBatch{}
	for _, next := range accesses {
		if next.Kind != AccessMissing {
			batch.names = append(batch.names, next.Path)
		}
	}
	batch.names = slices.Compact(batch.names)
	if isListing {
		p.listing.Store(batch)
		readListing(directory)
	}
	if !batch.isServed.Load() {
		uncached := slices.DeleteFunc(slices.Clone(batch.names), func(name string) bool {
			return fd.HasDentry(directory, name)
		})
		if len(uncached) == 1 {
			lookUpName(directory, uncached[0])
		} else if len(uncached) > 1 {
			p.lookUpNames(directory, uncached)
		}
	}
	for _, next := range accesses {
		if next.Kind == AccessMissing {
			lookUpName(directory, next.Path)
		}
	}
}

func lookUpName(directory int, name string) {
	var status unix.Stat_t
	_ = unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW)
}

// resolveDirectory returns the key of p.directoryPath, or nil.
func (p *preloader) resolveDirectory() *inode.Key {
	key := p.attached.key
	for name := range strings.FieldsFuncSeq(p.directoryPath, func(c rune) bool { return c == '/' }) {
		entry, _ := p.reader.Lookup(p.ctx, key.Ref, name) // It is nil after an error.
		if entry == nil || entry.Type != tree.Directory {
			return nil
		}
		key = key.DeriveChild(entry)
	}
	return &key
}

// storeNamedFile reports whether it has stored the pages of the file name. directory may be nil.
func (p *preloader) storeNamedFile(directory *inode.Key, name string) bool {
	if directory == nil {
		return false
	}
	entry, _ := p.reader.Lookup(p.ctx, directory.Ref, name) // It is nil after an error.
	if entry == nil {
		return false
	}
	id, isStorable := p.findStorableFile(directory, entry)
	return isStorable && p.storePages(p.blobs, id, entry.Ref) == nil
}

// readFileRange makes the kernel request length bytes of a file, from offset.
func readFileRange(directory int, name string, offset, length int64) {
	descriptor, err := openBeneath(directory, name, unix.O_RDONLY)
	if err != nil {
		return
	}
	defer fd.Close(descriptor)
	_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM) // Read-ahead would pass length.
	// The advice fills the pages with no copy to this process, and the read of the last byte waits for that.
	var last [1]byte
	for start := offset; start < offset+length; start += preloadWindowBytes {
		end := min(start+preloadWindowBytes, offset+length)
		_ = unix.Fadvise(descriptor, start, end-start, unix.FADV_WILLNEED)
		if count, _ := unix.Pread(descriptor, last[:], end-1); count <= 0 {
			return
		}
	}
}

func openBeneath(directory int, path string, flags uint64) (int, error) {
	how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	return unix.Openat2(directory, cmp.Or(path, "."), &how)
}
