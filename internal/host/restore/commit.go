package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// conflictPrefix starts the name under which a rollback keeps a job's write that it cannot put back.
const conflictPrefix = "tine-conflict-"

func (s *staging) commit(ctx context.Context, planned *journal) error {
	s.renames = planned.Renames
	for _, current := range planned.Renames {
		if err := s.renameDirectory(string(current.From), string(current.To), current.Inode); err != nil {
			return err
		}
	}
	if err := s.lockIndexes(planned); err != nil {
		return err
	}
	for index, current := range planned.Moves {
		if err := s.exchange(index, current, current.HasOld, current.HasNew); err != nil {
			return err
		}
		if index == 0 {
			failpoint.Reach("restore-after-swap")
		}
	}
	for _, current := range planned.Edits {
		if err := s.setAttributes(current, current.Before, current.After); err != nil {
			return err
		}
		if current.IsRemoved {
			if err := s.config.Layer.SetResidueMarker(string(current.Path)); err != nil {
				return newPathError("set the residue marker of", string(current.Path), err)
			}
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	group.Go(func() error { return s.checkNewMountPoints(planned) })
	for index, current := range planned.Moves {
		if current.HasOld {
			group.Go(func() error { return s.checkSlot(ctx, index, current) })
		}
	}
	return group.Wait()
}

// exchange moves the entries of a path and of its slot, where they exist, to the other.
func (s *staging) exchange(index int, current move, isPathUsed, isSlotUsed bool) error {
	path := string(current.Path)
	return useParent(s.config.Root, path, func(parent *os.File, name string) error {
		var err error
		switch slotName := getSlotName(index); {
		case isPathUsed && isSlotUsed:
			// In this order inotify reports IN_MOVED_TO last for the path, so watchers do not take it as deleted.
			err = renameAt(parent, name, s.directory, slotName, unix.RENAME_EXCHANGE)
		case isSlotUsed:
			err = renameAt(s.directory, slotName, parent, name, unix.RENAME_NOREPLACE)
		case isPathUsed:
			err = renameAt(parent, name, s.directory, slotName, unix.RENAME_NOREPLACE)
		}
		return newPathError("rename", path, err)
	})
}

// setAttributes leaves the mtime of a file alone if a job has written it since it had the attributes before.
func (s *staging) setAttributes(current edit, before, after attributes) error {
	file, err := openBeneath(s.config.Root, string(current.Path))
	if err != nil {
		return newPathError("open", string(current.Path), err)
	}
	defer closeFile(file)
	var status unix.Stat_t
	err = unix.Fstat(getDescriptor(file), &status)
	if err == nil && before.Mode != after.Mode {
		err = fd.Retry(func() error { return unix.Fchmod(getDescriptor(file), after.Mode) })
	}
	if err == nil && (!current.IsFile || getModTime(&status) == before.ModTime) {
		err = setModTime(file, after.ModTime)
	}
	return newPathError("set the attributes of", string(current.Path), err)
}

// findExpected returns what the snapshots have at the path of current.
func (s *staging) findExpected(ctx context.Context, current move) (expected snapshot.Difference, err error) {
	expected.Path = string(current.Path)
	expected.Old, err = s.config.Reader.ResolvePath(ctx, s.config.From, s.renames.getOldPath(expected.Path))
	if err == nil {
		expected.New, err = s.config.Reader.ResolvePath(ctx, s.config.To, expected.Path)
	}
	return expected, err
}

// check returns a conflict unless at holds only what the snapshots have at the path of current.
func (s *staging) check(ctx context.Context, at location, current move) error {
	expected, err := s.findExpected(ctx, current)
	if err != nil {
		return err
	}
	return verifier{config: s.config, hashed: &s.hashed}.check(ctx, at, expected)
}

func (s *staging) checkSlot(ctx context.Context, index int, current move) error {
	return s.check(ctx, s.getLocation(getSlotName(index)), current)
}

func (s *staging) getLocation(name string) location {
	return location{s.directory, name, s.name + "/" + name}
}

// isMoved reports whether the move at index has happened and was not undone.
func (s *staging) isMoved(index int, current move) (bool, error) {
	status, err := readStatus(s.directory, getSlotName(index))
	if status == nil {
		return current.HasNew, err
	}
	return !current.HasNew || status.Ino != current.NewInode, nil
}

// rollBack undoes the commit. Afterwards the slots hold nothing that the snapshots lack.
func (s *staging) rollBack(ctx context.Context) error {
	planned, err := s.readJournal()
	if err != nil || planned.Version == 0 {
		return err
	}
	if err := s.undoSteps(ctx, planned); err != nil {
		return err
	}
	for index, current := range planned.Moves {
		err := s.checkSlot(ctx, index, current)
		if isConflict(err) {
			err = s.keepConflict(index, current)
		}
		if err != nil {
			return err
		}
	}
	return s.sync()
}

func (s *staging) undoSteps(ctx context.Context, planned *journal) error {
	var mountPointErr error
	for index, current := range slices.Backward(planned.Moves) {
		if err := s.undoMove(ctx, index, current); errors.Is(err, errcode.Busy) {
			mountPointErr = err // It may stay for long, so the job gets its other files back now.
		} else if err != nil {
			return err
		}
	}
	if err := cmp.Or(s.unlockIndexes(planned), mountPointErr); err != nil {
		return err
	}
	for _, current := range planned.Edits {
		if err := s.setAttributes(current, current.After, current.Before); err != nil && !isConflict(err) {
			return err
		}
	}
	for _, current := range planned.Renames {
		err := s.renameDirectory(string(current.To), string(current.From), current.Inode)
		if err != nil && !isConflict(err) {
			return err
		}
	}
	return nil
}

// undoMove leaves a path as it is if a job has changed it since the move, as if the job had done so after the rollback.
func (s *staging) undoMove(ctx context.Context, index int, current move) error {
	isMoved, err := s.isMoved(index, current)
	if err != nil || !isMoved {
		return err
	}
	path := string(current.Path)
	err = useParent(s.config.Root, path, func(parent *os.File, name string) error {
		return s.check(ctx, location{parent, name, path}, current)
	})
	if err == nil {
		err = s.exchange(index, current, current.HasNew, current.HasOld)
	}
	if isConflict(err) {
		return nil
	}
	return err
}

func (s *staging) getConflictName(index int) string {
	return fmt.Sprintf("%s%s-%d", conflictPrefix, s.name[len(s.name)-8:], index)
}

// keepConflict moves a slot next to its path, or into the root if that directory is gone.
func (s *staging) keepConflict(index int, current move) error {
	moveInto := func(directory *os.File, _ string) error {
		err := renameAt(s.directory, getSlotName(index), directory, s.getConflictName(index), unix.RENAME_NOREPLACE)
		return newPathError("keep the version that a job wrote of", string(current.Path), err)
	}
	err := useParent(s.config.Root, string(current.Path), moveInto)
	if isConflict(err) {
		return moveInto(s.config.Root, "")
	}
	return err
}

// removeEmptyDirectories removes the directories that the target lacks, unless they still hold something.
func (s *staging) removeEmptyDirectories() error {
	planned, err := s.readJournal()
	if err != nil {
		return err
	}
	if err := s.repairParentModTime(planned); err != nil {
		return fmt.Errorf("set the mtime of a removed directory's parent: %w", err)
	}
	nameSums := map[string]uint64{}
	for index, current := range planned.Edits {
		if !current.IsRemoved {
			continue
		}
		err := useParent(s.config.Root, string(current.Path), func(parent *os.File, name string) error {
			if name == string(current.Path) {
				return s.config.keepRootModTime(func() error { return unlinkAt(parent, name, unix.AT_REMOVEDIR) })
			}
			return s.removeKeepingModTime(parent, name, index, string(current.Path), nameSums)
		})
		isKept := errors.Is(err, unix.ENOTEMPTY) || errors.Is(err, unix.EBUSY) || fd.IsReplaced(err) || isConflict(err)
		if err != nil && !isKept {
			return fmt.Errorf("remove directory %q: %w", current.Path, err)
		}
	}
	return nil
}
