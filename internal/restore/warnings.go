package restore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/restore/view"
	"github.com/nuvola-labs/tine/internal/tree"
)

// buildProgramNames are the command names of tools that compare mtimes, and of the compilers that they start.
// A compiler counts because its working directory can be in the mount when that of its parent is not.
var buildProgramNames = []string{"cargo", "cc1", "cc1plus", "clang", "gmake", "javac", "make", "ninja", "rustc"}

// addWarnings reports where no choice of mtimes is known to be right. selected are the files that keep their order.
func (s *orderSearch) addWarnings(ctx context.Context, selected selection) error {
	p := s.plan
	if !p.config.HasOldTimes {
		return nil
	}
	if len(p.renames) > 0 {
		p.addWarning("the files in %q were renamed back with their old mtimes, so outputs that were built without "+
			"them can look fresh: delete those outputs", p.renames[0].To)
	}
	if p.escapingSymlink != "" {
		p.addWarning("the restored symlink %q leads to files that a restore leaves alone, so outputs that were built "+
			"through it can look fresh: delete those outputs", p.escapingSymlink)
	}
	if p.immutablePath != "" {
		p.addWarning("%q is immutable or append-only, so it now looks older than the restored files: if one of them "+
			"is built from it, delete that output", p.immutablePath)
	}
	if p.oldestOutput == nil {
		return nil
	}
	skippedOrder := view.CompareTimes(selected.skipped, p.oldestOutput.New.ModTime)
	if !s.coversMount || skippedOrder > 0 || skippedOrder == 0 && len(p.referents) > 0 {
		p.addWarning("the mount is too large to keep the order of all mtimes, so restored files such as %q can look "+
			"newer than unchanged ones: if the checkpoint had edits that were not built yet, touch those files",
			p.oldestOutput.Path)
	}
	return s.addExcludedWarning(ctx)
}

func (p *plan) addWarning(format string, arguments ...any) {
	p.warnings = append(p.warnings, fmt.Sprintf(format, arguments...))
}

// addExcludedWarning reports an excluded path that may be newer than p.oldestOutput was. As an output it must be older
// than the restored files, and as an input newer. The mount shows the first order, and a fork the second.
func (s *orderSearch) addExcludedWarning(ctx context.Context) error {
	p := s.plan
	for _, skippedPath := range slices.Sorted(slices.Values(p.skippedPaths)) {
		saved, err := p.config.Reader.ResolvePath(ctx, p.config.From, skippedPath)
		if err != nil {
			return err
		} else if saved != nil && getRole(skippedPath) != roleGit {
			p.addWarning("%q is excluded, so it was not restored, and stays in checkpoints: if it is a build's "+
				"output, it can look fresh in a fork, so delete it there; if it is an input, touch it", skippedPath)
			return nil
		}
	}
	changedPaths, err := p.listExcluded()
	for _, excludedPath := range slices.Concat(changedPaths, s.excludedPaths) {
		if getRole(excludedPath) != roleGit && p.mayBeNewer(excludedPath, p.oldestOutput.New.ModTime) {
			p.addWarning("restored files such as %q now look newer than the excluded %q: if that is a build's input "+
				"and has changed since the checkpoint, touch it", p.oldestOutput.Path, excludedPath)
			break
		}
	}
	return err
}

// mayBeNewer reports whether the mount may have a file at or below entryPath that is newer than modTime.
func (p *plan) mayBeNewer(entryPath string, modTime tree.Timestamp) bool {
	status, err := readPathStatus(p.config.Root, strings.TrimSuffix(entryPath, "/"))
	if status == nil {
		return err != nil
	}
	return getType(status) != tree.File || view.CompareTimes(getModTime(status), modTime) > 0
}

// CheckRunningBuild returns a warning if a build program has its working directory in the mount with that root.
// Such a program may have read a replaced file, and still write an output that is newer than the restored one.
func CheckRunningBuild(root *os.File) []string {
	var mount unix.Stat_t
	if unix.Fstat(int(root.Fd()), &mount) != nil {
		return nil
	}
	processes, _ := fd.ListProcesses() // The warning is best effort, and processes come and go.
	for _, process := range processes {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, "/proc/"+process+"/cwd", unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
		if err != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != mount.Dev {
			continue
		}
		line, _ := os.ReadFile("/proc/" + process + "/comm")
		if name := strings.TrimSuffix(string(line), "\n"); slices.Contains(buildProgramNames, name) {
			return []string{fmt.Sprintf("%s was running in the mount while files were replaced, so its outputs can be "+
				"stale and look fresh: stop it, and delete them", name)}
		}
	}
	return nil
}
