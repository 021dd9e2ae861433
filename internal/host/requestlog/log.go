// Package requestlog makes a host's mutating calls idempotent. It binds each request id to its call's kind and
// arguments, and keeps the result for a day, across crashes and with no control service.
//
// A call records its intent before the first step that cannot be undone, and its result at the end. If the result is
// lost, the repeated call finds the outcome where that step took effect: in the catalog, or among the host's mounts.
package requestlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// Retention is how long a request id is kept at least.
	Retention = 24 * time.Hour
	// maintenanceInterval is how often the log records its clock, and deletes expired segments.
	maintenanceInterval = 10 * time.Minute
	// growthDivisor makes a new segment a fraction of the log, so that a busy host has few segments to search.
	growthDivisor = 16
	// reserveDivisor gives the part of the last segment that a full disk leaves to removals, which free space.
	reserveDivisor = 4
)

// Config configures a Log.
type Config struct {
	Directory string
	// MaxBytes, if positive, drops the oldest entries before they expire. It is for callers that are not trusted.
	MaxBytes int64
	// Ring, if set, has the requests of release 0.1.0.
	Ring *Ring
}

// Log is a sequence of append-only segments, which expire whole. It is safe for concurrent use.
//
// Its clock counts the time for which it has been open, so no step of the wall clock expires an entry.
// The lock order is spareMutex, mutex, openSegment.flushMutex.
type Log struct {
	config     Config
	openedAt   time.Time
	timeAtOpen time.Duration
	// spareSignal wakes the goroutine that prepares the next segment.
	spareSignal chan struct{}
	stop        context.CancelFunc
	background  sync.WaitGroup

	// spareMutex serializes the creation of segments, and guards nextNumber.
	spareMutex sync.Mutex
	nextNumber uint64

	mutex sync.Mutex
	// sealed is ordered from oldest to newest.
	sealed []*segment
	active *openSegment
	// spare follows active. It is nil while it is being created, and on a full disk.
	spare *openSegment
}

// Open opens or creates a log.
func Open(config Config) (*Log, error) {
	l := &Log{config: config, openedAt: time.Now(), spareSignal: make(chan struct{}, 1)}
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the request log: %w", err), l.closeFiles())
	}
	ctx, cancel := context.WithCancel(context.Background())
	l.stop = cancel
	l.background.Go(func() { l.runMaintenance(ctx) })
	return l, nil
}

func (l *Log) load() error {
	paths, err := l.listSegments()
	if err != nil {
		return err
	}
	// Only the last two segments can be open.
	for position, path := range paths {
		var indexed *segment
		if position < len(paths)-2 {
			indexed = loadIndex(path)
		}
		if err := l.loadSegment(path, indexed, position == len(paths)-1); err != nil {
			return err
		}
	}
	if l.active == nil {
		l.active, err = l.createNextSegment(minSegmentBytes)
		return errors.Join(err, fd.SyncDirectory(filepath.Dir(l.config.Directory)))
	}
	for _, loaded := range append(slices.Clip(l.sealed), &l.active.segment) {
		l.timeAtOpen = max(l.timeAtOpen, loaded.lastTime)
	}
	return nil
}

// loadSegment adds the segment that follows those loaded so far. indexed is nil if it must be scanned.
func (l *Log) loadSegment(path string, indexed *segment, isLast bool) error {
	var scanned *openSegment
	if indexed == nil {
		var err error
		scanned, err = scanSegment(path)
		if err != nil {
			return err
		}
		if isLast && l.active != nil && len(scanned.offsets) == 0 {
			l.spare = scanned
			return nil
		}
	}
	l.spare = scanned
	if err := l.rotate(); err != nil {
		return err
	}
	if indexed != nil {
		l.sealed = append(l.sealed, indexed)
	}
	return nil
}

// listSegments also sets nextNumber, and removes the temporary files of a crash.
func (l *Log) listSegments() (paths []string, err error) {
	if err := os.MkdirAll(l.config.Directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(l.config.Directory)
	for _, listed := range entries {
		path := filepath.Join(l.config.Directory, listed.Name())
		if number, parseErr := strconv.ParseUint(listed.Name(), 16, 64); parseErr == nil {
			paths = append(paths, path)
			l.nextNumber = number + 1
		} else if strings.HasSuffix(path, temporarySuffix) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return paths, err
}

func (l *Log) createNextSegment(size int64) (*openSegment, error) {
	created, err := createSegment(filepath.Join(l.config.Directory, fmt.Sprintf("%016x", l.nextNumber)), size)
	if err == nil {
		l.nextNumber++
	}
	return created, err
}

// rotate seals the active segment, and replaces it with the spare. It needs the mutex.
func (l *Log) rotate() error {
	if l.active != nil {
		sealed, err := l.active.seal()
		if err != nil {
			return err
		}
		l.sealed = append(l.sealed, sealed)
	}
	l.active = l.spare
	l.spare = nil
	select {
	case l.spareSignal <- struct{}{}:
	default:
	}
	return nil
}

func (l *Log) getTime() time.Duration { return l.timeAtOpen + time.Since(l.openedAt) }

// GetBytes returns the size of the log's segments.
func (l *Log) GetBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sumBytes()
}

func (l *Log) sumBytes() int64 {
	total := l.active.size
	for _, sealed := range l.sealed {
		total += sealed.size
	}
	return total
}

// find returns the latest entry of k, which may be forgotten, or nil if there is none or it has expired.
func (l *Log) find(k key) (*entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	found, err := l.active.find(k)
	for position := len(l.sealed) - 1; position >= 0 && found == nil && err == nil; position-- {
		found, err = l.sealed[position].find(k)
	}
	if err != nil {
		return nil, fmt.Errorf("read the request log: %w", err)
	}
	if found == nil || l.getTime()-found.time > Retention {
		return nil, nil
	}
	return found, nil
}

var errNoSpare = errors.New("the next segment does not exist yet")

// put appends an entry. With shouldFlush it returns once that is durable.
func (l *Log) put(added entry, shouldFlush bool) error {
	flush, err := l.appendEntry(added)
	if err != nil || !shouldFlush {
		return err
	}
	return flush()
}

// appendEntry returns once the entry would survive the death of this process, and flush once it is durable.
func (l *Log) appendEntry(added entry) (flush func() error, err error) {
	added.time = l.getTime()
	record := added.encode()
	if len(record) > maxRecordBytes {
		return nil, errcode.LimitExceeded.Errorf("a request log record has %d bytes; the limit is %d",
			len(record), maxRecordBytes)
	}
	written, end, err := l.appendRecord(&added, record)
	for errors.Is(err, errNoSpare) {
		err = l.prepareSpare()
		if err == nil {
			written, end, err = l.appendRecord(&added, record)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("write the request log: %w", err)
	}
	return func() error {
		if err := written.flush(end); err != nil {
			return fmt.Errorf("flush the request log: %w", err)
		}
		return nil
	}, nil
}

func (l *Log) appendRecord(added *entry, record []byte) (written *openSegment, end int64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	freeBytes := l.active.size - l.active.end - int64(len(record))
	isReserved := freeBytes < l.active.size/reserveDivisor && added.state != stateRemoving && !added.isCancellation
	if l.spare == nil && (freeBytes < 0 || isReserved) {
		return nil, 0, errNoSpare
	}
	if freeBytes < 0 {
		if err := l.rotate(); err != nil {
			return nil, 0, err
		}
	}
	err = l.active.appendRecord(added, record)
	return l.active, l.active.end, err
}

// prepareSpare deletes the expired segments, and creates the spare if that is missing.
func (l *Log) prepareSpare() error {
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	expired, hasSpare := l.takeExpired()
	for _, removed := range expired {
		_ = removed.remove() // The next start loads it, and tries again.
	}
	if hasSpare {
		return nil
	}
	size := min(max(l.GetBytes()/growthDivisor, minSegmentBytes), maxSegmentBytes)
	spare, err := l.createNextSegment(size &^ (minSegmentBytes - 1))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spare = spare
	return err
}

func (l *Log) takeExpired() (expired []*segment, hasSpare bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for total := l.sumBytes(); len(l.sealed) > 0; {
		oldest := l.sealed[0]
		if l.getTime()-oldest.lastTime <= Retention && (l.config.MaxBytes <= 0 || total <= l.config.MaxBytes) {
			break
		}
		expired = append(expired, oldest)
		total -= oldest.size
		l.sealed = slices.Delete(l.sealed, 0, 1)
	}
	return expired, l.spare != nil
}

func (l *Log) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		_ = l.prepareSpare() // The call that needs the spare tries again, and reports the error.
		if l.getTime() > Retention {
			l.config.Ring.remove()
		}
		select {
		case <-l.spareSignal:
		case <-ticker.C:
			_ = l.put(entry{}, false) // Without this record of the clock, entries only expire later.
		case <-ctx.Done():
			return
		}
	}
}

// Close closes the log's files.
func (l *Log) Close() error {
	l.stop()
	l.background.Wait()
	return l.closeFiles()
}

func (l *Log) closeFiles() (err error) {
	for _, opened := range []*openSegment{l.active, l.spare} {
		if opened != nil {
			err = errors.Join(err, opened.file.Close())
		}
	}
	return err
}
