package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	lockFileName       = "tine-follow"
	maxErrorOutputSize = 2048
	// killTimeout is the time that git has to remove its lock files after SIGTERM.
	killTimeout = 2 * time.Second
)

// repositoryVariables would point git to another repository, as they do in a hook.
var repositoryVariables = []string{
	"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_NAMESPACE", "GIT_OBJECT_DIRECTORY",
	"GIT_ALTERNATE_OBJECT_DIRECTORIES", "GIT_QUARANTINE_PATH",
}

// mirror is a bare repository that only one follower writes. Its git has the user's configuration and credentials.
type mirror struct {
	directory string
	// lock is held until the follower exits.
	lock *os.File
}

// tip is the commit of one ref.
type tip struct {
	ref, commit string
	commitTime  time.Time
}

// getKey includes the ref, because a new ref needs an import even if another one has its commit. That one may have been
// skipped for its age, or its import may have expired.
func (t tip) getKey() string { return t.commit + " " + t.ref }

// openMirror locks directory, which must be missing, empty or an earlier follower's.
func openMirror(directory string) (*mirror, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	if len(entries) > 0 && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == lockFileName }) {
		return nil, errcode.FailedPrecondition.Errorf(
			"mirror directory %q has files that no follower wrote; give an empty or new directory", directory)
	}
	lock, err := lockDirectory(directory)
	return &mirror{directory: directory, lock: lock}, err
}

func lockDirectory(directory string) (*os.File, error) {
	lock, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(
			errcode.Busy.Errorf("another follower uses mirror directory %q: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// restoreLock creates and locks the directory again if something, such as a cleaner of caches, has removed the lock
// file. It accepts other files, since a git that ran during the removal may have written some.
func (m *mirror) restoreLock() (wasRemoved bool, _ error) {
	held, err := m.lock.Stat()
	if err != nil {
		return false, err
	}
	if current, err := os.Stat(filepath.Join(m.directory, lockFileName)); err == nil && os.SameFile(held, current) {
		return false, nil
	}
	if err := os.MkdirAll(m.directory, 0o700); err != nil {
		return true, err
	}
	lock, err := lockDirectory(m.directory)
	if err != nil {
		return true, err
	}
	m.lock, lock = lock, m.lock
	return true, lock.Close()
}

// clearIfIncomplete removes all refs and objects if a ref reaches a missing object, which no fetch would replace.
// It reads the whole history.
func (m *mirror) clearIfIncomplete(ctx context.Context) (isCleared bool, _ error) {
	_, err := m.runGit(ctx, 0, "rev-list", "--objects", "--all", "--quiet")
	if !errors.Is(err, errcode.Unavailable) || ctx.Err() != nil {
		return false, err
	}
	for _, name := range []string{"packed-refs", "refs", "objects", "shallow"} {
		if err := os.RemoveAll(filepath.Join(m.directory, name)); err != nil {
			return false, err
		}
	}
	return true, nil
}

// removeGitLocks deletes what a killed git has left, which would fail every later fetch. No git may be running.
func (m *mirror) removeGitLocks() error {
	return filepath.WalkDir(m.directory, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir() && strings.HasSuffix(path, ".lock"),
			path == filepath.Join(m.directory, "packed-refs.new"), path == filepath.Join(m.directory, "gc.pid"):
			return os.Remove(path)
		default:
			return nil
		}
	})
}

// initialize creates the repository if needed, with the object format of the branch at url.
func (m *mirror) initialize(ctx context.Context, url, branchRef string, idleTimeout time.Duration) error {
	if err := m.removeGitLocks(); err != nil {
		return err
	}
	listing, err := m.runGit(ctx, idleTimeout, "ls-remote", "--", url, branchRef)
	if err != nil {
		return err
	}
	commit, _, isFound := strings.Cut(listing, "\t")
	if !isFound {
		return errcode.NotFound.Errorf("the repository has no %s; name a branch with --branch", branchRef)
	}
	format := "sha1"
	if len(commit) == 64 {
		format = "sha256"
	}
	if _, err := m.runGit(ctx, 0, "init", "--quiet", "--bare", "--template=", "--object-format="+format); err != nil {
		return err
	}
	_, err = m.runGit(ctx, 0, "config", "--", "remote.origin.url", url)
	return err
}

// fetchTips makes the refs that match patterns equal to those at url, and returns those that name commits.
// Only the first pattern must match a ref.
func (m *mirror) fetchTips(
	ctx context.Context, url string, patterns []string, idleTimeout time.Duration,
) ([]tip, error) {
	// Without --update-shallow, git leaves the refs of a shallow remote as they were, and still exits with 0.
	// --unshallow would cut the mirror's history whenever the remote moves its shallow boundary forward.
	arguments := []string{"fetch", "--progress", "--prune", "--no-tags", "--no-auto-gc", "--update-shallow"}
	// "origin" would mean the first remote.origin.url, which the user's global configuration may have.
	arguments = append(arguments, "--", url)
	for index, pattern := range patterns {
		// git fails the whole fetch if the remote lacks a ref that is named without an asterisk.
		if index > 0 && !strings.Contains(pattern, "*") {
			pattern += "*"
		}
		arguments = append(arguments, "+"+pattern+":"+pattern)
	}
	if _, err := m.runGit(ctx, idleTimeout, arguments...); err != nil {
		return nil, err
	}
	// An annotated tag has its commit in the last two fields, and no committer date of its own.
	const format = "--format=%(refname) %(objectname) %(committerdate:unix) %(*objectname) %(*committerdate:unix)"
	listing, err := m.runGit(ctx, 0, "for-each-ref", "--sort=-committerdate", format)
	var tips []tip
	for line := range strings.Lines(listing) {
		fields := strings.FieldsFunc(line, func(character rune) bool { return character == ' ' || character == '\n' })
		seconds, parseErr := strconv.ParseInt(fields[len(fields)-1], 10, 64)
		if parseErr == nil && slices.ContainsFunc(patterns, func(p string) bool { return matchRef(p, fields[0]) }) {
			tips = append(tips, tip{ref: fields[0], commit: fields[len(fields)-2], commitTime: time.Unix(seconds, 0)})
		}
	}
	return tips, err
}

// matchRef matches as a refspec does, in which one asterisk stands for any text.
func matchRef(pattern, ref string) bool {
	prefix, suffix, hasAsterisk := strings.Cut(pattern, "*")
	rest, hasPrefix := strings.CutPrefix(ref, prefix)
	return pattern == ref || (hasAsterisk && hasPrefix && strings.HasSuffix(rest, suffix))
}

// runGit returns git's output. Unless idleTimeout is 0, it stops a git that reports no progress for that long.
func (m *mirror) runGit(ctx context.Context, idleTimeout time.Duration, arguments ...string) (string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errorOutput := &progressWriter{reportProgress: func() {}}
	if idleTimeout > 0 {
		timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no progress for %s", idleTimeout)) })
		defer timer.Stop()
		errorOutput.reportProgress = func() { timer.Reset(idleTimeout) }
	}
	options := []string{"--git-dir", m.directory, "-c", "gc.autoDetach=false"}
	command := exec.CommandContext(ctx, "git", append(options, arguments...)...)
	command.Env = slices.DeleteFunc(append(os.Environ(), "GIT_TERMINAL_PROMPT=0"), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(repositoryVariables, name)
	})
	command.Stderr = errorOutput
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.WaitDelay = killTimeout
	if idleTimeout > 0 {
		stop, err := watchPackData(command, errorOutput.reportProgress)
		if err != nil {
			return "", err
		}
		defer stop()
	}
	output, err := command.Output()
	switch {
	case err == nil:
		return string(output), nil
	case errors.Is(err, exec.ErrNotFound):
		return "", errcode.Unsupported.Errorf("git is not on PATH; install git 2.39 or later: %w", err)
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	}
	return "", errcode.Unavailable.Errorf(
		"git %s: %s: %q", arguments[0], err.Error(), bytes.TrimSpace(errorOutput.tail),
	)
}

// watchPackData calls reportProgress whenever the git of command receives a part of a pack, until stop returns.
// git prints no progress for a pack with fewer objects than fetch.unpackLimit, however large those are.
func watchPackData(command *exec.Cmd, reportProgress func()) (stop func(), err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	command.ExtraFiles = []*os.File{writer}
	command.Env = append(command.Env, "GIT_TRACE_PACKFILE=3")
	var reading sync.WaitGroup
	reading.Go(func() {
		for buffer := make([]byte, 64<<10); ; reportProgress() {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	})
	// A process that outlives git, such as an SSH master, may keep the pipe open.
	return func() {
		_ = errors.Join(writer.Close(), reader.Close()) // The data is not needed.
		reading.Wait()
	}, nil
}

// progressWriter keeps the end of git's error output, after its last progress line.
type progressWriter struct {
	reportProgress func()
	tail           []byte
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.reportProgress()
	w.tail = append(w.tail, bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n"))...)
	w.tail = w.tail[max(len(w.tail)-maxErrorOutputSize, bytes.LastIndexByte(w.tail, '\r')+1):]
	return len(data), nil
}
