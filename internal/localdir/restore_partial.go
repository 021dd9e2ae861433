package localdir

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// isPartialCopy reports whether name is the new file as a power loss can leave it: ext4 commits the rename before it
// writes the data. Such a file has the new mode and mtime, and each of its bytes is the new file's or zero.
// Recognizing it spares every restore an fsync per file.
func (l *leafReplacement) isPartialCopy(ctx context.Context, name string) (bool, error) {
	expected, directory := l.newEntry, int(l.directory.Fd())
	var status unix.Stat_t
	if !l.restorer.isAfterCrash || expected == nil || expected.Type != tree.File || unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW) != nil ||
		status.Mode != unix.S_IFREG|expected.Mode || getModTime(&status) != expected.ModTime || uint64(status.Size) > expected.Ref.Size {
		return false, nil
	}
	if hasWriter, err := l.hasWriter(name); hasWriter || err != nil {
		return false, err
	}
	content, err := openFile(caller.Identity{}, directory, name, getSignature(&status))
	if err != nil {
		return false, err
	}
	isPartial, err := l.hasOnlyNewBytes(ctx, content)
	if err = errors.Join(err, content.Close()); errors.Is(err, snapshot.ErrChanged) {
		return false, nil
	}
	return isPartial && err == nil, err
}

func (l *leafReplacement) hasOnlyNewBytes(ctx context.Context, content snapshot.Content) (bool, error) {
	const windowBytes = 256 << 10
	actual, expected := make([]byte, windowBytes), make([]byte, windowBytes)
	for offset := int64(0); ; offset += windowBytes {
		count, err := content.ReadAt(actual, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		} else if count == 0 {
			return true, nil
		}
		if _, err := l.restorer.reader.ReadAt(ctx, l.newEntry.Ref, expected[:count], uint64(offset)); err != nil {
			return false, err
		}
		for index, value := range actual[:count] {
			if value != 0 && value != expected[index] {
				return false, nil
			}
		}
	}
}
