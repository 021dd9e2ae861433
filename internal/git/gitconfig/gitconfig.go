// Package gitconfig parses git's configuration files, as git-config(1) specifies them. Jobs write those files, so the
// daemon must not run git on them.
package gitconfig

import (
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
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
// The result can be 300 times as large as text, so a job's file goes through a Budget.
func Parse(text string) (file File) {
	_ = visitVariables(text, func(variable Variable) error { // The visitor returns no error.
		file = append(file, variable)
		return nil
	})
	return file
}

const (
	// maxExpandedSize bounds the files of one Budget, together with their variables.
	maxExpandedSize = 8 << 20
	// variableOverhead is the memory of a Variable besides its bytes.
	variableOverhead = 48
)

// GetSize returns about how many bytes of memory v takes.
func (v Variable) GetSize() int { return len(v.Key) + len(v.Value) + variableOverhead }

// Budget bounds the expanded size of one configuration, over all of its files. The zero value is ready.
type Budget struct{ usedBytes int }

// VisitVariables calls visit for each variable that Parse gives, until visit fails or b is exhausted.
// visit may call it again for an included file.
func (b *Budget) VisitVariables(text string, visit func(Variable) error) error {
	if err := b.charge(len(text)); err != nil {
		return err
	}
	return visitVariables(text, func(variable Variable) error {
		if err := b.charge(variable.GetSize()); err != nil {
			return err
		}
		return visit(variable)
	})
}

func (b *Budget) charge(byteCount int) error {
	if b.usedBytes += byteCount; b.usedBytes > maxExpandedSize {
		return errcode.LimitExceeded.Errorf(
			"git's configuration files expand to more than %d bytes, with their includes", maxExpandedSize)
	}
	return nil
}

func visitVariables(text string, visit func(Variable) error) error {
	var section string
	text = strings.ReplaceAll(strings.TrimPrefix(text, "\uFEFF"), "\r\n", "\n")
	for {
		text = strings.TrimLeft(text, " \t\r\n")
		switch {
		case text == "":
			return nil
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
			if err := visit(variable); err != nil {
				return err
			}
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
