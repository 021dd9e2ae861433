package search

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	indexSuffix   = ".index"
	maxIndexCount = 32
	// maxReservedBytes of the disk, or 1/8 of a small one, stay free. That is twice the margin of the layers.
	maxReservedBytes = 2 << 30
)

// directory has the index files. It reads them at its first use, and evicts the least recently used.
// It is safe for concurrent use.
type directory struct {
	path     string
	maxBytes int64
	logger   *slog.Logger

	loading sync.Once
	mutex   sync.Mutex
	// indexes start with the most recently used. A file's mtime keeps that order across restarts.
	indexes []*index
}

func (d *directory) load() {
	entries, _ := os.ReadDir(d.path) // The first build creates the directory.
	usedAt := map[*index]time.Time{}
	for _, entry := range entries {
		path := filepath.Join(d.path, entry.Name())
		opened, err := openIndex(path)
		if err != nil {
			d.logger.Info("skipping a search index", "path", path, "error", err)
			if errors.Is(err, errDamaged) {
				_ = os.Remove(path)
			}
			continue
		}
		if info, err := entry.Info(); err == nil {
			usedAt[opened] = info.ModTime()
		}
		d.indexes = append(d.indexes, opened)
	}
	slices.SortStableFunc(d.indexes, func(left, right *index) int { return usedAt[right].Compare(usedAt[left]) })
}

func openIndex(path string) (*index, error) {
	if !strings.HasSuffix(path, indexSuffix) {
		return nil, errDamaged
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened, err := readIndex(file)
	if err != nil {
		_ = file.Close()
	}
	return opened, err
}

func (d *directory) listIndexes() []*index {
	d.loading.Do(d.load)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.indexes)
}

// markUsed reports whether used still exists.
func (d *directory) markUsed(used *index) bool {
	d.mutex.Lock()
	position := slices.Index(d.indexes, used)
	if position > 0 {
		d.indexes = slices.Insert(slices.Delete(d.indexes, position, position+1), 0, used)
	}
	d.mutex.Unlock()
	if position > 0 {
		_ = os.Chtimes(used.file.Name(), time.Time{}, time.Now()) // A failure affects only the order of eviction.
	}
	return position >= 0
}

func (d *directory) removeIndex(removed *index) {
	d.mutex.Lock()
	position := slices.Index(d.indexes, removed)
	if position >= 0 {
		d.indexes = slices.Delete(d.indexes, position, position+1)
	}
	d.mutex.Unlock()
	if position < 0 {
		return
	}
	if err := errors.Join(os.Remove(removed.file.Name()), removed.file.Close()); err != nil {
		d.logger.Warn("cannot delete a search index", "error", err)
	}
}

// createIndex adds the file that write fills, as name. Calls must not overlap.
func (d *directory) createIndex(name string, write func(*fileWriter) error) error {
	d.loading.Do(d.load)
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	path := filepath.Join(d.path, name+indexSuffix)
	file, err := os.OpenFile(path+fd.TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = errors.Join(write(&fileWriter{file: file, checkSize: d.checkSize}), file.Close())
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next start deletes it otherwise.
		return err
	}
	created, err := openIndex(path)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	d.indexes = slices.Insert(d.indexes, 0, created)
	d.mutex.Unlock()
	var totalBytes int64
	for position, current := range d.listIndexes() {
		if position < maxIndexCount && totalBytes+current.byteCount <= d.maxBytes {
			totalBytes += current.byteCount
		} else {
			d.removeIndex(current)
		}
	}
	return nil
}

func (d *directory) checkSize(totalBytes int64) error {
	if totalBytes > d.maxBytes {
		return errcode.NoSpace.Errorf(
			"the search index needs more than %d bytes, a quarter of cache_size: raise that setting", d.maxBytes)
	}
	var stat unix.Statfs_t
	if err := unix.Statfs(d.path, &stat); err != nil {
		return err
	}
	freeBytes := int64(stat.Bavail) * stat.Bsize
	if reservedBytes := min(int64(stat.Blocks)*stat.Bsize/8, maxReservedBytes); freeBytes < reservedBytes {
		return errcode.NoSpace.Errorf("the disk of %s has %d free bytes, and a search index leaves %d free",
			d.path, freeBytes, reservedBytes)
	}
	return nil
}
