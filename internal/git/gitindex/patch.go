package gitindex

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"sort"
)

// Patch turns an index into one of the same size with other stat data. It is immutable.
type Patch struct {
	// owner replaces the owner of the entries at ownedOffsets. Both slices are in the order of their offsets.
	owner        [8]byte
	ownedOffsets []uint32
	replacements []replacement
	// checksum is nil if the patch changes nothing, or git wrote the index without one.
	checksum       []byte
	checksumOffset int64
}

type replacement struct {
	offset uint32
	stat   [statSize]byte
}

// NewPatch reads the whole index. It passes each entry to edit, which may be nil and may set the entry's Stat,
// and then gives owner to each entry whose stat data is portable.
func (f *File) NewPatch(owner Owner, edit func(entry *Entry) error) (*Patch, error) {
	patch := &Patch{checksumOffset: f.size - int64(f.Format.Size)}
	binary.BigEndian.PutUint64(patch.owner[:], uint64(owner.UID)<<32|uint64(owner.GID))
	checksum := f.Format.NewHash()
	hashed := bufio.NewWriterSize(checksum, hashBufferSize) // A hash returns no error.
	if _, err := io.Copy(hashed, io.NewSectionReader(f.content, 0, headerSize)); err != nil {
		return nil, err
	}
	entries := f.NewScanner()
	for entries.Scan() {
		original := entries.Entry.Stat
		if edit != nil {
			if err := edit(&entries.Entry); err != nil {
				return nil, err
			}
		}
		patch.addEntry(entries, original, owner)
		_, _ = hashed.Write(entries.encoded)
	}
	if err := entries.Err(); err != nil || patch.IsEmpty() {
		return patch, err
	}
	rest := io.NewSectionReader(f.content, entries.end, patch.checksumOffset-entries.end)
	if _, err := io.Copy(hashed, rest); err != nil {
		return nil, err
	}
	stored := make([]byte, f.Format.Size)
	if _, err := io.ReadFull(io.NewSectionReader(f.content, patch.checksumOffset, f.size), stored); err != nil {
		return nil, err
	}
	if isSkipped := bytes.Count(stored, []byte{0}) == len(stored); !isSkipped {
		_ = hashed.Flush()
		patch.checksum = checksum.Sum(nil)
	}
	return patch, nil
}

// addEntry records how the scanner's entry differs from original, and applies that to the scanner's buffer.
func (p *Patch) addEntry(entries *Scanner, original Stat, owner Owner) {
	stat := entries.Entry.Stat
	isEdited := stat != original
	if stat.IsPortable() {
		stat.Owner = owner
	}
	offset := uint32(entries.end - int64(len(entries.encoded)))
	switch {
	case stat == original:
	case isEdited:
		encoded := stat.encode(entries.Entry.Mode)
		p.replacements = append(p.replacements, replacement{offset, encoded})
		copy(entries.encoded, encoded[:])
	default:
		p.ownedOffsets = append(p.ownedOffsets, offset)
		copy(entries.encoded[ownerOffset:], p.owner[:])
	}
}

// IsEmpty reports whether the patch changes nothing.
func (p *Patch) IsEmpty() bool { return p.GetEntryCount() == 0 }

// GetEntryCount returns how many entries the patch changes.
func (p *Patch) GetEntryCount() int { return len(p.ownedOffsets) + len(p.replacements) }

// Apply changes data, which holds the bytes of the original index from offset on.
func (p *Patch) Apply(data []byte, offset int64) {
	end := offset + int64(len(data))
	overwrite := func(start int64, value []byte) {
		if start < end && start+int64(len(value)) > offset {
			copy(data[max(start-offset, 0):], value[max(offset-start, 0):])
		}
	}
	index := sort.Search(len(p.ownedOffsets), func(i int) bool { return int64(p.ownedOffsets[i])+statSize > offset })
	for ; index < len(p.ownedOffsets) && int64(p.ownedOffsets[index]) < end; index++ {
		overwrite(int64(p.ownedOffsets[index])+ownerOffset, p.owner[:])
	}
	index = sort.Search(len(p.replacements), func(i int) bool {
		return int64(p.replacements[i].offset)+statSize > offset
	})
	for ; index < len(p.replacements) && int64(p.replacements[index].offset) < end; index++ {
		overwrite(int64(p.replacements[index].offset), p.replacements[index].stat[:])
	}
	overwrite(p.checksumOffset, p.checksum)
}

// NewReader returns the patched form of the original index.
func (p *Patch) NewReader(original io.ReaderAt) io.ReaderAt { return patchedReader{original, p} }

type patchedReader struct {
	original io.ReaderAt
	patch    *Patch
}

func (r patchedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.original.ReadAt(buffer, offset)
	r.patch.Apply(buffer[:count], offset)
	return count, err
}

// IsEqualExceptStat reports whether both indexes can be read, and differ in nothing but the entries' stat data.
func (f *File) IsEqualExceptStat(other *File) bool {
	if f.size != other.size || f.entriesEnd != other.entriesEnd {
		return false
	}
	these := f.NewScanner()
	those := other.NewScanner()
	for these.Scan() {
		if !those.Scan() || these.Entry.Mode != those.Entry.Mode ||
			!bytes.Equal(these.encoded[statSize:], those.encoded[statSize:]) {
			return false
		}
	}
	if those.Scan() || these.Err() != nil || those.Err() != nil {
		return false
	}
	var digests [2][]byte
	for index, file := range []*File{f, other} {
		digest := sha256.New()
		if _, err := io.Copy(digest, file.getExtensionBytes()); err != nil {
			return false
		}
		digests[index] = digest.Sum(nil)
	}
	return bytes.Equal(digests[0], digests[1])
}

func (f *File) getExtensionBytes() io.Reader {
	return io.NewSectionReader(f.content, f.entriesEnd, f.size-int64(f.Format.Size)-f.entriesEnd)
}
