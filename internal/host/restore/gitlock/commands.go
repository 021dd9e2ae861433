package gitlock

import (
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// readOnlySubcommands change no repository, and can run for long, behind a pager or for an editor. Any other name,
// such as an alias or a command of a later git, counts as a writer. What these start is a process of its own.
var readOnlySubcommands = []string{
	"annotate", "blame", "cat-file", "check-attr", "check-ignore", "credential-cache--daemon", "daemon", "diff",
	"diff-tree", "fsmonitor--daemon", "grep", "help", "log", "ls-files", "ls-tree", "rev-list", "shortlog", "show",
}

// valueOptions are the options before the subcommand whose value may be the next argument.
var valueOptions = []string{
	"-C", "-c", "--attr-source", "--config-env", "--git-dir", "--namespace", "--shallow-file", "--super-prefix",
	"--work-tree",
}

// directoryVariables name the directories in which git keeps a repository.
var directoryVariables = []string{"GIT_DIR", "GIT_COMMON_DIR", "GIT_OBJECT_DIRECTORY"}

// command is a process of git.
type command struct {
	processID  int
	subcommand string
}

// findCommands returns the commands that may change a repository on device, and those that only read one. A process
// that cannot be read has ended.
func findCommands(device uint64) (writers, readers []command, err error) {
	processes, err := fd.ListProcesses()
	for _, process := range processes {
		prefix := "/proc/" + process + "/"
		executable, _ := os.Readlink(prefix + "exe")
		if !isGitName(path.Base(strings.TrimSuffix(executable, " (deleted)"))) {
			continue
		}
		subcommand, gitDirectory := parseArguments(readStrings(prefix + "cmdline"))
		if !usesDevice(prefix, gitDirectory, device) {
			continue
		}
		processID, _ := strconv.Atoi(process)
		if slices.Contains(readOnlySubcommands, subcommand) {
			readers = append(readers, command{processID, subcommand})
		} else {
			writers = append(writers, command{processID, subcommand})
		}
	}
	return writers, readers, err
}

// isStarting reports whether the process runs, and is younger than startupDuration.
func isStarting(processID int) bool {
	const (
		startTimeIndex = 19
		tick           = 10 * time.Millisecond
	)
	fields := readStatFields(processID)
	var now unix.Timespec
	if len(fields) <= startTimeIndex || fields[0] == "Z" || unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) != nil {
		return false
	}
	startTicks, _ := strconv.Atoi(fields[startTimeIndex])
	return time.Duration(now.Nano())-time.Duration(startTicks)*tick < startupDuration
}

// isGitName accepts git, its helpers, and a git that was renamed for a wrapper, such as git.real.
func isGitName(name string) bool {
	return name == "git" || strings.HasPrefix(name, "git-") || strings.HasPrefix(name, "git.")
}

func readStrings(filePath string) []string {
	data, _ := os.ReadFile(filePath)
	return strings.Split(string(data), "\x00")
}

// parseArguments returns the subcommand of git's arguments, which are not empty, and the value of --git-dir, if any.
func parseArguments(arguments []string) (subcommand, gitDirectory string) {
	if name, isDashed := strings.CutPrefix(path.Base(arguments[0]), "git-"); isDashed {
		return name, ""
	}
	for index := 1; index < len(arguments); index++ {
		if !strings.HasPrefix(arguments[index], "-") {
			return arguments[index], gitDirectory
		}
		option, value, hasValue := strings.Cut(arguments[index], "=")
		if !hasValue && slices.Contains(valueOptions, option) && index+1 < len(arguments) {
			index++
			value = arguments[index]
		}
		if option == "--git-dir" {
			gitDirectory = value
		}
	}
	return "", gitDirectory
}

// usesDevice reports whether the git at prefix, a directory of /proc, works in a directory on device, or has its
// repository there. git changes to the top of its worktree, where .git may be a file that names the repository.
func usesDevice(prefix, gitDirectory string, device uint64) bool {
	candidates := []string{".", ".git", gitDirectory}
	for _, variable := range readStrings(prefix + "environ") {
		if name, value, _ := strings.Cut(variable, "="); slices.Contains(directoryVariables, name) {
			candidates = append(candidates, value)
		}
	}
	return slices.ContainsFunc(candidates, func(candidate string) bool {
		return candidate != "" && leadsToDevice(prefix, prefix+"cwd", candidate, device)
	})
}

// leadsToDevice resolves name, which is relative to directory, as the process at prefix does. It follows a gitfile.
func leadsToDevice(prefix, directory, name string, device uint64) bool {
	resolved := resolvePath(prefix, directory, name)
	foundDevice, mode := readDevice(resolved)
	if mode == unix.S_IFREG {
		target, isGitFile := strings.CutPrefix(readSmallFile(resolved), "gitdir: ")
		if !isGitFile {
			return false
		}
		parent := resolved[:strings.LastIndexByte(resolved, '/')]
		foundDevice, mode = readDevice(resolvePath(prefix, parent, strings.TrimRight(target, "\r\n")))
	}
	// Only a directory of an overlay has its device.
	return mode == unix.S_IFDIR && foundDevice == device
}

// resolvePath does not clean its result, because ".." follows a link of /proc.
func resolvePath(prefix, directory, name string) string {
	if path.IsAbs(name) {
		return prefix + "root" + name
	}
	return directory + "/" + name
}

// readDevice returns a fileType of 0 after an error.
func readDevice(filePath string) (device uint64, fileType uint16) {
	// AT_STATX_DONT_SYNC keeps a network filesystem that hangs from blocking the call.
	const flags = unix.AT_STATX_DONT_SYNC | unix.AT_NO_AUTOMOUNT
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, filePath, flags, unix.STATX_TYPE, &status) != nil {
		return 0, 0
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor), status.Mode & unix.S_IFMT
}

// readSmallFile does not wait if a job has replaced the file by a FIFO.
func readSmallFile(filePath string) string {
	file, err := os.OpenFile(filePath, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	if status, err := file.Stat(); err != nil || !status.Mode().IsRegular() {
		return ""
	}
	data, _ := io.ReadAll(io.LimitReader(file, unix.PathMax))
	return string(data)
}

// readStatFields returns the fields of a process's stat file from the state on, or none if the process has ended.
func readStatFields(processID int) []string {
	data, _ := os.ReadFile("/proc/" + strconv.Itoa(processID) + "/stat")
	// The state and the parent follow the command's name, which may contain anything.
	return strings.Fields(string(data[strings.LastIndexByte(string(data), ')')+1:]))
}

// readParentID returns 0 for a process that has ended, or has no visible parent.
func readParentID(processID int) int {
	fields := readStatFields(processID)
	if len(fields) < 2 {
		return 0
	}
	parentID, _ := strconv.Atoi(fields[1])
	return parentID
}
