package lowerfs

import (
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// One task visits at most maxTaskEntries entries of one directory, maxSubtreeEntries in all, and maxTaskBytes.
const (
	maxTaskEntries    = maxBatchLength
	maxSubtreeEntries = 1024
	maxTaskBytes      = 4 << 20
)

// populateTask is the population that follows one request.
type populateTask struct {
	*populator
	// tag is the Access.Tag of the request. reply lets its job go on.
	tag   uint32
	reply *delayedReply
	pages pageStage
	// trigger is the file whose READ started the task. Its pages are locked until the reply, so a store would block.
	trigger inode.ID
	// isCrawl is set if the job will list the directories too.
	isCrawl    bool
	entryCount int
	byteCount  uint64
}

// populateNames gives dentries to the next entries of directory, except the one whose lookup waits for the task.
func (t *populateTask) populateNames(directory *Directory, pendingName string) {
	state := &directory.populate
	if state.isClaimed.Swap(true) {
		return
	}
	defer state.isClaimed.Store(false)
	start := state.listedCount.Load()
	entries := t.readEntries(directory, start, start+maxTaskEntries)
	if len(entries) > 0 {
		t.lookUpEntries(directory, start, entries, pendingName)
		t.observeAccess(Access{Tag: t.tag, Kind: AccessNames, Directory: directory, Entries: entries})
	}
}

// populateScope populates first, and then the rest of scope, nearest directories first.
func (t *populateTask) populateScope(first, scope *Directory) {
	t.populateSubtrees(t.populateDirectory(first), nil)
	for done := first; done != scope; done = done.Parent {
		t.populateSubtrees(t.populateDirectory(done.Parent), done)
	}
}

func (t *populateTask) populateSubtrees(directories []*Directory, done *Directory) {
	for _, directory := range directories {
		if done == nil || directory.id != done.id {
			t.populateSubtrees(t.populateDirectory(directory), nil)
		}
	}
}

// populateDirectory populates the next entries of directory. If its subtree is small, it returns the subdirectories.
// The claim on directory ends with its step in t.pages.
func (t *populateTask) populateDirectory(directory *Directory) []*Directory {
	state := directory.getPopulateState()
	if t.entryCount >= maxSubtreeEntries || t.ctx.Err() != nil || state.isClaimed.Swap(true) {
		return nil
	}
	start := state.storedCount.Load()
	if start >= directory.Entry.Ref.Size {
		state.isClaimed.Store(false)
		return t.listChildren(directory, t.readEntries(directory, 0, maxTaskEntries))
	}
	entries := t.readEntries(directory, start, start+maxTaskEntries)
	if len(entries) == 0 {
		state.isClaimed.Store(false)
		return nil
	}
	t.lookUpEntries(directory, start, entries, "")
	var children []*Directory
	count := t.chargeBytes(entries)
	if count == len(entries) {
		children = t.listChildren(directory, entries)
	}
	t.pages.submit(len(children) > 0, func(blobs *snapshot.BlobScanner) {
		defer state.isClaimed.Store(false)
		stored := t.storeFiles(blobs, directory, entries[:count])
		state.storedCount.Store(start + uint64(len(stored)))
		t.observeAccess(Access{Tag: t.tag, Kind: AccessFiles, Directory: directory, Entries: stored})
	})
	return children
}

// chargeBytes returns how many of entries, from the first, fit into what is left of maxTaskBytes.
func (t *populateTask) chargeBytes(entries []tree.Entry) int {
	for index := range entries {
		if isSingleChunkFile(&entries[index]) {
			t.byteCount += entries[index].Ref.Size
		}
		if t.byteCount > maxTaskBytes {
			return index
		}
	}
	return len(entries)
}

// readEntries returns the entries of directory from index start to before end, or nil after an error. Reading them
// before a system call keeps this thread from waiting for the store inside the kernel, where it cannot exit.
func (t *populateTask) readEntries(directory *Directory, start, end uint64) (result []tree.Entry) {
	end = min(end, directory.Entry.Ref.Size)
	for index := start; index < end; index = start + uint64(len(result)) {
		entries, err := t.reader.ReadEntries(t.ctx, directory.Entry.Ref, index)
		if err != nil {
			return nil
		}
		count := min(uint64(len(entries)), end-index)
		if result == nil {
			result = entries[:count:count]
		} else {
			result = append(result, entries[:count]...)
		}
	}
	t.reply.recordProgress()
	t.entryCount += len(result)
	return result
}

// listChildren returns the subdirectories among entries that have inodes, if the subtree of directory is small.
func (t *populateTask) listChildren(directory *Directory, entries []tree.Entry) (children []*Directory) {
	for index := 0; index < len(entries) && directory.IsSmall(); index++ {
		entry := &entries[index]
		if entry.Type != tree.Directory || entry.Ref.Size == 0 {
			continue
		}
		if key, id, isKnown := t.findChild(&directory.key, entry); isKnown {
			children = append(children, t.cacheDirectory(id, &key, entry, directory))
		}
	}
	return children
}

// storeFiles returns the entries before the first that cannot be read. The job's own READ reports that error.
func (t *populateTask) storeFiles(
	blobs *snapshot.BlobScanner, directory *Directory, entries []tree.Entry,
) []tree.Entry {
	for index := range entries {
		id, isStorable := t.findStorableFile(&directory.key, &entries[index])
		if isStorable && id != t.trigger && t.storePages(blobs, id, entries[index].Ref) != nil {
			return entries[:index]
		}
		t.reply.recordProgress()
	}
	return entries
}

func isSingleChunkFile(entry *tree.Entry) bool {
	return entry.Type == tree.File && entry.Ref.Level == 0
}

// findStorableFile returns the inode of a file whose pages can be stored. That excludes a file of several chunks, for
// which round trips matter little.
func (p *populator) findStorableFile(directory *inode.Key, entry *tree.Entry) (id inode.ID, isStorable bool) {
	if !isSingleChunkFile(entry) || entry.Ref.Size == 0 {
		return 0, false
	}
	key, id, isKnown := p.findChild(directory, entry)
	return id, isKnown && !p.isFiltered(&key)
}

// storePages fails only if content cannot be read.
func (p *populator) storePages(blobs *snapshot.BlobScanner, id inode.ID, content tree.Ref) error {
	if p.stored.contains(id) {
		return nil
	}
	data, err := blobs.ReadBlob(p.ctx, content)
	// A store fails if the kernel has evicted the inode, and then costs nothing but a later READ.
	if err == nil && p.connection.StorePages(uint64(id), data) == nil {
		p.stored.add(id)
		p.metrics.storedFiles.Inc()
	}
	return err
}
