package overlay

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// mountRecord is a line of /proc/PID/mountinfo.
type mountRecord struct {
	// processes are those of the mount's namespace. Any of them may have exited.
	processes  []string
	id         int
	root       string
	mountPoint string
	name       Name
	// isPrivate is true if the mount is neither in a peer group nor the slave of one.
	isPrivate bool
}

// Table lists the overlay mounts of this process's namespace.
type Table struct{ records []mountRecord }

// ReadTable reads the current mounts.
func ReadTable() (*Table, error) {
	text, err := os.ReadFile("/proc/self/mountinfo")
	return &Table{parseMountinfo([]string{"self"}, string(text))}, err
}

// Find returns the oldest reachable mount of the whole overlay called name, or nil.
func (t *Table) Find(name Name) *Mount { return t.FindAt(name, func(string) bool { return true }) }

// FindAt is Find among the mounts whose mount point isSelected accepts.
func (t *Table) FindAt(name Name, isSelected func(mountPoint string) bool) *Mount {
	for _, record := range t.records {
		if record.name == name && record.root == "/" && isSelected(record.mountPoint) {
			if mount := record.open(); mount != nil {
				return mount
			}
		}
	}
	return nil
}

// FindAnywhere returns a mount of the overlay called name in any process's namespace, or nil.
// It may be a bind mount of a subdirectory, so it serves only to reach the superblock.
func FindAnywhere(name Name) (*Mount, error) {
	records, err := findMounts(name)
	for _, record := range records {
		if mount := record.open(); mount != nil {
			return mount, nil
		}
	}
	return nil, err
}

func (r mountRecord) open() *Mount {
	mount, _ := r.openThroughProcess()
	return mount
}

// openThroughProcess returns nil if none of the processes reaches the mount.
func (r mountRecord) openThroughProcess() (mount *Mount, process string) {
	for _, process := range r.processes {
		if root, err := openMount(unix.AT_FDCWD, "/proc/"+process+"/root"+r.mountPoint, r.id); err == nil {
			return &Mount{name: r.name, root: root}, process
		}
	}
	return nil, ""
}

// findMounts lists the mounts of the overlay called name in the namespaces of all processes.
func findMounts(name Name) ([]mountRecord, error) {
	return namespaceReader.List(func(record mountRecord) bool { return record.name == name })
}

// namespaceReader reads the mount tables of all namespaces.
var namespaceReader = mounttable.SharedReader[mountRecord]{Read: readAllNamespaces}

func readAllNamespaces(isSelected func(mountRecord) bool) ([]mountRecord, error) {
	namespaces, err := fd.ListMountNamespaces()
	var matches []mountRecord
	for _, namespace := range namespaces {
		records, readErr := readNamespaceMounts(namespace)
		err = errors.Join(err, readErr)
		for _, record := range records {
			if isSelected(record) {
				matches = append(matches, record)
			}
		}
	}
	return matches, err
}

// readNamespaceMounts uses the first process that has neither exited nor left namespace.
func readNamespaceMounts(namespace fd.MountNamespace) ([]mountRecord, error) {
	for index, process := range namespace.Processes {
		text, err := os.ReadFile("/proc/" + process + "/mountinfo")
		if fd.IsExhausted(err) {
			return nil, err
		} else if err == nil && namespace.Contains(process) {
			return parseMountinfo(namespace.Processes[index:], string(text)), nil
		}
	}
	return nil, nil
}

// parseMountinfo returns the overlay mounts in text, and skips every other line.
func parseMountinfo(processes []string, text string) []mountRecord {
	var records []mountRecord
	for line := range strings.Lines(text) {
		before, after, isOverlay := strings.Cut(line, " - overlay ")
		if !isOverlay {
			continue
		}
		fields := strings.Split(before, " ")
		id, err := strconv.Atoi(fields[0])
		if err != nil || len(fields) < 5 {
			continue
		}
		source, options, _ := strings.Cut(after, " ")
		name := Name{Source: unescape(source), Owner: parseOwner(options)}
		records = append(records,
			mountRecord{processes, id, unescape(fields[3]), unescape(fields[4]), name, len(fields) <= 6})
	}
	return records
}

// unescape decodes the kernel's \ooo escapes.
func unescape(field string) string {
	var decoded []byte
	for index := 0; index < len(field); index++ {
		character := field[index]
		if character == '\\' && index+3 < len(field) {
			if value, err := strconv.ParseUint(field[index+1:index+4], 8, 8); err == nil {
				character = byte(value)
				index += 3
			}
		}
		decoded = append(decoded, character)
	}
	return string(decoded)
}

// ContainsOwner reports whether the table has a mount of any overlay whose Name.Owner is owner.
func (t *Table) ContainsOwner(owner string) bool {
	return slices.ContainsFunc(t.records, func(record mountRecord) bool { return record.name.Owner == owner })
}

// Contains reports whether the table has a mount of the overlay called name.
func (t *Table) Contains(name Name) bool {
	return slices.ContainsFunc(t.records, func(record mountRecord) bool { return record.name == name })
}
