package fd

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// ListProcesses returns the names of the processes' directories in /proc.
func ListProcesses() ([]string, error) {
	proc, err := OpenDirectory(unix.AT_FDCWD, "/proc")
	if err != nil {
		return nil, fmt.Errorf("open /proc: %w", err)
	}
	defer Close(proc)
	names, err := ReadNames(proc)
	return slices.DeleteFunc(names, func(name string) bool { return name[0] < '0' || name[0] > '9' }), err
}
