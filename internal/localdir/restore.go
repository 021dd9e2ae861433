package localdir

import (
	"cmp"
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// errConflict stops a restore at a path that holds something which neither snapshot has.
var errConflict = errcode.UnsavedChanges.Errorf("it was written, or opened for writing, after the checkpoint that preceded the restore; stop the writer and restore again")

// RestoreConfig configures Restore.
type RestoreConfig struct {
	// From is the snapshot that the directory holds, and To the one that it shall hold.
	From, To tree.Entry
	// Owner owns the new entries.
	Owner caller.Identity
	// IsExcluded selects paths to leave alone.
	IsExcluded     func(path string, isDirectory bool) bool
	ReportProgress func(fileCount, byteCount int64)
	// HasWriter reports whether a process can still write to the regular file at path.
	HasWriter func(path string) (bool, error)
	// IsAfterCrash also replaces the files of an earlier call whose names a power loss kept without all of their data.
	IsAfterCrash bool
}

// Restore changes directory from one snapshot to another in place, while jobs may use it.
// It fails with errcode.UnsavedChanges rather than remove anything that From does not hold.
// After a crash or a failure, a call with the same snapshots continues the work.
// Only after errcode.Unavailable, or if the directory cannot be changed, does it leave temporary files: see SwapFilter.
func Restore(ctx context.Context, reader *snapshot.Reader, directory *os.File, config RestoreConfig) error {
	r := &restorer{isExcluded: config.IsExcluded, hasWriter: config.HasWriter, isAfterCrash: config.IsAfterCrash, writer: writer{
		reader: reader, owner: &config.Owner, fileModeMask: tree.ModeMask,
		reportProgress: config.ReportProgress, slots: make(chan struct{}, maxConcurrentDirectories),
	}}
	r.id = getRestoreID(config.From, config.To)
	root := snapshot.Difference{Old: &config.From, New: &config.To}
	err := r.restoreChildren(ctx, directory, root)
	if err == nil || errcode.Classify(err) == errcode.Unavailable {
		return err
	}
	// An earlier call may have been interrupted at a path that this one did not reach.
	return errors.Join(err, r.removeAllLeftovers(ctx, directory, root))
}

// removeAllLeftovers goes on after an error, so that one path does not keep the others from being cleaned.
func (r *restorer) removeAllLeftovers(ctx context.Context, directory *os.File, parent snapshot.Difference) error {
	var firstErr error
	err := r.reader.DiffChildren(ctx, parent, func(child snapshot.Difference) error {
		r.reportProgress(1, 0)
		name := cmp.Or(child.Old, child.New).Name
		err := newLeafReplacement(r, directory, name, child).removeLeftovers(ctx)
		if isDirectory(child.Old) || isDirectory(child.New) {
			if subdirectory, openErr := openDirectoryAt(directory, name); openErr == nil {
				err = errors.Join(err, r.removeAllLeftovers(ctx, subdirectory, child), subdirectory.Close())
			}
		}
		firstErr = cmp.Or(firstErr, addPath(err, child.Path))
		return nil
	})
	return cmp.Or(firstErr, err)
}

type restorer struct {
	writer
	// id is part of each temporary name, so that no other restore mistakes such a file for its own.
	id           string
	isExcluded   func(path string, isDirectory bool) bool
	hasWriter    func(path string) (bool, error)
	isAfterCrash bool
}

func (r *restorer) restoreChildren(ctx context.Context, directory *os.File, parent snapshot.Difference) error {
	err := r.forEachChild(ctx, parent, func(ctx context.Context, child snapshot.Difference) error {
		if r.isExcluded(child.Path, isDirectory(cmp.Or(child.New, child.Old))) {
			return nil
		}
		return addPath(r.restoreEntry(ctx, directory, child), child.Path)
	})
	if err != nil || !isDirectory(parent.New) {
		return err
	}
	return r.setMetadata(directory, parent.New)
}

func (r *restorer) restoreEntry(ctx context.Context, directory *os.File, d snapshot.Difference) error {
	name := cmp.Or(d.Old, d.New).Name
	leaf := newLeafReplacement(r, directory, name, d)
	if err := leaf.removeLeftovers(ctx); err != nil {
		return err
	}
	switch {
	case isDirectory(d.New):
		if leaf.oldEntry != nil && !isLocalDirectory(directory, name) {
			if err := leaf.run(ctx); err != nil {
				return err
			}
		}
		if err := r.createDirectory(directory, name); err != nil {
			return err
		}
		return r.restoreSubdirectory(ctx, directory, name, d)
	case isDirectory(d.Old) && isLocalDirectory(directory, name):
		if err := r.restoreSubdirectory(ctx, directory, name, d); err != nil {
			return err
		}
		// A directory that still holds excluded or new files stays.
		if err := unix.Unlinkat(int(directory.Fd()), name, unix.AT_REMOVEDIR); err != nil && !errors.Is(err, unix.ENOTEMPTY) {
			return os.NewSyscallError("rmdir", err)
		}
	}
	if leaf.oldEntry == nil && leaf.newEntry == nil {
		return nil
	}
	return leaf.run(ctx)
}

// createDirectory sets the owner at once, so a restore that stops leaves nothing that the job cannot enter or remove.
func (r *restorer) createDirectory(parent *os.File, name string) error {
	if err := unix.Mkdirat(int(parent.Fd()), name, 0o700); errors.Is(err, unix.EEXIST) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("mkdir", err)
	}
	return os.NewSyscallError("chown", unix.Fchownat(int(parent.Fd()), name, int(r.owner.UID), int(r.owner.GID), unix.AT_SYMLINK_NOFOLLOW))
}

func (r *restorer) restoreSubdirectory(ctx context.Context, parent *os.File, name string, d snapshot.Difference) error {
	directory, err := openDirectoryAt(parent, name)
	if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENOENT) {
		return errConflict
	} else if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	return r.restoreChildren(ctx, directory, d)
}

func isLocalDirectory(parent *os.File, name string) bool {
	var status unix.Stat_t
	return unix.Fstatat(int(parent.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR
}
