package backup

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// The pause after a failed base doubles, since each try takes the free space of a full store while it runs.
	minBaseRetryDelay = 250 * time.Millisecond
	maxBaseRetryDelay = time.Minute
	basePollInterval  = 20 * time.Millisecond
)

var errLogReplaced = errcode.Unavailable.Errorf("the backups' log has started again")

func (s *Shipper) needsBase(log *openedLog) bool {
	return log.base == nil || log.cost >= max(log.base.Size, s.config.MinLogBytes)
}

func (s *Shipper) runBaseWriter(ctx context.Context) {
	for delay := minBaseRetryDelay; ctx.Err() == nil; {
		log := s.getLog()
		if log == nil || !s.needsBase(log) {
			select {
			case <-s.baseSignal:
			case <-ctx.Done():
			}
			continue
		}
		err := s.writeBase(ctx, log.id)
		s.recordResult(ctx, &s.baseFailures, err)
		if err == nil {
			delay = minBaseRetryDelay
			s.config.PruneLog(ctx)
			continue
		}
		s.waitForRetry(ctx, delay)
		delay = min(2*delay, maxBaseRetryDelay)
	}
}

// waitForRetry ends early at the end of an outage, so that a log does not stay without a base for longer than that.
func (s *Shipper) waitForRetry(ctx context.Context, delay time.Duration) {
	hasSeenOutage := false
	for deadline := time.Now().Add(delay); ctx.Err() == nil && time.Now().Before(deadline); {
		s.mutex.Lock()
		isOutage := s.segmentFailures.lastErr != nil
		s.mutex.Unlock()
		if hasSeenOutage && !isOutage {
			return
		}
		hasSeenOutage = isOutage
		tick.Sleep(ctx, minBaseRetryDelay)
	}
}

// flushLog returns the log logID once it has every applied entry.
func (s *Shipper) flushLog(ctx context.Context, logID string) (*openedLog, error) {
	if err := s.shipEntries(ctx, true); err != nil {
		return nil, err
	}
	if log := s.getLog(); log != nil && log.id == logID {
		return log, nil
	}
	return nil, errLogReplaced
}

func (s *Shipper) writeBase(ctx context.Context, logID string) error {
	// A store that rejects a segment is not sent a whole catalog.
	start, err := s.flushLog(ctx, logID)
	if err != nil {
		return err
	}
	bases := s.config.GetRepository().GetBases()
	base, err := bases.Create(ctx, func(ctx context.Context, manifest *Manifest, writer io.Writer) error {
		if err := s.config.Node.Backup(ctx, writer); err != nil {
			return err
		}
		if err := s.config.PrepareStore(ctx); err != nil {
			return err
		}
		end, err := s.flushLog(ctx, logID)
		if err != nil {
			return err
		}
		manifest.Generation = end.generation
		manifest.EntryIndex = end.end.Index
		manifest.Log = &LogRange{ID: logID, BaseName: manifest.Name, Start: start.end, End: end.end}
		return nil
	})
	if err == nil {
		err = s.config.ConfirmKey(ctx, bases.GetManifestKey(base.Name))
	}
	if err != nil {
		return err
	}
	s.config.Logger.Info("wrote a full copy of the catalog", "base", base.Name, "bytes", base.Size)
	return s.adoptBase(ctx, base, start.cost)
}

// adoptBase makes base that of the opened log, whose cost was startCost at its start.
func (s *Shipper) adoptBase(ctx context.Context, base *Manifest, startCost int64) error {
	if err := s.acquireSlot(ctx); err != nil {
		return err
	}
	defer s.releaseSlot()
	current := s.getLog()
	if current == nil || current.id != base.Log.ID {
		// Discard may have missed this manifest. A newer base also needs to sort after it.
		s.setLog(nil)
		bases := s.config.GetRepository().GetBases()
		return errors.Join(errLogReplaced, bases.deleteManifests(ctx, []string{base.Name}))
	}
	log := *current
	log.base = base
	log.cost -= startCost
	s.setLog(&log)
	return nil
}

// Flush returns nil once a restore would have every command that was applied at the call. It waits for the first base.
func (s *Shipper) Flush(ctx context.Context) error {
	_, err := s.flushWithBase(ctx)
	return err
}

func (s *Shipper) flushWithBase(ctx context.Context) (*openedLog, error) {
	calledAt := time.Now()
	for logID := ""; ; tick.Sleep(ctx, basePollInterval) {
		if log := s.getLog(); log == nil || log.id != logID {
			if err := s.shipEntries(ctx, true); err != nil {
				return nil, err
			}
		}
		s.mutex.Lock()
		log, failures := s.log, s.baseFailures
		s.mutex.Unlock()
		switch {
		case log != nil && log.base != nil:
			return log, nil
		case failures.lastAt.After(calledAt):
			return nil, failures.lastErr
		case ctx.Err() != nil:
			return nil, errcode.Unavailable.Errorf("the backups' log is waiting for its full copy: %w", ctx.Err())
		case log != nil:
			logID = log.id
		}
	}
}

// DescribeEnd makes manifest that of an incremental backup with every command that was applied at the call. If the
// store has lost an object that this needs, the log starts again with a new base.
func (s *Shipper) DescribeEnd(ctx context.Context, manifest *Manifest) error {
	log, err := s.flushWithBase(ctx)
	if err != nil {
		return err
	}
	base, summary, err := s.config.GetRepository().inspectNewestBase(ctx)
	if err == nil && (base.Log.ID != log.id || summary.contiguousIndex < log.end.Index) {
		err = errcode.Corrupt.Errorf("the newest base, %s, does not lead to entry %d of log %s",
			base.Name, log.end.Index, log.id)
	}
	if isPermanent(err) {
		return errors.Join(err, s.closeLog(ctx, func() error { return nil }))
	}
	if err != nil {
		return err
	}
	logRange := *base.Log
	if log.end.Index > logRange.End.Index { // Otherwise base is newer than log.
		logRange.End = log.end
	}
	manifest.Size = base.Size
	manifest.PartDigests = base.PartDigests
	manifest.Generation = base.Generation
	manifest.EntryIndex = logRange.End.Index
	manifest.Log = &logRange
	return nil
}

// closeLog makes the next segment open the log again, which is not before cleanUp has returned.
func (s *Shipper) closeLog(ctx context.Context, cleanUp func() error) error {
	if err := s.acquireSlot(ctx); err != nil {
		return err
	}
	defer s.releaseSlot()
	s.setLog(nil)
	return cleanUp()
}

// CloseDeletedLog returns nil once no restore can reach the end of a log, until the log has started again. It fails
// while the store has a base: that may be the only copy of the catalog, so only an operator deletes it.
func (s *Shipper) CloseDeletedLog(ctx context.Context) error {
	repository := s.config.GetRepository()
	checkNoBase := func() error {
		names, err := repository.GetBases().ListNames(store.WithConfirmedListing(ctx))
		if len(names) == 0 {
			return err
		}
		return errcode.FailedPrecondition.Errorf("if the store is full and cannot grow, delete %s/backups/log/ by "+
			"hand, which leaves a restore only the newest full backup, and run `tine gc`", repository.ClusterID)
	}
	if err := checkNoBase(); err != nil {
		return err
	}
	return s.closeLog(ctx, checkNoBase) // A base may have been written meanwhile.
}
