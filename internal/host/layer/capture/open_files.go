package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxRereadBytes is the size up to which another read of a file that has changed may fit between two writes.
const maxRereadBytes = 64 << 20

// Access says how the processes that have a file open can write to it.
type Access uint8

// The kinds of Access. A file with several writers has the greatest of their kinds.
const (
	// UnknownAccess can be any of the others.
	UnknownAccess Access = iota
	// BufferedAccess is through system calls that hold the inode lock from the ctime's change to their end. A search
	// can give it for a file with a direct write in flight, whose descriptor is closed or has lost O_DIRECT.
	BufferedAccess
	// DirectAccess is direct I/O, whose writes can end long after they set the ctime.
	DirectAccess
	// MappedAccess is a shared mapping, whose page faults can do so too. Its stores take no inode lock.
	MappedAccess
)

func (a Access) isUnmapped() bool { return a == BufferedAccess || a == DirectAccess }

// openFile is what one capture knows of a file that is open for writing.
type openFile struct {
	// access was found while the file had the signature inspected.
	access    Access
	inspected signature
	// searchIndex is the file's index in the results of Capture.searchAccess, unless access is UnknownAccess.
	searchIndex int
	// chunks were read when the file had the signature hashed, and are that version's if isValid.
	hashed  signature
	chunks  []chunk
	isValid bool
	// wasFrozen is true if chunks were read during a freeze.
	wasFrozen bool
	// needsCopy is true if the upload would probably find other digests.
	needsCopy bool
	// heldPageCount bounds the pages on which a fault was pending at the start of the last try.
	heldPageCount int
}

type openFiles map[watch.Inode]*openFile

func (f *openFile) wasFrozenAt(version signature) bool { return f.wasFrozen && f.hashed == version }

func (f *openFile) isHashed(version signature) bool { return f.isValid && f.hashed == version }

// getPrefixBytes returns the size of the complete chunks. Only those stay the same in a file that grows.
func (f *openFile) getPrefixBytes() int64 { return f.hashed.size - f.hashed.size%chunkBytes }

// isSettled reports whether version will have another signature after any further write.
func (f *openFile) isSettled(version signature) bool {
	return f.access == BufferedAccess && f.inspected == version
}

// readOpenFiles fixes the content of files that are open for writing, or returns snapshot.ErrChanged.
//
// A signature is no proof for them. A page fault or a direct write sets the ctime at its start and can end at any later
// time, and the page then takes stores with no new ctime. So every file is read twice, and each pass ends for all files
// before the next begins. The capture is the state between the last first read and the first second read.
func (c *Capture) readOpenFiles(ctx context.Context, files []changedFile) error {
	var totalBytes int64
	for _, file := range files {
		totalBytes += file.node.size
		if c.openFiles[file.node.inode] == nil {
			c.openFiles[file.node.inode] = &openFile{}
		}
	}
	// Searching /proc costs more than reading small files at each checkpoint.
	if totalBytes > smallChangeBytes && c.searchAccess == nil && !c.isPaused {
		c.inspectFiles(files)
	}
	c.inspectLargeFiles(files)
	var changedErr error
	runPass := func(visit func(context.Context, changedFile, *openFile) error) error {
		var unchanged []changedFile
		for _, file := range files {
			switch err := visit(ctx, file, c.openFiles[file.node.inode]); {
			case err == nil:
				unchanged = append(unchanged, file)
			case errors.Is(err, snapshot.ErrChanged) && !c.isPaused:
				c.hasBusyLargeFile = c.hasBusyLargeFile || file.node.size > smallChangeBytes
				changedErr = err // Reading the other files now shortens the pause.
			default:
				return err
			}
		}
		files = unchanged
		return nil
	}
	err := runPass(c.countHeldPages)
	if err == nil && changedErr == nil {
		changedErr = c.excludePendingFaults(files)
	}
	for _, visit := range []func(context.Context, changedFile, *openFile) error{
		c.protectOpenFile, c.hashOpenFile, c.verifyOpenFile,
	} {
		if err == nil {
			err = runPass(visit)
		}
	}
	return cmp.Or(err, changedErr)
}

// inspectFiles finds the Access to each of files in /proc.
func (c *Capture) inspectFiles(files []changedFile) {
	var paths []string
	for _, file := range files {
		paths = append(paths, file.path)
	}
	c.searchAccess = c.tracker.config.PrepareSearch(paths)
	for index, access := range c.searchAccess() {
		known := c.openFiles[files[index].node.inode]
		*known = openFile{
			access: access, inspected: files[index].node.signature, searchIndex: index,
			heldPageCount: known.heldPageCount,
		}
	}
}

// inspectLargeFiles repeats the search for the large files that had no mapping, and have changed since. One may have
// been mapped meanwhile, and after an eviction by countHeldPages its read could outlast a pause.
func (c *Capture) inspectLargeFiles(files []changedFile) {
	var accesses []Access
	for _, file := range files {
		version, known := file.node.signature, c.openFiles[file.node.inode]
		if version.size <= maxRereadBytes || !known.access.isUnmapped() || c.hasNoFault(version, known) ||
			c.needsPauseToRead(version, known) {
			continue
		}
		if accesses == nil {
			accesses = c.searchAccess()
		}
		known.access, known.inspected = accesses[known.searchIndex], version
		known.isValid = false // Only a read that follows the search is final.
	}
}

// needsPauseToRead reports whether another read of a large file would race with a write too.
func (c *Capture) needsPauseToRead(version signature, known *openFile) bool {
	return !c.isPaused && !known.isHashed(version) && known.getPrefixBytes() > maxRereadBytes
}

// forgetClosedFile drops what was read while a file was open, which may have changed since under the same signature.
func (c *Capture) forgetClosedFile(file changedFile) {
	if c.openFiles[file.node.inode] != nil {
		delete(c.openFiles, file.node.inode)
		c.spool.removeCopy(file.node.signature)
	}
}

func (c *Capture) mustCopy(version signature) bool {
	return version.size <= smallChangeBytes || c.mustCopyOpenFiles
}

// protectOpenFile makes every write or page fault that starts afterwards change the signature first.
func (c *Capture) protectOpenFile(_ context.Context, file changedFile, known *openFile) error {
	version := file.node.signature
	if known.isHashed(version) {
		return nil
	} else if c.needsPauseToRead(version, known) {
		return snapshot.ErrChanged
	}
	content, err := c.tracker.openUnchecked(file)
	if err != nil {
		return err
	}
	defer fd.Close(content.descriptor)
	// A large file is read in any case, so that a pause finds it in the page cache and can tell what was overwritten.
	if err := c.tracker.checkSignature(content.descriptor, file); err != nil && content.size <= smallChangeBytes {
		return err
	}
	// A freeze has waited for direct writes, and would block this wait.
	if known.isSettled(version) && !c.isFrozen && !c.tracker.waitForDirectWrites(content.descriptor) {
		known.access = DirectAccess
	}
	// SEEK_DATA takes the inode lock, and so waits for a buffered write.
	// Starting writeback write-protects mapped pages.
	_, err = content.FindData(0)
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	return errors.Join(err, unix.SyncFileRange(content.descriptor, 0, 0, flags))
}

// hashOpenFile is the first read. It is skipped if an earlier try made it under the same signature.
func (c *Capture) hashOpenFile(ctx context.Context, file changedFile, known *openFile) (err error) {
	version := file.node.signature
	if known.isHashed(version) {
		return nil
	}
	c.spool.removeCopy(version)
	prefixLength, _ := findChunk(known.chunks, known.getPrefixBytes())
	prefix := known.chunks[:prefixLength]
	known.chunks, err = c.tracker.hashWholeFile(ctx, file)
	isOverwritten := !slices.Equal(prefix, known.chunks[:min(prefixLength, len(known.chunks))])
	known.needsCopy = isOverwritten || prefixLength == 0 && c.isPaused
	known.isValid = err == nil
	known.hashed = version
	known.wasFrozen = c.isFrozen
	if known.chunks == nil && err != nil {
		known.hashed = signature{}
	}
	return err
}

// verifyOpenFile is the second read. It omits that if no write can have been pending during the first. The upload's
// read is no substitute, because by then the job may have changed the bytes back.
func (c *Capture) verifyOpenFile(ctx context.Context, file changedFile, known *openFile) (err error) {
	version := file.node.signature
	if c.spool.findCopy(version) == nil && (known.needsCopy || c.mustCopy(version)) {
		err = c.copyFiles(ctx, []changedFile{file})
	} else if !known.isSettled(version) && !known.wasFrozen {
		err = c.tracker.verifyFile(ctx, file, known.chunks)
	}
	known.isValid = err == nil
	known.wasFrozen = known.wasFrozen || c.isFrozen
	return err
}

// verifyFile returns snapshot.ErrChanged unless a file has the content that chunks describe.
func (t *Tracker) verifyFile(ctx context.Context, file changedFile, chunks []chunk) error {
	content, err := t.openUnchecked(file)
	if err != nil {
		return err
	}
	defer fd.Close(content.descriptor)
	verified := verifiedContent{fileContent: content, path: file.path, chunks: chunks}
	if err := verified.verifyChunks(ctx); err != nil {
		return err
	}
	return verified.verifyHoles()
}

// hashWholeFile also returns the chunks with snapshot.ErrChanged if the file changed while it was read.
func (t *Tracker) hashWholeFile(ctx context.Context, file changedFile) ([]chunk, error) {
	content, err := t.openUnchecked(file)
	if err != nil {
		return nil, err
	}
	defer fd.Close(content.descriptor)
	chunks, err := content.hashChunks(ctx, 0)
	if err != nil {
		return nil, err
	}
	return chunks, t.checkSignature(content.descriptor, file)
}

// markUnsaved returns a version of a tree in which the file at path has a signature that no file can have.
func markUnsaved(original *node, path string) *node {
	marked := *original
	if path == "" {
		marked.size = -1
		return &marked
	}
	name, remainder, _ := strings.Cut(path, "/")
	index, child := original.findChild(name)
	marked.children = slices.Clone(original.children)
	marked.children[index] = markUnsaved(child, remainder)
	return &marked
}
