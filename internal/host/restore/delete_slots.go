package restore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// verifiedPrefix starts the name that a file has in the staging directory just before its deletion.
const verifiedPrefix = "verified-"

// slotDeleter deletes what the snapshots have. A job can write into a slot for as long as the slot exists, through its
// working directory or an open one, so the check of the commit is not enough.
type slotDeleter struct {
	verifier
	remover remover
	staging *staging
}

// deleteSlots deletes each slot, and moves whatever a job has written there back into the mount.
func (s *staging) deleteSlots(ctx context.Context, planned *journal) error {
	d := slotDeleter{verifier{config: s.config, hashed: &s.hashed}, newRemover(s.config), s}
	var group errgroup.Group
	var err error
	for index, current := range planned.Moves {
		err = cmp.Or(err, d.remover.runTask(&group, func() error { return d.deleteSlot(ctx, index, current) }))
	}
	if err := cmp.Or(err, group.Wait()); err != nil {
		return err
	}
	// Deleting one name of a hard link fails a concurrent check of another, so the second pass is serial.
	d.remover.slots = nil
	for index, current := range planned.Moves {
		if err := d.deleteSlot(ctx, index, current); err != nil {
			return err
		}
		if err := s.keepRemainder(index, current); err != nil {
			return err
		}
	}
	return d.resolveVerifiedFiles()
}

func (d slotDeleter) deleteSlot(ctx context.Context, index int, current move) error {
	at := d.staging.getLocation(getSlotName(index))
	if status, err := readStatus(at.directory, at.name); status == nil {
		return err
	}
	expected, err := d.staging.findExpected(ctx, current)
	if err != nil {
		return err
	}
	return d.deleteEntry(ctx, at, expected, false)
}

// keepRemainder moves a slot that still exists back to its path, or next to that if the target uses it.
func (s *staging) keepRemainder(index int, current move) error {
	if status, err := readStatus(s.directory, getSlotName(index)); status == nil {
		return err
	}
	if err := s.exchange(index, current, false, true); !isConflict(err) {
		return err
	}
	return s.keepConflict(index, current)
}

// deleteEntry leaves a job's writes, and the directories above them, with no error. isInBase says that the layer had no
// entry at this location when its directory was listed.
func (d slotDeleter) deleteEntry(ctx context.Context, at location, expected snapshot.Difference, isInBase bool) error {
	status, err := readStatus(at.directory, at.name)
	if status == nil {
		return err
	}
	fileType := getType(status)
	if fileType == 0 || d.config.Classify(expected.Path, fileType == tree.Directory) == exclude.Transient {
		return ignoreConflict(newPathError("delete", expected.Path, d.remover.removeAll(at.directory, at.name)))
	}
	if fileType != tree.Directory || !isInBase && !isDirectory(expected.Old) && !isDirectory(expected.New) {
		if err := d.check(ctx, at, expected); err != nil {
			return ignoreConflict(err)
		}
	}
	if fileType != tree.Directory {
		return ignoreConflict(newPathError("delete", expected.Path, d.deleteVerifiedFile(at, status)))
	}
	if err := d.deleteChildren(ctx, at, expected); err != nil {
		return ignoreConflict(err)
	}
	if err := unlinkAt(at.directory, at.name, unix.AT_REMOVEDIR); !errors.Is(err, unix.ENOTEMPTY) {
		return ignoreConflict(newPathError("delete", expected.Path, err))
	}
	return nil
}

func ignoreConflict(err error) error {
	if isConflict(err) {
		return nil
	}
	return err
}

func (d slotDeleter) deleteChildren(ctx context.Context, at location, expected snapshot.Difference) error {
	directory, err := openBeneath(at.directory, at.name)
	if err != nil {
		return newPathError("open", expected.Path, err)
	}
	defer closeFile(directory)
	if err := d.config.Layer.ClearUpperProtection(at.actualPath, directory); err != nil {
		return newPathError("clear the flags of", expected.Path, err)
	}
	baseStatuses, err := d.listChildren(directory, at.actualPath)
	if err != nil {
		return err
	}
	if err := d.deleteBaseFiles(directory, at.actualPath, baseStatuses); err != nil {
		return newPathError("clear the flags of", expected.Path, err)
	}
	var group errgroup.Group
	for name, baseStatus := range baseStatuses {
		d.config.ReportProgress(1, 0)
		childAt := location{directory, name, snapshot.JoinPath(at.actualPath, name)}
		deleteChild := func() error {
			if isHardLink(baseStatus) {
				err := d.deleteVerifiedFile(childAt, baseStatus)
				return ignoreConflict(newPathError("delete", childAt.actualPath, err))
			}
			child, err := d.lookUpChild(ctx, expected, name)
			if err != nil {
				return err
			}
			return d.deleteEntry(ctx, childAt, child, baseStatus != nil)
		}
		err = cmp.Or(err, d.remover.runTask(&group, deleteChild))
	}
	return cmp.Or(err, group.Wait())
}

// listChildren maps each name in directory to its status in the base, or to nil if the layer has that name.
func (d slotDeleter) listChildren(directory *os.File, actualPath string) (map[string]*unix.Stat_t, error) {
	names, err := fd.ReadNames(getDescriptor(directory))
	if err != nil {
		return nil, newPathError("list", actualPath, err)
	}
	statuses := make(map[string]*unix.Stat_t, len(names))
	for _, name := range names {
		statuses[name], err = readStatus(directory, name)
		if err != nil {
			return nil, err
		}
	}
	// The layer is listed last, so the status of a name that it lacks was read before any copy-up.
	upperNames, err := d.config.Layer.ListUpper(actualPath)
	if err != nil {
		return nil, err
	}
	for _, name := range upperNames {
		if statuses[name] != nil {
			statuses[name] = nil
		}
	}
	return statuses, nil
}

// isHardLink reports whether removing the name of a base's entry copies it up. baseStatus may be nil.
func isHardLink(baseStatus *unix.Stat_t) bool {
	return baseStatus != nil && getType(baseStatus) != tree.Directory && baseStatus.Nlink > 1
}

// deleteBaseFiles deletes the files of the base in directory without a copy-up, which the rename of deleteVerifiedFile
// would cause, and removes them from baseStatuses. It leaves any other file to the caller.
//
// A job can rename a file over a name between any check and the unlink. Its file is then an entry of the layer, so the
// protection of those fails either that rename or the unlink.
func (d slotDeleter) deleteBaseFiles(
	directory *os.File, actualPath string, baseStatuses map[string]*unix.Stat_t,
) error {
	var names []string
	for name, status := range baseStatuses {
		if status != nil && getType(status) != tree.Directory && !isHardLink(status) {
			names = append(names, name)
		}
	}
	if len(names) == 0 || copyUp(directory, ".") != nil {
		return nil
	}
	failpoint.Pause("restore-before-protection")
	release, err := d.config.Layer.ProtectUpperEntries(actualPath, directory)
	if err != nil {
		return nil //nolint:nilerr // The caller deletes the files safely, at the cost of their copies.
	}
	for _, name := range names {
		if deleteBaseFile(directory, name, getType(baseStatuses[name])) {
			d.config.ReportProgress(1, 0)
			delete(baseStatuses, name)
		}
	}
	return release()
}

// deleteBaseFile reports whether it has deleted name, which it does if that has no writer and no entry in the layer.
func deleteBaseFile(directory *os.File, name string, fileType tree.Type) bool {
	if fileType == tree.File {
		leased, err := openWithLease(directory, name)
		if err != nil {
			return false
		}
		defer closeLeasedFile(leased)
	}
	failpoint.Pause("restore-before-base-unlink")
	return unlinkAt(directory, name, 0) == nil
}

// openWithLease fails with EAGAIN while any process has name open for writing, or is opening it so. A later open for
// writing waits for closeLeasedFile.
func openWithLease(directory *os.File, name string) (*os.File, error) {
	file, err := openBeneath(directory, name)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		closeFile(file)
		return nil, err
	}
	return file, nil
}

// closeLeasedFile ends the lease first, because a child process that is starting has a copy of the descriptor.
func closeLeasedFile(file *os.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It may have expired.
	closeFile(file)
}

// formatVerifiedName returns the start of the name of a file that was verified with status. So after a crash the name
// alone tells whether the file has changed.
func formatVerifiedName(status *unix.Stat_t) string {
	return fmt.Sprintf("%s%o-%d-%d.%d-", verifiedPrefix, status.Mode, status.Size, status.Mtim.Sec, status.Mtim.Nsec)
}

// deleteVerifiedFile moves a file to where no job can open or replace it, and deletes it if it has verifiedStatus.
func (d slotDeleter) deleteVerifiedFile(at location, verifiedStatus *unix.Stat_t) error {
	if at.directory == d.staging.directory {
		failpoint.Reach("restore-before-deletion")
		return d.deleteUnlessChanged(at.name, formatVerifiedName(verifiedStatus))
	}
	name := formatVerifiedName(verifiedStatus) + rand.Text()
	if err := renameAt(at.directory, at.name, d.staging.directory, name, unix.RENAME_NOREPLACE); err != nil {
		return err
	}
	failpoint.Reach("restore-before-deletion")
	if err := d.deleteUnlessChanged(name, name); !isConflict(err) {
		return err
	}
	return renameAt(d.staging.directory, name, at.directory, at.name, unix.RENAME_NOREPLACE)
}

// deleteUnlessChanged deletes name from the staging directory if it has no writer, and the status in verifiedName.
func (d slotDeleter) deleteUnlessChanged(name, verifiedName string) error {
	at := d.staging.getLocation(name)
	status, err := readStatus(at.directory, name)
	if status == nil {
		return err
	}
	isFile := getType(status) == tree.File
	if isFile {
		// A job that has resolved the file's former path can still open it. The lease holds that open until the seal.
		leased, err := openWithLease(at.directory, name)
		if errors.Is(err, unix.EAGAIN) {
			return newChangedError(name)
		} else if err != nil {
			return err
		}
		defer closeLeasedFile(leased)
		// A mapping outlasts its descriptor, and only the layer's file shows it.
		if hasWriter, err := d.config.Layer.HasWriter(at.actualPath); err != nil {
			return err
		} else if hasWriter {
			return newChangedError(name)
		}
	}
	// A writer may have closed the file since the first call.
	status, err = readStatus(at.directory, name)
	if status == nil {
		return err
	}
	if !strings.HasPrefix(verifiedName, formatVerifiedName(status)) {
		return newChangedError(name)
	}
	unlink := func() error { return unlinkAt(at.directory, name, 0) }
	if !isFile {
		return unlink()
	}
	return d.config.Layer.SealAfterUnlink(at.actualPath, unlink)
}

// resolveVerifiedFiles handles the files that deleteVerifiedFile left, by a crash or because their names were taken.
func (d slotDeleter) resolveVerifiedFiles() error {
	names, err := d.config.Layer.ListUpper(d.staging.name)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, verifiedPrefix) {
			err = d.deleteUnlessChanged(name, name)
		}
		if isConflict(err) {
			err = renameAt(d.staging.directory, name, d.config.Root, conflictPrefix+rand.Text(), unix.RENAME_NOREPLACE)
		}
	}
	return err
}
