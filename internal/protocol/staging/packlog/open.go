package packlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// A segment is a 64th of the file, within these bounds. A larger one wastes less at its end.
	segmentsPerFile = 64
	minSegmentBytes = 4 << 20
	maxSegmentBytes = 32 << 20
	// MinSizeBytes is the least Config.SizeBytes.
	MinSizeBytes = 8 * minSegmentBytes
	// minFreeBytes is what a file that grows leaves to the catalog and its log.
	minFreeBytes = 4 << 30
)

// Config configures a Log. ReportFailure and Logger may be nil.
type Config struct {
	// Path is the file. Open creates it and its directory.
	Path      string
	ClusterID string
	// SizeBytes is the space for records. An existing file shrinks only as far as its last segment with a record.
	SizeBytes int64
	// MaxSizeBytes, if larger, is the size to which the file grows while its disk has minFreeBytes more.
	MaxSizeBytes int64
	// ReportFailure is called once if a write or sync fails, after which every Append fails.
	ReportFailure func(error)
	Logger        *slog.Logger
}

// device is the part of a file that a Log uses once it is open.
type device interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	SyncData() error
	// Grow allocates length bytes at offset, which is the end of the file.
	Grow(offset, length int64) error
	// MeasureGrowthBytes returns how many bytes Grow can allocate at present.
	MeasureGrowthBytes() int64
}

type fileDevice struct{ *os.File }

func (f fileDevice) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

func (f fileDevice) MeasureGrowthBytes() int64 {
	var stat unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &stat) != nil {
		return 0
	}
	return max(int64(stat.Bavail)*stat.Bsize-minFreeBytes, 0)
}

func (f fileDevice) Grow(offset, length int64) error {
	if f.MeasureGrowthBytes() < length {
		return unix.ENOSPC
	}
	if err := fd.Fallocate(int(f.Fd()), 0, offset, length); !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	return f.Truncate(offset + length)
}

// Open reads and checks every record of the file, and allocates its space. The caller must call Close.
// A file with a corrupt superblock is emptied, which is the same as the loss of this server's disk.
func Open(config Config) (*Log, error) {
	if config.SizeBytes < MinSizeBytes {
		return nil, errcode.InvalidArgument.Errorf("the staging file has %d bytes, and needs at least %d",
			config.SizeBytes, MinSizeBytes)
	}
	if err := os.MkdirAll(filepath.Dir(config.Path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(config.Path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	l, err := loadFile(file, config)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the staging file %s: %w", config.Path, err), file.Close())
	}
	go l.runWriter()
	return l, nil
}

func loadFile(file *os.File, config Config) (*Log, error) {
	block, err := loadSuperblock(file, config)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	l := newLog(fileDevice{file}, block, config.ReportFailure)
	if err := l.scanSegments(int((info.Size() - pageBytes) / l.segmentBytes)); err != nil {
		return nil, err
	}
	l.resize(max(int(config.SizeBytes/l.segmentBytes), MinSizeBytes/minSegmentBytes))
	l.maxSegmentCount = int(config.MaxSizeBytes / l.segmentBytes)
	size := l.getOffset(len(l.segments))
	// On a filesystem that cannot allocate ahead, a full disk fails a write, as it would one of the Raft log.
	if err := fd.Fallocate(int(file.Fd()), 0, 0, size); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		// A failed allocation may keep a part of the space.
		restoreErr := file.Truncate(info.Size())
		err = fmt.Errorf("allocate %d bytes: %w; free that space, or lower staging_size", size, err)
		return nil, errors.Join(err, restoreErr)
	}
	if err := file.Truncate(size); err != nil {
		return nil, err
	}
	// The scan may have found records that a killed process had written and not synced.
	directory := filepath.Dir(config.Path)
	return l, errors.Join(file.Sync(), fd.SyncDirectory(directory), fd.SyncDirectory(filepath.Dir(directory)))
}

func loadSuperblock(file *os.File, config Config) (superblock, error) {
	page := make([]byte, pageBytes)
	byteCount, err := file.ReadAt(page, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return superblock{}, err
	}
	block, err := decodeSuperblock(page, config.ClusterID)
	if !errors.Is(err, errcode.Corrupt) {
		return block, err
	}
	if byteCount > 0 {
		cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Error(
			"the staging file is corrupt, so this server fetches its packs again", "path", config.Path, "error", err)
	}
	segmentBytes := min(max(config.SizeBytes/segmentsPerFile/pageBytes*pageBytes, minSegmentBytes), maxSegmentBytes)
	block = newSuperblock(config.ClusterID, segmentBytes)
	if err := file.Truncate(0); err != nil {
		return block, err
	}
	_, err = file.WriteAt(block.encode(), 0)
	return block, err
}

// scanSegments indexes each segment up to its first invalid header. A pack never changes, so a record that was dropped
// or left by an earlier use of its segment is a valid copy.
func (l *Log) scanSegments(segmentCount int) error {
	buffer := make([]byte, PartBytes)
	for index := range segmentCount {
		l.segments = append(l.segments, newSegment())
		end := l.getOffset(index + 1)
		for offset := l.getOffset(index); offset < end; {
			if _, err := l.device.ReadAt(buffer[:headerBytes], offset); err != nil {
				return err
			}
			h, isValid := l.superblock.decodeHeader(buffer)
			recordBytes := GetRecordBytes(h.getLength())
			if !isValid || offset+recordBytes > end {
				break
			}
			found := location{header: h, offset: offset}
			_, err := l.readRecord(found, buffer)
			if err != nil && !errors.Is(err, errcode.Corrupt) {
				return err
			}
			if err == nil && l.getIndexed(h).offset == 0 {
				l.addLocation(found)
			}
			offset += recordBytes
		}
	}
	return nil
}

// resize adds segments, or removes empty ones from the end, to come as near to segmentCount as it can.
func (l *Log) resize(segmentCount int) {
	for len(l.segments) < segmentCount {
		l.segments = append(l.segments, newSegment())
	}
	for len(l.segments) > segmentCount && len(l.segments[len(l.segments)-1].records) == 0 {
		l.segments = l.segments[:len(l.segments)-1]
	}
}
