package restore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// buildProgramNames are the command names of tools that compare mtimes, and of the compilers that they start.
// A compiler counts because its working directory can be in the mount when that of its parent is not.
var buildProgramNames = []string{"cargo", "cc1", "cc1plus", "clang", "gmake", "javac", "make", "ninja", "rustc"}

// addWarnings reports where no choice of mtimes is known to be right. selected are the files that keep their order.
func (s *orderSearch) addWarnings(ctx context.Context, selected selection) error {
	p := s.plan
	if p.config.TimeMode != OrderedTimes || p.config.Replay != nil {
		return nil
	}
	if p.escapingSymlink != "" {
		p.addWarning("the restored symlink %q leads to files that a restore leaves alone, so outputs that were built "+
			"through it can look fresh: delete those outputs", p.escapingSymlink)
	}
	if p.oldestOutput == nil {
		return nil
	}
	comparison := view.CompareTimes(selected.orderedFrom, p.oldestOutput.New.ModTime)
	if comparison > 0 || comparison == 0 && len(p.referents) > 0 {
		p.addWarning("the mount is too large to keep the order of all mtimes, so restored files that git tracks can "+
			"look newer than unchanged ones, as after `git checkout`, and object files are rebuilt; the oldest is %q",
			p.oldestOutput.Path)
	}
	if skipped := selected.skippedDirectory; skipped != nil &&
		view.CompareTimes(skipped.New.ModTime, p.oldestOutput.New.ModTime) > 0 {
		p.addWarning("restored files such as %q now look newer than directories such as %q, which are too many or "+
			"immutable: if a build depends on the mtime of one, delete its output, or restore with --mtimes=stored",
			p.oldestOutput.Path, skipped.Path)
	}
	if p.config.DiscardsExcluded {
		return nil
	}
	return s.addExcludedWarning(ctx)
}

func (p *plan) addWarning(format string, arguments ...any) {
	p.warnings = append(p.warnings, fmt.Sprintf(format, arguments...))
}

// addExcludedWarning reports an excluded path that may be newer than p.oldestOutput was. As an output it must be older
// than the restored files, and as an input newer. The mount shows the first order.
func (s *orderSearch) addExcludedWarning(ctx context.Context) error {
	p := s.plan
	changedPaths, err := p.listExcluded()
	for _, excludedPath := range slices.Concat(changedPaths, s.excludedPaths) {
		if getRole(excludedPath) != roleGit && p.mayBeNewer(excludedPath, p.oldestOutput.New.ModTime) {
			p.addWarning("restored files such as %q now look newer than the excluded %q: if that is a build's input "+
				"and has changed since the checkpoint, touch it, or restore with --mtimes=stored",
				p.oldestOutput.Path, excludedPath)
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
