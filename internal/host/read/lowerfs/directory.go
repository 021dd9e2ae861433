package lowerfs

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	maxCachedDirectories = 1 << 15
	// maxScannedEntryCount bounds the parent of a rebuilt Directory. The scan of a larger one would time out or evict
	// its own results, and each request would repeat it.
	maxScannedEntryCount = maxCachedDirectories / 4
	// directoryHintTimeout bounds the reads for a Directory that is not cached. It serves hints only, and a request
	// that needs no store must not wait for one.
	directoryHintTimeout = 20 * time.Millisecond
)

// directoryState is the Filesystem's part of a Directory. Losing it costs speed only.
type directoryState struct {
	id         inode.ID
	key        inode.Key
	wasEntered atomic.Bool
	populate   populateState
	// attachments is set for the root of a snapshot, which is listed there under attachmentName.
	attachments    *attachments
	attachmentName string
}

func (f *Filesystem) cacheDirectory(id inode.ID, key *inode.Key, entry *tree.Entry, parent *Directory) *Directory {
	directory := &Directory{Entry: *entry, Parent: parent, directoryState: directoryState{id: id, key: *key}}
	if key.Path == (inode.PathHash{}) && f.attachments.find(formatName(key.Snapshot)) != nil {
		directory.attachments = f.attachments
		directory.attachmentName = formatName(key.Snapshot)
	}
	if previous, isCached, _ := f.directories.PeekOrAdd(id, directory); isCached {
		return previous
	}
	return directory
}

// loadObservedDirectory returns the Directory of id if the observers are to learn of the request, and otherwise nil.
func (f *Filesystem) loadObservedDirectory(r *request, id inode.ID) *Directory {
	if f.populator.findPreloader(r.threadID) != nil {
		return nil
	}
	return f.loadDirectoryHint(r, id)
}

// loadDirectoryHint returns the Directory of id, or nil if that cannot be had at once.
func (f *Filesystem) loadDirectoryHint(ctx context.Context, id inode.ID) *Directory {
	directory, isCached := f.directories.Get(id)
	if isCached && directory.IsRootInUse() {
		return directory
	}
	ctx, cancel := context.WithTimeout(ctx, directoryHintTimeout)
	defer cancel()
	if !isCached {
		directory = f.rebuildDirectory(ctx, id)
	}
	return f.reparentDirectory(ctx, directory)
}

// reparentDirectory returns directory, which may be nil, below the parent in which it was last looked up, if that
// gives it a root that is in use and it has none.
func (f *Filesystem) reparentDirectory(ctx context.Context, directory *Directory) *Directory {
	if directory == nil || directory.Parent == nil || directory.IsRootInUse() {
		return directory
	}
	_, parentID, _ := f.inodes.Get(directory.id)
	if parentKey, _, isKnown := f.inodes.Get(parentID); !isKnown || parentKey.Path != directory.Parent.key.Path {
		return directory
	}
	parent := f.loadDirectoryHint(ctx, parentID)
	if parent == nil || !parent.IsRootInUse() {
		return directory
	}
	f.directories.Remove(directory.id)
	return f.cacheDirectory(directory.id, &directory.key, &directory.Entry, parent)
}

// rebuildDirectory finds a directory's entry in its parent, because an inode record has neither name nor Layout.
// It caches the siblings on the way, so a large parent is not scanned once for each child.
func (f *Filesystem) rebuildDirectory(ctx context.Context, id inode.ID) *Directory {
	key, parentID, ok := f.inodes.Get(id)
	if !ok || key.Type != tree.Directory {
		return nil
	}
	if key.Path == (inode.PathHash{}) {
		if attached := f.attachments.find(formatName(key.Snapshot)); attached != nil {
			return f.cacheDirectory(id, &key, &attached.root, nil)
		}
		return nil
	}
	parent, isCached := f.directories.Get(parentID)
	if !isCached {
		parent = f.rebuildDirectory(ctx, parentID)
		if parent == nil {
			return nil
		}
	}
	if parent.Entry.Ref.Size > maxScannedEntryCount {
		return nil
	}
	var result *Directory
	for entry, err := range f.reader.ListEntries(ctx, parent.Entry.Ref) {
		if err != nil || ctx.Err() != nil {
			break
		}
		if entry.Type != tree.Directory {
			continue
		}
		if siblingKey, siblingID, isKnown := f.findChild(&parent.key, entry); isKnown {
			if sibling := f.cacheDirectory(siblingID, &siblingKey, entry, parent); siblingID == id {
				result = sibling
			}
		}
	}
	return result
}
