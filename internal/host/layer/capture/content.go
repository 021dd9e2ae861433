package capture

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// minSparseBytes is the size from which a search for holes costs little beside a file's copy.
const minSparseBytes = 256 << 10

// sparseContent is what the spool copies.
type sparseContent interface {
	snapshot.SparseContent
	// findHole returns an offset after offset, which has data, and not after the next hole.
	findHole(offset int64) (int64, error)
}

// fileContent is a range of a file that may have holes.
type fileContent struct {
	descriptor  int
	start, size int64
	close       func() error
	// progress may be nil.
	progress *progress
}

func (c *fileContent) ReadAt(buffer []byte, offset int64) (int, error) {
	readCount, err := fd.ReadAt(c.descriptor, buffer[:max(min(int64(len(buffer)), c.size-offset), 0)], c.start+offset)
	if c.progress != nil {
		c.progress.addStep()
	}
	if err == nil && readCount < len(buffer) {
		return readCount, io.EOF
	}
	return readCount, err
}

func (c *fileContent) FindData(offset int64) (int64, error) { return c.seek(offset, unix.SEEK_DATA) }

func (c *fileContent) findHole(offset int64) (int64, error) { return c.seek(offset, unix.SEEK_HOLE) }

func (c *fileContent) seek(offset int64, whence int) (int64, error) {
	found, err := unix.Seek(c.descriptor, c.start+offset, whence)
	if errors.Is(err, unix.ENXIO) {
		return c.size, nil
	}
	return min(found-c.start, c.size), err
}

func (c *fileContent) Close() error { return c.close() }

// openUnchecked opens whichever regular file is at the path of file now.
func (t *Tracker) openUnchecked(file changedFile) (*fileContent, error) {
	descriptor, err := fd.OpenBeneath(t.config.Root, getLayerPath(file.path))
	if err != nil && !fd.IsReplaced(err) {
		return nil, fmt.Errorf("open %q in the layer: %w", file.path, err)
	}
	if err == nil {
		if current, _ := t.aliases.readSignature(descriptor); current.mode&unix.S_IFMT == unix.S_IFREG {
			return &fileContent{
				descriptor: descriptor, size: file.node.size, progress: t.progress,
				close: func() error { return unix.Close(descriptor) },
			}, nil
		}
		fd.Close(descriptor)
	}
	return nil, fmt.Errorf("%q: %w", file.path, snapshot.ErrChanged)
}

// getAllocatedBytes returns the size of file without its holes. A file below minSparseBytes counts whole, and so does
// one that cannot be examined.
func (t *Tracker) getAllocatedBytes(file changedFile) int64 {
	if file.node.size < minSparseBytes {
		return file.node.size
	}
	content, err := t.openUnchecked(file)
	if err != nil {
		return file.node.size
	}
	defer fd.Close(content.descriptor)
	var stat unix.Stat_t
	if unix.Fstat(content.descriptor, &stat) != nil {
		return file.node.size
	}
	return min(stat.Blocks*512, file.node.size)
}

func (t *Tracker) checkSignature(descriptor int, file changedFile) error {
	current, err := t.aliases.readSignature(descriptor)
	if err == nil && current != file.node.signature {
		t.config.Subscription.AddInode(file.node.inode)
		return fmt.Errorf("%q: %w", file.path, snapshot.ErrChanged)
	}
	return err
}

// openInPlace opens a file in the layer. A write to a settled file changes the signature before it changes the
// content, so a signature that is equal at Close proves that the bytes read were those of the capture.
func (c *Capture) openInPlace(file changedFile) (sparseContent, error) {
	content, err := c.tracker.openUnchecked(file)
	if err != nil {
		return nil, err
	}
	// An unchanged file is read only because it has a new Link, and has no chunks.
	if known := c.openFiles[file.node.inode]; file.node.isOpen && known != nil {
		verified := verifiedContent{content, file.path, known.chunks}
		if !known.isSettled(file.node.signature) {
			content.close = func() error {
				defer fd.Close(content.descriptor)
				return verified.verifyHoles()
			}
		}
		return verified, nil
	}
	if err := c.tracker.checkSignature(content.descriptor, file); err != nil {
		fd.Close(content.descriptor)
		return nil, err
	}
	content.close = func() error {
		defer fd.Close(content.descriptor)
		return c.tracker.checkSignature(content.descriptor, file)
	}
	return content, nil
}
