package search

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// MaxCandidateCount bounds the paths of an answer, each of which costs ripgrep about 10 µs.
	MaxCandidateCount = 50_000
	// minCandidateLimit candidates are cheap enough, whatever share of their directories they are.
	minCandidateLimit = 1000
)

// lookup runs one query on the snapshot of a difference.
type lookup struct {
	*difference
	query *compiledQuery
	// scope has the ids below the query's directories.
	scope []idRange
	limit int
	// lastPage is that of the latest row, since ids are visited in order.
	lastPage decodedPage
	found    Candidates
	// lacksFilters is true if a file is a candidate only because it has no filter yet.
	lacksFilters bool
}

func (l *lookup) run(ctx context.Context, filters *filterCache) error {
	rowCount := 0
	for _, directory := range l.query.directories {
		ids, err := l.index.findSubtree(directory)
		if err != nil {
			return err
		}
		l.scope = append(l.scope, idRange{ids.Start, ids.End})
		rowCount += int(ids.End - ids.Start)
	}
	l.limit = min(MaxCandidateCount, max(minCandidateLimit, rowCount/2))
	for position := range l.index.Shards {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := l.searchShard(&l.index.Shards[position]); err != nil {
			return err
		}
	}
	for _, change := range l.changes {
		if l.query.isInScope(change.path) && l.isChangeSelected(change, filters) {
			l.addCandidate(change.path, change.entryType)
		}
	}
	return nil
}

// findSubtree returns no ids if the index has no such directory.
func (x *index) findSubtree(path string) (subtree, error) {
	ids := x.Root
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		rows, err := x.readRows(ids)
		position := slices.IndexFunc(rows, func(current row) bool { return current.name == name })
		if err != nil || position < 0 {
			return subtree{}, err
		}
		ids = rows[position].below
	}
	return ids, nil
}

func (l *lookup) overlapsScope(start, end uint32) bool {
	return slices.ContainsFunc(l.scope, func(ids idRange) bool { return ids.start < end && start < ids.end })
}

func (l *lookup) searchShard(part *shard) error {
	if !l.overlapsScope(part.FirstID, part.FirstID+part.RowCount) {
		return nil
	}
	selected, err := l.index.selectMatches(part, l.query)
	if err != nil {
		return err
	}
	unconditional, err := l.index.selectByTerms(part, nil, l.query.unconditional)
	if err != nil {
		return err
	}
	selected.addAll(unconditional)
	for position := range selected.listPositions() {
		id := part.FirstID + position
		if !l.overlapsScope(id, id+1) || l.isStale(id) {
			continue
		}
		if id >= l.lastPage.firstID+uint32(len(l.lastPage.rows)) {
			if l.lastPage, err = l.index.readPage(id); err != nil {
				return err
			}
		}
		current := &l.lastPage.rows[id-l.lastPage.firstID]
		path := snapshot.JoinPath(l.lastPage.directory, current.name)
		if unconditional.has(position) || l.query.matchesPath(path) {
			l.addCandidate(path, current.entryType)
		}
		if len(l.found.Files)+len(l.found.Directories) > l.limit {
			return errcode.LimitExceeded.Errorf("more than %d files can match", l.limit)
		}
	}
	return nil
}

func (l *lookup) isChangeSelected(change pendingEntry, filters *filterCache) bool {
	switch {
	case change.flags&l.query.unconditional != 0:
		return true
	case change.entryType != tree.File || !l.query.matchesPath(change.path):
		return false
	case l.query.content == nil || change.flags&l.query.anyContent != 0:
		return true
	}
	found, exists := filters.getFilter(change.content.Digest)
	l.lacksFilters = l.lacksFilters || !exists
	return !exists || found.mayMatch(l.query)
}

func (l *lookup) addCandidate(path string, entryType tree.Type) {
	if entryType == tree.Directory {
		l.found.Directories = append(l.found.Directories, path)
	} else {
		l.found.Files = append(l.found.Files, path)
	}
}

// checkDirectory fails if path is, or lies below, a directory that no index enters.
func checkDirectory(ctx context.Context, reader *snapshot.Reader, root tree.Entry, path string) error {
	entry := &root
	var prefix string
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		var err error
		entry, err = reader.Lookup(ctx, entry.Ref, name)
		if err != nil || entry == nil || entry.Type != tree.Directory {
			return err
		}
		prefix = snapshot.JoinPath(prefix, name)
		if classifyEntry(prefix, entry)&flagDiagnostic != 0 {
			return errcode.FailedPrecondition.Errorf("directory %q is not indexed", prefix)
		}
	}
	return nil
}
