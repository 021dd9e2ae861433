package tree

import (
	"encoding/binary"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// cursor reads one section of untrusted bytes. After the first error it returns zero values and keeps that error.
type cursor struct {
	data []byte
	err  error
}

func (c *cursor) fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = errcode.Corrupt.Errorf(format, arguments...)
	}
	c.data = nil
}

func (c *cursor) readBytes(length int) []byte {
	if length > len(c.data) {
		c.fail("node is truncated")
		return make([]byte, length)
	}
	result := c.data[:length]
	c.data = c.data[length:]
	return result
}

func (c *cursor) readByte() byte { return c.readBytes(1)[0] }

// readUvarint accepts only the shortest encoding, so that equal trees cannot have different digests.
func (c *cursor) readUvarint(field string, limit uint64) uint64 {
	value, length := binary.Uvarint(c.data)
	if length <= 0 || (length > 1 && c.data[length-1] == 0) {
		c.fail("%s is truncated or malformed", field)
		return 0
	}
	if value > limit {
		c.fail("%s is %d; the limit is %d", field, value, limit)
		return 0
	}
	c.data = c.data[length:]
	return value
}

func (c *cursor) finish() error {
	if len(c.data) > 0 {
		c.fail("node has %d trailing bytes", len(c.data))
	}
	return c.err
}
