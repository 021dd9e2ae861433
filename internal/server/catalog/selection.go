package catalog

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A selection intersects one list of names for each of its positive terms, and one for its age if few workspaces are
// old enough. All lists are in name order, and each step skips to the greatest of their next names, so the cost follows
// the shortest list. A filter with no such list reads every name. Names in the list of a negated term are then skipped,
// and the filter is applied to the row of each remaining candidate.

const (
	// maxCandidateCount bounds the work for one page of workspaces when few candidates match.
	maxCandidateCount = 2000
	// skipsPerCandidate is the number of steps in an index that cost about as much as the read of one candidate's row.
	skipsPerCandidate = 4
	// maxOldCount bounds the rows of the index of ages that one page sorts by name.
	maxOldCount = 10_000
	// maxDeletedCount is the number of matches in one DeleteMatching. Publications wait behind it in the applier.
	maxDeletedCount = 100
)

// nameScan yields the candidates with a name in [lower, upper), in order. A name with the id 0 is no candidate, and
// marks the progress of the search.
type nameScan func(lower, upper string) iter.Seq2[string, uint64]

type namedID struct {
	name string
	id   uint64
}

// nameList returns its first entry whose name is not less than name, or the zero value. Names must not decrease.
type nameList func(name string) namedID

func (r *Reader) scanNames(lower, upper string) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for suffix, value := range r.scanRange(1, newKey(nameTable).addBytes([]byte(lower)),
			newKey(nameTable).addBytes([]byte(upper))) {
			if !yield(suffix.getString(), key(value).getNumber(0)) {
				return
			}
		}
	}
}

// openLabelList returns the workspaces that have the label in term.
func (r *Reader) openLabelList(term selectorTerm) (list nameList, closeList func()) {
	prefix := slices.Clip(newLabelPrefix(term))
	iterator, err := r.rows.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: prefix.getPrefixEnd()})
	if err != nil {
		r.fail(err)
		return func(string) namedID { return namedID{} }, func() {}
	}
	return func(name string) (entry namedID) {
		if iterator.SeekGE(prefix.addBytes([]byte(name))) {
			entry.name, entry.id = decodeNameAndID(iterator.Key()[len(prefix):])
		}
		r.fail(iterator.Error()) // The next seek would clear it.
		return entry
	}, func() { r.fail(iterator.Close()) }
}

// readAgeList returns a superset of the workspaces whose age started by latestStart, or nil if there are too many.
func (r *Reader) readAgeList(latestStart int64) nameList {
	var entries []namedID
	for suffix := range r.scanRange(1, newKey(ageTable), newKey(ageTable, getAgePeriod(latestStart)+1)) {
		if len(entries) == maxOldCount {
			return nil
		}
		name, id := decodeNameAndID(suffix[numberLength:])
		entries = append(entries, namedID{name: name, id: id})
	}
	slices.SortFunc(entries, func(a, b namedID) int { return cmp.Compare(a.name, b.name) })
	return func(name string) namedID {
		for len(entries) > 0 && entries[0].name < name {
			entries = entries[1:]
		}
		if len(entries) == 0 {
			return namedID{}
		}
		return entries[0]
	}
}

// intersectLists needs at least one list.
func intersectLists(lists []nameList) nameScan {
	return func(lower, upper string) iter.Seq2[string, uint64] {
		return func(yield func(string, uint64) bool) {
			for next := lower; ; {
				entry := seekAll(lists, next)
				if entry.name == "" || entry.name >= upper || !yield(entry.name, entry.id) {
					return
				}
				next = entry.name
				if entry.id != 0 {
					next += "\x01" // This sorts after the name's terminator in a key, and before any longer name.
				}
			}
		}
	}
}

// seekAll advances each list once from name, and returns the name that the last one has reached. The id is 0 unless
// all lists have that name, and the result is the zero value if a list has ended.
func seekAll(lists []nameList, name string) namedID {
	result := lists[0](name)
	for _, list := range lists[1:] {
		if result.name == "" {
			break
		}
		if entry := list(result.name); entry.name != result.name {
			result = namedID{name: entry.name}
		}
	}
	return result
}

// selectWorkspaces returns up to limit workspaces that pass f at the steady time now, from the name firstName on, and
// the name at which to continue.
func (r *Reader) selectWorkspaces(
	f filter, mode access.Mode, now int64, firstName string, limit int,
) (matches []*catalogv1.Workspace, nextName string) {
	var lists, negatedLists []nameList
	if r.cluster.GetIsIndexed() {
		for _, term := range f.terms {
			list, closeList := r.openLabelList(term)
			defer closeList()
			if term.isNegated {
				negatedLists = append(negatedLists, list)
			} else {
				lists = append(lists, list)
			}
		}
		if f.minimumAge != 0 {
			if list := r.readAgeList(now - int64(f.minimumAge)); list != nil {
				lists = append(lists, list)
			}
		}
	}
	scan := r.scanNames
	if len(lists) > 0 {
		scan = intersectLists(lists)
	}
	candidates := subtractLists(r.scanAllowed(scan, mode, firstName), negatedLists)
	return r.findMatches(candidates, f, now, limit, maxCandidateCount)
}

// subtractLists replaces the id of each candidate that is in one of lists by 0.
func subtractLists(candidates iter.Seq2[string, uint64], lists []nameList) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for name, id := range candidates {
			if slices.ContainsFunc(lists, func(list nameList) bool { return list(name).name == name }) {
				id = 0
			}
			if !yield(name, id) {
				return
			}
		}
	}
}

// findMatches returns the candidates that pass f, and the name at which to continue.
func (r *Reader) findMatches(
	candidates iter.Seq2[string, uint64], f filter, now int64, matchLimit, candidateLimit int,
) (matches []*catalogv1.Workspace, nextName string) {
	remainingSteps := candidateLimit * skipsPerCandidate
	for name, id := range candidates {
		if len(matches) == matchLimit || remainingSteps <= 0 {
			return matches, name
		}
		if id == 0 {
			remainingSteps--
			continue
		}
		remainingSteps -= skipsPerCandidate
		if workspace := r.getMatch(id, f, now); workspace != nil {
			matches = append(matches, workspace)
		}
	}
	return matches, ""
}

// getMatch returns nil unless the workspace id exists and passes f.
func (r *Reader) getMatch(id uint64, f filter, now int64) *catalogv1.Workspace {
	workspace := r.getWorkspace(id)
	if workspace == nil || workspace.GetIsDeleted() {
		return nil
	}
	if !f.matchWorkspace(workspace, now) || r.isAbandoned(workspace) {
		return nil
	}
	return workspace
}

// SelectForDeletion returns Command.selection for request at the steady time now.
func (r *Reader) SelectForDeletion(
	request *controlv1.DeleteMatchingRequest, now time.Time,
) (*catalogv1.Selection, error) {
	if err := checkDeleteMatching(request); err != nil {
		return nil, err
	}
	parsed, err := parseFilter(request.GetFilter())
	matches, nextName := r.selectWorkspaces(
		parsed, access.Write, now.UnixNano(), request.GetPageToken(), maxDeletedCount,
	)
	selection := &catalogv1.Selection{NextPageToken: nextName}
	for _, workspace := range matches {
		selection.WorkspaceIds = append(selection.WorkspaceIds, workspace.GetId())
	}
	return selection, r.finish(err)
}

// confirmSelection returns those of the command's selected workspaces that still pass f, and the next page's token.
func (t *transaction) confirmSelection(f filter, pageToken string) (matches []*catalogv1.Workspace, nextToken string) {
	selection := t.command.GetSelection()
	if selection == nil {
		candidates := t.scanAllowed(t.scanNames, access.Write, pageToken)
		return t.findMatches(candidates, f, t.getAgeEnd(), maxPageSize, maxPageSize)
	}
	for _, id := range selection.GetWorkspaceIds() {
		if workspace := t.getMatch(id, f, t.getAgeEnd()); workspace != nil {
			matches = append(matches, workspace)
		}
	}
	return matches, selection.GetNextPageToken()
}
