package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// maxMaintenanceBytes of entries that are only maintenance may wait for a later change.
	maxMaintenanceBytes = 64 << 10
	// The timeout of a segment doubles with each failure in a row, so that a lost request costs less than the promised
	// ten seconds, and a slow store still gets the segment. It does not shrink below twice the last one's duration.
	minSegmentTimeout = 3 * time.Second
	maxSegmentTimeout = 30 * time.Second
)

// Node is the part of consensus.Node that a Shipper uses.
type Node interface {
	ReadBarrier(ctx context.Context) (term uint64, err error)
	GetVersion() (consensus.Version, error)
	ReadAppliedEntries(firstIndex, maxBytes uint64) ([]*raftpb.Entry, error)
	Backup(ctx context.Context, writer io.Writer) error
}

// ShipperConfig configures a Shipper. Every field is required.
type ShipperConfig struct {
	Node          Node
	GetRepository func() Repository
	// Interval is the pause between two segments.
	Interval time.Duration
	// MinLogBytes is the size below which a log gets no new base, however small its base is.
	MinLogBytes int64
	// DescribeCommand returns when a command was logged, and whether a restored catalog would repeat it by itself.
	DescribeCommand func(command []byte) (loggedAt time.Time, isMaintenance bool)
	// PrepareStore returns nil if this catalog may write to the store. It precedes a log, and each base's manifest.
	PrepareStore func(context.Context) error
	// ConfirmKey returns nil once a majority of the voters finds an object.
	ConfirmKey func(ctx context.Context, key string) error
	// PruneLog runs after each new base.
	PruneLog func(context.Context)
	Logger   *slog.Logger
}

// Shipper writes a leader's log to the store, and a base whenever that log has grown by the size of the last one.
// It is safe for concurrent use.
type Shipper struct {
	config  ShipperConfig
	encoder *zstd.Encoder
	// slot guards the next two fields, and every change of log.
	slot               chan struct{}
	segmentTimeout     time.Duration
	resumeFailureCount int
	// baseSignal asks for a check of whether a base is due.
	baseSignal chan struct{}
	// lastShare starts at random, so that frequent restarts leave no share unread.
	lastShare    atomic.Uint32
	segmentCount atomic.Uint64

	mutex     sync.Mutex
	isRunning bool
	// log is nil until it is opened.
	log *openedLog
	// pendingSince is the time of the oldest change that a restore would lack, or zero.
	pendingSince                  time.Time
	segmentFailures, baseFailures failureSeries
}

// failureSeries describes the failures since the last success. Its zero value has none.
type failureSeries struct {
	lastErr         error
	firstAt, lastAt time.Time
}

// Status describes what a restore would get.
type Status struct {
	// ChangedAt is the time of the newest change that is backed up, or zero if it is unknown.
	ChangedAt time.Time
	// Lag is the age of the oldest change that is not backed up, or 0.
	Lag time.Duration
	// Err is the last failure, unless a success has followed. FailingFor is the time since the first of its series.
	Err        error
	FailingFor time.Duration
}

// NewShipper returns a Shipper that has no log yet. The caller must call Run during each term in which it leads.
func NewShipper(config ShipperConfig) *Shipper {
	s := &Shipper{
		config: config, slot: make(chan struct{}, 1), baseSignal: make(chan struct{}, 1),
		segmentTimeout: minSegmentTimeout, encoder: newSegmentEncoder(),
	}
	s.lastShare.Store(rand.Uint32N(shareCount))
	return s
}

// GetStatus does not wait for the store. It returns the zero value outside Run.
func (s *Shipper) GetStatus() (status Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRunning {
		return status
	}
	if s.log != nil && s.log.base != nil {
		status.ChangedAt = s.log.changedAt
	}
	if !s.pendingSince.IsZero() {
		status.Lag = max(time.Since(s.pendingSince), 0)
	}
	for _, series := range []failureSeries{s.baseFailures, s.segmentFailures} {
		if series.lastErr != nil {
			status.Err = series.lastErr
			status.FailingFor = max(status.FailingFor, time.Since(series.firstAt))
		}
	}
	return status
}

// GetSegmentCount returns the number of segments that s has written and a majority has found.
func (s *Shipper) GetSegmentCount() uint64 { return s.segmentCount.Load() }

// Run ships until ctx ends, which must be at the end of the leader's term.
func (s *Shipper) Run(ctx context.Context) {
	s.mutex.Lock()
	s.isRunning = true
	s.pendingSince = time.Now() // It is unknown how far the previous leader has got.
	s.segmentFailures = failureSeries{}
	s.baseFailures = failureSeries{}
	s.mutex.Unlock()
	var baseWriter sync.WaitGroup
	baseWriter.Go(func() { s.runBaseWriter(ctx) })
	for ; ctx.Err() == nil; tick.Sleep(ctx, s.config.Interval) {
		_ = s.shipEntries(ctx, false) // recordResult has logged it.
	}
	baseWriter.Wait()
	s.slot <- struct{}{}
	defer s.releaseSlot()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = nil
	s.isRunning = false
}

func (s *Shipper) acquireSlot(ctx context.Context) error {
	select {
	case s.slot <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Shipper) releaseSlot() { <-s.slot }

func (s *Shipper) getLog() *openedLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log
}

// setLog needs the slot. log may be nil.
func (s *Shipper) setLog(log *openedLog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = log
	if log != nil && s.needsBase(log) {
		select {
		case s.baseSignal <- struct{}{}:
		default:
		}
	}
}

func (s *Shipper) markPending(changedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pendingSince.IsZero() {
		s.pendingSince = changedAt
	}
}

// markShipped needs the slot. nextChangedAt is that of the oldest change which the log lacks, or zero.
func (s *Shipper) markShipped(nextChangedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log.base != nil {
		s.pendingSince = nextChangedAt
	} else if s.pendingSince.IsZero() {
		s.pendingSince = time.Now()
	}
}

// recordResult updates series, which is a field of s, unless ctx has ended.
func (s *Shipper) recordResult(ctx context.Context, series *failureSeries, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		*series = failureSeries{}
	case ctx.Err() != nil:
	case series.lastErr == nil:
		s.config.Logger.Warn("cannot back up the catalog's changes, and will retry", "error", err)
		*series = failureSeries{lastErr: err, firstAt: time.Now(), lastAt: time.Now()}
	default:
		series.lastErr = err
		series.lastAt = time.Now()
	}
}

// shipEntries returns nil once the log has every entry that was applied at the call. Unless includesMaintenance is set,
// it may leave out those at the end that are only maintenance.
func (s *Shipper) shipEntries(ctx context.Context, includesMaintenance bool) (err error) {
	version, err := s.config.Node.GetVersion()
	if err != nil {
		return err
	}
	if err := s.acquireSlot(ctx); err != nil {
		return err
	}
	defer s.releaseSlot()
	for isDone := false; !isDone && err == nil; {
		isDone, err = s.shipSegment(ctx, version.EntryIndex, includesMaintenance)
	}
	s.recordResult(ctx, &s.segmentFailures, err)
	return err
}

// shipSegment makes one step of shipEntries, and reports whether that has reached lastIndex.
func (s *Shipper) shipSegment(ctx context.Context, lastIndex uint64, includesMaintenance bool) (bool, error) {
	log := s.getLog()
	if log == nil {
		s.markPending(time.Now())
		opened, err := s.openLog(ctx)
		s.setLog(opened)
		return false, err
	}
	entries, err := s.config.Node.ReadAppliedEntries(log.end.Index+1, targetSegmentBytes)
	if errors.Is(err, consensus.ErrTruncated) {
		s.setLog(nil)
		return false, nil
	}
	if err != nil {
		return false, err
	}
	firstChangedAt := s.findFirstChange(entries)
	s.markShipped(firstChangedAt)
	if log.end.Index >= lastIndex {
		return true, nil
	}
	if !includesMaintenance && firstChangedAt.IsZero() && countBytes(entries) <= maxMaintenanceBytes {
		return true, nil
	}
	return false, s.writeSegment(ctx, *log, entries)
}

func (s *Shipper) writeSegment(ctx context.Context, log openedLog, entries []*raftpb.Entry) error {
	next := &segment{entries: entries, segmentHeader: segmentHeader{
		FormatVersion: segmentFormatVersion, LogID: log.id, Start: log.end, End: log.end.advance(entries),
		ChangedAt: s.findLastCommand(entries, log.changedAt),
	}}
	encoded, err := next.encode(s.encoder)
	if err != nil {
		return err
	}
	r := s.config.GetRepository()
	key := r.generateSegmentKey(next)
	startTime := time.Now()
	putCtx, cancel := context.WithTimeout(store.WithClass(ctx, store.ClassSmallUpload), s.segmentTimeout)
	defer cancel()
	putCtx = store.WithMount(putCtx, "catalog log")
	err = r.Store.Put(putCtx, key, encoded)
	if err == nil {
		err = s.config.ConfirmKey(putCtx, key)
	}
	if err != nil {
		s.segmentTimeout = min(2*s.segmentTimeout, maxSegmentTimeout)
		return err
	}
	s.segmentTimeout = min(max(s.segmentTimeout*3/4, 2*time.Since(startTime), minSegmentTimeout), maxSegmentTimeout)
	s.segmentCount.Add(1)
	log.end = next.End
	log.changedAt = next.ChangedAt
	log.cost += getSegmentCost(int64(len(encoded)))
	s.setLog(&log)
	return nil
}

func countBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	return byteCount
}

// findFirstChange returns the time of the first of entries that is no maintenance, or the zero time.
func (s *Shipper) findFirstChange(entries []*raftpb.Entry) time.Time {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			return time.Now() // A change of membership has no time.
		}
		commands, _ := consensus.ListCommands(entry) // The entry has been applied, so it is valid.
		for _, command := range commands {
			if loggedAt, isMaintenance := s.config.DescribeCommand(command); !isMaintenance {
				return loggedAt
			}
		}
	}
	return time.Time{}
}

// findLastCommand returns the time of the last command of entries, or fallback if they have none.
func (s *Shipper) findLastCommand(entries []*raftpb.Entry, fallback time.Time) time.Time {
	for index := len(entries) - 1; index >= 0; index-- {
		if commands, _ := consensus.ListCommands(entries[index]); len(commands) > 0 { // The entry is valid.
			loggedAt, _ := s.config.DescribeCommand(commands[len(commands)-1])
			return loggedAt.UTC()
		}
	}
	return fallback
}
