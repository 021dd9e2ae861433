package gitindex

import (
	"io"
	"slices"
)

const readAheadSize = 8 << 20

// readAhead reads the next segment of content while its caller parses the present one.
// An abandoned one leaves at most one read, which ends by itself.
type readAhead struct {
	content      io.ReaderAt
	offset, size int64
	// unread is the rest of current. pending gets the result of the read into next, and is nil at the end.
	current, next, unread []byte
	pending               chan error
}

func newReadAhead(content io.ReaderAt, size int64) *readAhead {
	r := &readAhead{content: content, size: size}
	r.startRead()
	return r
}

func (r *readAhead) startRead() {
	length := min(r.size-r.offset, readAheadSize)
	r.pending = nil
	if length <= 0 {
		return
	}
	r.next = slices.Grow(r.next[:0], int(length))[:length]
	buffer := r.next
	offset := r.offset
	result := make(chan error, 1)
	r.offset = offset + length
	r.pending = result
	go func() {
		_, err := io.ReadFull(io.NewSectionReader(r.content, offset, length), buffer)
		result <- err
	}()
}

func (r *readAhead) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.pending == nil {
			return 0, io.EOF
		}
		if err := <-r.pending; err != nil {
			r.pending = nil
			return 0, err
		}
		r.current, r.next = r.next, r.current
		r.unread = r.current
		r.startRead()
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
