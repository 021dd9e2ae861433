package gitmount

import (
	"os"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// monitorOption matches an argument or a variable through which `git -c` and its equivalents may replace the hook.
var monitorOption = lazyregexp.New(`(?i)core\.fsmonitor|include(if\..*)?\.path`)

// mayLackMonitor reports whether a git with config and arguments may not run Hook.
func mayLackMonitor(config *jobConfig, arguments []string) bool {
	return slices.ContainsFunc(slices.Concat(arguments, config.variables), monitorOption.MatchString) ||
		slices.ContainsFunc(config.settings, func(setting jobSetting) bool { return setting.Key == "core.fsmonitor" })
}

// invalidateStaleListings prepares the index for a git without the hook. That git trusts a listing of the untracked
// cache while the directory's times are the same in whole seconds. The index has their nanoseconds too.
func (a *attachment) invalidateStaleListings() error {
	changedPaths, err := a.monitor.listLayerPaths(a.ctx)
	if err != nil || len(changedPaths) == 0 {
		return err
	}
	replaced := newPathSet(changedPaths)
	parents := pathSet{}
	for _, changedPath := range changedPaths {
		parents[getPrefix(changedPath[:len(changedPath)-1])] = true
	}
	isStale := func(prefix []byte, cached gitindex.Stat) bool {
		if !parents[string(prefix)] && !replaced.covers(prefix) {
			return false
		}
		live, err := readLiveStat(a.root, string(prefix)+".")
		return err == nil && hasSubsecondChange(cached, live)
	}
	return a.editIndex(runUnguarded, func(index *openIndex) (func(*os.File) error, error) {
		offsets, err := index.FindCachedStats(isStale)
		if err != nil || len(offsets) == 0 {
			return nil, err
		}
		return func(draft *os.File) error { return index.WriteWithoutStats(a.ctx, draft, offsets) }, nil
	})
}

// hasSubsecondChange reports whether a directory has changed in a way that git may miss, also without core.trustctime.
func hasSubsecondChange(cached, live gitindex.Stat) bool {
	if cached.ModTime != live.ModTime {
		return cached.ModTime.Seconds == live.ModTime.Seconds
	}
	return cached.ChangeTime != live.ChangeTime && cached.ChangeTime.Seconds == live.ChangeTime.Seconds
}
