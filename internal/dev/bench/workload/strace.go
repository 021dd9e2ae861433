package workload

import (
	"bufio"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// maxStraceLineLength holds a call with two paths of PATH_MAX bytes, each escaped as four characters.
const maxStraceLineLength = 1 << 20

// StraceOptions make strace write what ConvertStraceLog reads: one whole call a line, with the path of each
// descriptor, and every byte of a path in hexadecimal.
var StraceOptions = []string{
	"--follow-forks", "--quiet=all", "--decode-fds=path", "--strings-in-hex", "--status=successful,failed",
	"--signal=none", "--trace=%file,getdents64",
}

// callPattern matches the thread id, the call's name, a first descriptor's path, a path argument, and the rest.
var callPattern = lazyregexp.New(`^(\d+) +(\w+)\((?:(\w+)<((?:\\x[0-9a-f]{2})*)>, )?(?:"((?:\\x[0-9a-f]{2})*)")?(.*)$`)

var writeFlagPattern = lazyregexp.New(`O_WRONLY|O_RDWR|O_CREAT`)

// accessKindByCall omits the calls that change the tree.
var accessKindByCall = map[string]AccessKind{
	"open": Read, "openat": Read, "openat2": Read, "execve": Read, "getdents64": List,
	"stat": Lookup, "lstat": Lookup, "newfstatat": Lookup, "statx": Lookup, "readlink": Lookup, "readlinkat": Lookup,
	"access": Lookup, "faccessat": Lookup, "faccessat2": Lookup,
}

// straceParser tracks the working directory of each thread, which strace shows only in calls that use AT_FDCWD.
type straceParser struct{ directoryByThread map[string]string }

// parseLine returns the access of a line, with an absolute path, or isAccess false.
func (p *straceParser) parseLine(line string) (kind AccessKind, path string, isAccess bool) {
	match := callPattern.FindStringSubmatch(line)
	if match == nil {
		return 0, "", false
	}
	thread := match[1]
	call := match[2]
	descriptor := match[3]
	rest := match[6]
	directory := decodeEscapes(match[4])
	path = decodeEscapes(match[5])
	switch descriptor {
	case "AT_FDCWD":
		p.directoryByThread[thread] = directory
	case "":
		directory = p.directoryByThread[thread]
	}
	if call == "chdir" {
		delete(p.directoryByThread, thread)
	}
	kind, isAccess = accessKindByCall[call]
	if !isAccess || writeFlagPattern.MatchString(rest) || (path == "" && kind != List) {
		return 0, "", false
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	return kind, filepath.Clean(path), filepath.IsAbs(path)
}

func decodeEscapes(text string) string {
	decoded, _ := strconv.Unquote(`"` + text + `"`) // callPattern admits only valid escapes.
	return decoded
}

// ConvertStraceLog returns the distinct accesses below root, up to the one that reads file number fileCount.
// The expected results are those that root gives now, so the traced command must not have changed it.
// Symlinks in a path's directories are resolved, so that each file has one name. root is absolute and has no symlink.
func ConvertStraceLog(log io.Reader, root string, fileCount int) (Trace, error) {
	reader := readerPool.Get().(*fileReader)
	defer readerPool.Put(reader)
	parser := straceParser{map[string]string{}}
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, maxStraceLineLength)
	var trace Trace
	isRecorded := map[Access]bool{}
	readCount := 0
	for readCount < fileCount && lines.Scan() {
		kind, path, isAccess := parser.parseLine(lines.Text())
		if !isAccess {
			continue
		}
		kind, path = resolveAccess(kind, path)
		relativePath, isInside := strings.CutPrefix(path, root+"/")
		key := Access{kind, File{Path: relativePath}}
		if !isInside || isRecorded[key] {
			continue
		}
		isRecorded[key] = true
		file, err := reader.describePath(unix.AT_FDCWD, kind, path)
		if err != nil {
			return nil, &fs.PathError{Op: "read", Path: path, Err: err}
		}
		file.Path = relativePath
		trace = append(trace, Access{kind, file})
		if kind == Read {
			readCount++
		}
	}
	if err := lines.Err(); err != nil {
		return nil, err
	}
	if readCount == 0 {
		return nil, errcode.InvalidArgument.Errorf("the command read no file below %s", root)
	}
	return trace, nil
}

// resolveAccess turns the open of anything but a regular file into a lookup.
func resolveAccess(kind AccessKind, path string) (AccessKind, string) {
	if kind == Read {
		resolved, resolveErr := filepath.EvalSymlinks(path)
		info, statErr := os.Stat(path)
		if resolveErr == nil && statErr == nil && info.Mode().IsRegular() {
			return Read, resolved
		}
		kind = Lookup
	}
	if directory, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		path = filepath.Join(directory, filepath.Base(path))
	}
	return kind, path
}
