// Package search tells which files of a snapshot can match a search, from indexes on the host's disk.
//
// An answer is a superset: it may name a file that does not match, and never omits one that does. An index describes
// one snapshot, and has the digest of each entry. It serves any similar snapshot, after a comparison that reads only
// the directories whose digests differ. So no name or time decides whether an index is current, and an index does not
// need its own snapshot to exist. Every record has a checksum, and a damaged index is deleted.
package search

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// A key names a posting list. It is the hash of a trigram, or hashCount plus the bit number of a flag.
const (
	hashBits  = 18
	hashCount = 1 << hashBits
	keyCount  = hashCount + keysPerBlock
	// The salts keep the trigrams of paths apart from those of contents.
	contentSalt = 0
	pathSalt    = 1 << 24
)

const (
	// binaryPrefixBytes is well inside the 64 KiB in which ripgrep looks for a NUL before it reports any match.
	binaryPrefixBytes = 8 << 10
	// maxContentBytes bounds the text of a file whose trigrams are indexed.
	maxContentBytes = 32 << 20
	// maxPathBytes leaves room within PATH_MAX for the prefix that a caller gives to ripgrep.
	maxPathBytes = 2048
)

// flags say why an entry is a candidate without its trigrams. A flagged directory stands for everything below it.
type flags uint8

const (
	// flagDiagnostic marks an entry about which ripgrep may print an error, whatever it looks for.
	flagDiagnostic flags = 1 << iota
	// flagPrivate is flagDiagnostic for every user but the mount's owner.
	flagPrivate
	// flagUnindexed marks a file whose content may match anything.
	flagUnindexed
	// flagBinary marks a file that is indexed only up to its first NUL.
	flagBinary
	// flagLinked marks a hard link, whose content changes with that of another name.
	flagLinked
	flagCount = iota
)

// appendKeys appends the keys of the bits of f.
func (f flags) appendKeys(keys []uint32) []uint32 {
	for bit := range uint32(flagCount) {
		if f&(1<<bit) != 0 {
			keys = append(keys, hashCount+bit)
		}
	}
	return keys
}

// classifyEntry returns the flags that need no content.
func classifyEntry(path string, entry *tree.Entry) (result flags) {
	requiredMode := uint32(0o444)
	switch entry.Type {
	case tree.Directory:
		requiredMode = 0o555
	case tree.Symlink:
		requiredMode = 0
	}
	missingMode := requiredMode &^ entry.Mode
	if missingMode != 0 {
		result |= flagPrivate
	}
	isIrregularIgnoreFile := entry.Type != tree.File && isIgnoreFile(path)
	isGitLink := entry.Type != tree.Directory && entry.Name == ".git"
	if missingMode&0o700 != 0 || len(path) > maxPathBytes || isIrregularIgnoreFile || isGitLink {
		result |= flagDiagnostic
	}
	if entry.Type == tree.File && entry.Link != nil {
		result |= flagLinked
	}
	return result
}

func isIgnoreFile(path string) bool {
	switch path[strings.LastIndexByte(path, '/')+1:] {
	case ".gitignore", ".ignore", ".rgignore":
		return true
	default:
		return strings.HasSuffix(path, ".git/info/exclude")
	}
}

// getValidGlobPart matches the classes and escapes of an ignore file that every release of ripgrep accepts.
var getValidGlobPart = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?m)^#.*|\\[[:punct:]]|\[[!^]?(?:a-z|A-Z|0-9|[\w.])+\]`)
})

// classifyIgnoreFile returns flagDiagnostic unless ripgrep is certain to parse content without an error.
func classifyIgnoreFile(content []byte) flags {
	if !utf8.Valid(content) || bytes.Contains(content, []byte(`\/`)) ||
		bytes.ContainsAny(getValidGlobPart().ReplaceAll(content, nil), "[{}\\\x00") {
		return flagDiagnostic
	}
	return 0
}

// classifyContent returns the part of content that is indexed, and the flags of the rest.
func classifyContent(content []byte) ([]byte, flags) {
	if bytes.HasPrefix(content, []byte("\xff\xfe")) || bytes.HasPrefix(content, []byte("\xfe\xff")) {
		return nil, flagUnindexed // ripgrep transcodes UTF-16.
	}
	var result flags
	if length := bytes.IndexByte(content[:min(len(content), binaryPrefixBytes)], 0); length >= 0 {
		content = content[:length]
		result = flagBinary
	}
	// Without case, the Kelvin sign matches "k" and the long s matches "s". No other rune folds to ASCII.
	if bytes.Contains(content, []byte("\u212a")) || bytes.Contains(content, []byte("\u017f")) {
		result |= flagUnindexed
	}
	return content, result
}

func foldByte(value byte) byte {
	if value-'A' < 26 {
		return value | 0x20
	}
	return value
}

// foldText lowers only ASCII, so that a substring of text stays one.
func foldText(text string) string {
	folded := []byte(text)
	for index, value := range folded {
		folded[index] = foldByte(value)
	}
	return string(folded)
}

// getPathText returns the text in which the literals of Query.Path occur.
func getPathText(path string) string { return path + "/" }

// keySet collects distinct keys. Its zero value is empty.
type keySet struct {
	isMember [hashCount]uint8
	keys     []uint32
}

// addTrigrams has no branch that depends on text, since about half of them would be mispredicted.
func (s *keySet) addTrigrams(text []byte, salt uint32) {
	if len(text) < 3 {
		return
	}
	count := len(s.keys)
	keys := slices.Grow(s.keys, min(len(text), hashCount+1))
	keys = keys[:cap(keys)]
	window := uint32(foldedBytes[text[0]])<<8 | uint32(foldedBytes[text[1]])
	for _, value := range text[2:] {
		window = window<<8&0xffffff | uint32(foldedBytes[value])
		key := hashTrigram(window | salt)
		keys[count] = key
		count += int(1 - s.isMember[key])
		s.isMember[key] = 1
	}
	s.keys = keys[:count]
}

func (s *keySet) reset() {
	for _, key := range s.keys {
		s.isMember[key] = 0
	}
	s.keys = s.keys[:0]
}

var foldedBytes = func() (table [256]byte) {
	for value := range table {
		table[value] = foldByte(byte(value))
	}
	return table
}()

func hashTrigram(trigram uint32) uint32 { return trigram * 0x9e3779b1 >> (32 - hashBits) }
