// Package gitattr finds the attributes with which git converts a file of a snapshot, as gitattributes(5) specifies.
// Jobs write the attribute files, so the daemon must not run git on them.
package gitattr

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const (
	// FileName is the name of the attribute file of any directory.
	FileName = ".gitattributes"
	// Set is the value of "name". An unspecified attribute is empty.
	Set = "set"
	// Unset is the value of "-name".
	Unset = "unset"

	// maxStackBytes bounds the attribute files that apply to one path, and maxParsedBytes the memory of their rules.
	maxStackBytes  = 4 << 20
	maxParsedBytes = 24 << 20
	// These are the memory of a rule, a macro and a state, besides their text and pattern. That of a macro covers the
	// stack of its expansion.
	ruleOverhead  = 64
	macroOverhead = 512
	stateOverhead = 16
	// maxLineLength is the length from which git ignores a line.
	maxLineLength = 2048
)

// conversionNames has the attributes of a Conversion.
var conversionNames = []string{"text", "crlf", "eol", "ident", "filter", "working-tree-encoding"}

// Conversion has the attributes that make a checked-out file differ from its blob.
type Conversion struct{ Text, CRLF, EOL, Ident, Filter, Encoding string }

// GetCheckoutEffect returns the part of c that decides the bytes of a checkout, if no setting of git selects CRLF.
// It leaves out Filter, whose effect depends on the configuration.
func (c Conversion) GetCheckoutEffect() Conversion {
	effect := Conversion{Encoding: c.Encoding}
	if c.Ident == Set {
		effect.Ident = Set
	}
	mode := c.Text
	if !slices.Contains([]string{Set, Unset, "input", "auto"}, mode) {
		mode = c.CRLF
	}
	if c.EOL == "crlf" && mode != Unset {
		effect.EOL = c.EOL
		if mode == "auto" {
			effect.Text = mode
		}
	}
	return effect
}

type rule struct {
	pattern exclude.FilePattern
	states  []string
}

// attributeFile is the file of one directory, which may have none.
type attributeFile struct {
	// directory is nil if the snapshot lacks it.
	directory *tree.Entry
	name      string
	rules     []rule
	macros    map[string][]string
	// stackBytes is the size of this file and of those above it, and parsedBytes that of their rules and macros.
	stackBytes  uint64
	parsedBytes int
}

// Matcher is for one goroutine, and is fastest for paths in sorted order.
type Matcher struct {
	reader *snapshot.Reader
	root   tree.Entry
	// stack has the files from the root to the directory of the latest path.
	stack    []attributeFile
	override attributeFile
	defaults attributeFile
	// AddedFiles has attribute files that apply although root lacks them, by the path of their directory.
	AddedFiles map[string]*tree.Entry
}

// NewMatcher returns a Matcher for the worktree at root.
func NewMatcher(reader *snapshot.Reader, root tree.Entry) *Matcher {
	return &Matcher{reader: reader, root: root}
}

// LoadOverride adds the .git/info/attributes of a repository, which overrides every other file. entry may be nil.
func (m *Matcher) LoadOverride(ctx context.Context, entry *tree.Entry) error {
	return m.loadFile(ctx, &m.override, entry)
}

// SetDefaults adds the text of a user's attribute file, which every other file overrides.
func (m *Matcher) SetDefaults(text []byte) error {
	if len(text) > maxStackBytes {
		return errcode.LimitExceeded.Errorf(
			"git's global attribute files have %d bytes; the limit is %d", len(text), maxStackBytes)
	}
	return m.defaults.parseText(string(text))
}

// FindConversion returns the attributes of the file at path, which need not exist.
func (m *Matcher) FindConversion(ctx context.Context, path string) (Conversion, error) {
	names := strings.Split(path, "/")
	if err := m.loadStack(ctx, names[:len(names)-1]); err != nil {
		return Conversion{}, err
	}
	values := map[string]string{}
	m.applyRules(ctx, values, m.override.rules, names)
	for depth, file := range slices.Backward(m.stack) {
		m.applyRules(ctx, values, file.rules, names[depth:])
	}
	m.applyRules(ctx, values, m.defaults.rules, names)
	maps.DeleteFunc(values, func(name, value string) bool {
		return (name == "filter" || name == "working-tree-encoding") && (value == Set || value == Unset)
	})
	return Conversion{
		Text: values["text"], CRLF: values["crlf"], EOL: values["eol"], Ident: values["ident"],
		Filter: values["filter"], Encoding: values["working-tree-encoding"],
	}, ctx.Err()
}

// applyRules stops early if ctx ends.
func (m *Matcher) applyRules(ctx context.Context, values map[string]string, rules []rule, names []string) {
	const checkInterval = 64
	for index, current := range slices.Backward(rules) {
		if index%checkInterval == 0 && ctx.Err() != nil {
			return
		}
		if current.pattern.MatchPath(names) {
			m.applyStates(values, current.states)
		}
	}
}

// applyStates sets the attributes that values lacks, and expands the macros among them.
func (m *Matcher) applyStates(values map[string]string, states []string) {
	for _, state := range slices.Backward(states) {
		name, value := parseState(state)
		if _, isDecided := values[name]; isDecided {
			continue
		}
		macro := m.findMacro(name)
		if len(macro) == 0 && !slices.Contains(conversionNames, name) {
			continue
		}
		values[name] = value
		if value == Set {
			m.applyStates(values, macro)
		}
	}
}

func (m *Matcher) findMacro(name string) []string {
	for _, macros := range []map[string][]string{m.override.macros, m.stack[0].macros, m.defaults.macros} {
		if states, isDefined := macros[name]; isDefined {
			return states
		}
	}
	if name == "binary" {
		return []string{"-text"}
	}
	return nil
}

func parseState(state string) (name, value string) {
	name, value, hasValue := strings.Cut(state, "=")
	switch {
	case strings.HasPrefix(name, "-"):
		return name[1:], Unset
	case strings.HasPrefix(name, "!"):
		return name[1:], ""
	case hasValue:
		return name, value
	default:
		return name, Set
	}
}

// loadStack makes m.stack that of the directory with those path components.
func (m *Matcher) loadStack(ctx context.Context, names []string) (err error) {
	for depth, name := range append([]string{""}, names...) {
		if depth < len(m.stack) && m.stack[depth].name == name {
			continue
		}
		m.truncateStack(depth)
		file := attributeFile{directory: &m.root}
		if depth > 0 {
			parent := m.stack[depth-1]
			file = attributeFile{name: name, stackBytes: parent.stackBytes, parsedBytes: parent.parsedBytes}
			if parent.directory != nil {
				file.directory, err = m.reader.ResolvePath(ctx, *parent.directory, name)
			}
		}
		var entry *tree.Entry
		if err == nil && file.directory != nil {
			entry, err = m.reader.ResolvePath(ctx, *file.directory, FileName)
		}
		if entry == nil && len(m.AddedFiles) > 0 {
			entry = m.AddedFiles[strings.Join(names[:depth], "/")]
		}
		if err == nil {
			err = m.loadFile(ctx, &file, entry)
		}
		if err != nil {
			return err
		}
		m.stack = append(m.stack, file)
	}
	m.truncateStack(len(names) + 1)
	return nil
}

// truncateStack frees the deeper files, which the limits no longer count.
func (m *Matcher) truncateStack(length int) { m.stack = slices.Delete(m.stack, length, len(m.stack)) }

// loadFile parses entry, which may be nil, into file. git follows no symlink there.
func (m *Matcher) loadFile(ctx context.Context, file *attributeFile, entry *tree.Entry) error {
	if entry == nil || entry.Type != tree.File {
		return nil
	}
	file.stackBytes += entry.Ref.Size
	if file.stackBytes > maxStackBytes {
		return errcode.LimitExceeded.Errorf(
			"git's attribute files for one path have %d bytes; the limit is %d", file.stackBytes, maxStackBytes)
	}
	var text strings.Builder
	err := m.reader.ReadChunks(ctx, entry.Ref, func(data []byte, _ bool) error {
		text.Write(data)
		return nil
	})
	if err != nil {
		return err
	}
	return file.parseText(text.String())
}

func (f *attributeFile) parseText(text string) error {
	f.macros = map[string][]string{}
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		if len(line) <= maxLineLength {
			f.parseLine(strings.TrimFunc(line, isBlank))
		}
		if f.parsedBytes > maxParsedBytes {
			return errcode.LimitExceeded.Errorf(
				"the rules of git's attribute files for one path expand to more than %d bytes", maxParsedBytes)
		}
	}
	return nil
}

func isBlank(character rune) bool { return strings.ContainsRune(" \t\r\n", character) }

func (f *attributeFile) parseLine(line string) {
	if line == "" || line[0] == '#' {
		return
	}
	fields := strings.FieldsFunc(line, isBlank)
	pattern := fields[0]
	states := fields[1:]
	if quoted, err := strconv.QuotedPrefix(line); err == nil && line[0] == '"' {
		pattern, _ = strconv.Unquote(quoted) // QuotedPrefix has validated it.
		states = strings.FieldsFunc(line[len(quoted):], isBlank)
	}
	if name, isMacro := strings.CutPrefix(pattern, "[attr]"); isMacro {
		f.macros[name] = states
		f.parsedBytes += macroOverhead + len(name) + stateOverhead*cap(states)
		return
	}
	if len(states) == 0 {
		return
	}
	if parsed, isValid := exclude.ParseFilePattern(pattern); isValid {
		f.rules = append(f.rules, rule{parsed, states})
		f.parsedBytes += ruleOverhead + parsed.GetSize() + stateOverhead*cap(states)
	}
}
