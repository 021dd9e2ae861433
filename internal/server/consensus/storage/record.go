package storage

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// The keys of the log database. Numbers are 64-bit big-endian.
var (
	identityKey  = []byte("identity")  // JSON
	stateNameKey = []byte("state")     // the name of the current state's directory
	hardStateKey = []byte("hardstate") // term, vote, commit
	truncatedKey = []byte("truncated") // term, index and end offset of the entry before the first
)

const (
	// entryPrefix and an index make an entry's key. Its value is the term, the type, the end offset and the data.
	entryPrefix      = 'z'
	entryHeaderBytes = 3 * 8
)

// record is an entry with its end offset: the total size of the log up to and including it, truncated entries too.
type record struct {
	entry     *raftpb.Entry
	endOffset uint64
}

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), entryPrefix), index)
}

func measureEntry(entry *raftpb.Entry) uint64 { return uint64(entryHeaderBytes + len(entry.GetData())) }

func (r record) encode() []byte {
	return append(encodeNumbers(r.entry.GetTerm(), uint64(r.entry.GetType()), r.endOffset), r.entry.GetData()...)
}

// decodeRecord copies what it keeps of key and value.
func decodeRecord(key, value []byte) (record, error) {
	var index, term, kind, endOffset uint64
	if len(key) == 0 || len(value) < entryHeaderBytes {
		return record{}, errcode.Corrupt.Errorf("log record %x has only %d bytes", key, len(value))
	}
	if err := decodeNumbers(key[1:], &index); err != nil {
		return record{}, err
	}
	if err := decodeNumbers(value[:entryHeaderBytes], &term, &kind, &endOffset); err != nil {
		return record{}, err
	}
	if kind > uint64(raftpb.EntryConfChange) {
		return record{}, errcode.Corrupt.Errorf("log entry %d has unknown type %d", index, kind)
	}
	entry := &raftpb.Entry{
		Term:  &term,
		Index: &index,
		Type:  raftpb.EntryType(kind).Enum(),
		Data:  slices.Clone(value[entryHeaderBytes:]),
	}
	return record{entry: entry, endOffset: endOffset}, nil
}

func encodeNumbers(numbers ...uint64) []byte {
	encoded := make([]byte, 0, 8*len(numbers))
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	return encoded
}

func decodeNumbers(encoded []byte, numbers ...*uint64) error {
	if len(encoded) != 8*len(numbers) {
		return errcode.Corrupt.Errorf("a stored record has %d bytes, expected %d", len(encoded), 8*len(numbers))
	}
	for i, number := range numbers {
		*number = binary.BigEndian.Uint64(encoded[8*i:])
	}
	return nil
}

// readNumbers leaves numbers unchanged if key is absent.
func readNumbers(reader pebble.Reader, key []byte, numbers ...*uint64) error {
	encoded, err := readValue(reader, key)
	if err != nil || encoded == nil {
		return err
	}
	return decodeNumbers(encoded, numbers...)
}
