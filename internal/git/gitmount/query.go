package gitmount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	queryTimeout = 30 * time.Second
	// queryMarker is the last argument of the hook's process.
	queryMarker = "tine-fsmonitor-2"
	// trivialReply says that everything may have changed, under a token that no Monitor knows.
	trivialReply = "unknown\x00/\x00"
)

// query is git's question: what has changed since token?
type query struct {
	token string
	// hasIndexVariable says that git's environment has GIT_INDEX_FILE.
	hasIndexVariable bool
	// submounts is the result of listSubmounts for git.
	submounts []string
	// signature is the result of computeSignature for git.
	signature string
}

// parseQuery reads the command line that the hook runs.
func parseQuery(arguments []string) (parsed query, isQuery bool) {
	if len(arguments) != 7 || arguments[6] != queryMarker {
		return query{}, false
	}
	return query{token: arguments[5], hasIndexVariable: arguments[4] != ""}, true
}

// serveQuery writes the reply to the standard output of hook, which git reads. If it fails, the hook lists every path.
func (a *attachment) serveQuery(hook procfs.Proc, asked query) error {
	needsStat, err := a.checkCaller(hook)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, queryTimeout)
	defer cancel()
	output, err := openOutputPipe(hook)
	if err != nil {
		return err
	}
	defer closeFile(output)
	defer context.AfterFunc(ctx, func() { closeFile(output) })()
	if needsStat {
		_, err = output.WriteString(trivialReply)
		return err
	}
	asked.signature = a.computeSignature(hook)
	asked.submounts, err = listSubmounts(hook.PID)
	if err != nil {
		return err
	}
	token, paths, err := a.runQuery(ctx, asked)
	if err != nil {
		return err
	}
	token, err = addSubmounts(addSignature(token, asked.signature), asked.submounts)
	if err != nil {
		return err
	}
	_, err = output.WriteString(strings.Join(append([]string{token}, paths...), "\x00") + "\x00")
	return err
}

// checkCaller fails unless hook belongs to a git that asks about this mount, and can be trusted with the response.
// needsStat says that git must call lstat on every file, and does not read its untracked cache.
func (a *attachment) checkCaller(hook procfs.Proc) (needsStat bool, err error) {
	var worktree, root unix.Stat_t
	err = unix.Stat(fmt.Sprintf("/proc/%d/cwd", hook.PID), &worktree)
	if err := errors.Join(err, unix.Fstat(int(a.root.Fd()), &root)); err != nil {
		return false, err
	}
	if getFileID(&worktree) != getFileID(&root) {
		return false, errors.New("git asks about another worktree, through a moved or linked .git")
	}
	status, err := hook.Stat()
	if err != nil {
		return false, err
	}
	git, arguments := inspectProcess(status.PPID)
	needsStat = hasTreeDiffBug(git.PID, arguments)
	if needsStat && !isGit(arguments) {
		return false, errors.New("the hook's parent may be a git before 2.43, and its subcommand is unknown")
	}
	return needsStat, nil
}

// inspectProcess returns no arguments for a process that has ended, or that the daemon's PID namespace lacks.
func inspectProcess(processID int) (process procfs.Proc, arguments []string) {
	process, err := procfs.NewProc(processID)
	if err == nil {
		arguments, _ = process.CmdLine()
	}
	return process, arguments
}

// openOutputPipe opens the standard output of a process for writing, if it is the write end of an anonymous pipe.
// The result has its own file description, so the process cannot make a write block.
func openOutputPipe(process procfs.Proc) (*os.File, error) {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/fd/1", process.PID), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("find the hook's standard output: %w", err)
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written through it.
	if name, _ := os.Readlink(getDescriptorPath(descriptor)); !strings.HasPrefix(name, "pipe:") {
		return nil, fmt.Errorf("the hook's standard output is %q, not a pipe", name)
	}
	if err := checkWriteEnd(process, descriptor); err != nil {
		return nil, err
	}
	return os.OpenFile(getDescriptorPath(descriptor), os.O_WRONLY|unix.O_NONBLOCK, 0)
}

// checkWriteEnd fails unless the standard output of process is pipe, and is open for writing. The process may replace
// that descriptor at any time, but one read of fdinfo describes one open file.
func checkWriteEnd(process procfs.Proc, pipe int) error {
	info, err := process.FDInfo("1")
	if err != nil {
		return err
	}
	_, inode := fd.GetIdentity(pipe)
	mountID, mountErr := fd.GetMountID(pipe)
	flags, err := strconv.ParseUint(info.Flags, 8, 32)
	if err := errors.Join(err, mountErr); err != nil {
		return err
	}
	if info.Ino != strconv.FormatUint(inode, 10) || info.MntID != strconv.Itoa(mountID) {
		return errors.New("the hook has replaced its standard output")
	}
	if mode := flags & unix.O_ACCMODE; mode != unix.O_WRONLY && mode != unix.O_RDWR {
		return errors.New("the hook's standard output is not open for writing")
	}
	return nil
}

func (a *attachment) runQuery(ctx context.Context, asked query) (nextToken string, paths []string, err error) {
	changes, err := a.monitor.listChangesSinceHead(ctx, asked.token)
	if err != nil {
		return "", nil, err
	}
	if _, signature, _ := parseToken(asked.token); signature != "" && signature != asked.signature {
		changes.isKnown = false
	}
	// index stays nil unless the query is about .git/index, and that can be read.
	var index *openIndex
	if main, err := openMountIndex(a.root); err == nil {
		defer closeFile(main.content)
		mainToken, err := main.ReadToken()
		hasToken := err == nil
		if (hasToken && mainToken == asked.token) || (!hasToken && !asked.hasIndexVariable) {
			index = main
		}
	}
	if changes.isKnown {
		changedPaths := normalizePaths(append(changes.paths, asked.submounts...))
		if paths, err := a.expandChanges(ctx, changedPaths, index); err == nil || ctx.Err() != nil {
			return changes.nextToken, paths, err
		}
	}
	if index == nil {
		return "", nil, fmt.Errorf("the changes since token %q are unknown, and it is not that of .git/index",
			asked.token)
	}
	a.monitor.config.Logger.DebugContext(ctx, "git will examine every file", "token", asked.token)
	paths, err = listEverything(ctx, index)
	return changes.nextToken, paths, err
}
