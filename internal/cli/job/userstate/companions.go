package userstate

import (
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// companionSeparators may follow a file's name in that of a companion, as in "app.db-wal".
	companionSeparators = ".-_~"
	asciiLetters        = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"
)

// journalSuffixes name the companions that hold changes to a file which itself may stay untouched.
var journalSuffixes = []string{"-wal", ".wal", "-journal", ".journal"}

// companions groups the files that the job has written or removed in one directory. A journal, an index or a checksum
// is valid only beside its own version of a file, so if one file of a group conflicts, none reaches its path.
// A group has the names that extend another, as "app.db-wal" does "app.db", and those that differ only in an
// alphabetic extension, as "app.dat" and "app.dir" do. The zero value has no files.
type companions struct {
	isFile map[string]bool
	// isConflicting is indexed by the result of getGroup.
	isConflicting map[string]bool
	// displacedOrigins has displacedCopy.origin by the name of each file that the job or the host has renamed.
	displacedOrigins map[string]uint64
}

// getBase returns the shortest of the files that name extends, or else name.
func (c companions) getBase(name string) string {
	for index := 1; index < len(name); index++ {
		if strings.IndexByte(companionSeparators, name[index]) >= 0 && c.isFile[name[:index]] {
			return name[:index]
		}
	}
	return name
}

func (c companions) getGroup(name string) string {
	base := c.getBase(name)
	if extension := filepath.Ext(base); extension != base && strings.TrimRight(extension, asciiLetters) == "." {
		return strings.TrimSuffix(base, extension)
	}
	return base
}

func (c companions) hasConflict(name string) bool {
	return len(c.isConflicting) > 0 && c.isConflicting[c.getGroup(name)]
}

func (c companions) recordConflict(name string) {
	if c.isFile[name] {
		c.isConflicting[c.getGroup(name)] = true
	}
}

// findDisplacedBase returns the origin of the displaced file that name extends, if the host has no entry name. Such a
// file, which sorts after its base, reaches its path only if that base does.
func findDisplacedBase(parent location, name string) (origin uint64, exists bool) {
	origin, exists = parent.companions.displacedOrigins[parent.companions.getBase(name)]
	if !exists {
		return 0, false
	}
	_, err := getStatus(parent.host, name)
	return origin, err != nil
}

// findCompanions groups names, which directory.upper has. It precedes the first write to directory.host.
func (w *WriteBack) findCompanions(directory location, names []string) companions {
	found := companions{
		isFile: map[string]bool{}, isConflicting: map[string]bool{}, displacedOrigins: map[string]uint64{},
	}
	for _, name := range names {
		status, err := getStatus(directory.upper, name)
		if err != nil { // applyEntry reports that.
			continue
		}
		if getType(status) == unix.S_IFREG || isWhiteout(status) && isRegularFile(directory.host, name) {
			found.isFile[name] = true
		}
	}
	groups := map[string][]string{}
	for name := range found.isFile {
		group := found.getGroup(name)
		groups[group] = append(groups[group], name)
	}
	for _, members := range groups {
		isConflicting := func(name string) bool { return w.predictConflict(directory, name) }
		if len(members) > 1 && slices.ContainsFunc(members, isConflicting) {
			found.recordConflict(members[0])
		}
	}
	return found
}

func isRegularFile(directory int, name string) bool {
	status, err := getStatus(directory, name)
	return err == nil && getType(status) == unix.S_IFREG
}

// predictConflict reports whether the job's file or removal name would miss its path even without companions.
func (w *WriteBack) predictConflict(parent location, name string) bool {
	existing, err := getStatus(parent.host, name)
	if err != nil {
		_, hasOrigin := findOrigin(parent, name) // The job itself may have renamed that.
		return !hasOrigin && mayBeRemoved(parent, name)
	}
	if !w.isContended(parent, name, existing) {
		return false
	}
	changed, err := getStatus(parent.upper, name)
	if err != nil || existing.Size != changed.Size || existing.Mode != changed.Mode {
		return true
	}
	source, err := openFile(parent.upper, name, unix.O_RDONLY)
	if err != nil {
		return true
	}
	defer source.Close() //nolint:errcheck // It was opened read-only.
	target, err := openFile(parent.host, name, unix.O_RDONLY)
	if err != nil {
		return true
	}
	defer target.Close() //nolint:errcheck // It was opened read-only.
	return !hasPrefix(source, target)
}

// isContended reports whether the host has changed its entry name, has that open for writing, or has changed a journal
// of it. A journal sorts after its file, so the write-back has not written it yet.
func (w *WriteBack) isContended(parent location, name string, hostStatus *unix.Stat_t) bool {
	if w.hasChanged(parent, hostStatus) || hasOtherWriter(parent.host, name) {
		return true
	}
	return getType(hostStatus) == unix.S_IFREG && slices.ContainsFunc(journalSuffixes, func(suffix string) bool {
		journal, err := getStatus(parent.host, name+suffix)
		return err == nil && w.hasNewChangeTime(journal)
	})
}
