package gitmount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// An index ends in a checksum of all its bytes, so new stat data for one restored file costs the whole index. Stale
// stat data is safe: most commands read the file, and only plumbing takes it as modified. So a restore that has not
// written a large index leaves its refresh to the first git that would notice. Until then, restores and checkpoints
// do not read the index, whose portable stat data is still right for forks.

// maxEagerIndexSize is about 10,000 files, whose refresh takes milliseconds and also serves a git that is not seen.
const maxEagerIndexSize = 1 << 20

// statCommands compare stat data, as untrackedCacheCommands do.
var statCommands = []string{"checkout-index", "diff-files", "diff-index", "ls-files", "merge-recursive"}

// deferredRefresh says that at position in the ChangeLog the mount had target's files, except at mismatches.
// index identifies the .git/index of that time, which is the only one that the refresh may replace.
type deferredRefresh struct {
	target     tree.Entry
	index      gitindex.Stat
	position   string
	mismatches pathSet
	// isIndexRecent says that the index may have stat data from the second of the restore. git compares whole seconds,
	// so its own refresh could keep that, and no checkpoint could make it portable.
	isIndexRecent bool
}

func (m *Monitor) deferRefresh(ctx context.Context, target tree.Entry) error {
	_, _, position, err := m.config.ChangeLog.ListPaths(ctx)
	if err != nil {
		return err
	}
	mismatches, err := m.listMismatches(ctx, target)
	if err == nil {
		m.deferredRefresh.Store(&deferredRefresh{
			target: target, index: m.indexBeforeRestore, position: position, mismatches: mismatches,
			isIndexRecent: int64(m.indexBeforeRestore.ChangeTime.Seconds) >= m.restoreStartTime.Unix()-1,
		})
	}
	return err
}

// runDeferredRefresh precedes a git that may compare stat data. Each such git waits until the refresh has ended.
func (a *attachment) runDeferredRefresh(process procfs.Proc, arguments []string) error {
	monitor := a.monitor
	if deferred := monitor.deferredRefresh.Load(); deferred == nil || !deferred.isNeededBy(process, arguments) {
		return nil
	}
	a.indexMutex.Lock()
	defer a.indexMutex.Unlock()
	deferred := monitor.deferredRefresh.Load()
	if deferred == nil {
		return nil
	}
	if live, err := readLiveStat(a.root, indexPath); err != nil || !live.IsSameVersion(deferred.index) {
		monitor.deferredRefresh.Store(nil)
		return err
	}
	err := monitor.refreshIndex(a.ctx, a.root, deferred.target, func() (pathSet, error) {
		paths, _, isLogged, err := monitor.config.ChangeLog.ChangedSince(a.ctx, deferred.position)
		if err == nil && !isLogged {
			err = errors.New("the changes since the restore are unknown")
		}
		mismatches := newPathSet(paths)
		maps.Copy(mismatches, deferred.mismatches)
		return mismatches, err
	})
	// A restore that has interrupted the refresh may yet be rolled back.
	if a.ctx.Err() == nil {
		monitor.deferredRefresh.Store(nil)
	}
	return err
}

// isNeededBy is true for a process that the daemon cannot see, which is probably git.
func (d *deferredRefresh) isNeededBy(process procfs.Proc, arguments []string) bool {
	if process.PID == 0 {
		return true
	}
	subcommand, following := parseSubcommand(arguments)
	if subcommand == "status" {
		return d.isIndexRecent || !savesWholeRefresh(process, arguments, following)
	}
	return needsUntrackedCache(arguments) || slices.Contains(statCommands, subcommand)
}

// savesWholeRefresh reports whether a `git status` with statusArguments refreshes every entry and writes the index.
func savesWholeRefresh(process procfs.Proc, arguments, statusArguments []string) bool {
	isPathspec := func(argument string) bool { return argument == "--" || !strings.HasPrefix(argument, "-") }
	if slices.ContainsFunc(statusArguments, isPathspec) || slices.Contains(arguments, "--no-optional-locks") {
		return false
	}
	variables, err := process.Environ()
	return err == nil && !slices.ContainsFunc(variables, func(variable string) bool {
		return strings.HasPrefix(variable, "GIT_OPTIONAL_LOCKS=")
	})
}
