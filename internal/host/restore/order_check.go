package restore

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

var (
	earliestTime = tree.Timestamp{Seconds: math.MinInt64}
	latestTime   = tree.Timestamp{Seconds: math.MaxInt64}
)

// selectOrder chooses the unchanged files that get new mtimes. It goes beyond maxExactBytes only if the restore would
// otherwise fail, because the copies then take seconds or minutes.
func (p *plan) selectOrder(ctx context.Context, roles map[tree.Timestamp]role) (*orderSearch, selection, error) {
	for p.maxCopyBytes = maxExactBytes; ; p.maxCopyBytes = maxRequiredBytes {
		search, selected, err := p.searchOrder(ctx, roles)
		if err != nil || p.config.TimeMode != OrderedTimes {
			return search, selected, err
		}
		unorderedPath, err := p.findUnorderedOutput(ctx, selected.orderedFrom)
		switch {
		case err != nil, unorderedPath == "":
			return search, selected, err
		case p.maxCopyBytes == maxExactBytes:
		case p.config.Replay != nil:
			return nil, selection{}, fmt.Errorf("%w, or over %d MiB, for the files that are newer than %q",
				ErrReplayTooLarge, maxRequiredBytes>>20, unorderedPath)
		default:
			return nil, selection{}, errcode.LimitExceeded.Errorf("%q would look newer than files that are newer in "+
				"the checkpoint, and their copies for new mtimes exceed %d MiB or half of the layer's free space: "+
				"restore with %s", unorderedPath, maxRequiredBytes>>20, timeModeAdvice)
		}
	}
}

// findUnorderedOutput returns a file that gets a new mtime although newer ones may not, and that a build could then
// take as fresh, or "". An intermediate file keeps its old mtime. A file that git tracks is a source: its mtime says
// when it was checked out, and git itself gives it a new one at every checkout.
func (p *plan) findUnorderedOutput(ctx context.Context, orderedFrom tree.Timestamp) (string, error) {
	var paths []string
	for _, output := range p.possibleOutputs {
		isKept := output.New.Link == nil && view.MatchName(intermediatePatterns, output.New.Name)
		if !isKept && view.CompareTimes(output.New.ModTime, orderedFrom) < 0 {
			paths = append(paths, output.Path)
		}
	}
	if len(paths) == 0 {
		return "", nil
	}
	untracked, err := p.config.ListUntracked(ctx, paths)
	if len(untracked) == 0 {
		return "", err
	}
	return slices.Min(untracked), err
}

// addPossibleOutput notes an entry that gets a new mtime.
func (p *plan) addPossibleOutput(entryPath string, entry *tree.Entry) {
	if isDirectory(entry) || getRole(entryPath) == roleGit {
		return
	}
	output := snapshot.Difference{Path: entryPath, New: entry}
	p.possibleOutputs = append(p.possibleOutputs, output)
	if p.oldestOutput == nil || view.CompareTimes(entry.ModTime, p.oldestOutput.New.ModTime) < 0 {
		p.oldestOutput = &output
	}
}

// checkTimes fails if the plan's mode promises mtimes that the mount or its forks would not have.
func (p *plan) checkTimes(ctx context.Context) error {
	if p.config.Replay != nil || p.config.TimeMode == AdvanceTimes {
		return nil
	}
	if p.immutablePath != "" && (p.oldestOutput != nil || p.config.TimeMode == StoredTimes) {
		return errcode.FailedPrecondition.Errorf("%q is immutable or append-only, and needs another mtime: clear that "+
			"flag with chattr, or restore with --mtimes=now", p.immutablePath)
	}
	if p.oldestOutput == nil {
		return nil
	}
	mixedPath, err := p.findMixedPath(ctx)
	switch {
	case mixedPath == "":
		return err
	case p.config.TimeMode == OrderedTimes:
		return errcode.FailedPrecondition.Errorf("%q is excluded, so checkpoints would keep its present version "+
			"beside the restored files, and a build in their forks could take it as fresh: fork the checkpoint "+
			"instead, or restore with %s", mixedPath, timeModeAdvice)
	}
	p.addWarning("%q is excluded, so it was not restored, and stays in checkpoints: if it is a build's output, it can "+
		"look fresh in a fork, so delete it there; if it is an input, touch it", mixedPath)
	return nil
}

// findMixedPath returns an excluded path that From has in another version than To, or "". Checkpoints keep From's.
func (p *plan) findMixedPath(ctx context.Context) (string, error) {
	for _, skippedPath := range slices.Sorted(slices.Values(p.skippedPaths)) {
		saved, err := p.config.Reader.ResolvePath(ctx, p.config.From, skippedPath)
		if err != nil {
			return "", err
		} else if saved != nil && getRole(skippedPath) != roleGit {
			return skippedPath, nil
		}
	}
	return "", nil
}
