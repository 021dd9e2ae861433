package ripgrep

import (
	"fmt"
	"os"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sys/unix"
)

// These bound the lines that ripgrep compiles to regular expressions, whose size it limits. It looks the others up in a
// table.
const (
	maxDirectoryCount = 200
	maxDirectoryBytes = 48 << 10
)

// ignoreFile is an ignore file that hides everything but some paths.
//
// It has the lowest precedence, so a path that it lets pass is still subject to every other rule, but for one: a line
// that names a hidden path would reveal it. So unless hidden paths are searched, no line matches one.
type ignoreFile struct {
	searchesHidden bool
	text           []byte
	isListed       map[string]bool
	directoryBytes int
}

func newIgnoreFile(searchesHidden bool) *ignoreFile {
	f := &ignoreFile{searchesHidden: searchesHidden, isListed: map[string]bool{}}
	f.text = []byte(f.getWildcard() + "\n")
	return f
}

func (f *ignoreFile) getWildcard() string {
	if f.searchesHidden {
		return "*"
	}
	return "[!.]*"
}

// addPath lets prefix+path pass, and the directories between prefix and it.
func (f *ignoreFile) addPath(prefix, path string) error {
	for current := prefix + path; len(current) > len(prefix) && !f.isListed[current]; {
		f.isListed[current] = true
		nameStart := strings.LastIndexByte(current, '/') + 1
		if f.searchesHidden || current[nameStart] != '.' {
			if err := f.addLine(current, ""); err != nil {
				return err
			}
		}
		current = current[:max(nameStart-1, 0)]
	}
	return nil
}

// addDirectory is addPath, also for everything below path.
func (f *ignoreFile) addDirectory(prefix, path string) error {
	if f.directoryBytes += len(prefix) + len(path); f.directoryBytes > maxDirectoryBytes {
		return fmt.Errorf("the paths of the whole directories that can match have over %d bytes", maxDirectoryBytes)
	}
	if err := f.addPath(prefix, path); err != nil {
		return err
	}
	return f.addLine(prefix+path, "/**/"+f.getWildcard())
}

func (f *ignoreFile) addLine(path, suffix string) error {
	last, _ := utf8.DecodeLastRuneInString(path)
	hasAmbiguousEnd := last == '\\' || unicode.IsSpace(last)
	if hasAmbiguousEnd || !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
		return fmt.Errorf("an ignore file cannot name %q", path)
	}
	f.text = append(f.text, "!/"...)
	for index := range len(path) {
		if strings.IndexByte(`\*?[]{},`, path[index]) >= 0 {
			f.text = append(f.text, '\\')
		}
		f.text = append(f.text, path[index])
	}
	f.text = append(append(f.text, suffix...), '\n')
	return nil
}

// open returns a file in memory with the text.
func (f *ignoreFile) open() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("tine-rg", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the ignore file: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "tine-rg")
	if _, err := file.Write(f.text); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("write the ignore file: %w", err)
	}
	return file, nil
}
