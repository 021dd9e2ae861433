package gitindex

import (
	"context"
	"encoding/binary"
	"io"
)

// FindCachedStats returns, in ascending order, the offsets in the index of the stat data that selects accepts, among
// that of the valid directories of the untracked cache. prefix is as in VisitCachedDirectories. cached has only times.
func (f *File) FindCachedStats(selects func(prefix []byte, cached Stat) bool) (offsets []int64, err error) {
	cache, err := f.findExtension(untrackedExtension)
	if err != nil {
		return nil, nil //nolint:nilerr // Without a cache, nothing is cached.
	}
	data, err := f.readPrefix(untrackedExtension, maxUntrackedCacheSize)
	if err != nil {
		return nil, err
	}
	rest, err := f.visitCache(data, func([]byte) error { return nil })
	if err != nil || len(rest) < bitmapHeaderSize { // A cache with no directory has no bitmap.
		return nil, err
	}
	validWords, err := parseBitmap(rest)
	if err != nil {
		return nil, err
	}
	const bitmapCount = 3 // valid, check-only, and has an ignore file
	for range bitmapCount {
		rest = skipBitmap(rest)
	}
	position := -1
	_, err = f.visitCache(data, func(prefix []byte) error {
		if position++; !hasBit(validWords, position) {
			return nil
		} else if len(rest) < untrackedStatSize {
			return ErrUnsupported
		}
		if selects(prefix, Stat{ChangeTime: parseTime(rest), ModTime: parseTime(rest[8:])}) {
			offsets = append(offsets, cache.offset+int64(len(data)-len(rest)))
		}
		rest = rest[untrackedStatSize:]
		return nil
	})
	return offsets, err
}

func parseTime(data []byte) Time {
	return Time{binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])}
}

// WriteWithoutStats writes a copy of the index with zeros for the stat data at offsets, which are from FindCachedStats.
func (f *File) WriteWithoutStats(ctx context.Context, output io.WriterAt, offsets []int64) error {
	var sections []*io.SectionReader
	var start int64
	zeros := make([]byte, untrackedStatSize)
	for _, offset := range offsets {
		sections = append(sections, io.NewSectionReader(f.content, start, offset-start), newMemorySection(zeros))
		start = offset + untrackedStatSize
	}
	sections = append(sections, io.NewSectionReader(f.content, start, f.size-int64(f.Format.Size)-start))
	return writeWithChecksum(ctx, output, f.Format, sections)
}
