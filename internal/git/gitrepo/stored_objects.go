package gitrepo

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
)

// A pack's index of version 2, as gitformat-pack(5) specifies it, has a signature, 256 counts whose last is the number
// of objects, and then their sorted IDs.
const (
	packIndexSignature  = "\xfftOc\x00\x00\x00\x02"
	packIndexHeaderSize = int64(len(packIndexSignature) + 256*4)
)

// storedObjects finds the objects of a storedRepository.
type storedObjects struct {
	repository storedRepository
	indexes    []tree.Ref
	// retiredIndexes are those of the packs that are kept from earlier imports. A commit in one may be unreachable.
	retiredIndexes []tree.Ref
}

// openObjects takes state as that of the repository's latest import.
func (r storedRepository) openObjects(ctx context.Context, state importState) (*storedObjects, error) {
	objects := &storedObjects{repository: r}
	packs, err := r.findEntry(ctx, packDirectory)
	if !isDirectory(packs) {
		return objects, err
	}
	for entry, err := range r.reader.ListEntries(ctx, packs.Ref) {
		if err != nil {
			return nil, err
		}
		packName, isIndex := strings.CutSuffix(entry.Name, ".idx")
		if !isIndex || entry.Type != tree.File {
			continue
		}
		keepFile, err := r.reader.Lookup(ctx, packs.Ref, packName+".keep")
		if err != nil {
			return nil, err
		}
		if keepFile == nil || state.hasPackFile(entry.Name) {
			objects.indexes = append(objects.indexes, entry.Ref)
		} else {
			objects.retiredIndexes = append(objects.retiredIndexes, entry.Ref)
		}
	}
	return objects, nil
}

func (o *storedObjects) withRetiredPacks() *storedObjects {
	return &storedObjects{repository: o.repository, indexes: slices.Concat(o.indexes, o.retiredIndexes)}
}

// hasObject searches no retired pack.
func (o *storedObjects) hasObject(ctx context.Context, hexadecimalID string) (bool, error) {
	objectID, _ := hex.DecodeString(hexadecimalID)
	if len(objectID) < 2 || 2*len(objectID) != len(hexadecimalID) {
		return false, nil
	}
	for _, index := range o.indexes {
		isPacked, err := searchPackIndex(gitmount.OpenStoredFile(ctx, o.repository.reader, index), objectID)
		if isPacked || err != nil {
			return isPacked, err
		}
	}
	loose, err := o.repository.findEntry(ctx, "objects/"+hexadecimalID[:2]+"/"+hexadecimalID[2:])
	return loose != nil, err
}

// searchPackIndex finds nothing in an index that is malformed or of another version.
func searchPackIndex(index *io.SectionReader, objectID []byte) (bool, error) {
	if index.Size() < packIndexHeaderSize {
		return false, nil
	}
	header := make([]byte, packIndexHeaderSize)
	_, err := io.ReadFull(index, header)
	objectCount := int64(binary.BigEndian.Uint32(header[packIndexHeaderSize-4:]))
	if err != nil || !bytes.HasPrefix(header, []byte(packIndexSignature)) ||
		packIndexHeaderSize+objectCount*int64(len(objectID)) >= index.Size() {
		return false, err
	}
	listed := make([]byte, len(objectID))
	_, isFound := sort.Find(int(objectCount), func(position int) int {
		if err == nil {
			_, err = index.ReadAt(listed, packIndexHeaderSize+int64(position*len(listed)))
		}
		return bytes.Compare(objectID, listed)
	})
	return isFound && err == nil, err
}
