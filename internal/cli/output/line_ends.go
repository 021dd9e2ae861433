package output

import (
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewTextWriter is NewEscapingWriter for a text file, whose byte order mark and CRLFs are no control characters.
func NewTextWriter(writer io.Writer) io.WriteCloser {
	return transform.NewWriter(writer, transform.Chain(unicode.UTF8BOM.NewDecoder(), crlfToLF{}, newEscaper()))
}

// crlfToLF removes each CR that precedes an LF.
type crlfToLF struct{ transform.NopResetter }

func (crlfToLF) Transform(target, source []byte, isAtEnd bool) (writtenCount, readCount int, _ error) {
	for ; readCount < len(source); readCount++ {
		if rest := source[readCount:]; string(rest) == "\r" && !isAtEnd {
			return writtenCount, readCount, transform.ErrShortSrc
		} else if bytes.HasPrefix(rest, []byte("\r\n")) {
			continue
		}
		if writtenCount == len(target) {
			return writtenCount, readCount, transform.ErrShortDst
		}
		target[writtenCount] = source[readCount]
		writtenCount++
	}
	return writtenCount, readCount, nil
}
