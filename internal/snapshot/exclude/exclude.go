// Package exclude is the capture policy: it decides which names checkpoints, imports and rescues leave out. Those are
// the matches of a workspace's patterns, in gitignore syntax, git's own locks, and a restore's temporary files.
//
// Paths and patterns are byte strings, as they are for git. Matching takes polynomial time for every pattern.
package exclude

import (
	"errors"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Limits of Compile.
const (
	MaxPatternCount  = 256
	MaxPatternLength = 1024
)

// Policy is immutable. A nil Policy has no patterns, and leaves out transient files only.
type Policy struct {
	root *Scope
}

type rule struct {
	// components has one glob per path component. A nil glob stands for any number of components,
	// and is never the last.
	components    []glob
	negated       bool
	directoryOnly bool
}

// TrimLineEnds removes what a file that was saved on Windows adds to its lines. Workspaces store the result.
func TrimLineEnds(patterns []string) []string {
	var trimmed []string
	for _, pattern := range patterns {
		trimmed = append(trimmed, trimLineEnd(pattern))
	}
	return trimmed
}

func trimLineEnd(pattern string) string {
	return strings.TrimSuffix(strings.TrimPrefix(pattern, "\uFEFF"), "\r")
}

// Compile parses patterns, each of which is one line of a .gitignore file in the root directory.
// It ignores blank lines and comments, returns nil if no pattern is left, and rejects a pattern that can never match.
func Compile(patterns []string) (*Policy, error) {
	if len(patterns) > MaxPatternCount {
		return nil, errcode.InvalidArgument.Errorf(
			"%d exclude patterns; the limit is %d", len(patterns), MaxPatternCount,
		)
	}
	root := &Scope{}
	for _, pattern := range patterns {
		if len(pattern) > MaxPatternLength {
			return nil, errcode.InvalidArgument.Errorf("exclude pattern %.40q... has %d bytes; the limit is %d",
				pattern, len(pattern), MaxPatternLength)
		}
		line := trimTrailingSpaces(trimLineEnd(pattern))
		if line == "" || line[0] == '#' {
			continue
		}
		parsed, err := parseRule(line)
		if err != nil {
			return nil, errcode.InvalidArgument.Errorf("exclude pattern %q: %w", pattern, err)
		}
		root.addCursor(cursor{rule: &parsed})
	}
	if len(root.cursors) == 0 {
		return nil, nil
	}
	return &Policy{root: root}, nil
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
			return rule{}, errors.New(
				`has an empty, "." or ".." component; write "/name" for a name in the root directory`,
			)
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
