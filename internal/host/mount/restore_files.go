package mount

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/gitrepo/gitmount"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/restore"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// openRestore returns the configuration for intent. The caller closes its Root.
func (m *Mount) openRestore(c *call.Call, intent *record.Restore) (restore.Config, error) {
	from, fromErr := checkpoint.DecodeRoot(intent.From.Checkpoint)
	to, toErr := checkpoint.DecodeRoot(intent.To.Checkpoint)
	if err := errors.Join(fromErr, toErr); err != nil {
		return restore.Config{}, err
	}
	root, err := m.layer.OpenRoot()
	return restore.Config{
		Reader: m.manager.Reader, Root: root, Layer: m.layer, Views: m.views, Base: m.base, From: *from, To: *to,
		Owner: m.record.Owner, Classify: m.classifyForRestore, IsContentDerived: gitmount.IsContentDerived,
		NotBefore: intent.StartTime, HasOldTimes: intent.HasOldTimes, ReportProgress: c.ReportProgress,
		ListExcluded: func(ctx context.Context) ([]string, error) { return m.listExcludedPaths(ctx, *from) },

		HasExcludePatterns: m.excluded != nil, RootTimeRepair: &m.rootTimeRepair,
	}, err
}

// listExcludedPaths returns the excluded paths that the mount has, and head lacks or has in another version.
func (m *Mount) listExcludedPaths(ctx context.Context, head tree.Entry) (paths []string, err error) {
	if m.excluded == nil {
		return nil, nil
	}
	captured, err := m.layer.Capture(ctx, layer.CaptureOptions{NeverFreeze: true})
	if err != nil {
		return nil, err
	}
	defer captured.Close()
	changes, _, err := captured.ListExcludedChanges(ctx, m.manager.Reader, head, snapshot.ChangePage{})
	for _, change := range changes {
		if change.Kind != snapshot.Deleted {
			paths = append(paths, change.Path)
		}
	}
	return paths, err
}

// closeRoot ignores the error, because the directory was opened read-only.
func closeRoot(root *os.File) { _ = root.Close() }

// classifyForRestore adds the daemon's own files to the capture policy.
func (m *Mount) classifyForRestore(path string, isDirectory bool) exclude.Classification {
	switch {
	case path == gitmount.RecordPath:
		return exclude.Transient
	case !isDirectory && m.record.ControlSocket == m.record.Path+"/"+path:
		return exclude.Excluded
	default:
		return m.excluded.Classify(path, isDirectory)
	}
}

// restoreFiles brings the mount's files to the target of its intent. Unless it returns restore.ErrInterrupted or has
// recorded IsApplied, a failure leaves them as they were. Any result but restore.ErrInterrupted survives a power loss.
// The caller attaches git again.
func (m *Mount) restoreFiles(ctx context.Context, c *call.Call) error {
	if err := m.enforce(); err != nil {
		return errcode.Unavailable.Errorf("%w: %w", restore.ErrInterrupted, err)
	}
	config, err := m.openRestore(c, m.record.Restore)
	if err != nil {
		return errors.Join(restore.ErrInterrupted, err)
	}
	defer closeRoot(config.Root)
	m.git.BeginRestore(config.Root)
	if m.record.Restore.IsApplied {
		err = m.ignoreLeftover(restore.CleanUp(ctx, config))
	} else {
		err = m.applyRestore(ctx, c, config)
	}
	// The intent is on another filesystem than the layer, and no checkpoint need follow. So the deletion of the staging
	// directory, by this process or an earlier one, must be durable before the caller drops the intent. That changed
	// the root, and ext4 commits every earlier change with it.
	if syncErr := config.Root.Sync(); syncErr != nil {
		err = errcode.Unavailable.Errorf("%w: sync the mount's root: %w", restore.ErrInterrupted, syncErr)
	}
	if errors.Is(err, restore.ErrInterrupted) {
		// If the layer's disk has failed, this finds that out, and the intent stays.
		err = errors.Join(err, m.layer.Sync(0))
	}
	if err != nil && !m.mayWrite() {
		unwritable := errcode.Unavailable.Errorf(
			"%w: workspace %q is not writable: %s", restore.ErrInterrupted, m.getName(), m.explainState())
		return cmp.Or(m.lease.GetState().CheckHeld(), unwritable)
	}
	if wasReadOnly(err) {
		return errcode.Unavailable.Errorf("workspace %q was not writable: %w", m.getName(), err)
	}
	return err
}

// wasReadOnly reports whether a restore's error may come from a read-only switch. The mount's state cannot tell,
// because the switch may have been undone since. EPERM, from the switch's flags,
// counts only if a rollback is outstanding.
func wasReadOnly(err error) bool {
	return errors.Is(err, unix.EROFS) || errors.Is(err, unix.EPERM) && errors.Is(err, restore.ErrInterrupted)
}

func (m *Mount) applyRestore(ctx context.Context, c *call.Call, config restore.Config) error {
	// An earlier process, or an earlier try, may have stopped at any step.
	if err := restore.RollBack(ctx, config); err != nil {
		return err
	}
	if m.record.Restore.HasReplays() {
		return m.applyReplays(ctx, c, config)
	}
	// A build can end before the exchange is durable, or start after the plan.
	earlyWarnings := restore.CheckRunningBuild(config.Root)
	result, err := restore.Apply(ctx, config, func() error {
		applied := *m.record.Restore
		applied.IsApplied = true
		return m.saveRestoreIntent(&applied)
	})
	if m.record.Restore.IsApplied {
		err = m.ignoreLeftover(err)
	}
	if err != nil {
		return err
	}
	if !config.From.IsEquivalent(&config.To) {
		c.AddWarnings(slices.Concat(result.Warnings, earlyWarnings, restore.CheckRunningBuild(config.Root))...)
	}
	return m.git.FinishRestore(ctx, config.To, result.SkippedPaths)
}

// ignoreLeftover returns an error of the clean-up only while the mount is not writable. Otherwise captures omit the
// leftover, and removeRestoreLeftovers tries again.
func (m *Mount) ignoreLeftover(err error) error {
	if err != nil && m.mayWrite() && !wasReadOnly(err) {
		m.manager.Logger.Warn("cannot delete what a restore has replaced", "workspace", m.getName(), "error", err)
		return nil
	}
	return err
}

// removeRestoreLeftovers repeats the clean-up of the last restore, if that has failed. It does not wait for the store.
func (m *Mount) removeRestoreLeftovers(ctx context.Context, c *call.Call) {
	if m.record.EndedRestore == nil || !m.mayWrite() || !m.layer.IsMounted() {
		return
	}
	config, err := m.openRestore(c, m.record.EndedRestore)
	if err == nil {
		defer closeRoot(config.Root)
		config.Reader = config.Reader.WithRetryTimeout(0)
		err = restore.RemoveLeftovers(ctx, config)
	}
	_ = m.ignoreLeftover(err) // checkNoRestoreConflict precedes everything that would delete a leftover unchecked.
}

// findRestoreConflicts returns the writes that the mount's last restore has left in its slots, or nil.
// The caller closes the result.
func (m *Mount) findRestoreConflicts(ctx context.Context, c *call.Call) (*restore.Conflicts, error) {
	intent := cmp.Or(m.record.Restore, m.record.EndedRestore)
	if intent == nil || !m.layer.IsMounted() {
		return nil, nil
	}
	config, err := m.openRestore(c, intent)
	if err != nil {
		return nil, err
	}
	defer closeRoot(config.Root)
	return restore.FindConflicts(ctx, config)
}

// checkNoRestoreConflict returns errcode.UnsavedChanges if a slot holds a job's write, which no capture shows.
func (m *Mount) checkNoRestoreConflict(ctx context.Context, c *call.Call) error {
	conflicts, err := m.findRestoreConflicts(ctx, c)
	if err != nil {
		return err
	}
	defer conflicts.Close()
	if conflicts.IsEmpty() {
		return nil
	}
	remediation := "move them out of its directory " + exclude.StagingPrefix + "*"
	if m.getState() == stateFenced || m.record.Restore != nil {
		remediation = "keep them with `tine rescue`"
	}
	return errcode.UnsavedChanges.Errorf("workspace %q has unsaved changes that an interrupted restore has moved: "+
		"%s, or remove them with `tine discard`", m.getName(), remediation)
}
