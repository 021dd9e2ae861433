package gitrepo

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxHistoryLength = 500
	// abbreviationLength keeps a full History at 4 KB in a pack.
	abbreviationLength = 16
)

// History holds the abbreviated IDs of a commit and of its newest ancestors. An import stores it, so that a host can
// compare two commits without git and without their repository.
type History []string

// Contains reports whether the history has a commit whose ID starts with prefix.
func (h History) Contains(prefix string) bool {
	prefix = prefix[:min(len(prefix), abbreviationLength)]
	return prefix != "" && slices.ContainsFunc(h, func(commit string) bool { return strings.HasPrefix(commit, prefix) })
}

// IsComplete reports whether the commit has no ancestor besides those in the history.
func (h History) IsComplete() bool { return len(h) > 0 && len(h) < maxHistoryLength }

// ResolveRevision returns the full ID of the commit that request names, and its history.
func ResolveRevision(ctx context.Context, request Request) (commit string, history History, err error) {
	source, err := inspectSource(ctx, request)
	if err == nil {
		history, err = source.git.listHistory(ctx, source.commit)
	}
	if err != nil {
		return "", nil, fmt.Errorf("git repository %q: %w", request.Repository, err)
	}
	return source.commit, history, nil
}

// ReadHistory returns the history of the commit that the snapshot at root was imported at or advanced to.
// It is empty for any other snapshot, and for an import of release 0.1.0.
func ReadHistory(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (History, error) {
	state, err := storedRepository{reader, root}.readState(ctx)
	return state.History, err
}

func (r *runner) listHistory(ctx context.Context, commit string) (History, error) {
	output, err := r.run(ctx, "", "rev-list", "--max-count="+strconv.Itoa(maxHistoryLength), commit, "--")
	var history History
	for line := range strings.FieldsSeq(output) {
		history = append(history, line[:min(len(line), abbreviationLength)])
	}
	return history, err
}
