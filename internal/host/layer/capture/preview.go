package capture

import (
	"errors"
	"io"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

// previewContent is whatever a file holds while it is read, cut or padded with zeros to the size that was scanned.
// A file that a job changes meanwhile then compares as modified, instead of ending the comparison.
type previewContent struct {
	// file is nil if the file is gone.
	file *fileContent
	size int64
}

func (t *Tracker) openForPreview(file changedFile) (snapshot.Content, error) {
	content, err := t.openUnchecked(file)
	if err != nil && !errors.Is(err, snapshot.ErrChanged) {
		return nil, err
	}
	return previewContent{content, file.node.size}, nil
}

func (c previewContent) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	if c.file != nil {
		readCount, err = c.file.ReadAt(buffer, offset)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return readCount, err
	}
	clear(buffer[readCount:])
	if remainingBytes := max(c.size-offset, 0); remainingBytes < int64(len(buffer)) {
		return int(remainingBytes), io.EOF
	}
	return len(buffer), nil
}

func (c previewContent) FindData(offset int64) (int64, error) {
	if c.file == nil {
		return c.size, nil
	}
	return c.file.FindData(offset)
}

func (c previewContent) Close() error {
	if c.file == nil {
		return nil
	}
	return c.file.Close()
}
