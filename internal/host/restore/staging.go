package restore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

const (
	journalVersion = 1
	journalName    = "journal"
	// finalJournalName replaces journalName once no move can be undone any more.
	finalJournalName = journalName + ".final"
	// maxJournalBytes holds several million paths. A job that runs as root can write the file, so it needs a bound.
	maxJournalBytes = 1 << 30
	// Above maxSyncedFileCount a restore syncs its whole layer, which can wait for the data of other mounts too.
	maxSyncedFileCount = 128
)

// journal lists everything that a commit changes. Paths are bytes, because they need not be UTF-8.
type journal struct {
	Version int `json:"version"`
	// Difference identifies the two snapshots.
	Difference string `json:"difference"`
	// Renames come first, because one may take a directory out of another that a move removes.
	Renames renames `json:"renames"`
	// Moves[i] uses the slot getSlotName(i).
	Moves []move `json:"moves"`
	// Edits has children before their parents.
	Edits []edit `json:"edits"`
	// Repositories get a lock with the name exclude.RepositoryLockName. The mount's root is the empty path.
	Repositories [][]byte `json:"repositories,omitempty"`
}

// move exchanges a path with its slot. The slot tells whether that has happened, so a commit logs nothing.
type move struct {
	Path     []byte `json:"path"`
	HasOld   bool   `json:"has_old"`
	HasNew   bool   `json:"has_new"`
	NewInode uint64 `json:"new_inode"`
}

// edit changes the attributes of an entry that stays.
type edit struct {
	Path   []byte     `json:"path"`
	IsFile bool       `json:"file"`
	Before attributes `json:"before"`
	After  attributes `json:"after"`
	// IsRemoved marks a directory that the target lacks. Cleaning up removes it if it is empty.
	IsRemoved bool `json:"removed"`
}

type attributes struct {
	Mode    uint32         `json:"mode"`
	ModTime tree.Timestamp `json:"mtime"`
}

func getAttributes(status *unix.Stat_t) attributes {
	return attributes{Mode: status.Mode & tree.ModeMask, ModTime: getModTime(status)}
}

// staging is a restore's directory in the mount's root. Only root can enter it, and captures leave it out.
type staging struct {
	config    *Config
	name      string
	directory *os.File
	// renames are those of the journal that was last read or committed.
	renames renames
	// hashed serves verifier.hashed.
	hashed sync.Map

	// unsyncedMutex guards unsynced, the open files that have been staged, and fileCount, which counts all of them.
	unsyncedMutex sync.Mutex
	unsynced      []*os.File
	fileCount     int
}

func createStaging(config *Config, planned *view.View) (*staging, error) {
	name := planned.ID.GetDirectoryName()
	err := config.keepRootModTime(func() error {
		if len(planned.Grafts) == 0 {
			return unix.Mkdirat(getDescriptor(config.Root), name, 0o700)
		}
		// The lower filesystem has the directory, unlisted and with the mount's owner. This copies it up.
		return unix.Fchownat(getDescriptor(config.Root), name, 0, 0, unix.AT_SYMLINK_NOFOLLOW)
	})
	if err != nil {
		return nil, fmt.Errorf("create the directory %s: %w", name, err)
	}
	return openStaging(config, name)
}

func openStaging(config *Config, name string) (*staging, error) {
	descriptor, err := fd.OpenDirectory(getDescriptor(config.Root), name)
	if err != nil {
		return nil, fmt.Errorf("open the directory %s: %w", name, err)
	}
	return &staging{config: config, name: name, directory: os.NewFile(uintptr(descriptor), name)}, nil
}

func (s *staging) close() {
	for _, file := range s.unsynced {
		closeFile(file)
	}
	closeFile(s.directory)
}

// addUnsynced notes a new file for syncFiles.
func (s *staging) addUnsynced(directory *os.File, name string) error {
	s.unsyncedMutex.Lock()
	defer s.unsyncedMutex.Unlock()
	s.fileCount++
	if s.fileCount > maxSyncedFileCount {
		return nil
	}
	file, err := openBeneath(directory, name)
	if err == nil {
		s.unsynced = append(s.unsynced, file)
	}
	return err
}

// syncFiles makes the data of the staged files durable. Concurrent calls of fsync share their journal commits.
func (s *staging) syncFiles() error {
	if s.fileCount > maxSyncedFileCount {
		return s.config.Layer.Sync(0)
	}
	var group errgroup.Group
	for _, file := range s.unsynced {
		group.Go(file.Sync)
	}
	return group.Wait()
}

func forEachStaging(config Config, use func(*staging) error) error {
	names, err := config.Layer.ListUpper("")
	if err != nil {
		return err
	}
	for _, name := range names {
		if !exclude.IsStagingName(name) {
			continue
		}
		status, err := readStatus(config.Root, name)
		if err != nil {
			return err
		}
		// An earlier restore may have left a whiteout. A directory of another user is no restore's.
		if getType(status) != tree.Directory || status.Uid != 0 {
			continue
		}
		s, err := openStaging(&config, name)
		if err == nil {
			err = use(s)
			s.close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sync makes every earlier change of a name or of attributes durable. ext4 commits them in order, so it is enough to
// sync one later change.
func (s *staging) sync() error {
	if err := errors.Join(copyUp(s.directory, "."), s.directory.Sync()); err != nil {
		return fmt.Errorf("sync the directory %s: %w", s.name, err)
	}
	return nil
}

// writeJournal syncs the staged files before it names the journal, which says that every slot is whole.
// The name needs no sync: ext4 commits it before any later rename. It also waits for waitForView, because a rollback
// that lacks the view would take the mtimes of the slots for a job's writes.
func (s *staging) writeJournal(planned *journal, waitForView func() error) error {
	const draftName = journalName + ".draft"
	directory := getDescriptor(s.directory)
	descriptor, err := unix.Openat(directory, draftName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err == nil {
		file := os.NewFile(uintptr(descriptor), draftName)
		err = errors.Join(json.NewEncoder(file).Encode(planned), file.Close())
	}
	if err == nil {
		err = s.addUnsynced(s.directory, draftName)
	}
	if err == nil {
		err = errors.Join(s.syncFiles(), waitForView())
	}
	if err == nil {
		err = unix.Renameat(directory, draftName, directory, journalName)
	}
	if err != nil {
		return fmt.Errorf("write the restore's journal: %w", err)
	}
	return nil
}

func (c *Config) formatDifference() string {
	return fmt.Sprintf("%x..%x", tree.HashRoot(c.From), tree.HashRoot(c.To))
}

// readJournal returns an empty journal if there is none: the commit has then not begun, or is final.
// It does the same for that of other snapshots, whose restore was given up and whose result jobs have used since, and
// for one that a job has overwritten.
func (s *staging) readJournal() (*journal, error) { return s.readJournalFile(journalName) }

func (s *staging) readJournalFile(name string) (*journal, error) {
	file, err := openBeneath(s.directory, name)
	if fd.IsReplaced(err) {
		return &journal{}, nil
	} else if err != nil {
		return nil, err
	}
	defer closeFile(file)
	data, err := io.ReadAll(io.LimitReader(file, maxJournalBytes))
	if err != nil {
		return nil, err
	}
	parsed, err := parseJournal(data)
	if errors.Is(err, errcode.Corrupt) || err == nil && parsed.Difference != s.config.formatDifference() {
		return &journal{}, nil
	}
	if err == nil {
		s.renames = parsed.Renames
	}
	return parsed, err
}

func parseJournal(data []byte) (*journal, error) {
	parsed := &journal{}
	if err := json.Unmarshal(data, parsed); err != nil {
		return nil, errcode.Corrupt.Errorf("the restore's journal: %w", err)
	}
	if parsed.Version != journalVersion {
		return nil, errcode.Unsupported.Errorf(
			"the restore's journal has format version %d, and this release reads version %d",
			parsed.Version, journalVersion)
	}
	var paths [][]byte
	for _, current := range parsed.Renames {
		paths = append(paths, current.From, current.To)
	}
	for _, current := range parsed.Moves {
		paths = append(paths, current.Path)
	}
	for _, current := range parsed.Edits {
		if len(current.Path) > 0 || current.IsRemoved {
			paths = append(paths, current.Path)
		}
	}
	for _, path := range parsed.Repositories {
		if len(path) > 0 {
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		for name := range bytes.SplitSeq(path, []byte("/")) {
			if err := tree.CheckName(string(name)); err != nil {
				return nil, errcode.Corrupt.Errorf("the restore's journal has the path %q: %v", path, err)
			}
		}
	}
	return parsed, nil
}

// remove renames the journal first: without the slots it would describe moves that never happened.
func (s *staging) remove(ctx context.Context) error {
	err := renameAt(s.directory, journalName, s.directory, finalJournalName, 0)
	if err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("rename the restore's journal: %w", err)
	}
	planned, err := s.readJournalFile(finalJournalName)
	if err == nil {
		err = s.deleteSlots(ctx, planned)
	}
	if err == nil {
		err = s.removeDirectory(ctx, planned)
	}
	if err != nil {
		return fmt.Errorf("delete the directory %s: %w", s.name, err)
	}
	return nil
}
