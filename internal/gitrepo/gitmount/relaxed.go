package gitmount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/gitrepo/gitconfig"
	"github.com/nuvola-labs/tine/internal/lazyregexp"
)

// maxConfigFileCount bounds the files that are read for each query, and ends a cycle of includes.
const maxConfigFileCount = 64

// relaxedVariable matches a variable through which `git -c` and its equivalents name such a setting, or another file.
var relaxedVariable = lazyregexp.New(`^GIT_CONFIG_(PARAMETERS|KEY_\d+)=(?is:.*(include(if\..*)?\.path|core\.` +
	`(filemode|symlinks|trustctime|checkstat|ignorecase)))`)

// mayIgnoreStatData reports whether the git that runs hook may have a setting under which a change goes unnoticed,
// such as core.fileMode=false. git records that result in the index, and never looks at the file again unless the
// fsmonitor reports it. So such a git must not get a newer token.
func (a *attachment) mayIgnoreStatData(hook procfs.Proc) bool {
	variables, err := hook.Environ()
	if err != nil || slices.ContainsFunc(variables, relaxedVariable.MatchString) {
		return true
	}
	search := configSearch{environment: map[string]string{}, worktree: a.root, relaxedKeys: map[string]bool{}}
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		search.environment[name] = value
	}
	search.root, err = os.OpenFile(fmt.Sprintf("/proc/%d/root", hook.PID), unix.O_PATH, 0)
	if err != nil {
		return true
	}
	defer closeFile(search.root)
	for _, filePath := range search.listFiles() {
		if search.readFile(filePath, false) != nil {
			return true
		}
	}
	return len(search.relaxedKeys) > 0
}

// configSearch reads the configuration of one git process.
type configSearch struct {
	environment map[string]string
	// root is the process's root directory, at which absolute paths start. Other paths start at worktree.
	root, worktree *os.File
	relaxedKeys    map[string]bool
	fileCount      int
}

// listFiles returns the files that git reads, in its order.
func (s *configSearch) listFiles() []string {
	var paths []string
	if gitconfig.IsFalse(s.environment["GIT_CONFIG_NOSYSTEM"]) {
		// The default depends on the prefix that git was built for.
		inPrefix := path.Join("/", s.environment["GIT_EXEC_PATH"], "../../etc/gitconfig")
		paths = s.applyOverride("GIT_CONFIG_SYSTEM", "/etc/gitconfig", inPrefix)
	}
	home := s.environment["HOME"]
	configHome := cmp.Or(s.environment["XDG_CONFIG_HOME"], home+"/.config")
	paths = append(paths, s.applyOverride("GIT_CONFIG_GLOBAL", configHome+"/git/config", home+"/.gitconfig")...)
	return append(paths, gitDirectoryName+"/config", gitDirectoryName+"/config.worktree")
}

func (s *configSearch) applyOverride(variable string, defaultPaths ...string) []string {
	if value, isSet := s.environment[variable]; isSet {
		return []string{value}
	}
	return defaultPaths
}

// readFile updates s.relaxedKeys. No condition of an include is evaluated, so such a file can only add keys.
func (s *configSearch) readFile(filePath string, isConditional bool) error {
	text, err := s.readText(filePath)
	for _, variable := range gitconfig.Parse(text) {
		hasCondition := strings.HasPrefix(variable.Key, "includeif.") && strings.HasSuffix(variable.Key, ".path")
		switch {
		case err != nil:
			return err
		case variable.Key == "include.path" || hasCondition:
			err = s.readInclude(filePath, variable.Value, isConditional || hasCondition)
		case isRelaxed(variable):
			s.relaxedKeys[variable.Key] = true
		case !isConditional:
			delete(s.relaxedKeys, variable.Key)
		}
	}
	return err
}

func (s *configSearch) readInclude(parentPath, value string, isConditional bool) error {
	switch {
	case strings.HasPrefix(value, "~/"):
		value = s.environment["HOME"] + value[1:]
	case strings.HasPrefix(value, "~"), strings.HasPrefix(value, "%("):
		return fmt.Errorf("cannot expand the included path %q", value)
	case !path.IsAbs(value):
		value = path.Dir(parentPath) + "/" + value
	}
	if value == configPath { // It is the daemon's own, and each open of it is intercepted.
		return nil
	}
	return s.readFile(value, isConditional)
}

func isRelaxed(variable gitconfig.Variable) bool {
	switch variable.Key {
	case "core.filemode", "core.symlinks", "core.trustctime":
		return gitconfig.IsFalse(variable.Value)
	case "core.ignorecase":
		return !gitconfig.IsFalse(variable.Value)
	default:
		return variable.Key == "core.checkstat" && strings.EqualFold(variable.Value, "minimal")
	}
}

// readText returns "" unless filePath is a regular file.
func (s *configSearch) readText(filePath string) (string, error) {
	s.fileCount++
	if s.fileCount > maxConfigFileCount {
		return "", fmt.Errorf("more than %d configuration files", maxConfigFileCount)
	}
	if !path.IsAbs(filePath) {
		return readRegularFile(s.worktree, filePath, unix.RESOLVE_BENEATH, gitconfig.MaxFileSize)
	}
	return readRegularFile(s.root, filePath, unix.RESOLVE_IN_ROOT, gitconfig.MaxFileSize)
}

// readRegularFile resolves filePath from start with the flags of openat2 in resolve. It returns "" unless that is a
// regular file, and opens no device and no FIFO.
func readRegularFile(start *os.File, filePath string, resolve uint64, maxSize int64) (string, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolve}
	descriptor, err := unix.Openat2(int(start.Fd()), filePath, &how)
	if isAbsent(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer unix.Close(descriptor) //nolint:errcheck // Nothing was written through it.
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	// A file of /proc has the size 0, and reading it can block or consume data.
	if err != nil || status.Mode&unix.S_IFMT != unix.S_IFREG || status.Size == 0 {
		return "", err
	}
	if status.Size > maxSize {
		return "", fmt.Errorf("%q has %d bytes; the limit is %d", filePath, status.Size, maxSize)
	}
	file, err := os.OpenFile(getDescriptorPath(descriptor), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer closeFile(file)
	content, err := io.ReadAll(io.LimitReader(file, status.Size))
	return string(content), err
}
