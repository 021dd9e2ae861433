package gitrepo

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// The small blobs of a directory are fetched in groups of at most this size, one exchange with git each.
	// The count keeps the request below a page, the least that a pipe holds.
	maxGroupSize      = 256 << 10
	maxGroupBlobCount = 60
	// A blob above maxMemoryBlobSize waits in a temporary file.
	maxMemoryBlobSize = 4 << 20
)

// blobOpener groups the blobs of one directory. Every addBlob must precede the first open.
type blobOpener struct {
	objects *objectPool
	group   *blobGroup
}

type blobGroup struct {
	objectIDs [][]byte
	size      int64
	once      sync.Once
	// contents loses each element when that is opened.
	contents [][]byte
	err      error
}

// addBlob returns a value for snapshot.Change.Open.
func (o *blobOpener) addBlob(objectID []byte, size int64) func() (snapshot.Content, error) {
	objects := o.objects
	if size == 0 {
		return snapshot.OpenBytes(nil)
	} else if size > maxMemoryBlobSize {
		return func() (snapshot.Content, error) { return objects.spoolBlob(objectID) }
	}
	if o.group == nil || o.group.size+size > maxGroupSize || len(o.group.objectIDs) == maxGroupBlobCount {
		o.group = &blobGroup{}
	}
	group := o.group
	index := len(o.group.objectIDs)
	group.objectIDs = append(group.objectIDs, objectID)
	group.size += size
	return func() (snapshot.Content, error) {
		group.once.Do(func() { group.err = group.fetch(objects) })
		if group.err != nil {
			return nil, group.err
		}
		open := snapshot.OpenBytes(group.contents[index])
		group.contents[index] = nil
		return open()
	}
}

func (g *blobGroup) fetch(objects *objectPool) error {
	buffer := make([]byte, g.size)
	return objects.readObjects(g.objectIDs, "blob", func(content io.Reader, size int64) error {
		if size > int64(len(buffer)) {
			return fmt.Errorf("a blob has %d bytes, more than git reported before", size)
		}
		_, err := io.ReadFull(content, buffer[:size])
		g.contents = append(g.contents, buffer[:size])
		buffer = buffer[size:]
		return err
	})
}

func (p *objectPool) spoolBlob(objectID []byte) (snapshot.Content, error) {
	file, err := os.CreateTemp(p.repository.directory, "blob-")
	if err != nil {
		return nil, err
	}
	copyBlob := func(content io.Reader, size int64) error {
		_, err := io.CopyN(file, content, size)
		return err
	}
	err = errors.Join(os.Remove(file.Name()), p.readObjects([][]byte{objectID}, "blob", copyBlob))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
