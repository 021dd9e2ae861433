package cache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// openSegments adopts the segments in the directory without reading them, and returns them, oldest first.
func (d *Disk) openSegments() ([]*segment, error) {
	directory := d.onDisk.directory
	if directory == "" {
		return nil, nil
	}
	err := os.MkdirAll(directory, 0o700)
	if errcode.Classify(err) == errcode.NoSpace {
		return nil, nil // Blocks go to memory.
	}
	entries, readErr := os.ReadDir(directory)
	err = errors.Join(err, readErr)
	if err != nil {
		return nil, fmt.Errorf("open the cache directory: %w", err)
	}
	for _, entry := range entries {
		name := entry.Name()
		stem, _, _ := strings.Cut(name, ".")
		number, err := strconv.ParseUint(stem, 10, 31)
		path := getSegmentPath(directory, uint32(number))
		if err != nil || filepath.Base(path) != stem || name == stem+indexSuffix {
			continue
		}
		if name != stem+dataSuffix {
			_ = os.Remove(filepath.Join(directory, name)) // Another format version. If it stays, it only wastes space.
			continue
		}
		d.lastNumber = uint32(number)
		if s, err := openSegment(path, d.lastNumber); err != nil {
			d.logger.Warn("dropping a segment of the block cache", "error", errors.Join(err, s.remove()))
		} else {
			d.addSegment(&d.onDisk, s)
		}
	}
	d.evictTo(&d.onDisk, d.maxBytes)
	return slices.Clone(d.onDisk.segments), nil
}

// openSegment returns a sealed segment, which can be removed even after an error.
func openSegment(path string, number uint32) (*segment, error) {
	s := &segment{number: number, path: path, packs: map[pack.ID]struct{}{}, isSealed: true}
	dataInfo, dataErr := os.Stat(path + dataSuffix)
	indexInfo, indexErr := os.Stat(path + indexSuffix)
	err := errors.Join(dataErr, indexErr)
	if err == nil {
		s.dataSize = dataInfo.Size()
		s.cost = max(s.dataSize, indexInfo.Size()/recordSize*minBlockCost) + indexInfo.Size()
		s.data, err = os.Open(path + dataSuffix)
	}
	return s, err
}

func (d *Disk) loadIndex(ctx context.Context, segments []*segment) {
	defer close(d.loaded)
	for _, s := range slices.Backward(segments) {
		if ctx.Err() != nil {
			return
		}
		// A segment without a readable index has no blocks, and is evicted in its turn.
		if encoded, err := os.ReadFile(s.path + indexSuffix); err == nil {
			d.addRecords(s, decodeRecords(encoded, s.number, s.dataSize))
		}
	}
}
