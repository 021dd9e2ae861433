package patch

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"io/fs"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// maxSizeLimit bounds Options.MaxBytes, since a file's patch is in memory until it is known to fit.
	maxSizeLimit = 64 << 20
	// maxOmittedCount ends the search for files that fit, so a limited patch does not cost what the whole one does.
	maxOmittedCount = 20
)

var errTooLarge = errors.New("the file's patch exceeds the remaining size")

// limitedBuffer holds the patch of one file.
type limitedBuffer struct {
	data           []byte
	remainingBytes uint64
}

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if uint64(len(b.data)+len(data)) > b.remainingBytes {
		return 0, errTooLarge
	}
	b.data = append(b.data, data...)
	return len(data), nil
}

// writeLimited is Options.Write with a size limit.
func (w *writer) writeLimited(output io.Writer, options Options) error {
	if options.MaxBytes > maxSizeLimit {
		return errcode.InvalidArgument.Errorf("max_bytes is %d, and the limit is %d; 0 selects the whole patch",
			options.MaxBytes, maxSizeLimit)
	}
	buffer := &limitedBuffer{remainingBytes: options.MaxBytes}
	w.output = bufio.NewWriterSize(buffer, outputBufferBytes)
	var omittedPaths []string
	err := w.visitFiles(options.Selection, func(path string, before, after blob) error {
		err := w.bufferDifference(buffer, path, before, after)
		if errors.Is(err, errTooLarge) {
			if omittedPaths = append(omittedPaths, path); len(omittedPaths) == maxOmittedCount {
				return fs.SkipAll
			}
			return nil
		} else if err != nil {
			return err
		}
		buffer.remainingBytes -= uint64(len(buffer.data))
		_, err = output.Write(buffer.data)
		return err
	})
	rest := ""
	if errors.Is(err, fs.SkipAll) {
		rest = " and any file after those"
	} else if err != nil || len(omittedPaths) == 0 {
		return err
	}
	return errcode.LimitExceeded.Errorf("the patch exceeds %d bytes, so it leaves out %.100q%s: "+
		"raise the limit, or select paths", options.MaxBytes, omittedPaths, rest)
}

// bufferDifference replaces the content of buffer by the patch of one file, or fails with errTooLarge.
func (w *writer) bufferDifference(buffer *limitedBuffer, path string, before, after blob) error {
	buffer.data = buffer.data[:0]
	w.output.Reset(buffer)
	// A binary patch has both versions whole. They might compress enough, but it takes reading them to find out.
	size := max(before.content.Size, after.content.Size)
	if size > max(MaxTextSize, buffer.remainingBytes) && !before.hasSameContent(after) {
		return errTooLarge
	}
	return cmp.Or(w.writeDifference(path, before, after), w.output.Flush())
}
