package gitmount

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	readSegmentSize         = 1 << 20
	maxParallelSegmentCount = 16
)

// OpenStoredFile returns the content of a snapshot's file, for long sequential reads. It is valid until ctx ends.
func OpenStoredFile(ctx context.Context, reader *snapshot.Reader, file tree.Ref) *io.SectionReader {
	return io.NewSectionReader(parallelReader(func(segment []byte, offset int64) error {
		_, err := reader.ReadAt(ctx, file, segment, uint64(offset))
		return err
	}), 0, int64(file.Size))
}

// parallelReader decompresses and verifies the segments of one read on several cores.
type parallelReader func(segment []byte, offset int64) error

func (read parallelReader) ReadAt(buffer []byte, offset int64) (int, error) {
	var group errgroup.Group
	group.SetLimit(maxParallelSegmentCount)
	for start := 0; start < len(buffer); start += readSegmentSize {
		segment := buffer[start:min(start+readSegmentSize, len(buffer))]
		group.Go(func() error { return read(segment, offset+int64(start)) })
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// storedIndex is a snapshot's .git/index.
type storedIndex struct {
	*gitindex.File
	content *io.SectionReader
	entry   *tree.Entry
}

// openStoredIndex fails with gitindex.ErrUnsupported if root has no such file.
func openStoredIndex(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (*storedIndex, error) {
	entry, err := reader.ResolvePath(ctx, root, indexPath)
	if err != nil {
		return nil, err
	}
	if entry == nil || entry.Type != tree.File {
		return nil, gitindex.ErrUnsupported
	}
	index := &storedIndex{content: OpenStoredFile(ctx, reader, entry.Ref), entry: entry}
	index.File, err = gitindex.Open(index.content, index.content.Size())
	return index, err
}
