// Package lazyregexp compiles a package-level regular expression on first use, so that it does not delay the start
// of every command.
package lazyregexp

import (
	"regexp"
	"sync"
)

// Regexp is safe for concurrent use.
type Regexp struct{ compile func() *regexp.Regexp }

// New returns a Regexp whose methods panic if expression is invalid.
func New(expression string) Regexp {
	return Regexp{sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })}
}

// Match is regexp.Regexp.Match.
func (r Regexp) Match(data []byte) bool { return r.compile().Match(data) }

// MatchString is regexp.Regexp.MatchString.
func (r Regexp) MatchString(text string) bool { return r.compile().MatchString(text) }

// FindStringSubmatch is regexp.Regexp.FindStringSubmatch.
func (r Regexp) FindStringSubmatch(text string) []string { return r.compile().FindStringSubmatch(text) }

// FindSubmatch is regexp.Regexp.FindSubmatch.
func (r Regexp) FindSubmatch(data []byte) [][]byte { return r.compile().FindSubmatch(data) }

// String returns the expression.
func (r Regexp) String() string { return r.compile().String() }
