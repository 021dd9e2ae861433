package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/gc"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	auditPageSize = 256
	// maxConcurrentAudits applies to the background audit and to the requested ones, separately.
	maxConcurrentAudits = 32
	defaultMaxAuditWait = time.Second
	// The pause before the corrupt checkpoints are audited again is auditPauseFactor times the last pass's duration.
	auditPauseFactor     = 20
	defaultMinAuditPause = 5 * time.Second
	maxAuditPause        = 10 * time.Minute
)

// audits holds the audits that calls have requested. They outlive those calls, since a trunk takes longer than one.
type audits struct {
	// isFinished is set once every checkpoint is intact, which only a restore, on a stopped server, can undo.
	isFinished atomic.Bool
	auditor    *gc.Auditor
	// queue has room for every entry of requested.
	queue chan *requestedAudit
	// copySlot guards areCopiesComplete, and is held during the copies.
	copySlot          chan struct{}
	areCopiesComplete bool
	// unreadableRefs names the first checkpoints for which the last pass got no result, because of gc.ErrUnreadable.
	unreadableRefs atomic.Pointer[[]string]

	mutex     sync.Mutex
	requested map[[2]uint64]*requestedAudit
}

// requestedAudit is queued or running. err is valid once done is closed.
type requestedAudit struct {
	checkpoint *controlv1.Checkpoint
	done       chan struct{}
	err        error
}

func newAudits(collector *gc.Collector) (*audits, error) {
	auditor, err := collector.NewAuditor()
	queue := make(chan *requestedAudit, queueFactor*maxConcurrentAudits)
	return &audits{
		auditor: auditor, queue: queue, copySlot: make(chan struct{}, 1), requested: map[[2]uint64]*requestedAudit{},
	}, err
}

func getAuditKey(checkpoint *controlv1.Checkpoint) [2]uint64 {
	return [2]uint64{checkpoint.GetWorkspaceId(), checkpoint.GetSequence()}
}

// requestAudit returns nil if the queue is full.
func (a *audits) requestAudit(checkpoint *controlv1.Checkpoint) *requestedAudit {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := getAuditKey(checkpoint)
	if a.requested[key] == nil && len(a.requested) < cap(a.queue) {
		a.requested[key] = &requestedAudit{checkpoint: checkpoint, done: make(chan struct{})}
		a.queue <- a.requested[key]
	}
	return a.requested[key]
}

func (a *audits) finishAudit(audit *requestedAudit, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.requested, getAuditKey(audit.checkpoint))
	audit.err = err
	close(audit.done)
}

// waitForAudits has the checkpoints audited that listNeeded returns for request. It only avoids a rejection:
// the catalog accepts no command on top of a checkpoint that is not known to be intact.
func waitForAudits[Request any](
	ctx context.Context, s *server, request Request,
	listNeeded func(*catalog.Reader, Request) ([]*controlv1.Checkpoint, error),
) error {
	if s.audits.isFinished.Load() {
		return nil
	}
	needed, err := readLocal(ctx, s, func(reader *catalog.Reader) ([]*controlv1.Checkpoint, error) {
		return listNeeded(reader, request)
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.MaxAuditWait)
	defer cancel()
	for _, checkpoint := range needed {
		audit := s.audits.requestAudit(checkpoint)
		if audit == nil {
			return errOverloaded
		}
		select {
		case <-audit.done:
			err = audit.err
		case <-ctx.Done():
			err = errOverloaded
		}
		// The audit result of a corrupt checkpoint holds until another audit has ended.
		if err != nil && !checkpoint.GetCorrupt() {
			return fmt.Errorf("audit %s after the restore of the catalog: %w", naming.FormatRef(checkpoint), err)
		}
	}
	return nil
}

// runAudits audits the checkpoints from before the last restore, and those that calls request, until ctx ends.
func (s *server) runAudits(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for range maxConcurrentAudits {
		workers.Go(func() { s.runRequestedAudits(ctx) })
	}
	survey := s.audits.auditor.NewSurvey()
	s.retryTask(ctx, "audit the restored checkpoints", func() error {
		if err := s.rollBackAll(ctx); err != nil {
			return err
		}
		failpoint.Pause("server-before-audit")
		return s.auditSuspects(store.WithClass(ctx, store.ClassCollection), survey)
	})
	s.repeatCorruptAudits(store.WithClass(ctx, store.ClassCollection), survey)
	<-ctx.Done()
}

// repeatCorruptAudits returns once no checkpoint is corrupt or unreadable, or ctx has ended. An operator may put packs
// back.
func (s *server) repeatCorruptAudits(ctx context.Context, survey *gc.Survey) {
	for pause := s.config.MinAuditPause; ; {
		hasUnusable, err := readLatest(ctx, s, (*catalog.Reader).HasUnusableCheckpoints)
		if err == nil && !hasUnusable {
			s.audits.isFinished.Store(true)
			return
		}
		if !tick.Sleep(ctx, pause) {
			return
		}
		start := time.Now()
		err = errors.Join(s.storeLostPacks(ctx), s.auditCorrupt(ctx), s.auditSuspects(ctx, survey))
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot audit the corrupt checkpoints again", "error", err)
		}
		pause = max(s.config.MinAuditPause, min(auditPauseFactor*time.Since(start), maxAuditPause))
	}
}

func (s *server) auditCorrupt(ctx context.Context) error {
	for next := new(controlv1.CheckpointID); next != nil; {
		page, err := readLatest(ctx, s, func(reader *catalog.Reader) (page []*controlv1.Checkpoint, err error) {
			page, next, err = reader.ListCorrupt(next, auditPageSize)
			return page, err
		})
		if err == nil && len(page) > 0 {
			_, err = s.auditCheckpoints(ctx, page, nil)
		}
		if err != nil && !errors.Is(err, gc.ErrUnreadable) {
			return err
		}
	}
	return nil
}

func (s *server) runRequestedAudits(ctx context.Context) {
	for {
		select {
		case audit := <-s.audits.queue:
			_, err := s.auditCheckpoints(ctx, []*controlv1.Checkpoint{audit.checkpoint}, nil)
			s.audits.finishAudit(audit, err)
		case <-ctx.Done():
			return
		}
	}
}

// auditSuspects traces the checkpoints of the workspaces that survey suspects. The cursor passes the others as intact.
// It stays at the first unreadable checkpoint, while the pass goes on and records its results one by one.
func (s *server) auditSuspects(ctx context.Context, survey *gc.Survey) error {
	cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil || cluster.GetAuditCursor() == nil {
		return err
	}
	if err := s.prepareAudit(ctx); err != nil {
		return err
	}
	suspects, err := survey.FindSuspects(ctx)
	if err != nil {
		return err
	}
	var unreadableRefs []string
	for position := cluster.GetAuditCursor(); position.GetWorkspaceId() < cluster.GetAuditIndex(); {
		var page []*controlv1.Checkpoint
		position, err = readLatest(ctx, s, func(reader *catalog.Reader) (next *controlv1.CheckpointID, err error) {
			page, next, err = reader.ListUnaudited(position, auditPageSize)
			return next, err
		})
		if err != nil || position == nil {
			return err
		}
		page = slices.DeleteFunc(page, func(checkpoint *controlv1.Checkpoint) bool {
			return suspects.FindNext(checkpoint.GetWorkspaceId()) != checkpoint.GetWorkspaceId()
		})
		if nextID := suspects.FindNext(position.GetWorkspaceId()); nextID != position.GetWorkspaceId() {
			position = &controlv1.CheckpointID{WorkspaceId: nextID}
		}
		cursor := position
		if len(unreadableRefs) > 0 {
			cursor = nil
		}
		_, err = s.auditCheckpoints(ctx, page, cursor)
		if unreadable, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
			s.config.Logger.Warn("cannot audit some restored checkpoints", "count", len(unreadable.refs), "error", err)
			unreadableRefs = append(unreadableRefs, unreadable.refs...)
			unreadableRefs = unreadableRefs[:min(len(unreadableRefs), maxListedCorruptCount)]
			s.audits.unreadableRefs.Store(new(slices.Clone(unreadableRefs)))
		} else if err != nil {
			return err
		}
	}
	s.audits.unreadableRefs.Store(&unreadableRefs)
	return nil
}

func (a *audits) listUnreadableRefs() []string {
	if refs := a.unreadableRefs.Load(); refs != nil {
		return *refs
	}
	return nil
}

// unreadableError names the checkpoints that have no audit result. It wraps the gc.ErrUnreadable of the first.
type unreadableError struct {
	error
	refs []string
}

func (e *unreadableError) Unwrap() error { return e.error }

// prepareAudit returns nil once a pack that is found in the store stays there.
func (s *server) prepareAudit(ctx context.Context) error {
	// In another store every pack would look missing, or a pack that the cluster has lost would look present.
	if err := s.store.Verify(ctx); err != nil {
		return err
	}
	// An earlier catalog could otherwise delete a pack that the audit has found.
	if err := s.ensureRestoreRecorded(ctx); err != nil {
		return err
	}
	return s.ensurePendingDeletionsCopied(ctx)
}

// auditCheckpoints commits an audit result for each of checkpoints, and cursor unless that is nil.
// corruptions has the audit results, of which nil means intact. If only unreadable packs have left some without a
// result, the others are committed, the cursor stops at the first of them, and the error is an *unreadableError.
func (s *server) auditCheckpoints(
	ctx context.Context, checkpoints []*controlv1.Checkpoint, cursor *controlv1.CheckpointID,
) (corruptions []error, err error) {
	cluster, err := readLocal(ctx, s, (*catalog.Reader).GetCluster)
	if err != nil {
		return nil, err
	}
	if err := s.prepareAudit(ctx); err != nil {
		return nil, err
	}
	corruptions = make([]error, len(checkpoints))
	failures := make([]error, len(checkpoints))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentAudits)
	for index, checkpoint := range checkpoints {
		group.Go(func() error {
			corruptions[index], failures[index] = s.audits.auditor.FindCorruption(groupCtx, checkpoint)
			if errors.Is(failures[index], gc.ErrUnreadable) {
				return nil
			}
			return failures[index]
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	record := &catalogv1.RecordAudit{AuditIndex: cluster.GetAuditIndex(), Cursor: cursor}
	var unreadable *unreadableError
	for index, checkpoint := range checkpoints {
		id := &controlv1.CheckpointID{WorkspaceId: checkpoint.GetWorkspaceId(), Sequence: checkpoint.GetSequence()}
		switch {
		case failures[index] != nil:
			if unreadable == nil {
				unreadable = &unreadableError{error: failures[index]}
				if cursor != nil {
					record.Cursor = id
				}
			}
			unreadable.refs = append(unreadable.refs, naming.FormatRef(checkpoint))
		case corruptions[index] == nil:
			record.Intact = append(record.Intact, id)
		default:
			record.Corrupt = append(record.Corrupt, id)
			if !checkpoint.GetCorrupt() {
				s.config.Logger.Error("a restored checkpoint has lost packs",
					"checkpoint", naming.FormatRef(checkpoint), "error", corruptions[index])
			}
		}
	}
	if len(record.GetIntact())+len(record.GetCorrupt()) > 0 || cursor != nil {
		operation := &catalogv1.Command_RecordAudit{RecordAudit: record}
		_, err = s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: operation})
	}
	if err == nil && unreadable != nil {
		return nil, unreadable
	}
	return corruptions, err
}
