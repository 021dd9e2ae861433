package userstate

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// View has the descriptors of one private directory: the job's mount, and the directory with that mount's changes.
type View struct {
	Merged, Upper int
}

// Outcome names the changes that did not reach their paths on the host.
type Outcome struct {
	DiscardedPaths []string
	// ConflictPaths are the job's versions of entries that the host has changed too, beside those.
	ConflictPaths []string
	// BackupPaths are directories with the host's files that the write-back has removed or overwritten.
	BackupPaths []string
}

// WriteBack says how to apply the changes of an ended job.
type WriteBack struct {
	// StartTime is the result of ReadFileClock from before the views were made.
	StartTime time.Time
	// DaemonEntries is the result of ListDaemonEntries.
	DaemonEntries []string
	// Suffix is added to the name of an entry in Outcome.ConflictPaths, and is part of those in Outcome.BackupPaths.
	Suffix string
	// FindCopies reports which of names in a directory of View.Upper overlayfs has copied from the host.
	// Once it has failed, every entry counts as a copy.
	FindCopies func(upper int, names []string) (isCopy []bool, err error)

	outcome Outcome
	// keepsBackups is true once a backup may have the only copy of some bytes.
	keepsBackups bool
	// unlinked has the host's files whose ctime is new only because Apply has removed one of their names.
	unlinked  map[fileID]bool
	copiesErr error
	// supersededInodes has the host's files that Apply has removed or rewritten in the current private directory.
	supersededInodes map[uint64]bool
	displaced        []displacedCopy
}

type fileID struct {
	device, inode uint64
}

func getFileID(status *unix.Stat_t) fileID { return fileID{status.Dev, status.Ino} }

type access struct {
	mode, uid, gid uint32
}

func getAccess(status *unix.Stat_t) access { return access{status.Mode, status.Uid, status.Gid} }

// ReadFileClock returns a time that no later ctime precedes.
func ReadFileClock() time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Every kernel has this clock.
	return time.Unix(now.Unix())
}

// location is one directory in the job's view, among its changes, and on the host.
type location struct {
	path                string
	merged, upper, host int
	backup              *backup
	// hasChanged is true if the host has changed this directory or one above it, other than the private one.
	hasChanged bool
	// isReplaced is true if the host's directory may be another than the job saw. A rename of a directory leaves the
	// ctimes of its files, so all of them count as changed.
	isReplaced bool
	// isCopy reports whether an entry of upper is a copy of one of the host's. It is nil if the host has removed
	// nothing from this directory.
	isCopy     func(name string) bool
	companions companions
	// conflictingTrees is the result of findConflictingTrees. It is nil except in a private directory itself.
	conflictingTrees map[string][]string
}

func (l location) isConflictingTree(name string) bool {
	_, exists := l.conflictingTrees[name]
	return exists
}

// getChild returns the location of the subdirectory name, with no descriptors.
func (l location) getChild(name string) location {
	l.path = filepath.Join(l.path, name)
	l.merged, l.upper, l.host = -1, -1, -1
	l.isCopy, l.companions, l.conflictingTrees = nil, companions{}, nil
	return l
}

// Apply writes back views, one for each of directories, with the rights of the calling thread. It follows no symlink
// and enters no mount on the host. An entry that fails is named in the error, and does not stop the others.
func (w *WriteBack) Apply(directories []Directory, views []View) (outcome Outcome, err error) {
	w.unlinked = map[fileID]bool{}
	var backups []*backup
	for index, directory := range directories {
		saved := &backup{root: -1, rootPath: directory.Path, name: w.Suffix + "-backup"}
		backups = append(backups, saved)
		err = errors.Join(err, w.applyView(directory, views[index], saved))
	}
	w.keepsBackups = w.keepsBackups || err != nil
	for _, saved := range backups {
		w.finishBackup(saved)
	}
	return w.outcome, err
}

func (w *WriteBack) applyView(directory Directory, view View, saved *backup) error {
	if upper, err := getStatus(view.Upper, "."); err == nil && getAccess(upper) != directory.initialAccess {
		w.nameDiscarded(directory.Path)
	}
	names, err := fd.ReadNamesAt(view.Upper, ".")
	if err != nil || len(names) == 0 {
		return newLossError(directory.Path, err)
	}
	if slices.ContainsFunc(names, directory.Kind.isWrittenBack) {
		unlock, isLocked := lockDirectory(directory.Path)
		defer unlock()
		w.keepsBackups = w.keepsBackups || !isLocked
	}
	saved.root, err = unix.Open(directory.Path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return newLossError(directory.Path, err)
	}
	root := location{path: directory.Path, merged: view.Merged, upper: view.Upper, host: saved.root, backup: saved}
	existing, statusErr := getStatus(root.host, ".")
	root.isReplaced = statusErr != nil || getFileID(existing) != directory.id
	if root.isReplaced || w.hasNewChangeTime(existing) {
		root.isCopy = w.newCopyFilter(root.upper, names)
	}
	dataNames := slices.DeleteFunc(slices.Clone(names),
		func(name string) bool { return w.isState(directory.Kind, root, name) })
	root.conflictingTrees = w.findConflictingTrees(root, dataNames)
	root.companions = w.findCompanions(root, dataNames)
	w.supersededInodes, w.displaced = map[uint64]bool{}, nil
	for _, name := range names {
		if _, isData := slices.BinarySearch(dataNames, name); isData {
			w.outcome.DiscardedPaths = append(w.outcome.DiscardedPaths, root.conflictingTrees[name]...)
			err = errors.Join(err, w.applyEntry(root, name))
		} else {
			w.discardEntry(root, name)
		}
	}
	w.renameDisplacedCopies(root)
	return err
}

func newLossError(path string, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("the command's changes to %q are lost, because they cannot be written back: %w", path, cause)
}

// discardEntry names the only child of a directory in its place, since ".cache" would not say whose files are meant.
func (w *WriteBack) discardEntry(root location, name string) {
	status, err := getStatus(root.upper, name)
	if err == nil && isEndpoint(status) {
		return
	}
	w.keepsBackups = w.keepsBackups || err != nil || !isWhiteout(status)
	if children, _ := fd.ReadNamesAt(root.upper, name); len(children) == 1 { // A file has none.
		name = filepath.Join(name, children[0])
	}
	w.nameDiscarded(filepath.Join(root.path, name))
}

func (w *WriteBack) nameDiscarded(path string) {
	if paths := w.outcome.DiscardedPaths; len(paths) == 0 || paths[len(paths)-1] != path {
		w.outcome.DiscardedPaths = append(w.outcome.DiscardedPaths, path)
	}
}

func getStatus(directory int, name string) (*unix.Stat_t, error) {
	var status unix.Stat_t
	if err := unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return nil, err
	}
	return &status, nil
}

func getType(status *unix.Stat_t) uint32 { return status.Mode & unix.S_IFMT }

func isEndpoint(status *unix.Stat_t) bool {
	return getType(status) == unix.S_IFSOCK || getType(status) == unix.S_IFIFO
}

// isWhiteout is true for the entry by which overlayfs records a removal.
func isWhiteout(status *unix.Stat_t) bool { return getType(status) == unix.S_IFCHR && status.Rdev == 0 }

// hasChanged reports whether the host may have changed its entry in parent since StartTime.
func (w *WriteBack) hasChanged(parent location, hostStatus *unix.Stat_t) bool {
	return parent.isReplaced || w.hasNewChangeTime(hostStatus)
}

func (w *WriteBack) hasNewChangeTime(hostStatus *unix.Stat_t) bool {
	if w.unlinked[getFileID(hostStatus)] {
		return !time.Unix(hostStatus.Mtim.Unix()).Before(w.StartTime)
	}
	return !time.Unix(hostStatus.Ctim.Unix()).Before(w.StartTime)
}

// applyEntry writes back name, which parent.upper has.
func (w *WriteBack) applyEntry(parent location, name string) error {
	path := filepath.Join(parent.path, name)
	changed, err := getStatus(parent.upper, name)
	if err != nil {
		return newLossError(path, err)
	}
	if isEndpoint(changed) {
		return nil
	}
	if isWhiteout(changed) {
		return newLossError(path, w.applyRemoval(parent, name))
	}
	if getType(changed) == unix.S_IFDIR {
		return w.applyDirectory(parent, name, changed)
	}
	return newLossError(path, w.applyLeaf(parent, name, changed))
}

// createEntry calls create, which fails with EEXIST, for name. If the host has changed or removed that entry, it takes
// another name.
func (w *WriteBack) createEntry(parent location, name string, create func(name string) error) error {
	if parent.isConflictingTree(name) {
		return w.createConflictEntry(parent, name, create)
	}
	origin, hasOrigin := findDisplacedBase(parent, name)
	if isRemoved := mayBeRemoved(parent, name); isRemoved || hasOrigin {
		if isRemoved {
			origin, hasOrigin = findOrigin(parent, name)
		}
		err := w.createConflictEntry(parent, name, create)
		if err == nil && hasOrigin {
			w.recordDisplacedCopy(parent, name, origin)
		}
		return err
	}
	err := create(name)
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	if _, err := w.removeUnchanged(parent, name); err != nil {
		return err
	}
	if err := create(name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent.companions.recordConflict(name) // The host may have changed it since findCompanions.
	return w.createConflictEntry(parent, name, create)
}

func (w *WriteBack) createConflictEntry(parent location, name string, create func(name string) error) error {
	name = w.getConflictName(parent, name)
	w.outcome.ConflictPaths = append(w.outcome.ConflictPaths, filepath.Join(parent.path, name))
	return create(name)
}

// getConflictName puts Suffix before the part by which name extends a companion, so that the two remain a pair.
func (w *WriteBack) getConflictName(parent location, name string) string {
	base := name
	if parent.companions.isFile[name] {
		base = parent.companions.getBase(name)
	}
	ending := w.Suffix + name[len(base):]
	ending = ending[:min(len(ending), unix.NAME_MAX)]
	return base[:min(len(base), unix.NAME_MAX-len(ending))] + ending
}
