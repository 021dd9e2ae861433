package ripgrep

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// derivePathCondition returns what the path of every file that the globs select satisfies, with a "/" after it.
// With usesDirectories, the path that ripgrep matches must be a suffix of that one. Otherwise only their names agree.
func derivePathCondition(v *invocation, usesDirectories bool) condition {
	var alternatives []condition
	for _, glob := range slices.Concat(v.values["glob"], v.values["iglob"]) {
		if strings.HasPrefix(glob, "!") {
			continue
		}
		// As in an ignore file, "#" starts a comment, and trailing space does not count.
		if !utf8.ValidString(glob) || strings.HasPrefix(glob, "#") || strings.ContainsAny(glob, `\[]`) ||
			strings.TrimSpace(glob) != glob {
			return nil
		}
		expansions := expandBraces(glob)
		if expansions == nil {
			return nil
		}
		for _, expansion := range expansions {
			if !usesDirectories {
				expansion = expansion[strings.LastIndexByte(expansion, '/')+1:]
			}
			alternatives = append(alternatives, deriveGlobCondition(expansion))
		}
	}
	return requireAny(alternatives)
}

// expandBraces returns nil if the braces of glob are nested or unbalanced, or give more than maxTermCount globs.
func expandBraces(glob string) (expansions []string) {
	prefix, rest, hasOpening := strings.Cut(glob, "{")
	choices, suffix, hasClosing := strings.Cut(rest, "}")
	switch {
	case strings.Contains(prefix, "}") || strings.Contains(choices, "{") || hasOpening != hasClosing:
		return nil
	case !hasOpening:
		return []string{glob}
	}
	for _, ending := range expandBraces(suffix) {
		for choice := range strings.SplitSeq(choices, ",") {
			expansions = append(expansions, prefix+choice+ending)
		}
	}
	if len(expansions) > maxTermCount {
		return nil
	}
	return expansions
}

func deriveGlobCondition(glob string) (required condition) {
	isWildcard := func(character rune) bool {
		return character == '*' || character == '?' || character >= utf8.RuneSelf || unicode.IsControl(character)
	}
	literals := strings.FieldsFunc(glob, isWildcard)
	for position, literal := range literals {
		isAtEnd := position == len(literals)-1 && strings.HasSuffix(glob, literal) && !strings.HasSuffix(glob, "/")
		literal = strings.Trim(literal, "/") // A slash beside "**", or at the start, may match nothing.
		if isAtEnd {
			literal += "/"
		}
		required = requireBoth(required, requireLiteral(literal))
	}
	return required
}
