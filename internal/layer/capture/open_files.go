package capture

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

// copyOpenFiles copies files that are open for writing without a freeze, which would wait for three RCU grace
// periods. It reports false if they are too large to read at every checkpoint, or if one is being written.
func (c *Capture) copyOpenFiles(files []changedFile) (isCopied bool, err error) {
	var totalBytes int64
	for _, file := range files {
		totalBytes += file.node.size
	}
	if len(files) == 0 || totalBytes > smallChangeBytes || len(files) > smallChangeFileCount {
		return len(files) == 0, nil
	}
	for _, file := range files {
		if c.openCopies[file.path], err = c.tracker.readOpenFile(file); errors.Is(err, snapshot.ErrChanged) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (t *Tracker) readOpenFile(file changedFile) (_ []byte, err error) {
	content, err := t.openInPlace(file)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(content.Close(), err) }()
	// SEEK_DATA takes the inode lock, and so waits for a write in progress. Starting writeback write-protects mapped pages.
	// From here on, a write of either kind changes the signature first.
	_, seekErr := content.FindData(0)
	syncErr := unix.SyncFileRange(content.descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if err := errors.Join(seekErr, syncErr); err != nil {
		return nil, err
	}
	// The exceptions are a page fault or a direct write that set the ctime before the scan and is still unfinished.
	// Reading twice keeps those out of this image, and markUnsaved gets them into the next.
	var copies [2][]byte
	for index := range copies {
		copies[index] = make([]byte, file.node.size)
		if _, err := content.ReadAt(copies[index], 0); errors.Is(err, io.EOF) {
			return nil, snapshot.ErrChanged
		} else if err != nil {
			return nil, err
		}
	}
	if !bytes.Equal(copies[0], copies[1]) {
		return nil, snapshot.ErrChanged
	}
	return copies[0], nil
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
