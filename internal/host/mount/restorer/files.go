package restorer

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// A restore polls for the end of the flag by which the layer's limit has stopped its write.
const (
	flagPollInterval   = 20 * time.Millisecond
	flagReleaseTimeout = 30 * time.Second
)

// openRestore returns the configuration for intent. The caller closes its Root.
func (r *Restorer) openRestore(c *call.Call, intent *record.Restore) (restore.Config, error) {
	from, fromErr := checkpoint.DecodeRoot(intent.From.Checkpoint)
	to, toErr := checkpoint.DecodeRoot(intent.To.Checkpoint)
	if err := errors.Join(fromErr, toErr); err != nil {
		return restore.Config{}, err
	}
	root, err := r.Layer.OpenRoot()
	return restore.Config{
		Reader: r.Reader, Root: root, Layer: r.Layer, Views: r.Views, Base: r.Base, From: *from, To: *to,
		Owner: r.Record.Owner, Classify: r.classifyForRestore, IsContentDerived: gitmount.IsContentDerived,
		NotBefore: intent.StartTime, TimeMode: restore.TimeMode(intent.TimeMode), ReportProgress: c.ReportProgress,
		ListExcluded: func(ctx context.Context, includesDeleted bool) ([]string, error) {
			return r.Mount.ListExcluded(ctx, *from, includesDeleted)
		},
		ListUntracked: func(ctx context.Context, paths []string) ([]string, error) {
			return gitmount.ListUntracked(ctx, r.Reader, *to, paths)
		},
		ListChanges: func(ctx context.Context, directories []string) ([]string, error) {
			return r.listChangesBelow(ctx, c, directories)
		},

		HasExcludePatterns: r.Excluded != nil, RootTimeRepair: &r.rootTimeRepair,
		DiscardsExcluded: intent.DiscardsExcluded, IsBaseImported: r.Record.Base.GetGitCommit() != "",
	}, err
}

// listChangesBelow returns the unsaved paths at or below directories. It reads no file elsewhere, which a job may be
// writing.
func (r *Restorer) listChangesBelow(
	ctx context.Context, c *call.Call, directories []string,
) (paths []string, err error) {
	selection := restore.Selection(directories)
	changes, err := r.Mount.ListUnsaved(ctx, c.NewSubcall(), selection.Restrict)
	for _, change := range changes {
		if selection.Contains(change.Path) {
			paths = append(paths, change.Path)
		}
	}
	return paths, err
}

// closeRoot ignores the error, because the directory was opened read-only.
func closeRoot(root *os.File) { _ = root.Close() }

// classifyForRestore adds the daemon's own files to the capture policy.
func (r *Restorer) classifyForRestore(path string, isDirectory bool) exclude.Classification {
	switch {
	case path == gitmount.RecordPath:
		return exclude.Transient
	case !isDirectory && r.Record.ControlSocket == r.Record.Path+"/"+path:
		return exclude.Excluded
	default:
		return r.Excluded.Classify(path, isDirectory)
	}
}

// restoreFiles brings the mount's files to the target of its intent. Unless it returns restore.ErrInterrupted or has
// recorded IsApplied, a failure leaves them as they were. Any result but restore.ErrInterrupted survives a power loss.
// The caller attaches git again.
func (r *Restorer) restoreFiles(ctx context.Context, c *call.Call) error {
	if err := r.Mount.EnforceAccess(); err != nil {
		return errcode.Unavailable.Errorf("%w: %w", restore.ErrInterrupted, err)
	}
	config, err := r.openRestore(c, r.Record.Restore)
	if err != nil {
		return errors.Join(restore.ErrInterrupted, err)
	}
	defer closeRoot(config.Root)
	r.Git.BeginRestore(config.Root)
	if r.Record.Restore.IsApplied {
		err = r.ignoreLeftover(c, restore.CleanUp(ctx, config))
	} else {
		err = r.applyRestore(ctx, c, config)
	}
	// The intent is on another filesystem than the layer, and no checkpoint need follow. So the deletion of the staging
	// directory, by this process or an earlier one, must be durable before the caller drops the intent. That changed
	// the root, and ext4 commits every earlier change with it.
	if syncErr := config.Root.Sync(); syncErr != nil {
		err = errcode.Unavailable.Errorf("%w: sync the mount's root: %w", restore.ErrInterrupted, syncErr)
	}
	if errors.Is(err, restore.ErrInterrupted) {
		// If the layer's disk has failed, this finds that out, and the intent stays.
		err = errors.Join(err, r.Layer.Sync(0))
	}
	return r.classifyWriteError(err)
}

// classifyWriteError gives err the class of a read-only switch, if one may have caused it.
func (r *Restorer) classifyWriteError(err error) error {
	if isWritable, reason := r.Mount.GetAccess(); err != nil && !isWritable {
		unwritable := errcode.Unavailable.Errorf(
			"%w: workspace %q is not writable: %s", restore.ErrInterrupted, r.getName(), reason)
		return cmp.Or(r.Lease.GetState().CheckHeld(), unwritable)
	}
	if wasReadOnly(err) {
		return errcode.Unavailable.Errorf("workspace %q was not writable: %w", r.getName(), err)
	}
	return err
}

// wasReadOnly reports whether a restore's error may come from a read-only switch. The mount's state cannot tell,
// because the switch may have been undone since. EPERM, from the switch's flags,
// counts only if a rollback is outstanding.
func wasReadOnly(err error) bool {
	return errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) && errors.Is(err, restore.ErrInterrupted)
}

func (r *Restorer) applyRestore(ctx context.Context, c *call.Call, config restore.Config) error {
	// An earlier process, or an earlier try, may have stopped at any step.
	if err := restore.RollBack(ctx, config); err != nil {
		return err
	}
	if r.Record.Restore.HasReplays() {
		return r.applyReplays(ctx, c, config)
	}
	// A build can end before the exchange is durable, or start after the plan.
	earlyWarnings := restore.CheckRunningBuild(config.Root)
	result, err := r.applyFiles(ctx, config, func() error {
		applied := *r.Record.Restore
		applied.IsApplied = true
		return r.saveRestoreIntent(&applied)
	})
	if r.Record.Restore.IsApplied {
		err = r.ignoreLeftover(c, err)
	}
	if err != nil {
		return err
	}
	if !config.From.IsEquivalent(&config.To) {
		c.AddWarnings(slices.Concat(result.Warnings, earlyWarnings, restore.CheckRunningBuild(config.Root))...)
	}
	return r.Git.FinishRestore(ctx, config.To, result.SkippedPaths)
}

// applyFiles is restore.Apply, and gives errcode.NoSpace for the EPERM by which the layer's limit stops a write.
func (r *Restorer) applyFiles(
	ctx context.Context, config restore.Config, recordCommit func() error,
) (restore.Result, error) {
	restrictionCount := r.Layer.GetRestrictionCount()
	result, err := restore.Apply(ctx, config, recordCommit)
	if !errors.Is(err, unix.EPERM) || r.Record.Restore.IsApplied || r.Layer.GetRestrictionCount() == restrictionCount {
		return result, err
	}
	// The file cannot be deleted until the layer has seen that it is closed.
	for deadline := time.Now().Add(flagReleaseTimeout); errors.Is(err, restore.ErrInterrupted); {
		if ctx.Err() != nil || time.Now().After(deadline) || !r.isWritable() {
			return result, err
		}
		tick.Sleep(ctx, flagPollInterval)
		err = restore.RollBack(ctx, config)
	}
	return result, errcode.NoSpace.Errorf("nothing was restored: the layer has reached its limit, max_layer_size")
}

// ignoreLeftover returns an error of the clean-up only while the mount is not writable or has a lock left. Otherwise
// captures omit the leftover, and RemoveLeftovers tries again.
func (r *Restorer) ignoreLeftover(c *call.Call, err error) error {
	if err != nil && r.isWritable() && !wasReadOnly(err) && !errors.Is(err, restore.ErrLocked) {
		if errors.Is(err, restore.ErrNotDiscarded) {
			c.AddWarnings(err.Error())
		}
		r.Logger.Warn("cannot delete what a restore has replaced", "workspace", r.getName(), "error", err)
		return nil
	}
	return err
}

// RemoveLeftovers repeats the clean-up of the last restore, if that has failed. It does not wait for the store.
func (r *Restorer) RemoveLeftovers(ctx context.Context, c *call.Call) {
	if r.Record.EndedRestore == nil || !r.isWritable() || !r.Layer.IsMounted() {
		return
	}
	config, err := r.openRestore(c, r.Record.EndedRestore)
	if err == nil {
		defer closeRoot(config.Root)
		config.Reader = config.Reader.WithRetryTimeout(0)
		err = restore.RemoveLeftovers(ctx, config)
	}
	_ = r.ignoreLeftover(c, err) // CheckNoConflict precedes everything that would delete a leftover unchecked.
}

// FindConflicts returns the writes that the mount's last restore has left in its slots, or nil.
// The caller closes the result.
func (r *Restorer) FindConflicts(ctx context.Context, c *call.Call) (*restore.Conflicts, error) {
	intent := cmp.Or(r.Record.Restore, r.Record.EndedRestore)
	if intent == nil || !r.Layer.IsMounted() {
		return nil, nil
	}
	config, err := r.openRestore(c, intent)
	if err != nil {
		return nil, err
	}
	defer closeRoot(config.Root)
	return restore.FindConflicts(ctx, config)
}

// CheckNoConflict returns errcode.UnsavedChanges if a slot holds a job's write, which no capture shows.
func (r *Restorer) CheckNoConflict(ctx context.Context, c *call.Call) error {
	conflicts, err := r.FindConflicts(ctx, c)
	if err != nil {
		return err
	}
	defer conflicts.Close()
	if conflicts.IsEmpty() {
		return nil
	}
	remediation := "move them out of its directory " + exclude.StagingPrefix + "*"
	if r.Lease.GetState().Phase == lease.Lost || r.Record.Restore != nil {
		remediation = "keep them with `tine rescue`"
	}
	return errcode.UnsavedChanges.Errorf("workspace %q has unsaved changes that an interrupted restore has moved: "+
		"%s, or remove them with `tine discard`", r.getName(), remediation)
}
