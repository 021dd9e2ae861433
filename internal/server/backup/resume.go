package backup

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxResumeAttemptCount keeps one object that a working store cannot read from stopping all backups.
const maxResumeAttemptCount = 3

// openedLog is the log that a leader writes. It is immutable.
type openedLog struct {
	id         string
	generation uint64
	// end is the last position that is known to be in the store.
	end       Position
	changedAt time.Time
	// base is the newest base, or nil while the log has none.
	base *Manifest
	// cost is the sum of getSegmentCost since base.
	cost int64
}

// openLog continues the log of the newest base if it can, and otherwise starts one.
func (s *Shipper) openLog(ctx context.Context) (*openedLog, error) {
	if _, err := s.config.Node.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	if err := s.config.PrepareStore(ctx); err != nil {
		return nil, err
	}
	version, err := s.config.Node.GetVersion()
	if err != nil {
		return nil, err
	}
	log, err := s.resumeLog(ctx, version.Generation)
	if err == nil {
		s.resumeFailureCount = 0
		return log, nil
	}
	s.resumeFailureCount++
	if !isPermanent(err) && s.resumeFailureCount < maxResumeAttemptCount {
		return nil, err
	}
	s.resumeFailureCount = 0
	s.config.Logger.Info("the backups' log starts with a new full copy", "reason", err)
	id, err := s.config.GetRepository().generateName(ctx)
	if err != nil {
		return nil, err
	}
	// The last entry is this leader's. With it no log is empty, so a later leader always has a segment to compare.
	return &openedLog{id: id, generation: version.Generation, end: Position{Index: version.EntryIndex - 1}}, nil
}

func isPermanent(err error) bool {
	return errors.Is(err, errcode.NotFound) || errors.Is(err, errcode.Corrupt) || errors.Is(err, consensus.ErrTruncated)
}

// resumeLog returns the log of the newest base, with its end before the last segment.
func (s *Shipper) resumeLog(ctx context.Context, generation uint64) (*openedLog, error) {
	r := s.config.GetRepository()
	base, summary, err := r.inspectNewestBase(ctx)
	if err != nil {
		return nil, err
	}
	if base.Generation != generation || base.StoreID != r.StoreID {
		return nil, errcode.NotFound.Errorf("the newest base, %s, is of another catalog", base.Name)
	}
	last, err := r.readSegment(ctx, summary.last)
	if err != nil {
		return nil, err
	}
	position := last.Start
	for position.Index < last.End.Index {
		entries, err := s.config.Node.ReadAppliedEntries(position.Index+1, targetSegmentBytes)
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 {
			break
		}
		position = position.advance(entries[:min(uint64(len(entries)), last.End.Index-position.Index)])
	}
	if position != last.End {
		return nil, errcode.Corrupt.Errorf("segment %q is of another history of the catalog", summary.last.Key)
	}
	return &openedLog{
		id: base.Log.ID, generation: generation, end: last.Start, changedAt: last.ChangedAt,
		base: base, cost: summary.cost,
	}, nil
}

// FindLastEntryIndex returns the last entry of generation that the newest backup or the newest base's log has, or 0.
// It lists no segment that ends before minIndex, so a result below that may be too low. After an error the result
// covers what could be read.
func (r Repository) FindLastEntryIndex(ctx context.Context, generation, minIndex uint64) (index uint64, err error) {
	var errs []error
	for _, listed := range []Repository{r.getBackups(), r.GetBases()} {
		manifest, err := listed.ReadManifest(ctx, "")
		if errors.Is(err, errcode.NotFound) || (err == nil && manifest.Generation != generation) {
			continue
		}
		if err != nil {
			errs = append(errs, err)
			continue
		}
		index = max(index, manifest.EntryIndex)
		if manifest.Log != nil {
			tail := &LogRange{ID: manifest.Log.ID, Start: Position{Index: max(index, minIndex)}}
			summary, err := r.summarizeLog(ctx, tail)
			index = max(index, summary.last.lastIndex)
			errs = append(errs, err)
		}
	}
	return index, errors.Join(errs...)
}

// inspectNewestBase fails with errcode.Corrupt unless the store lists the parts of that base, and its log has no gap.
func (r Repository) inspectNewestBase(ctx context.Context) (base *Manifest, summary logSummary, err error) {
	ctx = store.WithConfirmedListing(ctx)
	bases := r.GetBases()
	base, err = bases.ReadManifest(ctx, "")
	if err != nil {
		return nil, summary, err
	}
	if base.Log == nil {
		return nil, summary, errcode.Corrupt.Errorf("base %s names no log", base.Name)
	}
	var size int64
	for object, err := range r.Store.List(ctx, bases.getPartPrefix()+base.Name+"-", "") {
		if err != nil {
			return nil, summary, err
		}
		size += object.Size
	}
	if size != base.Size {
		return nil, summary, errcode.Corrupt.Errorf(
			"the parts of base %s have %d bytes, expected %d", base.Name, size, base.Size)
	}
	summary, err = r.summarizeLog(ctx, base.Log)
	if err != nil {
		return nil, summary, err
	}
	if summary.last.Key == "" || summary.contiguousIndex < max(summary.last.lastIndex, base.Log.End.Index) {
		return nil, summary, errcode.Corrupt.Errorf(
			"no segment of log %s has entry %d", base.Log.ID, summary.contiguousIndex+1)
	}
	return base, summary, nil
}
