package exclude

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
)

// glob matches one path component.
type glob []term

// term matches one byte of a set, or any run of bytes if it is a star.
type term struct {
	isStar bool
	set    [4]uint64
}

func (t *term) addRange(first, last byte) {
	for value := int(first); value <= int(last); value++ {
		t.set[value/64] |= 1 << (value % 64)
	}
}

// matchName needs no backtracking beyond the latest star, because every other term consumes exactly one byte.
func (g glob) matchName(name string) bool {
	var termIndex, offset, starEnd int
	starIndex := -1
	for offset < len(name) {
		switch {
		case termIndex < len(g) && g[termIndex].isStar:
			starIndex = termIndex
			starEnd = offset
			termIndex++
		case termIndex < len(g) && g[termIndex].set[name[offset]/64]&(1<<(name[offset]%64)) != 0:
			termIndex++
			offset++
		case starIndex >= 0:
			starEnd++
			termIndex = starIndex + 1
			offset = starEnd
		default:
			return false
		}
	}
	for termIndex < len(g) && g[termIndex].isStar {
		termIndex++
	}
	return termIndex == len(g)
}

// isLiteral reports whether the glob matches exactly one name.
func (g glob) isLiteral() bool {
	for _, current := range g {
		byteCount := 0
		for _, word := range current.set {
			byteCount += bits.OnesCount64(word)
		}
		if current.isStar || byteCount != 1 {
			return false
		}
	}
	return g != nil
}

// parseGlob parses text up to its first separator, and returns the number of bytes that it used.
func parseGlob(text string) (glob, int, error) {
	var parsed glob
	rest := text
	for rest != "" && rest[0] != '/' {
		var next term
		var err error
		switch rest[0] {
		case '*':
			next.isStar = true
			rest = rest[1:]
		case '?':
			next.addRange(0, 0xff)
			rest = rest[1:]
		case '[':
			next, rest, err = parseBracket(rest[1:])
		default:
			var literal byte
			literal, rest, err = parseLiteral(rest)
			if literal == '/' {
				err = errors.New(`escapes "/"; remove the backslash`)
			}
			next.addRange(literal, literal)
		}
		if err != nil {
			return nil, 0, err
		}
		parsed = append(parsed, next)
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
func parseBracket(text string) (parsed term, rest string, err error) {
	negated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if negated {
		text = text[1:]
	}
	for first := true; first || !strings.HasPrefix(text, "]"); first = false {
		if text == "" {
			return term{}, "", errors.New(`has a "[" with no "]"; write "\[" to match a bracket`)
		}
		text, err = parsed.addBracketItem(text)
		if err != nil {
			return term{}, "", err
		}
	}
	if negated {
		for index := range parsed.set {
			parsed.set[index] = ^parsed.set[index]
		}
	}
	return parsed, text[1:], nil
}

// addBracketItem adds the named class, range or single byte at the start of text.
func (t *term) addBracketItem(text string) (rest string, err error) {
	if end := strings.IndexByte(text, ']'); strings.HasPrefix(text, "[:") && end > 2 && text[end-1] == ':' {
		ranges, known := namedClasses[text[2:end-1]]
		if !known {
			return "", fmt.Errorf("has the unknown character class %q", text[:end+1])
		}
		for ; ranges != ""; ranges = ranges[2:] {
			t.addRange(ranges[0], ranges[1])
		}
		return text[end+1:], nil
	}
	first, rest, err := parseLiteral(text)
	last := first
	if len(rest) >= 2 && rest[0] == '-' && rest[1] != ']' {
		last, rest, err = parseLiteral(rest[1:])
	}
	t.addRange(first, max(first, last))
	return rest, err
}
