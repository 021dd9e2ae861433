package exclude

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// glob matches one path component. It is a series of terms, each a literal byte, or opcodePrefix and an opcode.
// Jobs write the patterns of attribute files, so a glob is about as large as its text.
type glob []byte

const (
	// opcodePrefix is NUL, which no pattern has.
	opcodePrefix = 0
	// starOpcode matches any run of bytes, and anyOpcode one byte.
	starOpcode = '*'
	anyOpcode  = '?'
	// setOpcode matches one byte of the byteSet that follows it.
	setOpcode = '['
)

// byteSet is a bitmap.
type byteSet [32]byte

func (s *byteSet) addRange(first, last byte) {
	for value := int(first); value <= int(last); value++ {
		s[value/8] |= 1 << (value % 8)
	}
}

// appendSet appends a literal for a set of one byte.
func (g glob) appendSet(set byteSet) glob {
	memberCount := 0
	var member byte
	for index, word := range set {
		if word != 0 {
			memberCount += bits.OnesCount8(word)
			member = byte(8*index + bits.TrailingZeros8(word))
		}
	}
	if memberCount == 1 && member != opcodePrefix {
		return append(g, member)
	}
	return append(append(g, opcodePrefix, setOpcode), set[:]...)
}

func (g glob) hasStar(termOffset int) bool {
	return termOffset < len(g) && g[termOffset] == opcodePrefix && g[termOffset+1] == starOpcode
}

// matchByte reports whether the term at termOffset, which is no star, matches value. end is the offset after that term.
func (g glob) matchByte(termOffset int, value byte) (end int, isMatch bool) {
	switch {
	case termOffset == len(g):
		return termOffset, false
	case g[termOffset] != opcodePrefix:
		return termOffset + 1, g[termOffset] == value
	case g[termOffset+1] == anyOpcode:
		return termOffset + 2, true
	default:
		return termOffset + 2 + len(byteSet{}), g[termOffset+2+int(value/8)]&(1<<(value%8)) != 0
	}
}

// matchName needs no backtracking beyond the latest star, because every other term consumes exactly one byte.
func (g glob) matchName(name string) bool {
	var termOffset, offset, starEnd int
	afterStar := -1
	for offset < len(name) {
		if g.hasStar(termOffset) {
			termOffset += 2
			afterStar = termOffset
			starEnd = offset
		} else if end, isMatch := g.matchByte(termOffset, name[offset]); isMatch {
			termOffset = end
			offset++
		} else if afterStar >= 0 {
			starEnd++
			termOffset = afterStar
			offset = starEnd
		} else {
			return false
		}
	}
	for g.hasStar(termOffset) {
		termOffset += 2
	}
	return termOffset == len(g)
}

// isLiteral reports whether the glob matches exactly one name.
func (g glob) isLiteral() bool { return g != nil && !slices.Contains(g, opcodePrefix) }

// parseGlob parses text up to its first separator, and returns the number of bytes that it used.
func parseGlob(text string) (glob, int, error) {
	var parsed glob
	rest := text
	for rest != "" && rest[0] != '/' {
		var err error
		switch rest[0] {
		case starOpcode, anyOpcode:
			parsed = append(parsed, opcodePrefix, rest[0])
			rest = rest[1:]
		case setOpcode:
			var set byteSet
			set, rest, err = parseBracket(rest[1:])
			parsed = parsed.appendSet(set)
		default:
			var literal byte
			literal, rest, err = parseLiteral(rest)
			if literal == '/' {
				err = errors.New(`escapes "/"; remove the backslash`)
			}
			parsed = append(parsed, literal)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return parsed, len(text) - len(rest), nil
}

func parseLiteral(text string) (literal byte, rest string, err error) {
	if text[0] != '\\' {
		return text[0], text[1:], nil
	}
	if len(text) == 1 {
		return 0, "", errors.New(`ends in a backslash; write "\\" to match one`)
	}
	return text[1], text[2:], nil
}

// namedClasses lists each class as pairs of a first and a last byte.
var namedClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

// parseBracket parses what follows a "[".
func parseBracket(text string) (parsed byteSet, rest string, err error) {
	negated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if negated {
		text = text[1:]
	}
	for first := true; first || !strings.HasPrefix(text, "]"); first = false {
		if text == "" {
			return byteSet{}, "", errors.New(`has a "[" with no "]"; write "\[" to match a bracket`)
		}
		text, err = parsed.addBracketItem(text)
		if err != nil {
			return byteSet{}, "", err
		}
	}
	if negated {
		for index := range parsed {
			parsed[index] = ^parsed[index]
		}
	}
	return parsed, text[1:], nil
}

// addBracketItem adds the named class, range or single byte at the start of text.
func (s *byteSet) addBracketItem(text string) (rest string, err error) {
	if end := strings.IndexByte(text, ']'); strings.HasPrefix(text, "[:") && end > 2 && text[end-1] == ':' {
		ranges, known := namedClasses[text[2:end-1]]
		if !known {
			return "", fmt.Errorf("has the unknown character class %q", text[:end+1])
		}
		for ; ranges != ""; ranges = ranges[2:] {
			s.addRange(ranges[0], ranges[1])
		}
		return text[end+1:], nil
	}
	first, rest, err := parseLiteral(text)
	last := first
	if len(rest) >= 2 && rest[0] == '-' && rest[1] != ']' {
		last, rest, err = parseLiteral(rest[1:])
	}
	s.addRange(first, max(first, last))
	return rest, err
}
