package search

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sort"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// An index file is a sequence of records, each followed by a CRC-32C that starts from the record's offset. The last
// two are the manifest and its length. The others are pages of rows, and blocks of posting lists.
//
// Each entry of the snapshot has a row, whose number is its id. A directory's rows follow those of its subdirectories,
// so the entries below a directory have consecutive ids.
const (
	// formatVersion must change with the layout, the hash or the meaning of a flag. Other versions are deleted.
	formatVersion   = 1
	checksumBytes   = 4
	trailerBytes    = 4 + checksumBytes
	maxPageRowCount = 128
	keysPerBlock    = 64
	blockCount      = keyCount / keysPerBlock
)

var errDamaged = errors.New("the search index is damaged")

type manifest struct {
	Version int
	// Ref names the snapshot for people.
	Ref       string
	Digest    object.Digest
	Root      subtree
	FileCount int
	Pages     []page
	Shards    []shard
}

// subtree has the ids below a directory, from Start to End. Its own entries are those from OwnStart.
type subtree struct{ Start, OwnStart, End uint32 }

// page locates the record with the path of a directory, and some of its rows.
type page struct {
	FirstID, Length uint32
	Offset          int64
}

// shard locates the posting lists of consecutive ids. BlockEnds are relative to Offset; an empty block has no record.
type shard struct {
	FirstID, RowCount uint32
	Offset            int64
	BlockEnds         []uint32
}

// shortDigest is the start of an object.Digest.
type shortDigest [16]byte

func shortenDigest(digest object.Digest) shortDigest { return shortDigest(digest[:len(shortDigest{})]) }

type row struct {
	name      string
	entryType tree.Type
	// flags are those of classifyEntry.
	flags  flags
	digest shortDigest
	below  subtree
}

func appendChecksum(buffer []byte, start int, offset int64) []byte {
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:], offset))
}

func computeChecksum(record []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset)+1, crc32.MakeTable(crc32.Castagnoli), record)
}

// fileWriter appends records. It is safe for concurrent use.
type fileWriter struct {
	file *os.File
	// checkSize fails if the file must not grow to totalBytes.
	checkSize func(totalBytes int64) error

	mutex  sync.Mutex
	buffer []byte
	// offset is that of buffer in the file.
	offset int64
}

// appendRecords writes each record that is not empty. It returns their common offset, and where each ends after that.
func (w *fileWriter) appendRecords(records ...[]byte) (offset int64, ends []uint32, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	first := len(w.buffer)
	offset = w.offset + int64(first)
	for _, record := range records {
		if start := len(w.buffer); len(record) > 0 {
			w.buffer = appendChecksum(append(w.buffer, record...), start, w.offset+int64(start))
		}
		ends = append(ends, uint32(len(w.buffer)-first))
	}
	if len(w.buffer) >= 1<<20 {
		err = w.flush()
	}
	return offset, ends, err
}

func (w *fileWriter) flush() error {
	if err := w.checkSize(w.offset + int64(len(w.buffer))); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(w.buffer, w.offset); err != nil {
		return err
	}
	// Writeback starts now, so that no backlog delays a job's fsync. The checksums make a wait unnecessary.
	_ = unix.SyncFileRange(int(w.file.Fd()), w.offset, int64(len(w.buffer)), unix.SYNC_FILE_RANGE_WRITE)
	w.offset += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	return nil
}

// finish must follow every other call.
func (w *fileWriter) finish(contents *manifest) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(contents); err != nil {
		return err
	}
	length := binary.LittleEndian.AppendUint32(nil, uint32(encoded.Len()+checksumBytes))
	if _, _, err := w.appendRecords(encoded.Bytes(), length); err != nil {
		return err
	}
	return w.flush()
}

func encodePage(directory string, rows []row) []byte {
	encoded := append([]byte(directory), 0)
	for _, current := range rows {
		encoded = append(encoded, current.name...)
		encoded = append(encoded, 0, byte(current.entryType), byte(current.flags))
		encoded = append(encoded, current.digest[:]...)
		if current.entryType == tree.Directory {
			for _, id := range []uint32{current.below.Start, current.below.OwnStart, current.below.End} {
				encoded = binary.LittleEndian.AppendUint32(encoded, id)
			}
		}
	}
	return encoded
}

// index is an open index file. It is immutable, and its reads fail once the file is closed.
type index struct {
	manifest
	file      *os.File
	byteCount int64
}

// readIndex takes over file if it succeeds.
func readIndex(file *os.File) (*index, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	opened := &index{file: file, byteCount: info.Size()}
	trailer, err := opened.readRecord(info.Size()-trailerBytes, trailerBytes)
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(trailer)
	encoded, err := opened.readRecord(info.Size()-trailerBytes-int64(length), length)
	if err != nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&opened.manifest)
	if err != nil || opened.Version != formatVersion {
		return nil, fmt.Errorf("%w: its manifest is not of version %d", errDamaged, formatVersion)
	}
	return opened, nil
}

// readRecord returns a verified record. length includes its checksum.
func (x *index) readRecord(offset int64, length uint32) ([]byte, error) {
	if offset < 0 || length < checksumBytes {
		return nil, fmt.Errorf("%w: a record has offset %d and length %d", errDamaged, offset, length)
	}
	stored := make([]byte, length)
	if _, err := x.file.ReadAt(stored, offset); errors.Is(err, os.ErrClosed) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	record := stored[:length-checksumBytes]
	if computeChecksum(record, offset) != binary.LittleEndian.Uint32(stored[len(record):]) {
		return nil, fmt.Errorf("%w: the record at offset %d has the wrong checksum", errDamaged, offset)
	}
	return record, nil
}

// decodedPage has the rows from firstID on, which are entries of directory.
type decodedPage struct {
	directory string
	firstID   uint32
	rows      []row
}

// readPage returns the page that has the row id.
func (x *index) readPage(id uint32) (decodedPage, error) {
	location := x.Pages[sort.Search(len(x.Pages), func(i int) bool { return x.Pages[i].FirstID > id })-1]
	record, err := x.readRecord(location.Offset, location.Length)
	if err != nil {
		return decodedPage{}, err
	}
	text := string(record)
	position := 0
	readName := func() string {
		start := position
		position += bytes.IndexByte(record[start:], 0) + 1
		return text[start : position-1]
	}
	readID := func() uint32 {
		position += 4
		return binary.LittleEndian.Uint32(record[position-4:])
	}
	decoded := decodedPage{directory: readName(), firstID: location.FirstID}
	for position < len(record) {
		current := row{name: readName()}
		current.entryType = tree.Type(record[position])
		current.flags = flags(record[position+1])
		position += 2 + copy(current.digest[:], record[position+2:])
		if current.entryType == tree.Directory {
			current.below = subtree{Start: readID(), OwnStart: readID(), End: readID()}
		}
		decoded.rows = append(decoded.rows, current)
	}
	return decoded, nil
}

// readRows returns the entries of directory in order of name. The first has the id directory.OwnStart.
func (x *index) readRows(directory subtree) (rows []row, err error) {
	for id := directory.OwnStart; id < directory.End; id = directory.OwnStart + uint32(len(rows)) {
		decoded, err := x.readPage(id)
		if err != nil {
			return nil, err
		}
		rows = append(rows, decoded.rows...)
	}
	return rows, nil
}
