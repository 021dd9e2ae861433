// Package gitconfig parses git's configuration files, as git-config(1) specifies them. Jobs write those files, so the
// daemon must not run git on them.
package gitconfig

import (
	"slices"
	"strings"
)

// MaxFileSize bounds what callers read of one file.
const MaxFileSize = 1 << 20

// Variable is one setting. Key has the form of `git config --list`: only its subsection can have upper case.
type Variable struct{ Key, Value string }

// File has the variables of a file, in order.
type File []Variable

// GetValue returns the last value of key.
func (f File) GetValue(key string) (value string, isSet bool) {
	for _, variable := range slices.Backward(f) {
		if variable.Key == key {
			return variable.Value, true
		}
	}
	return "", false
}

// IsFalse reports whether git reads value as the boolean false.
func IsFalse(value string) bool {
	return strings.Trim(value, "0") == "" || slices.Contains([]string{"false", "no", "off"}, strings.ToLower(value))
}

// Parse follows no include. A variable with no value gets "true". Text that git rejects gives arbitrary variables.
func Parse(text string) File {
	var file File
	var section string
	text = strings.ReplaceAll(strings.TrimPrefix(text, "\uFEFF"), "\r\n", "\n")
	for {
		text = strings.TrimLeft(text, " \t\r\n")
		switch {
		case text == "":
			return file
		case text[0] == '#' || text[0] == ';':
			_, text, _ = strings.Cut(text, "\n")
		case text[0] == '[':
			section, text = parseSection(text[1:])
		default:
			var name string
			name, text = cutBeforeAny(text, "= \t\r\n#;")
			variable := Variable{Key: section + "." + strings.ToLower(name), Value: "true"}
			if rest, hasValue := strings.CutPrefix(strings.TrimLeft(text, " \t"), "="); hasValue {
				variable.Value, text = parseValue(rest, "\n#;")
			}
			file = append(file, variable)
		}
	}
}

func cutBeforeAny(text, terminators string) (before, rest string) {
	if index := strings.IndexAny(text, terminators); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

// maxSectionLength bounds the memory of the keys, each of which repeats its section.
const maxSectionLength = 512

// parseSection parses what follows a "[".
func parseSection(text string) (section, rest string) {
	name, rest := cutBeforeAny(text, " \t]")
	section = strings.ToLower(name)
	subsection, rest := parseValue(rest, "\n]")
	if subsection != "" {
		section += "." + subsection
	}
	return section[:min(len(section), maxSectionLength)], strings.TrimPrefix(rest, "]")
}

var escapes = map[byte]string{'\n': "", 'n': "\n", 't': "\t", 'b': "\b", '"': `"`, '\\': `\`}

// parseValue reads up to the first of terminators that is not quoted. rest starts with that byte.
func parseValue(text, terminators string) (value, rest string) {
	var parsed []byte
	trimmedLength := 0
	isQuoted := false
	for rest = strings.TrimLeft(text, " \t"); rest != ""; rest = rest[1:] {
		character := rest[0]
		switch {
		case !isQuoted && strings.IndexByte(terminators, character) >= 0:
			return string(parsed[:trimmedLength]), rest
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\' && len(rest) > 1:
			rest = rest[1:]
			parsed = append(parsed, escapes[rest[0]]...)
		default:
			parsed = append(parsed, character)
		}
		if isQuoted || character != ' ' && character != '\t' {
			trimmedLength = len(parsed)
		}
	}
	return string(parsed[:trimmedLength]), ""
}
