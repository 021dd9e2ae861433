package restore

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// Conflicts are the writes of a job that an interrupted restore has in its staging directory. RollBack and CleanUp
// put such a write back. A fenced mount is read-only, so its rescue adds them to the capture instead.
type Conflicts struct {
	scans   []*localdir.Scan
	changes []snapshot.Change
	// hasMoves is true if a commit has exchanged a name, and its journal is not final.
	hasMoves bool
}

// FindConflicts changes nothing in the mount. The caller must close the result.
func FindConflicts(ctx context.Context, config Config) (*Conflicts, error) {
	found := &Conflicts{}
	if err := forEachStaging(config, func(s *staging) error { return found.addSlots(ctx, s) }); err != nil {
		found.Close()
		return nil, err
	}
	return found, nil
}

func (c *Conflicts) addSlots(ctx context.Context, s *staging) error {
	planned, err := s.readJournal()
	if err == nil {
		c.hasMoves = c.hasMoves || s.hasMoves(planned)
	}
	if err == nil && planned.Version == 0 {
		planned, err = s.readJournalFile(finalJournalName)
	}
	if err != nil {
		return err
	}
	isJobEntry, err := s.findJobEntries()
	if err != nil {
		return err
	}
	indexes := map[string]int{}
	for index, current := range planned.Moves {
		// A snapshot that the store has lost holds no copy of the slot.
		if err := s.checkSlot(ctx, index, current); isConflict(err) || errors.Is(err, errcode.Corrupt) {
			indexes[getSlotName(index)] = index
		} else if err != nil {
			return err
		}
	}
	isOmitted := func(path string, isDirectory bool) bool {
		slotName, _, _ := strings.Cut(path, "/")
		index, hasWrite := indexes[slotName]
		if !hasWrite {
			return !isJobEntry[slotName] || s.config.Classify(path, isDirectory) != exclude.Saved
		}
		return s.config.Classify(string(planned.Moves[index].Path)+path[len(slotName):], isDirectory) != exclude.Saved
	}
	scan, err := localdir.NewScan(localdir.GetDescriptorPath(s.directory), caller.Identity{}, isOmitted)
	if err != nil {
		return err
	}
	c.scans = append(c.scans, scan)
	slots, err := scan.Root.List()
	for index, slot := range slots {
		name := s.getConflictName(indexes[slot.Name])
		if isJobEntry[slot.Name] {
			name = s.getConflictName(index) + "-" + slot.Name
		}
		slot.Name = name[:min(len(name), unix.NAME_MAX)]
		c.changes = append(c.changes, slot)
	}
	return err
}

func (s *staging) hasMoves(planned *journal) bool {
	for index, current := range planned.Moves {
		if isMoved, err := s.isMoved(index, current); isMoved || err != nil {
			return true
		}
	}
	return false
}

// HasMoves reports whether the mount has files of a restore that has neither been undone nor cleaned up.
func (c *Conflicts) HasMoves() bool { return c != nil && c.hasMoves }

// findJobEntries returns the names beside the slots that a job has created, or has written since their verification.
func (s *staging) findJobEntries() (map[string]bool, error) {
	names, err := s.config.Layer.ListUpper(s.name)
	if err != nil {
		return nil, err
	}
	isJobEntry := map[string]bool{}
	for _, name := range names {
		isJobEntry[name] = name != journalName && !ownName.MatchString(name)
		if strings.HasPrefix(name, verifiedPrefix) {
			status, err := readStatus(s.directory, name)
			if err != nil {
				return nil, err
			}
			isJobEntry[name] = status != nil && !strings.HasPrefix(name, formatVerifiedName(status))
		}
	}
	return isJobEntry, nil
}

// AddTo returns root with each write as a further entry. It may be used for one build. A nil Conflicts adds nothing.
func (c *Conflicts) AddTo(root snapshot.Change) snapshot.Change {
	if c == nil {
		return root
	}
	list := root.List
	root.List = func() ([]snapshot.Change, error) {
		changes, err := list()
		return append(changes, c.changes...), err
	}
	return root
}

// IsEmpty is true for a nil Conflicts too.
func (c *Conflicts) IsEmpty() bool { return c == nil || len(c.changes) == 0 }

// Close releases the open directories.
func (c *Conflicts) Close() {
	if c == nil {
		return
	}
	for _, scan := range c.scans {
		scan.Close()
	}
}
