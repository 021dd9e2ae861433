package restore

import (
	"encoding/json"
	"errors"
	"hash/fnv"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// removalAttribute, on the staging directory, holds a pendingRemoval. ext4 commits it before the removal.
const (
	removalAttribute = "trusted.tine.removal"
	maxRemovalBytes  = 1024
)

// pendingRemoval describes the parent of a directory that the clean-up removes. It exists from before the removal until
// the parent has its mtime again, so that a later clean-up can tell the removal's mtime from one that a job has set.
type pendingRemoval struct {
	// EditIndex selects the removed directory in journal.Edits.
	EditIndex int            `json:"edit"`
	ModTime   tree.Timestamp `json:"mtime"`
	// StartTime is from the clock that file times use.
	StartTime tree.Timestamp `json:"start"`
	// NameSum is the sumNames of the parent after the removal.
	NameSum uint64 `json:"names"`
}

func hashName(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // It never fails.
	return hash.Sum64()
}

// sumNames returns the sum of hashName over the entries of directory.
func sumNames(directory *os.File) (sum uint64, err error) {
	names, err := fd.ReadNamesAt(getDescriptor(directory), ".")
	for _, name := range names {
		sum += hashName(name)
	}
	return sum, err
}

// removeKeepingModTime removes the directory name of parent, which is journal.Edits[editIndex] at editPath.
// nameSums caches sumNames by the parent's path, so that a parent is listed once.
func (s *staging) removeKeepingModTime(
	parent *os.File, name string, editIndex int, editPath string, nameSums map[string]uint64,
) error {
	nameSum, isCached := nameSums[path.Dir(editPath)]
	if !isCached {
		nameSum, _ = sumNames(parent) // A wrong sum only prevents a repair.
		nameSums[path.Dir(editPath)] = nameSum
	}
	var now unix.Timespec
	modTime, err := readModTime(parent)
	if err := errors.Join(err, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)); err != nil {
		return err
	}
	pending := pendingRemoval{
		EditIndex: editIndex, ModTime: modTime, StartTime: tree.NewTimestamp(time.Unix(now.Unix())),
		NameSum: nameSum - hashName(name),
	}
	// Without the attribute, as in a full layer, the removal is still right unless it is interrupted.
	if encoded, err := json.Marshal(pending); err == nil {
		_ = unix.Fsetxattr(getDescriptor(s.directory), removalAttribute, encoded, 0)
	}
	isRemoved := false
	err = keepModTime(parent, func() error {
		err := unlinkAt(parent, name, unix.AT_REMOVEDIR)
		isRemoved = err == nil
		return err
	})
	if isRemoved {
		nameSums[path.Dir(editPath)] = pending.NameSum
	}
	if err == nil || !isRemoved {
		s.clearPendingRemoval()
	}
	return err
}

// clearPendingRemoval ignores a failure, because repairParentModTime checks the record against the mount.
func (s *staging) clearPendingRemoval() {
	_ = unix.Fremovexattr(getDescriptor(s.directory), removalAttribute)
}

// repairParentModTime finishes an interrupted removeKeepingModTime. The parent keeps its mtime if a job has changed its
// names since, or has set a time that the removal cannot have set.
func (s *staging) repairParentModTime(planned *journal) error {
	var pending pendingRemoval
	encoded := make([]byte, maxRemovalBytes)
	length, err := unix.Fgetxattr(getDescriptor(s.directory), removalAttribute, encoded)
	isPending := err == nil && json.Unmarshal(encoded[:length], &pending) == nil
	if !isPending || pending.EditIndex < 0 || pending.EditIndex >= len(planned.Edits) {
		return nil
	}
	removedPath := string(planned.Edits[pending.EditIndex].Path)
	err = useParent(s.config.Root, removedPath, func(parent *os.File, _ string) error {
		var status unix.Stat_t
		nameSum, err := sumNames(parent)
		if err := errors.Join(err, unix.Fstat(getDescriptor(parent), &status)); err != nil {
			return err
		}
		modTime := getModTime(&status)
		changeTime := tree.NewTimestamp(time.Unix(status.Ctim.Unix()))
		if nameSum != pending.NameSum || view.CompareTimes(modTime, pending.StartTime) < 0 ||
			view.CompareTimes(modTime, changeTime) > 0 {
			return nil
		}
		return setModTime(parent, pending.ModTime)
	})
	// A parent that a job has made immutable must not keep the restore pending.
	if err != nil && !errors.Is(err, unix.EPERM) && !fd.IsReplaced(err) && !isConflict(err) {
		return err
	}
	s.clearPendingRemoval()
	return nil
}
