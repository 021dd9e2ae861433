package gc

import (
	"encoding/binary"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const nodeEncodingVersion = 1

// listFields returns pointers to the fields of n in their stored order. Each is stored big-endian at its full width.
func (n *node) listFields() []any {
	locator := &n.ref.Locator
	return []any{
		(*uint8)(&n.entryType), n.ref.Digest[:], &n.ref.Size, &n.ref.Level,
		&locator.Pack.Workspace, &locator.Pack.Epoch, &locator.Pack.Attempt, &locator.Pack.Nonce,
		&locator.Offset, &locator.Length, &locator.Start, locator.Checksum[:],
	}
}

// encodeNode returns the form in which a frontier stores a node.
func encodeNode(n node) []byte {
	encoded := []byte{nodeEncodingVersion}
	for _, field := range n.listFields() {
		encoded, _ = binary.Append(encoded, binary.BigEndian, field) // It fails only for a type of no fixed size.
	}
	return encoded
}

func decodeNode(encoded []byte) (n node, err error) {
	if len(encoded) == 0 || encoded[0] != nodeEncodingVersion {
		return node{}, errcode.Unsupported.Errorf("a frontier node is not in format version %d", nodeEncodingVersion)
	}
	remaining := encoded[1:]
	for _, field := range n.listFields() {
		count, err := binary.Decode(remaining, binary.BigEndian, field)
		if err != nil {
			return node{}, errcode.Corrupt.Errorf("a frontier node of %d bytes is truncated", len(encoded))
		}
		remaining = remaining[count:]
	}
	if len(remaining) > 0 {
		return node{}, errcode.Corrupt.Errorf("a frontier node has %d bytes too many", len(remaining))
	}
	return n, nil
}
