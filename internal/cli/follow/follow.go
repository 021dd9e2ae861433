// Package follow keeps a workspace at the head of a remote git branch. It is a client of a host daemon: it fetches into
// a mirror with its user's credentials, which the daemon never sees, and imports from there.
package follow

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// importedFileName has a line of tip.getKey for each other ref that needs no import any more.
	// Release 0.3.0 wrote only the commit.
	importedFileName = "tine-imported-1"
	// maxInitialAge keeps a new follower from importing every pull request that was ever opened.
	maxInitialAge = 24 * time.Hour
	// maxDetachedCount bounds a round's detached imports, so that a backlog does not delay a new commit.
	maxDetachedCount = 16
	maxRetryInterval = 30 * time.Second
)

// Config configures a Follower.
type Config struct {
	Client *client.Client
	// URL is anything that `git fetch` accepts. A path must be absolute.
	URL, Branch string
	// Patterns select other refs, such as refs/pull/*/head, whose commits get detached imports.
	Patterns []string
	// Name is the workspace, and MirrorDirectory an absolute path.
	Name, MirrorDirectory string
	// IdleTimeout stops a fetch that makes no progress.
	IdleTimeout time.Duration
	// ReportImport is called for each ref whose new commit is ready to be forked.
	ReportImport func(ref string, response *tinev1.ImportResponse)
}

// Follower compares the remote with the workspace in each round, so it needs no record of what it has missed.
type Follower struct {
	Config
	mirror        *mirror
	isInitialized bool
	// isVerified is true if the mirror was found complete, and no round has succeeded since.
	isVerified bool
	// imported is the content of importedFileName, or nil before a mirror's first fetch.
	imported map[string]bool
	// failures counts the failed imports of each commit, which then waits behind the others.
	failures map[string]int
	// batch is nil unless Run has started one that it has not stopped.
	batch       *batch
	reportMutex sync.Mutex
}

// Open checks config and locks the mirror. It uses no network.
func Open(ctx context.Context, config Config) (*Follower, error) {
	if err := limits.CheckName(config.Name); err != nil {
		return nil, err
	}
	if config.URL == "" || strings.HasPrefix(config.URL, "-") || strings.ContainsAny(config.URL, "\r\n") {
		return nil, errcode.InvalidArgument.Errorf("the URL is empty, starts with a dash, or has a line break")
	}
	opened, err := openMirror(config.MirrorDirectory)
	if err != nil {
		return nil, err
	}
	f := &Follower{Config: config, mirror: opened, failures: map[string]int{}}
	if err := errors.Join(f.checkRefs(ctx), f.loadImported()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close unlocks the mirror.
func (f *Follower) Close() error { return f.mirror.lock.Close() }

func (f *Follower) getBranchRef() string { return "refs/heads/" + f.Branch }

func (f *Follower) checkRefs(ctx context.Context) error {
	if _, err := f.mirror.runGit(ctx, 0, "check-ref-format", f.getBranchRef()); errors.Is(err, errcode.Unsupported) {
		return err
	} else if err != nil {
		return errcode.InvalidArgument.Errorf("branch %q is not a valid branch name", f.Branch)
	}
	for _, pattern := range f.Patterns {
		isValid := strings.HasPrefix(pattern, "refs/")
		if isValid {
			_, err := f.mirror.runGit(ctx, 0, "check-ref-format", "--refspec-pattern", pattern)
			isValid = err == nil
		}
		if !isValid {
			return errcode.InvalidArgument.Errorf(
				"ref pattern %q: expected a full ref name with at most one *, such as refs/pull/*/head", pattern)
		}
	}
	return nil
}

// Run polls until ctx ends. It passes each failure to reportError, and tries again after a growing delay.
// The other refs are imported in the background, so no commit of theirs delays the branch.
func (f *Follower) Run(ctx context.Context, interval time.Duration, reportError func(error)) {
	defer f.stopBatch()
	retryInterval := interval
	for ctx.Err() == nil {
		delay := interval
		if tips, err := f.pollBranch(ctx); err == nil {
			retryInterval = interval
			f.startBatch(ctx, tips)
		} else if ctx.Err() == nil {
			reportError(err)
			delay = retryInterval
			retryInterval = max(interval, min(2*retryInterval, maxRetryInterval))
		}
		f.waitForNextRound(ctx, delay, reportError)
	}
}

// batch is a running call of importOtherRefs. Until done is closed, it owns the Follower's imported and failures.
type batch struct {
	cancel  context.CancelFunc
	done    chan struct{}
	hasMore bool
	err     error
}

// startBatch does nothing while an earlier batch runs.
func (f *Follower) startBatch(ctx context.Context, tips []tip) {
	if f.batch != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	started := &batch{cancel: cancel, done: make(chan struct{})}
	f.batch = started
	go func() {
		defer close(started.done)
		started.hasMore, started.err = f.importOtherRefs(ctx, tips)
	}()
}

func (f *Follower) stopBatch() {
	if f.batch != nil {
		f.batch.cancel()
		<-f.batch.done
		f.batch = nil
	}
}

// waitForNextRound waits for delay, or until a batch succeeds that has left refs for the next one.
func (f *Follower) waitForNextRound(ctx context.Context, delay time.Duration, reportError func(error)) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	if running := f.batch; running != nil {
		select {
		case <-ctx.Done():
			return
		case <-running.done:
		}
		f.stopBatch()
		if running.err == nil && running.hasMore {
			return
		}
		if running.err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			reportError(running.err)
		}
	}
	<-ctx.Done()
}

// Poll brings the workspace and the other refs up to date.
func (f *Follower) Poll(ctx context.Context) error {
	for {
		tips, err := f.pollBranch(ctx)
		if err != nil {
			return err
		}
		if hasMore, err := f.importOtherRefs(ctx, tips); err != nil || !hasMore {
			return err
		}
	}
}

// pollBranch fetches all refs, and brings the workspace up to date. It replaces a mirror that has lost objects.
func (f *Follower) pollBranch(ctx context.Context) ([]tip, error) {
	tips, mayLackObjects, err := f.tryPollBranch(ctx)
	if mayLackObjects && !f.isVerified {
		isCleared, clearErr := f.mirror.clearIfIncomplete(ctx)
		if !isCleared {
			f.isVerified = clearErr == nil
			return nil, errors.Join(err, clearErr)
		}
		f.isInitialized = false
		tips, _, err = f.tryPollBranch(ctx)
	}
	f.isVerified = f.isVerified && err != nil
	return tips, err
}

// tryPollBranch sets mayLackObjects for a failure that no outage of the remote or the daemon explains.
func (f *Follower) tryPollBranch(ctx context.Context) (_ []tip, mayLackObjects bool, _ error) {
	wasRemoved, err := f.mirror.restoreLock()
	if wasRemoved {
		f.isInitialized = false
		f.isVerified = false
	}
	if err != nil {
		return nil, false, err
	}
	hasReachedRemote := !f.isInitialized
	if !f.isInitialized {
		if err := f.mirror.initialize(ctx, f.URL, f.getBranchRef(), f.IdleTimeout); err != nil {
			return nil, false, err
		}
	}
	tips, err := f.mirror.fetchTips(ctx, f.URL, append([]string{f.getBranchRef()}, f.Patterns...), f.IdleTimeout)
	f.isInitialized = err == nil
	if err != nil {
		return nil, hasReachedRemote, err
	}
	err = f.importBranch(ctx, tips)
	return tips, err != nil && !errors.Is(err, client.Unavailable), err
}

// importBranch follows a forced push too, and repairs a workspace that something else has moved or deleted.
func (f *Follower) importBranch(ctx context.Context, tips []tip) error {
	index := slices.IndexFunc(tips, func(current tip) bool { return current.ref == f.getBranchRef() })
	if index < 0 {
		return errcode.NotFound.Errorf("%s names no commit", f.getBranchRef())
	}
	log, err := f.Client.ListCheckpoints(ctx, &tinev1.ListCheckpointsRequest{Name: f.Name, PageSize: 1})
	if errors.Is(err, client.NotFound) {
		err = f.resetImported()
	}
	if err != nil {
		return err
	}
	if head := log.GetCheckpoints(); len(head) > 0 && head[0].GetGitCommit() == tips[index].commit {
		return nil
	}
	request := &tinev1.ImportRequest{Revision: f.getBranchRef(), Force: true}
	if err := f.importRef(ctx, f.getBranchRef(), request); err != nil {
		return err
	}
	_, err = f.mirror.runGit(ctx, 0, "gc", "--auto", "--quiet")
	return err
}

func (f *Follower) importRef(ctx context.Context, ref string, request *tinev1.ImportRequest) error {
	request.Name = f.Name
	request.Path = f.MirrorDirectory
	request.Git = true
	response, err := f.Client.Import(ctx, request)
	if err != nil {
		return fmt.Errorf("import %s: %w", ref, err)
	}
	f.reportMutex.Lock()
	defer f.reportMutex.Unlock()
	f.ReportImport(ref, response)
	return nil
}

// importOtherRefs imports the newest commits first, and reports whether it has left any for the next round.
func (f *Follower) importOtherRefs(ctx context.Context, tips []tip) (hasMore bool, err error) {
	imported := map[string]bool{}
	failures := map[string]int{}
	var pending []tip
	for _, current := range tips {
		isOld := f.imported == nil && time.Since(current.commitTime) > maxInitialAge
		if f.imported[current.getKey()] || f.imported[current.commit] || isOld {
			imported[current.getKey()] = true
		} else if current.ref != f.getBranchRef() { // Its import may be trimmed, so it counts for no other ref.
			pending = append(pending, current)
			failures[current.commit] = f.failures[current.commit]
		}
	}
	f.failures = failures
	slices.SortStableFunc(pending, func(a, b tip) int { return failures[a.commit] - failures[b.commit] })
	for _, current := range pending[:min(len(pending), maxDetachedCount)] {
		err = f.importRef(ctx, current.ref, &tinev1.ImportRequest{Revision: current.commit, Detached: true})
		if err != nil {
			failures[current.commit]++
			break
		}
		imported[current.getKey()] = true
	}
	return len(pending) > maxDetachedCount, errors.Join(err, f.saveImported(imported))
}

func (f *Follower) loadImported() error {
	data, err := os.ReadFile(filepath.Join(f.MirrorDirectory, importedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	f.imported = map[string]bool{}
	for line := range strings.Lines(string(data)) {
		f.imported[strings.TrimSuffix(line, "\n")] = true
	}
	return err
}

// resetImported starts over as with a new mirror, because the detached imports of a deleted workspace no longer count.
func (f *Follower) resetImported() error {
	f.stopBatch()
	f.imported = nil
	return os.RemoveAll(filepath.Join(f.MirrorDirectory, importedFileName))
}

// saveImported writes no file until there are patterns, so that maxInitialAge applies to their first fetch.
func (f *Follower) saveImported(imported map[string]bool) error {
	path := filepath.Join(f.MirrorDirectory, importedFileName)
	_, statErr := os.Stat(path) // The mirror may have been removed.
	if len(f.Patterns) == 0 || (statErr == nil && f.imported != nil && maps.Equal(imported, f.imported)) {
		return nil
	}
	f.imported = imported
	text := strings.Join(slices.Sorted(maps.Keys(imported)), "\n") + "\n"
	return fd.WriteDurably(path, []byte(text))
}
