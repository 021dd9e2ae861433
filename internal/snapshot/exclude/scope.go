package exclude

import (
	"slices"
	"strings"
)

// Classification says what a snapshot does with a name.
type Classification uint8

const (
	// Saved names are part of the snapshot.
	Saved Classification = iota
	// Excluded names match a pattern. They are the user's files, so they count as unsaved.
	Excluded
	// Transient names are git's locks and a restore's temporary files. They mean nothing without the process that
	// created them, so they are neither saved nor reported.
	Transient
)

// Scope is the state of a Policy inside one directory. It is immutable. Two directories whose scopes are equal give
// the same classifications to everything below them, so a rename between them needs no new decision.
type Scope struct {
	// cursors has the ways in which a rule matches the directory's path so far, in the order of the rules.
	cursors []cursor
	git     gitContext
	// inherited is the classification of every name below the directory, unless it is Saved.
	inherited Classification
}

// cursor is the component of a rule that the next name must match.
type cursor struct {
	rule  *rule
	index int
}

var (
	emptyScope    = &Scope{}
	omittedScopes = [...]*Scope{Excluded: {inherited: Excluded}, Transient: {inherited: Transient}}
)

// GetScope returns the scope of the directory at path, which is relative to the root and separated by "/".
func (p *Policy) GetScope(path string) *Scope {
	scope := emptyScope
	if p != nil {
		scope = p.root
	}
	if path != "" {
		for name := range strings.SplitSeq(path, "/") {
			scope = scope.Enter(name)
		}
	}
	return scope
}

// Classify returns the classification of path. The root, "", is always saved.
func (p *Policy) Classify(path string, isDirectory bool) Classification {
	if path == "" {
		return Saved
	}
	nameIndex := strings.LastIndexByte(path, '/') + 1
	return p.GetScope(path[:max(nameIndex-1, 0)]).Classify(path[nameIndex:], isDirectory)
}

// IsOmitted reports whether snapshots leave path out, for either reason.
func (p *Policy) IsOmitted(path string, isDirectory bool) bool {
	return p.Classify(path, isDirectory) != Saved
}

// Classify returns the classification of a name in the directory. As in git, the last rule that matches decides.
func (s *Scope) Classify(name string, isDirectory bool) Classification {
	switch {
	case s.inherited != Saved:
		return s.inherited
	case isTemporaryName(name), !isDirectory && s.git.isLock(name):
		return Transient
	}
	for _, current := range slices.Backward(s.cursors) {
		isLast := current.index == len(current.rule.components)-1
		if !isLast || (current.rule.directoryOnly && !isDirectory) || !current.matchName(name) {
			continue
		}
		if current.rule.negated {
			return Saved
		}
		return Excluded
	}
	return Saved
}

// Enter returns the scope of the subdirectory name. Everything below an omitted directory is omitted.
func (s *Scope) Enter(name string) *Scope {
	if class := s.Classify(name, true); class != Saved {
		return omittedScopes[class]
	}
	next := &Scope{git: s.git.enter(name)}
	for _, current := range s.cursors {
		components := current.rule.components
		switch {
		case !current.matchName(name):
		case components[current.index] == nil:
			next.addCursor(current)
		case current.index+1 < len(components):
			next.addCursor(cursor{current.rule, current.index + 1})
		}
	}
	if next.Equal(s) {
		return s
	}
	return next
}

// Equal reports whether the scopes are interchangeable.
func (s *Scope) Equal(other *Scope) bool {
	return s == other || s.git == other.git && s.inherited == other.inherited && slices.Equal(s.cursors, other.cursors)
}

// addCursor also adds the cursors that follow from a "**" matching no component. Cursors of one rule arrive in
// ascending order of index, apart from those that an earlier "**" has added already.
func (s *Scope) addCursor(added cursor) {
	last := len(s.cursors) - 1
	if last >= 0 && s.cursors[last].rule == added.rule && s.cursors[last].index >= added.index {
		return
	}
	s.cursors = append(s.cursors, added)
	if added.rule.components[added.index] == nil {
		s.addCursor(cursor{added.rule, added.index + 1})
	}
}

// matchName reports whether the cursor's component consumes name. No wildcard matches ".git", so a rule reaches a
// repository's own files only by spelling out that name.
func (c cursor) matchName(name string) bool {
	component := c.rule.components[c.index]
	if name == gitDirectoryName {
		return component.isLiteral() && component.matchName(name)
	}
	return component == nil || component.matchName(name)
}
