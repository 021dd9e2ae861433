package ripgrep

import (
	"errors"
	"fmt"
	"strings"
)

// option is a flag of ripgrep under which a file without a match adds nothing to the output.
type option struct {
	short byte
	// hasValue is true if the flag takes one.
	hasValue bool
	// isFilter is true if the flag changes which files ripgrep visits.
	isFilter bool
}

// options has every flag with which a search is pruned. It has none that negates a field of invocation.
var options = map[string]option{
	"regexp": {short: 'e', hasValue: true}, "files": {}, "no-config": {}, "json": {},
	"fixed-strings": {short: 'F'}, "ignore-case": {short: 'i'}, "smart-case": {short: 'S'},
	"case-sensitive": {short: 's'}, "word-regexp": {short: 'w'}, "line-regexp": {short: 'x'},
	"multiline": {short: 'U'}, "multiline-dotall": {}, "crlf": {}, "text": {short: 'a'}, "binary": {},
	"count": {short: 'c'}, "count-matches": {}, "files-with-matches": {short: 'l'}, "quiet": {short: 'q'},

	"glob": {'g', true, true}, "iglob": {0, true, true}, "type": {'t', true, true}, "type-not": {'T', true, true},
	"type-add": {0, true, true}, "max-depth": {0, true, true}, "max-filesize": {0, true, true},
	"hidden": {'.', false, true}, "unrestricted": {'u', false, true}, "glob-case-insensitive": {isFilter: true},
	"no-ignore": {isFilter: true}, "no-ignore-dot": {isFilter: true}, "no-ignore-exclude": {isFilter: true},
	"no-ignore-global": {isFilter: true}, "no-ignore-parent": {isFilter: true}, "no-ignore-vcs": {isFilter: true},
	"no-require-git": {isFilter: true}, "no-follow": {}, "no-messages": {}, "no-ignore-messages": {},

	"after-context": {short: 'A', hasValue: true}, "before-context": {short: 'B', hasValue: true},
	"context": {short: 'C', hasValue: true}, "max-columns": {short: 'M', hasValue: true},
	"max-count": {short: 'm', hasValue: true}, "replace": {short: 'r', hasValue: true},
	"threads": {short: 'j', hasValue: true}, "color": {hasValue: true}, "colors": {hasValue: true},
	"sort": {hasValue: true}, "sortr": {hasValue: true}, "context-separator": {hasValue: true},
	"field-context-separator": {hasValue: true}, "field-match-separator": {hasValue: true},
	"byte-offset": {short: 'b'}, "line-number": {short: 'n'}, "no-line-number": {short: 'N'},
	"with-filename": {short: 'H'}, "no-filename": {short: 'I'}, "null": {short: '0'}, "only-matching": {short: 'o'},
	"pretty": {short: 'p'}, "column": {}, "no-column": {}, "heading": {}, "no-heading": {}, "trim": {}, "vimgrep": {},
	"max-columns-preview": {}, "no-context-separator": {}, "line-buffered": {}, "block-buffered": {}, "mmap": {},
	"no-mmap": {}, "sort-files": {},
}

// invocation is a command line of ripgrep that has only flags of options.
type invocation struct {
	// values has an element for each use of a flag, by its long name. That of a flag with no value is "".
	values          map[string][]string
	patterns, paths []string
	// filters are the arguments that select files.
	filters []string
}

func (v *invocation) hasAny(names ...string) bool {
	for _, name := range names {
		if len(v.values[name]) > 0 {
			return true
		}
	}
	return false
}

func (v *invocation) searchesHidden() bool {
	return v.hasAny("hidden") || len(v.values["unrestricted"]) >= 2
}

func (v *invocation) searchesBinary() bool {
	return v.hasAny("text", "binary") || len(v.values["unrestricted"]) >= 3
}

// parseArguments rejects every form that two releases of ripgrep may read differently.
func parseArguments(arguments []string) (*invocation, error) {
	v := &invocation{values: map[string][]string{}}
	for len(arguments) > 0 {
		argument := arguments[0]
		arguments = arguments[1:]
		var err error
		switch {
		case argument == "--":
			v.paths = append(v.paths, arguments...)
			arguments = nil
		case strings.HasPrefix(argument, "--"):
			name, value, hasValue := strings.Cut(argument[2:], "=")
			arguments, err = v.addFlag(name, value, hasValue, arguments)
		case strings.HasPrefix(argument, "-") && argument != "-":
			arguments, err = v.addShortFlags(argument[1:], arguments)
		default:
			v.paths = append(v.paths, argument)
		}
		if err != nil {
			return nil, err
		}
	}
	v.patterns = v.values["regexp"]
	switch {
	case v.hasAny("files") && v.hasAny("regexp", "json", "count", "count-matches", "files-with-matches"):
		return nil, errors.New("--files comes with a flag of another mode")
	case v.hasAny("files", "regexp"):
	case len(v.paths) == 0:
		return nil, errors.New("there is no pattern")
	default:
		v.patterns = v.paths[:1]
		v.paths = v.paths[1:]
	}
	return v, nil
}

// addShortFlags takes the letters of one argument, and returns what is left of following.
func (v *invocation) addShortFlags(letters string, following []string) (_ []string, err error) {
	for position := range len(letters) {
		name := findLongName(letters[position])
		if name == "" {
			return nil, fmt.Errorf("flag -%c is not supported", letters[position])
		}
		if value := letters[position+1:]; options[name].hasValue {
			return v.addFlag(name, value, value != "", following)
		}
		if following, err = v.addFlag(name, "", false, following); err != nil {
			return nil, err
		}
	}
	return following, nil
}

func findLongName(letter byte) string {
	for name, known := range options {
		if known.short == letter {
			return name
		}
	}
	return ""
}

// addFlag returns what is left of following.
func (v *invocation) addFlag(name, value string, isAttached bool, following []string) ([]string, error) {
	known, exists := options[name]
	switch {
	case !exists:
		return nil, fmt.Errorf("flag --%s is not supported", name)
	case isAttached && (!known.hasValue || value == "" || value[0] == '='):
		return nil, fmt.Errorf("flag --%s has the ambiguous value %q", name, value)
	case known.hasValue && !isAttached:
		if len(following) == 0 || following[0] == "--" || (name != "regexp" && strings.HasPrefix(following[0], "-")) {
			return nil, fmt.Errorf("flag --%s may lack its value", name)
		}
		value = following[0]
		following = following[1:]
	}
	v.values[name] = append(v.values[name], value)
	switch {
	case known.isFilter && known.hasValue && isAttached:
		v.filters = append(v.filters, "--"+name+"="+value)
	case known.isFilter && known.hasValue:
		v.filters = append(v.filters, "--"+name, value)
	case known.isFilter:
		v.filters = append(v.filters, "--"+name)
	}
	return following, nil
}
