package patch

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
)

// inspection is what reading a file finds.
type inspection struct {
	blob
	// size is that of git's blob.
	size uint64
	// objectID is git's name for the content, which `git apply` checks around a binary patch. It is zero for no file.
	objectID [sha1.Size]byte
	isBinary bool
	// text is the content, unless that is binary.
	text []byte

	newlineCount uint64
	hasCRLF      bool
	lastByte     byte
}

// scanLineEnds takes the next part of the blob.
func (i *inspection) scanLineEnds(data []byte) {
	if len(data) == 0 {
		return
	}
	i.newlineCount += uint64(bytes.Count(data, []byte("\n")))
	i.hasCRLF = i.hasCRLF || (i.lastByte == '\r' && data[0] == '\n') || bytes.Contains(data, []byte("\r\n"))
	i.lastByte = data[len(data)-1]
}

func (i *inspection) lacksFinalNewline() bool { return i.size > 0 && i.lastByte != '\n' }

// formatRange returns the range of all lines, for the header of a hunk.
func (i *inspection) formatRange() string {
	lineCount := i.newlineCount
	if i.lacksFinalNewline() {
		lineCount++
	}
	return fmt.Sprintf("%d,%d", min(lineCount, 1), lineCount)
}

func (w *writer) inspectBlob(side blob) (inspection, error) {
	if !side.exists() {
		return inspection{}, nil
	}
	result := inspection{blob: side, size: side.content.Size}
	if side.isConverted() {
		result.size = 0
		err := w.readBlob(side, func(data []byte) error {
			result.size += uint64(len(data))
			return w.ctx.Err()
		})
		if err != nil {
			return result, err
		}
	}
	result.isBinary = result.size > MaxTextSize
	hash := sha1.New()
	fmt.Fprintf(hash, "blob %d\x00", result.size)
	err := w.readBlob(side, func(data []byte) error {
		hash.Write(data)
		result.scanLineEnds(data)
		result.isBinary = result.isBinary || bytes.IndexByte(data, 0) >= 0
		if !result.isBinary {
			result.text = append(result.text, data...)
		}
		return w.ctx.Err()
	})
	hash.Sum(result.objectID[:0])
	return result, err
}

// writeLines writes each line of file after prefix.
func (w *writer) writeLines(prefix byte, file inspection) error {
	isAtLineStart := true
	err := w.readBlob(file.blob, func(data []byte) error {
		for line := range bytes.Lines(data) {
			if isAtLineStart {
				_ = w.output.WriteByte(prefix) // A bufio.Writer keeps its first error.
			}
			if _, err := w.output.Write(line); err != nil {
				return err
			}
			isAtLineStart = line[len(line)-1] == '\n'
		}
		return w.ctx.Err()
	})
	if err == nil && file.lacksFinalNewline() {
		_, err = w.output.WriteString("\n\\ No newline at end of file\n")
	}
	return err
}

// writeBinaryHunks writes the new content whole, and then the old, for `git apply --reverse`.
func (w *writer) writeBinaryHunks(before, after inspection) error {
	fmt.Fprintln(w.output, "GIT binary patch")
	for _, side := range []inspection{after, before} {
		fmt.Fprintf(w.output, "literal %d\n", side.size)
		lines := &base85Writer{output: w.output}
		compressor, _ := zlib.NewWriterLevel(lines, zlib.BestSpeed) // Only an invalid level fails.
		err := w.readBlob(side.blob, func(data []byte) error {
			_, err := compressor.Write(data)
			return errors.Join(err, w.ctx.Err())
		})
		if err := errors.Join(err, compressor.Close(), lines.flushLine()); err != nil {
			return err
		}
		fmt.Fprintln(w.output)
	}
	return nil
}

const (
	base85Digits = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"
	// lengthLetters gives the first character of a line that encodes 1 to 52 bytes.
	lengthLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
)

// base85Writer encodes the lines of a binary hunk.
type base85Writer struct {
	output        *bufio.Writer
	pending       [len(lengthLetters)]byte
	pendingLength int
}

func (b *base85Writer) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		copied := copy(b.pending[b.pendingLength:], data[offset:])
		offset += copied
		b.pendingLength += copied
		if b.pendingLength == len(b.pending) {
			if err := b.flushLine(); err != nil {
				return offset, err
			}
		}
	}
	return len(data), nil
}

func (b *base85Writer) flushLine() error {
	if b.pendingLength == 0 {
		return nil
	}
	clear(b.pending[b.pendingLength:])
	line := append(b.output.AvailableBuffer(), lengthLetters[b.pendingLength-1])
	for offset := 0; offset < b.pendingLength; offset += 4 {
		var digits [5]byte
		value := binary.BigEndian.Uint32(b.pending[offset:])
		for index := len(digits) - 1; index >= 0; index-- {
			digits[index] = base85Digits[value%85]
			value /= 85
		}
		line = append(line, digits[:]...)
	}
	b.pendingLength = 0
	_, err := b.output.Write(append(line, '\n'))
	return err
}
