package gitmount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/git/gitconfig"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// maxConfigFileCount bounds the files that are read for each query, and ends a cycle of includes.
	maxConfigFileCount = 64
	// maxSettingsSize bounds jobConfig.settings, which stay in memory for as long as their process runs.
	maxSettingsSize = 32 << 10
	// maxSmallConfigSize is how many bytes of files a query may read without one of largeConfigSlots.
	maxSmallConfigSize  = 64 << 10
	maxLargeConfigCount = 4
	largeConfigTimeout  = 5 * time.Second
)

// largeConfigSlots bounds the large configurations in memory, over all mounts. An ordinary one never waits for it.
var largeConfigSlots = semaphore.NewWeighted(maxLargeConfigCount)

// isRelevantKey reports whether key is in a section that has a default in Config, or a setting that isRelaxed accepts.
func isRelevantKey(key string) bool {
	section, name, _ := strings.Cut(key, ".")
	return slices.Contains([]string{"core", "index", "gc", "maintenance"}, section) && !strings.Contains(name, ".")
}

// jobConfig is the configuration of one git process, apart from configPath.
type jobConfig struct {
	// variables is the process's environment, and uid its user.
	variables []string
	uid       uint32
	// settings has the relevant variables of its files, in git's order. configPath follows overriddenCount of them.
	settings        []jobSetting
	overriddenCount int
}

type jobSetting struct {
	gitconfig.Variable
	// isConditional is true below an includeIf, whose condition is not evaluated.
	isConditional bool
}

// readJobConfig reads the configuration of process, which is git or its hook. After an error it is incomplete.
func (a *attachment) readJobConfig(process procfs.Proc) (*jobConfig, error) {
	search := configSearch{ctx: a.ctx, environment: map[string]string{}, worktree: a.root}
	var err error
	search.variables, err = process.Environ()
	var status unix.Stat_t
	if err := errors.Join(err, unix.Stat(fmt.Sprint("/proc/", process.PID), &status)); err != nil {
		return &search.jobConfig, err
	}
	search.uid = status.Uid
	for _, variable := range search.variables {
		name, value, _ := strings.Cut(variable, "=")
		search.environment[name] = value
	}
	// git sets GIT_EXEC_PATH for its children. Both it and git's executable are two levels below git's prefix.
	executable, _ := process.Executable()
	search.prefix = path.Join("/", cmp.Or(search.environment["GIT_EXEC_PATH"], executable), "../..")
	search.root, err = openProcessRoot(process.PID)
	if err != nil {
		return &search.jobConfig, err
	}
	defer closeFile(search.root)
	defer search.releaseSlot()
	for _, filePath := range search.listFiles() {
		err = errors.Join(err, search.readFile(filePath, false))
	}
	return &search.jobConfig, err
}

func openProcessRoot(processID int) (*os.File, error) {
	return os.OpenFile(fmt.Sprintf("/proc/%d/root", processID), unix.O_PATH, 0)
}

// configSearch builds a jobConfig.
type configSearch struct {
	jobConfig
	ctx         context.Context
	environment map[string]string
	// root is the process's root directory, at which absolute paths start. Other paths start at worktree.
	root, worktree *os.File
	// prefix is the directory that git is installed in.
	prefix    string
	fileCount int
	budget    gitconfig.Budget
	// readBytes counts the files so far, and settingsBytes the settings.
	readBytes     int64
	settingsBytes int
	hasSlot       bool
}

// admitFile precedes the read of a file with size bytes.
func (s *configSearch) admitFile(size int64) error {
	if s.readBytes += size; s.readBytes <= maxSmallConfigSize || s.hasSlot {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, largeConfigTimeout)
	defer cancel()
	if err := largeConfigSlots.Acquire(ctx, 1); err != nil {
		s.fileCount = maxConfigFileCount // The remaining files must not wait again.
		return fmt.Errorf("wait for the memory to read a large configuration: %w", err)
	}
	s.hasSlot = true
	return nil
}

func (s *configSearch) releaseSlot() {
	if s.hasSlot {
		largeConfigSlots.Release(1)
	}
}

// listFiles returns the files that git reads, in its order.
func (s *configSearch) listFiles() []string {
	var paths []string
	if gitconfig.IsFalse(s.environment["GIT_CONFIG_NOSYSTEM"]) {
		paths = s.applyOverride("GIT_CONFIG_SYSTEM", "/etc/gitconfig", path.Join(s.prefix, "etc/gitconfig"))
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

// readFile adds to s.settings.
func (s *configSearch) readFile(filePath string, isConditional bool) error {
	text, err := s.readText(filePath)
	if err != nil {
		return err
	}
	return s.budget.VisitVariables(text, func(variable gitconfig.Variable) error {
		hasCondition := strings.HasPrefix(variable.Key, "includeif.") && strings.HasSuffix(variable.Key, ".path")
		if variable.Key == "include.path" || hasCondition {
			return s.readInclude(filePath, variable.Value, isConditional || hasCondition)
		}
		if !isRelevantKey(variable.Key) {
			return nil
		}
		if s.settingsBytes += variable.GetSize(); s.settingsBytes > maxSettingsSize {
			return fmt.Errorf("the settings of core, index, gc and maintenance exceed %d bytes", maxSettingsSize)
		}
		s.settings = append(s.settings, jobSetting{variable, isConditional})
		return nil
	})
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
		s.overriddenCount = len(s.settings)
		return nil
	}
	return s.readFile(value, isConditional)
}

// readText returns "" unless filePath is a regular file.
func (s *configSearch) readText(filePath string) (string, error) {
	s.fileCount++
	if s.fileCount > maxConfigFileCount {
		return "", fmt.Errorf("more than %d configuration files", maxConfigFileCount)
	}
	if !path.IsAbs(filePath) {
		return readAdmittedFile(s.worktree, filePath, unix.RESOLVE_BENEATH, gitconfig.MaxFileSize, s.admitFile)
	}
	return readAdmittedFile(s.root, filePath, unix.RESOLVE_IN_ROOT, gitconfig.MaxFileSize, s.admitFile)
}

// readRegularFile resolves filePath from start with the flags of openat2 in resolve. It returns "" unless that is a
// regular file, and opens no device and no FIFO.
func readRegularFile(start *os.File, filePath string, resolve uint64, maxSize int64) (string, error) {
	return readAdmittedFile(start, filePath, resolve, maxSize, func(int64) error { return nil })
}

// readAdmittedFile is readRegularFile that first calls admit with the file's size, and stops if that fails.
func readAdmittedFile(
	start *os.File, filePath string, resolve uint64, maxSize int64, admit func(size int64) error,
) (string, error) {
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: resolve}
	descriptor, err := fd.OpenConfined(int(start.Fd()), filePath, &how)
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
	if err := admit(status.Size); err != nil {
		return "", err
	}
	file, err := os.OpenFile(getDescriptorPath(descriptor), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer closeFile(file)
	content, err := io.ReadAll(io.LimitReader(file, status.Size))
	return string(content), err
}
