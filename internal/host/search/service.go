package search

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxComparisonCount = 16
	// comparisonTimeout outlasts the search that starts a comparison, so that a later one gets its result.
	comparisonTimeout = 5 * time.Minute
	maxWorkerCount    = 4
	// retryDelay follows a failed automatic build.
	retryDelay = 10 * time.Minute
)

// Config configures a Service.
type Config struct {
	Directory string
	// MaxBytes bounds the finished indexes together, and also the one that is being built.
	MaxBytes int64
	Reader   *snapshot.Reader
	// IsIdle reports whether background work would take no processor time from jobs.
	IsIdle func() bool
	Logger *slog.Logger
}

// Snapshot is the subject of a search or a build.
type Snapshot struct {
	Root tree.Entry
	// Ref names Root for people.
	Ref string
}

// IndexStatus describes an index, or the part of one that has been built.
type IndexStatus struct {
	Ref                  string
	FileCount, ByteCount int64
	IsBuilding           bool
}

// Service is safe for concurrent use. It runs one build at a time, and does no work until it is first called.
type Service struct {
	config    Config
	lifetime  context.Context // It scopes the goroutines in background.
	directory directory
	filters   filterCache
	isFilling atomic.Bool
	// lastMountTime is nil before the first call of ObserveMount.
	lastMountTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// background gains goroutines only with mutex held, and before lifetime ends.
	background sync.WaitGroup
	// comparisons start with the most recently used.
	comparisons []*comparison
	running     *runningBuild
	retryAt     time.Time
}

// comparison finds the index for one snapshot. difference is nil if there is none. done guards it and err.
type comparison struct {
	digest     object.Digest
	done       chan struct{}
	difference *difference
	err        error
}

// runningBuild has its result in err once done is closed.
type runningBuild struct {
	target   Snapshot
	progress call.Progress
	// waiterCount is the number of calls of Build that wait. With any, the build does not yield to jobs.
	waiterCount atomic.Int64
	cancel      context.CancelFunc
	done        chan struct{}
	err         error
}

// NewService returns a Service whose background work ends with lifetime.
func NewService(lifetime context.Context, config Config) *Service {
	return &Service{
		config: config, lifetime: lifetime,
		directory: directory{path: config.Directory, maxBytes: config.MaxBytes, logger: config.Logger},
	}
}

// Wait returns once no background work runs.
func (s *Service) Wait() {
	s.mutex.Lock()
	s.mutex.Unlock() //nolint:staticcheck // A goroutine that was admitted before lifetime ended is now counted.
	s.background.Wait()
}

// startTask needs mutex. It reports false if lifetime has ended.
func (s *Service) startTask(run func()) bool {
	if s.lifetime.Err() != nil {
		return false
	}
	s.background.Go(run)
	return true
}

// FindCandidates returns only paths that target has. It fails if the caller must search everything, and then, or if
// its index is far behind target, it starts a build.
func (s *Service) FindCandidates(ctx context.Context, target Snapshot, query Query) (Candidates, error) {
	current := lookup{query: compileQuery(query)}
	if current.query.content == nil && current.query.path == nil {
		return Candidates{}, errcode.FailedPrecondition.Errorf("the search requires no literal of 3 bytes or more")
	}
	for _, path := range query.Directories {
		if err := checkDirectory(ctx, s.config.Reader, target.Root, path); err != nil {
			return Candidates{}, err
		}
	}
	var err error
	if current.difference, err = s.findDifference(ctx, target.Root); err != nil {
		return Candidates{}, err
	}
	if current.difference == nil || current.needsRebuild() {
		s.mutex.Lock()
		if s.running == nil && time.Now().After(s.retryAt) {
			s.startBuild(target)
		}
		s.mutex.Unlock()
	}
	if current.difference == nil {
		return Candidates{}, errcode.FailedPrecondition.Errorf("this host has no search index for the mount yet")
	}
	if err := current.run(ctx, &s.filters); err != nil {
		return Candidates{}, s.handleReadError(current.index, err)
	}
	if current.lacksFilters {
		s.startFilling(current.changes)
	}
	return current.found, nil
}

// handleReadError deletes a damaged index.
func (s *Service) handleReadError(source *index, err error) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	s.config.Logger.Warn("deleting a search index", "path", source.file.Name(), "error", err)
	s.directory.removeIndex(source)
	return errcode.Unavailable.Errorf("%w", errDamaged)
}

func (s *Service) findDifference(ctx context.Context, root tree.Entry) (*difference, error) {
	for range 2 { // The first result may have an index that has been deleted since.
		current := s.getComparison(root)
		select {
		case <-current.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if current.err == nil && (current.difference == nil || s.directory.markUsed(current.difference.index)) {
			return current.difference, nil
		}
		s.mutex.Lock()
		s.comparisons = slices.DeleteFunc(s.comparisons, func(other *comparison) bool { return other == current })
		s.mutex.Unlock()
		if current.err != nil {
			return nil, current.err
		}
	}
	return nil, errcode.Unavailable.Errorf("the search index has been deleted")
}

func (s *Service) getComparison(root tree.Entry) *comparison {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := &comparison{digest: root.Ref.Digest, done: make(chan struct{})}
	run := func() {
		defer close(current.done)
		current.difference, current.err = s.compareIndexes(root)
	}
	position := slices.IndexFunc(s.comparisons, func(other *comparison) bool { return other.digest == current.digest })
	if position >= 0 {
		current = s.comparisons[position]
		s.comparisons = slices.Delete(s.comparisons, position, position+1)
	} else if !s.startTask(run) {
		current.err = errStopping
		close(current.done)
	}
	s.comparisons = slices.Insert(s.comparisons[:min(len(s.comparisons), maxComparisonCount-1)], 0, current)
	return current
}

var errStopping = errcode.Unavailable.Errorf("the daemon is stopping")

// compareIndexes returns the first difference that needs no rebuild, else the smallest, or nil.
func (s *Service) compareIndexes(root tree.Entry) (smallest *difference, err error) {
	ctx, cancel := context.WithTimeout(s.lifetime, comparisonTimeout)
	defer cancel()
	indexes := s.directory.listIndexes()
	if exact := findExactIndex(indexes, root); exact != nil {
		indexes = []*index{exact}
	}
	for _, current := range indexes {
		found, err := compareIndex(ctx, s.config.Reader, current, root)
		switch {
		case errors.Is(err, errUnrelated):
		case err != nil:
			return nil, s.handleReadError(current, err)
		case !found.needsRebuild():
			return found, nil
		case smallest == nil || len(found.changes) < len(smallest.changes):
			smallest = found
		}
	}
	return smallest, nil
}

func findExactIndex(indexes []*index, root tree.Entry) *index {
	for _, current := range indexes {
		if current.Digest == root.Ref.Digest {
			return current
		}
	}
	return nil
}

func (s *Service) startFilling(changes []pendingEntry) {
	if !s.isFilling.CompareAndSwap(false, true) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startTask(func() {
		defer s.isFilling.Store(false)
		if err := s.filters.fill(s.lifetime, s.config.Reader, changes, newPacer(s.isHostIdle)); err != nil {
			s.config.Logger.Debug("cannot read the files that a search index lacks", "error", err)
		}
	})
}

// Build returns once target has an index of its own. The build goes on if ctx ends first.
func (s *Service) Build(ctx context.Context, target Snapshot, progress *call.Progress) error {
	for {
		s.directory.loading.Do(s.directory.load)
		s.mutex.Lock()
		exact := findExactIndex(s.directory.listIndexes(), target.Root)
		if exact == nil && s.running == nil {
			s.startBuild(target)
		}
		running := s.running
		s.mutex.Unlock()
		switch {
		case exact != nil:
			s.directory.markUsed(exact)
			return nil
		case running == nil:
			return errStopping
		}
		if err := running.wait(ctx, progress); err != nil {
			return err
		}
		if running.target.Root.Ref.Digest == target.Root.Ref.Digest {
			return running.err
		}
	}
}

// wait adds the build's progress to progress.
func (b *runningBuild) wait(ctx context.Context, progress *call.Progress) error {
	b.waiterCount.Add(1)
	defer b.waiterCount.Add(-1)
	var lastItemCount, lastByteCount int64
	for ticks := time.Tick(100 * time.Millisecond); ; {
		select {
		case <-b.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			itemCount := b.progress.ItemCount.Load()
			byteCount := b.progress.ByteCount.Load()
			progress.ReportProgress(itemCount-lastItemCount, byteCount-lastByteCount)
			lastItemCount = itemCount
			lastByteCount = byteCount
		}
	}
}

// startBuild needs mutex, and no running build.
func (s *Service) startBuild(target Snapshot) {
	ctx, cancel := context.WithCancel(s.lifetime)
	running := &runningBuild{target: target, cancel: cancel, done: make(chan struct{})}
	isStarted := s.startTask(func() {
		defer close(running.done)
		defer cancel()
		start := time.Now()
		running.err = s.writeIndex(ctx, running)
		switch {
		case running.err == nil:
			s.config.Logger.Info("built a search index", "ref", target.Ref,
				"file_count", running.progress.ItemCount.Load(), "duration", time.Since(start).Round(time.Millisecond))
		case ctx.Err() != nil:
			running.err = errcode.Unavailable.Errorf("the build of the search index was canceled")
		default:
			s.config.Logger.Warn("cannot build a search index", "ref", target.Ref, "error", running.err)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.running = nil
		s.comparisons = nil
		if running.err != nil && ctx.Err() == nil {
			s.retryAt = time.Now().Add(retryDelay)
		}
	})
	if isStarted {
		s.running = running
	} else {
		cancel()
	}
}

func (s *Service) writeIndex(ctx context.Context, running *runningBuild) error {
	root := running.target.Root
	if findExactIndex(s.directory.listIndexes(), root) != nil { // It was finished after the caller's comparison.
		return nil
	}
	mayRun := func() bool { return running.waiterCount.Load() > 0 || s.isHostIdle() }
	return s.directory.createIndex(hex.EncodeToString(root.Ref.Digest[:]), func(writer *fileWriter) error {
		b := &builder{
			reader: s.config.Reader, writer: writer, reportProgress: running.progress.ReportProgress,
			newPacer: func() func(context.Context) error { return newPacer(mayRun) },
			manifest: manifest{Version: formatVersion, Ref: running.target.Ref, Digest: root.Ref.Digest},
		}
		return b.build(ctx, root, min(max(processors.GetParallelism()/4, 1), maxWorkerCount))
	})
}

// ListIndexes returns the running build, and then the indexes, starting with the most recently used.
func (s *Service) ListIndexes() (listed []IndexStatus) {
	s.mutex.Lock()
	if s.running != nil {
		listed = append(listed,
			IndexStatus{Ref: s.running.target.Ref, FileCount: s.running.progress.ItemCount.Load(), IsBuilding: true})
	}
	s.mutex.Unlock()
	for _, current := range s.directory.listIndexes() {
		listed = append(listed,
			IndexStatus{Ref: current.Ref, FileCount: int64(current.FileCount), ByteCount: current.byteCount})
	}
	return listed
}

// Free cancels the running build, and deletes indexes of at least byteCount bytes, or all, least recently used first.
func (s *Service) Free(byteCount int64) {
	s.mutex.Lock()
	running := s.running
	s.mutex.Unlock()
	if running != nil {
		running.cancel()
		<-running.done
	}
	for _, current := range slices.Backward(s.directory.listIndexes()) {
		if byteCount > 0 {
			s.directory.removeIndex(current)
			byteCount -= current.byteCount
		}
	}
}
