package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// prefetchedSegmentCount bounds the memory of a replay to about that many times targetSegmentBytes.
	prefetchedSegmentCount = 32
	// maxDetachedSegmentCount is how many segments in a row may follow a gap before a replay stops looking for one that
	// covers it. Only the repetitions of a new leader overlap.
	maxDetachedSegmentCount = 256
)

// Replay is one restore: the parts of Manifest, and then the entries of its log, if it has one.
type Replay struct {
	Manifest *Manifest
	// StopsAtGap ends Entries before a segment that is missing, unreadable or foreign, instead of failing.
	StopsAtGap bool
	// ChangedAt is the time of the newest change in the state so far, or a little later.
	ChangedAt time.Time
	// Gap is why Entries has stopped early, or nil.
	Gap error

	repository Repository
	// followsLog continues past the end of the manifest's range.
	followsLog bool
	position   Position
}

// PlanReplay returns the replay of the backup name, or of the base name and all of its log. The empty name selects the
// newest state, and fails with errcode.NotFound if there is none.
func (r Repository) PlanReplay(ctx context.Context, name string) (*Replay, error) {
	var err error
	if name == "" {
		if name, err = r.findNewestState(ctx); err != nil {
			return nil, err
		}
	}
	manifest, err := r.ReadManifest(ctx, name)
	if name != "" && errors.Is(err, errcode.NotFound) {
		if base, baseErr := r.GetBases().ReadManifest(ctx, name); !errors.Is(baseErr, errcode.NotFound) {
			manifest, err = base, baseErr
		}
	}
	if err != nil {
		return nil, err
	}
	followsLog := manifest.Log != nil && manifest.Log.BaseName == manifest.Name
	return &Replay{Manifest: manifest, ChangedAt: manifest.CreatedAt, repository: r, followsLog: followsLog}, nil
}

// findNewestState returns the name of the newest base, unless a backup is newer than the end of its log.
func (r Repository) findNewestState(ctx context.Context) (name string, err error) {
	backupName, err := r.findNewestName(ctx)
	if err != nil {
		return "", err
	}
	baseName, err := r.GetBases().findNewestName(ctx)
	if err != nil || baseName == "" || baseName > backupName {
		return max(baseName, backupName), err
	}
	base, err := r.GetBases().ReadManifest(ctx, baseName)
	if err != nil {
		return "", err
	}
	newest, err := r.ReadManifest(ctx, backupName)
	if err != nil {
		return "", fmt.Errorf("%w; `--backup %s` restores the end of the log without it", err, baseName)
	}
	if base.Log == nil || newest.Generation != base.Generation || newest.StoreID != base.StoreID {
		return backupName, nil
	}
	summary, err := r.summarizeLog(ctx, base.Log)
	if summary.last.lastIndex < newest.EntryIndex {
		return backupName, err
	}
	return baseName, err
}

// Entries yields the entries from the start of the manifest's range on, each checked against all before it.
// An error is the last item.
func (p *Replay) Entries(ctx context.Context) iter.Seq2[[]*raftpb.Entry, error] {
	return func(yield func([]*raftpb.Entry, error) bool) {
		if p.Manifest.Log == nil {
			return
		}
		p.position = p.Manifest.Log.Start
		gap, err := p.yieldSegments(ctx, func(entries []*raftpb.Entry) bool { return yield(entries, nil) })
		if gap != nil {
			gap = fmt.Errorf("the log of backup %s is intact only up to entry %d, of %s: %w",
				p.Manifest.Name, p.position.Index, p.ChangedAt.UTC().Format(time.RFC3339), gap)
		}
		if gap != nil && !p.StopsAtGap {
			err = fmt.Errorf("%w; put the segment back, restore another backup, or add --stop-at-gap to restore "+
				"that state and lose the later changes", gap)
		}
		p.Gap = gap
		if err != nil {
			yield(nil, err)
		}
	}
}

// yieldSegments returns gap if the log is known to continue after the last entry that it has yielded.
func (p *Replay) yieldSegments(ctx context.Context, yield func([]*raftpb.Entry) bool) (gap, err error) {
	logRange := p.Manifest.Log
	// Until a segment has its time, the state is that of the base.
	p.ChangedAt = parseNameTime(logRange.BaseName)
	detachedCount := 0
	for fetched := range p.repository.fetchSegments(ctx, logRange.ID, p.position.Index+1) {
		if err := cmp.Or(ctx.Err(), fetched.listErr); err != nil {
			return nil, err
		}
		if p.isComplete() || detachedCount == maxDetachedSegmentCount {
			break
		}
		if fetched.lastIndex <= p.position.Index {
			continue
		}
		entries, failure := p.takeEntries(fetched)
		if failure != nil {
			gap = cmp.Or(gap, failure)
			detachedCount++
			continue
		}
		gap, detachedCount = nil, 0
		if !yield(entries) {
			return nil, nil
		}
	}
	if gap == nil && p.position.Index < logRange.End.Index {
		gap = p.newMissingError(logRange.End.Index)
	}
	return gap, ctx.Err()
}

func (p *Replay) isComplete() bool { return !p.followsLog && p.position == p.Manifest.Log.End }

func (p *Replay) newMissingError(lastIndex uint64) error {
	return errcode.Corrupt.Errorf("no segment under %s%s/ has entries %d to %d",
		p.repository.getSegmentPrefix(), p.Manifest.Log.ID, p.position.Index+1, lastIndex)
}

// takeEntries returns the entries of fetched that follow p.position, and advances that.
func (p *Replay) takeEntries(fetched *fetchedSegment) ([]*raftpb.Entry, error) {
	if fetched.firstIndex > p.position.Index+1 {
		return nil, p.newMissingError(fetched.firstIndex - 1)
	}
	if fetched.readErr != nil {
		return nil, fetched.readErr
	}
	s, end := fetched.segment, fetched.segment.End
	rangeEnd := p.Manifest.Log.End
	hasRangeEnd := p.position.Index < rangeEnd.Index && rangeEnd.Index <= end.Index
	if !s.hasPosition(p.position) || (hasRangeEnd && !s.hasPosition(rangeEnd)) {
		return nil, errcode.Corrupt.Errorf("segment %q is of another history of the catalog", fetched.Key)
	}
	if hasRangeEnd && !p.followsLog {
		end = rangeEnd
	}
	entries := s.entries[p.position.Index-s.Start.Index : end.Index-s.Start.Index]
	p.position = end
	if end == s.End && !s.ChangedAt.IsZero() {
		p.ChangedAt = s.ChangedAt
	}
	return entries, nil
}

// hasPosition needs a position from s.Start to s.End.
func (s *segment) hasPosition(position Position) bool {
	return s.Start.advance(s.entries[:position.Index-s.Start.Index]) == position
}

// fetchedSegment has listErr if the listing has failed, and otherwise segment or readErr.
type fetchedSegment struct {
	listedSegment
	segment          *segment
	listErr, readErr error
	done             chan struct{}
}

// fetchSegments reads the result of listSegments ahead of its caller.
func (r Repository) fetchSegments(ctx context.Context, logID string, minLastIndex uint64) iter.Seq[*fetchedSegment] {
	return func(yield func(*fetchedSegment) bool) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		queue := make(chan *fetchedSegment, prefetchedSegmentCount)
		goroutines.Go(func() {
			defer close(queue)
			for listed, err := range r.listSegments(ctx, logID, minLastIndex) {
				fetched := &fetchedSegment{listedSegment: listed, listErr: err, done: make(chan struct{})}
				select {
				case queue <- fetched:
				case <-ctx.Done():
					return
				}
				goroutines.Go(func() {
					defer close(fetched.done)
					if err == nil {
						fetched.segment, fetched.readErr = r.readSegment(ctx, listed)
					}
				})
			}
		})
		for fetched := range queue {
			<-fetched.done
			if !yield(fetched) {
				return
			}
		}
	}
}
