// Package restore applies the difference of two trees to a live mount, all or nothing, while jobs may use it.
//
// A restore has four phases.
//
//  1. Plan: compare the trees, and reject the restore if the mount holds something at a changed path that neither has.
//  2. Stage: build each new entry in a slot of a private directory in the mount's root, write a journal that lists the
//     slots, and sync both. Everything that needs the store or much space happens here.
//  3. Commit: exchange each slot with its path. A check before a rename would leave a window for a write, so the old
//     entries are compared with the trees afterwards, in their slots, where no job looks for them. A git repository
//     changes only while no git runs, and only if it has not changed since the first tree was saved.
//  4. Clean up: mark the journal as final, and then delete each old entry that is still unchanged.
//
// While the journal exists, RollBack can undo any part of the third phase. It never deletes a job's write.
package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// ErrInterrupted marks a failure after which the mount may be partly restored. RollBack must be called again.
var ErrInterrupted = errors.New("the restore could not be rolled back yet")

// ErrLeftover accompanies ErrInterrupted if the mount's files are as they were, and only the staging directory remains.
var ErrLeftover = errors.New("the old files are back")

// ErrLocked marks a failure after the commit that may have left a git repository locked. CleanUp must be called again.
var ErrLocked = errors.New("the restore's locks of a git repository could not be deleted yet")

// ErrNotDiscarded marks the failure of Config.DiscardsExcluded in a restore that is otherwise complete.
var ErrNotDiscarded = errors.New("some excluded files were not discarded")

// Layer is the writable part of a mount. Paths are relative to the mount's root.
type Layer interface {
	// ListUpper returns the names that the layer itself has in a directory, whiteouts included.
	ListUpper(path string) ([]string, error)
	// ProtectUpperEntries lets no process remove or replace what the layer itself has in the directory merged, which
	// is at path, until release is called. ClearUpperProtection does that for a process that has died.
	ProtectUpperEntries(path string, merged *os.File) (release func() error, err error)
	ClearUpperProtection(path string, merged *os.File) error
	// SealAfterUnlink calls unlink, which removes the regular file at path. If that was the file's last name, every
	// later open for writing fails.
	SealAfterUnlink(path string, unlink func() error) error
	// HasWriter reports whether a process can still write to a regular file.
	HasWriter(path string) (bool, error)
	// SetResidueMarker marks a directory of the layer that stays only if it holds excluded files.
	SetResidueMarker(path string) error
	// HasResidueMarker reports whether SetResidueMarker was called for the directory that is at path now.
	HasResidueMarker(path string) (bool, error)
	// HasJobFlag reports whether a job, and not a read-only switch, has made an entry immutable or append-only.
	HasJobFlag(path string) (bool, error)
	// Sync makes every completed write durable. Restores pass 0.
	Sync(attempt uint64) error
	// GetFreeSpace returns how much the layer may still grow.
	GetFreeSpace() (byteCount, inodeCount int64, err error)
	// WithExtraSpace raises the layer's limits while run runs. Calls must not overlap.
	WithExtraSpace(extraBytes, extraInodes int64, run func() error) error
}

// Config describes a difference and the mount that it applies to.
type Config struct {
	Reader *snapshot.Reader
	// Root is the mount's root directory, with no submounts below it.
	Root  *os.File
	Layer Layer
	Views *view.Set
	// RootTimeRepair must be the same in every Config of one mount.
	RootTimeRepair *RootTimeRepair
	// Base is what the mount's lower filesystem shows. If it is nil, every restored file is copied.
	Base *tree.Entry
	// IsBaseImported says that Base is an import from git, in which no file is newer than a directory above it.
	IsBaseImported bool
	// From and To give the difference. Only the paths at which they differ are changed, and the mount may differ from
	// both at any other path.
	From, To tree.Entry
	// Owner owns the entries that replace none.
	Owner caller.Identity
	// Classify selects the paths to leave alone. A transient one is deleted together with its directory.
	// An excluded one keeps its directory alive.
	Classify func(path string, isDirectory bool) exclude.Classification
	// ListExcluded returns the excluded paths at which the mount differs from From. They include files of the base in
	// a renamed directory, of which the layer has no trace.
	ListExcluded func(ctx context.Context, includesDeleted bool) ([]string, error)
	// ListChanges returns the saved paths, at or below those of directories, at which the mount differs from From.
	ListChanges func(ctx context.Context, directories []string) ([]string, error)
	// HasExcludePatterns says that Classify may exclude entries of From.
	HasExcludePatterns bool
	// IsContentDerived selects files whose content the daemon adapts to the mount. Their metadata shows a job's write.
	IsContentDerived func(path string) bool
	// NotBefore is when the caller asked. Restored files look newer than anything that was written before then.
	// It is zero if an earlier process may have begun the restore.
	NotBefore time.Time
	TimeMode  TimeMode
	// ListUntracked returns those of paths that git does not track in To.
	ListUntracked func(ctx context.Context, paths []string) ([]string, error)
	// DiscardsExcluded gives the excluded paths their versions in To, after the commit.
	DiscardsExcluded bool
	// Replay, if set, selects the paths in place of From, which must equal To.
	Replay         *Replay
	ReportProgress func(fileCount, byteCount int64)
}

// Result describes an applied difference.
type Result struct {
	// SkippedPaths are the excluded paths at and below which the mount may differ from To.
	SkippedPaths []string
	// Warnings are sentences for the user.
	Warnings []string
}

// Apply runs a restore. It calls recordCommit once the new files are durable, and before it deletes the old ones.
// After a crash the caller runs CleanUp if that call had succeeded, and otherwise RollBack.
//
// After a failure the mount is as it was, unless the error is ErrInterrupted or recordCommit has succeeded.
func Apply(ctx context.Context, config Config, recordCommit func() error) (Result, error) {
	p, err := newPlan(ctx, config)
	if err == nil {
		_, err = config.listDiscarded(ctx)
	}
	if err == nil {
		err = p.selectWindow(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	result := Result{SkippedPaths: p.skippedPaths, Warnings: p.warnings}
	if p.isEmpty() {
		if err := recordCommit(); err != nil {
			return result, err
		}
		return result, config.discardExcluded(context.WithoutCancel(ctx))
	}
	err = config.withExtraSpace(p.getTemporarySpace(), func() error {
		defer func() { p.repositoryLock.Release() }()
		if err := p.apply(ctx); err != nil {
			abort := func(s *staging) error { return s.abort(context.WithoutCancel(ctx)) }
			return newRollBackError(err, forEachStaging(config, abort))
		}
		failpoint.Reach("restore-before-commit")
		if err := recordCommit(); err != nil {
			// The record may be on the disk despite the error, so the files stay as they are for the next try.
			return errcode.Unavailable.Errorf("%w: %w", ErrInterrupted, err)
		}
		failpoint.Pause("restore-before-unlock")
		if err := config.finishLocks(); err != nil {
			return err
		}
		// A git that has waited in a removed repository would write into it during its deletion.
		if len(p.repositories.removed) == 0 {
			p.repositoryLock.Release()
		}
		// This comes first, so that the directories which stay only for excluded files are removed too.
		discardErr := config.discardExcluded(context.WithoutCancel(ctx))
		return errors.Join(discardErr, forEachStaging(config, func(s *staging) error { return s.cleanUp(ctx) }))
	})
	return result, err
}

func newRollBackError(cause, rollBackErr error) error {
	if rollBackErr != nil {
		// Only rollBackErr is wrapped, because its class decides whether a retry can repair the files.
		return fmt.Errorf("%s; %w: %w", cause.Error(), ErrInterrupted, rollBackErr)
	}
	return fmt.Errorf("nothing was restored: %w", cause)
}

func (p *plan) apply(ctx context.Context) error {
	// The view must be durable before the commit, and the lower filesystem needs it before it can serve a graft.
	var saving errgroup.Group
	saving.Go(func() error { return p.config.Views.Add(p.view) })
	defer func() { _ = saving.Wait() }()
	if len(p.view.Grafts) > 0 && saving.Wait() != nil {
		return saving.Wait()
	}
	s, err := createStaging(p.config, p.view)
	if err != nil {
		return err
	}
	defer s.close()
	planned, err := p.stage(ctx, s)
	if err == nil {
		err = s.writeJournal(planned, saving.Wait)
	}
	if err != nil {
		return err
	}
	p.waitForWindow(ctx)
	failpoint.Reach("restore-before-swap")
	if err := ctx.Err(); err != nil {
		return err
	}
	if p.repositoryLock, err = p.lockRepositories(ctx); err != nil {
		return err
	}
	if err := s.commit(ctx, planned); err != nil {
		return err
	}
	return s.sync()
}

// RollBack undoes every restore of the mount that has not been cleaned up, and removes its files. From and To must be
// those of the last Apply. Any error is ErrInterrupted.
func RollBack(ctx context.Context, config Config) error {
	err := forEachStaging(config, func(s *staging) error {
		failpoint.Pause("restore-before-rollback")
		return config.withExtraSpace(deletionSpace, func() error { return s.abort(ctx) })
	})
	if err == nil {
		err = config.repairRootModTime(config.From.ModTime)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInterrupted, err)
	}
	return nil
}

// CleanUp deletes what a committed restore has replaced. It may be repeated.
func CleanUp(ctx context.Context, config Config) error {
	if err := config.withExtraSpace(deletionSpace, config.finishLocks); err != nil {
		return err
	}
	discardErr := config.discardExcluded(ctx)
	err := forEachStaging(config, func(s *staging) error {
		return config.withExtraSpace(deletionSpace, func() error { return s.cleanUp(ctx) })
	})
	if err == nil {
		err = config.repairRootModTime(config.To.ModTime)
	}
	return errors.Join(discardErr, err)
}

// RemoveLeftovers deletes the staging directory that an ended restore could not delete, and moves a job's writes from
// there back into the mount. From and To must be those of that restore.
func RemoveLeftovers(ctx context.Context, config Config) error {
	return forEachStaging(config, func(s *staging) error {
		return config.withExtraSpace(deletionSpace, func() error { return s.remove(ctx) })
	})
}

func (s *staging) abort(ctx context.Context) error {
	if err := s.rollBack(ctx); err != nil {
		return err
	}
	if err := s.remove(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrLeftover, err)
	}
	return nil
}

// cleanUp outlasts ctx, because no capture sees a job's write while that is in a slot.
func (s *staging) cleanUp(ctx context.Context) error {
	return errors.Join(s.removeEmptyDirectories(), s.remove(context.WithoutCancel(ctx)))
}
