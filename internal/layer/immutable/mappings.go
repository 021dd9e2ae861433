package immutable

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
)

type fileID struct{ device, inode uint64 }

// mappings is the set of files that some process has mapped shared and writable.
type mappings struct {
	ids map[fileID]bool
	// names has the last component of each one's path.
	names map[string]bool
}

func newMappings() mappings { return mappings{map[fileID]bool{}, map[string]bool{}} }

func readWritableMappings() (mappings, error) {
	processes, err := fd.ListProcesses()
	found := newMappings()
	for _, process := range processes {
		if text, err := os.ReadFile("/proc/" + process + "/maps"); err == nil { // Otherwise the process has exited.
			found.parseMaps(string(text))
		}
	}
	return found, err
}

func (m mappings) parseMaps(text string) {
	for line := range strings.Lines(text) {
		_, rest, _ := strings.Cut(line, " ")
		if len(rest) < 4 || rest[1] != 'w' || rest[3] != 's' {
			continue
		}
		var offset, inode uint64
		var major, minor uint32
		if _, err := fmt.Sscanf(rest[4:], "%x %x:%x %d", &offset, &major, &minor, &inode); err == nil {
			m.ids[fileID{unix.Mkdev(major, minor), inode}] = true
			m.names[filepath.Base(strings.TrimSuffix(strings.TrimSuffix(line, "\n"), " (deleted)"))] = true
		}
	}
}

// containsFile reports whether the upper file at path may be mapped.
// The kernel lists a mapping under the upper inode before Linux 6.8, and under the overlay's inode since.
func (m mappings) containsFile(upperFile, overlayRoot int, path string) bool {
	var stat unix.Stat_t
	if unix.Fstat(upperFile, &stat) != nil || m.ids[fileID{stat.Dev, stat.Ino}] {
		return true
	}
	if merged, err := fd.OpenBeneath(overlayRoot, path); err == nil {
		defer fd.Close(merged)
		if unix.Fstat(merged, &stat) == nil {
			return m.ids[fileID{stat.Dev, stat.Ino}]
		}
	}
	// The overlay is unreachable or its lower filesystem is dead, which leaves the name to compare.
	return m.names[filepath.Base(path)]
}
