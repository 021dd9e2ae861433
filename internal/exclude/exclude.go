// Package exclude matches paths against patterns in gitignore syntax.
//
// Paths and patterns are byte strings, as they are for git. Matching takes polynomial time for every pattern.
package exclude

import (
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// Limits of Compile.
const (
	MaxPatternCount  = 256
	MaxPatternLength = 1024
)

// Matcher is an immutable list of patterns. A nil Matcher excludes nothing.
type Matcher struct {
	rules []rule
}

type rule struct {
	// components has one glob per path component. A nil glob stands for any number of components.
	components    []glob
	negated       bool
	directoryOnly bool
}

// Compile parses patterns, each of which is one line of a .gitignore file in the root directory.
// It ignores blank lines and comments, returns nil if no pattern is left, and refuses a pattern that can never match.
func Compile(patterns []string) (*Matcher, error) {
	if len(patterns) > MaxPatternCount {
		return nil, errcode.InvalidArgument.Errorf("%d exclude patterns; the limit is %d", len(patterns), MaxPatternCount)
	}
	var rules []rule
	for _, pattern := range patterns {
		if len(pattern) > MaxPatternLength {
			return nil, errcode.InvalidArgument.Errorf("exclude pattern %.40q... has %d bytes; the limit is %d",
				pattern, len(pattern), MaxPatternLength)
		}
		// Like git, this accepts the lines of a file that was saved on Windows.
		line := trimTrailingSpaces(strings.TrimSuffix(strings.TrimPrefix(pattern, "\uFEFF"), "\r"))
		if line == "" || line[0] == '#' {
			continue
		}
		parsed, err := parseRule(line)
		if err != nil {
			return nil, errcode.InvalidArgument.Errorf("exclude pattern %q: %w", pattern, err)
		}
		rules = append(rules, parsed)
	}
	if len(rules) == 0 {
		return nil, nil
	}
	return &Matcher{rules: rules}, nil
}

// Match reports whether path, which is relative to the root and separated by "/", is excluded.
// Everything below an excluded directory is excluded, whatever later patterns say. The root, "", never is.
// Otherwise no pattern applies at or below a swap name.
func (m *Matcher) Match(path string, isDirectory bool) bool {
	if m == nil || path == "" {
		return false
	}
	var storage [16]string
	names := slices.AppendSeq(storage[:0], strings.SplitSeq(path, "/"))
	for depth := 1; depth <= len(names) && !IsSwapName(names[depth-1]); depth++ {
		if m.matchLastRule(names[:depth], isDirectory || depth < len(names)) {
			return true
		}
	}
	return false
}

func (m *Matcher) matchLastRule(names []string, isDirectory bool) bool {
	for _, candidate := range slices.Backward(m.rules) {
		if (isDirectory || !candidate.directoryOnly) && candidate.matchNames(names) {
			return !candidate.negated
		}
	}
	return false
}

func (r *rule) matchNames(names []string) bool {
	if len(r.components) == 2 && r.components[0] == nil {
		return r.components[1].matchName(names[len(names)-1])
	}
	return matchSequence(len(r.components), len(names),
		func(index int) bool { return r.components[index] == nil },
		func(index, nameIndex int) bool { return r.components[index].matchName(names[nameIndex]) })
}

func parseRule(line string) (rule, error) {
	if strings.ContainsAny(line, "\x00\r\n") {
		return rule{}, errors.New("contains a line break or a NUL byte; give each pattern separately")
	}
	var parsed rule
	line, parsed.negated = strings.CutPrefix(line, "!")
	line, parsed.directoryOnly = strings.CutSuffix(line, "/")
	if !strings.Contains(line, "/") {
		parsed.components = append(parsed.components, nil)
	}
	for rest, more := strings.TrimPrefix(line, "/"), true; more; {
		component, length, err := parseGlob(rest)
		if err != nil {
			return rule{}, err
		}
		text := rest[:length]
		rest, more = strings.CutPrefix(rest[length:], "/")
		switch {
		case text == "" || text == "." || text == "..":
			return rule{}, errors.New(`has an empty, "." or ".." component; write "/name" for a name in the root directory`)
		case len(text) < 2 || strings.Trim(text, "*") != "":
			parsed.components = append(parsed.components, component)
		case more:
			parsed.components = append(parsed.components, nil)
		default: // A final "**" matches at least one component.
			parsed.components = append(parsed.components, nil, component)
		}
	}
	return parsed, nil
}

// trimTrailingSpaces removes the final spaces that no backslash escapes.
func trimTrailingSpaces(line string) string {
	end := 0
	for index := 0; index < len(line); index++ {
		if line[index] == '\\' {
			index++
		} else if line[index] == ' ' {
			continue
		}
		end = min(index+1, len(line))
	}
	return line[:end]
}
