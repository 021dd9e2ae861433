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

// isPartialCopy reports whether name is a partial copy of the new file that no process has open for writing.
func (l *leafReplacement) isPartialCopy(ctx context.Context, name string) (bool, error) {
	directory := int(l.directory.Fd())
	var status unix.Stat_t
	if !l.restorer.isAfterCrash || unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return false, nil
	}
	if hasWriter, err := l.hasWriter(name); hasWriter || err != nil {
		return false, err
	}
	local, err := describeEntry(caller.Identity{}, directory, name, &status)
	if err != nil {
		return false, err
	}
	isPartial, err := isPartialCopy(ctx, l.restorer.reader, local, l.newEntry)
	if errors.Is(err, snapshot.ErrChanged) {
		return false, nil
	}
	return isPartial, err
}

// isPartialCopy reports whether local is the file expected as a power loss can leave it: ext4 commits the rename before
// it writes the data. Such a file has the expected mode and mtime, and each of its bytes is the expected one or zero.
// Recognizing it spares every restore an fsync per file.
func isPartialCopy(ctx context.Context, reader *snapshot.Reader, local snapshot.Change, expected *tree.Entry) (bool, error) {
	if local.Type != tree.File || !hasMetadata(local, expected) || uint64(local.Size) > expected.Ref.Size {
		return false, nil
	}
	if local.Size == 0 {
		return true, nil
	}
	content, err := local.Open()
	if err != nil {
		return false, err
	}
	isPartial, err := hasOnlyBytesOf(ctx, reader, io.NewSectionReader(content, 0, local.Size), expected.Ref)
	err = errors.Join(err, content.Close())
	return isPartial && err == nil, err
}

func hasOnlyBytesOf(ctx context.Context, reader *snapshot.Reader, content io.ReaderAt, original tree.Ref) (bool, error) {
	const windowBytes = 256 << 10
	actual, expected := make([]byte, windowBytes), make([]byte, windowBytes)
	for offset := int64(0); ; offset += windowBytes {
		count, err := content.ReadAt(actual, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, err
		} else if count == 0 {
			return true, nil
		}
		if _, err := reader.ReadAt(ctx, original, expected[:count], uint64(offset)); err != nil {
			return false, err
		}
		for index, value := range actual[:count] {
			if value != 0 && value != expected[index] {
				return false, nil
			}
		}
	}
}
