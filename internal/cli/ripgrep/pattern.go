package ripgrep

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

const (
	// These keep a request far below the daemon's limits. A condition that is cut to them only selects more.
	maxTermCount    = 64
	maxLiteralCount = 8
	maxLiteralBytes = 64
	// minLiteralBytes is the length of a trigram.
	minLiteralBytes = 3
	maxGroupDepth   = 64
)

// condition holds for a text that has all literals of any of its terms. nil holds for every text.
type condition [][]string

// requireLiteral returns the condition that a text has literal, which is UTF-8.
func requireLiteral(literal string) condition {
	if len(literal) < minLiteralBytes {
		return nil
	}
	return condition{{strings.ToValidUTF8(literal[:min(len(literal), maxLiteralBytes)], "")}}
}

// requireBoth returns only one of the two if their product is too large.
func requireBoth(left, right condition) (both condition) {
	if left == nil {
		return right
	}
	if right == nil || len(left)*len(right) > maxTermCount {
		return left
	}
	for _, first := range left {
		for _, second := range right {
			term := slices.Concat(first, second)
			both = append(both, term[:min(len(term), maxLiteralCount)])
		}
	}
	return both
}

func requireAny(alternatives []condition) condition {
	combined := slices.Concat(alternatives...)
	if len(combined) > maxTermCount || slices.ContainsFunc(alternatives, func(c condition) bool { return c == nil }) {
		return nil
	}
	return combined
}

// deriveContentCondition returns what every file with a match satisfies.
func deriveContentCondition(v *invocation) condition {
	// Release 13 joins the patterns as text, so a flag in one can apply to the next.
	mayIgnoreCase := v.hasAny("ignore-case", "smart-case") ||
		slices.ContainsFunc(v.patterns, func(pattern string) bool { return strings.Contains(pattern, "(?") })
	var alternatives []condition
	for _, pattern := range v.patterns {
		if !utf8.ValidString(pattern) {
			return nil
		}
		p := patternParser{rest: pattern, isFixed: v.hasAny("fixed-strings"), mayIgnoreCase: mayIgnoreCase}
		alternatives = append(alternatives, p.parseAlternation(0))
		if p.hasFailed || p.rest != "" {
			return nil
		}
	}
	return requireAny(alternatives)
}

// These match the constructs of Rust's regex syntax that the parser knows. Go's parser reads others, such as `\<`,
// `a{ 2}` or `[a&&b]`, without an error and with another meaning.
var (
	flagsSyntax      = lazyregexp.New(`^\(\?[imsuU-]+\)`)
	groupSyntax      = lazyregexp.New(`^\((?:\?[imsuU-]*:|\?P?<\w+>)?`)
	repetitionSyntax = lazyregexp.New(`^(?:[*+?]|\{\d+(?:,\d*)?\})\??`)
	// unknownSyntax is an atom whose text is not followed: a class, an assertion, or a character given by its number.
	unknownSyntax = lazyregexp.New(`^(?:[.^$]|\\[dDsSwWbBAzntr<>]|\\x[[:xdigit:]]{2}|\\[pP]\{\w+\}|` +
		`\[\^?(?:\[:\^?[a-z]+:\]|\\[dDsSwWntr[:punct:]]|[^][\\])+\])`)
)

// patternParser reads a pattern from the start of rest. Its results mean nothing once hasFailed is set.
type patternParser struct {
	rest                   string
	isFixed, mayIgnoreCase bool
	hasFailed              bool
}

// consume removes and returns the match of syntax, or "".
func (p *patternParser) consume(syntax lazyregexp.Regexp) string {
	match := syntax.FindStringSubmatch(p.rest)
	if match == nil {
		return ""
	}
	p.rest = p.rest[len(match[0]):]
	return match[0]
}

// startsWith reports whether rest starts with an operator that is among characters.
func (p *patternParser) startsWith(characters string) bool {
	return !p.isFixed && p.rest != "" && strings.IndexByte(characters, p.rest[0]) >= 0
}

func (p *patternParser) parseAlternation(depth int) condition {
	alternatives := []condition{p.parseSequence(depth)}
	for p.startsWith("|") {
		p.rest = p.rest[1:]
		alternatives = append(alternatives, p.parseSequence(depth))
	}
	return requireAny(alternatives)
}

func (p *patternParser) parseSequence(depth int) (required condition) {
	var literal strings.Builder
	for p.rest != "" && !p.hasFailed && !p.startsWith("|)") {
		text, group := p.parseAtom(depth)
		isRepeated, isOptional := p.parseRepetitions()
		if !isOptional {
			literal.WriteString(text)
		}
		if text == "" || isRepeated {
			required = requireBoth(required, requireLiteral(literal.String()))
			literal.Reset()
		}
		if !isOptional {
			required = requireBoth(required, group)
		}
	}
	return requireBoth(required, requireLiteral(literal.String()))
}

func (p *patternParser) parseRepetitions() (isRepeated, isOptional bool) {
	for p.startsWith("*+?{") {
		operator := p.consume(repetitionSyntax)
		if operator == "" {
			p.hasFailed = true
			break
		}
		isRepeated = true
		isOptional = isOptional || operator[0] == '*' || operator[0] == '?' || strings.HasPrefix(operator, "{0")
	}
	return isRepeated, isOptional
}

// parseAtom returns the character that the atom matches, or what a group requires, or neither.
func (p *patternParser) parseAtom(depth int) (text string, group condition) {
	switch {
	case p.startsWith("("):
		return "", p.parseGroup(depth)
	case p.startsWith("[") && strings.HasPrefix(p.rest, "[^]"): // That "]" is a member of the class.
		p.hasFailed = true
		return "", nil
	case p.startsWith(`.^$[\`) && p.consume(unknownSyntax) != "":
		return "", nil
	case p.startsWith(`\`) && len(p.rest) > 1 && strings.IndexByte(`\.+*?()|[]{}^$#&-~/"':=,;!@%_ `, p.rest[1]) >= 0:
		p.rest = p.rest[1:]
	case p.startsWith(`\[*+?{`):
		p.hasFailed = true
		return "", nil
	}
	character, length := utf8.DecodeRuneInString(p.rest)
	p.rest = p.rest[length:]
	// The index folds only ASCII. These scripts have no case in any release of Unicode.
	isCaseless := character < utf8.RuneSelf ||
		unicode.In(character, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul)
	if unicode.IsControl(character) || character == utf8.RuneError || (p.mayIgnoreCase && !isCaseless) {
		return "", nil
	}
	return string(character), nil
}

func (p *patternParser) parseGroup(depth int) condition {
	if p.consume(flagsSyntax) != "" {
		p.hasFailed = p.hasFailed || p.startsWith("*+?{")
		return nil
	}
	p.consume(groupSyntax) // The "?" of any other kind of group then fails as an atom.
	if depth == maxGroupDepth {
		p.hasFailed = true
		return nil
	}
	group := p.parseAlternation(depth + 1)
	if p.startsWith(")") {
		p.rest = p.rest[1:]
	} else {
		p.hasFailed = true
	}
	return group
}
