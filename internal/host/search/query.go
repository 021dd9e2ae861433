package search

import (
	"slices"
	"strings"
)

// maxTermKeyCount bounds the posting lists that one Term reads. Fewer lists only give more candidates.
const maxTermKeyCount = 32

// Term holds for a text that has all of its literals, in any ASCII case.
type Term []string

// Query selects files. Content and Path each hold if they are empty, or if any of their terms does.
type Query struct {
	// Directories are the clean paths below which to look. The root is "".
	Directories []string
	Content     []Term
	// Path applies to a file's path, followed by "/".
	Path []Term
	// SearchesBinary is true if a match after a NUL counts.
	SearchesBinary bool
	// IsOwner is true if the search runs as the owner of the files.
	IsOwner bool
	// HasChangedLinks is true if any hard link may have other content than in the snapshot.
	HasChangedLinks bool
}

// Candidates has every file that a Query can select.
type Candidates struct {
	Files []string
	// Directories stand for everything below them.
	Directories []string
}

// compiledQuery is a Query with keys for literals. A nil list of terms holds for every file.
type compiledQuery struct {
	directories   []string
	content, path [][]uint32
	foldedPath    []Term
	// unconditional flags make an entry a candidate, and anyContent flags satisfy content.
	unconditional, anyContent flags
}

func compileQuery(query Query) *compiledQuery {
	compiled := &compiledQuery{
		directories: query.Directories,
		content:     compileTerms(query.Content, contentSalt), path: compileTerms(query.Path, pathSalt),
		unconditional: flagDiagnostic, anyContent: flagUnindexed,
	}
	for _, term := range query.Path {
		var folded Term
		for _, literal := range term {
			folded = append(folded, foldText(literal))
		}
		compiled.foldedPath = append(compiled.foldedPath, folded)
	}
	if !query.IsOwner {
		compiled.unconditional |= flagPrivate
	}
	if query.SearchesBinary {
		compiled.anyContent |= flagBinary
	}
	if query.HasChangedLinks {
		compiled.anyContent |= flagLinked
	}
	return compiled
}

// compileTerms returns nil if any term has no trigram.
func compileTerms(terms []Term, salt uint32) (compiled [][]uint32) {
	if len(terms) == 0 {
		return nil
	}
	set := new(keySet)
	for _, term := range terms {
		for _, literal := range term {
			set.addTrigrams([]byte(literal), salt)
		}
		if len(set.keys) == 0 {
			return nil
		}
		// The order of the hashes spreads the keys that are kept, and the first that are read, over the literals.
		keys := slices.Sorted(slices.Values(set.keys))
		compiled = append(compiled, keys[:min(len(keys), maxTermKeyCount)])
		set.reset()
	}
	return compiled
}

func (q *compiledQuery) matchesPath(path string) bool {
	if q.foldedPath == nil {
		return true
	}
	text := foldText(getPathText(path))
	return slices.ContainsFunc(q.foldedPath, func(term Term) bool {
		return !slices.ContainsFunc(term, func(literal string) bool { return !strings.Contains(text, literal) })
	})
}

func (q *compiledQuery) isInScope(path string) bool {
	return slices.ContainsFunc(q.directories, func(directory string) bool {
		return directory == "" || strings.HasPrefix(path, directory+"/")
	})
}
