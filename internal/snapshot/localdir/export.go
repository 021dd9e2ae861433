package localdir

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// exportedFileModeMask drops setuid and setgid, as `cp` does when it cannot keep the owner.
// Otherwise a job could leave a program that runs as whoever exports its workspace.
const exportedFileModeMask = tree.ModeMask &^ (unix.S_ISUID | unix.S_ISGID)

// Retry lets an export restart or finish an earlier one whose process has died. The zero value is usable.
type Retry struct {
	RequestID string
	// RecordWritten, if not nil, runs once the tree is whole and before any of it is visible.
	RecordWritten func() error
	// WasWritten is true if an earlier try with the same snapshot has called RecordWritten.
	WasWritten bool
}

// export is one try of Export. It writes the tree into a private subdirectory of target, so that a failure removes
// nothing else. Once the tree is whole, that subdirectory gets completeName, and its entries move up.
type export struct {
	*writer
	retry                     Retry
	root                      *tree.Entry
	target                    *os.File
	partialName, completeName string
	// partial is the private subdirectory, or nil. Its flock tells other exports that this one has not ended.
	partial *os.File
}

// Export writes a snapshot to path, a new or empty directory, with the rights of identity. If it fails, it removes what
// it wrote.
func Export(
	ctx context.Context,
	reader *snapshot.Reader,
	root tree.Entry,
	path string,
	retry Retry,
	identity caller.Identity,
	reportProgress func(fileCount, byteCount int64),
) error {
	partialName := fmt.Sprintf(".tine-export-%.8x", sha256.Sum256([]byte(retry.RequestID)))
	target, isCreated, err := openExportTarget(ctx, path, partialName, identity)
	if err != nil {
		return err
	}
	defer func() { _ = target.Close() }()
	e := &export{retry: retry, root: &root, target: target, partialName: partialName, writer: &writer{
		reader: reader, identity: identity, fileModeMask: exportedFileModeMask,
		reportProgress: reportProgress, slots: make(chan struct{}, maxConcurrentDirectories),
	}}
	defer func() { _ = e.partial.Close() }() // It may be nil, and was opened read-only.
	digest := tree.HashRoot(root)
	e.completeName = fmt.Sprintf("%s-%.8x", e.partialName, digest[:])
	if retry.WasWritten && !e.hasEntry(e.completeName) && e.hasAllEntries(ctx) {
		return e.setMetadata(target, &root)
	}
	err = e.writeTree(ctx)
	if err == nil {
		// The tree is whole, so finishing is cheaper than undoing, whether or not the caller still waits.
		err = e.publishTree(context.WithoutCancel(ctx))
	}
	if err == nil {
		return nil
	}
	if resolved, linkErr := os.Readlink(GetDescriptorPath(target)); isCreated && linkErr == nil {
		_ = RemoveDirectory(resolved, identity) // It stays if it has other files.
	}
	return fmt.Errorf("export to %q: %w", path, err)
}

// writeTree makes the directory completeName, or leaves nothing.
func (e *export) writeTree(ctx context.Context) (err error) {
	target := int(e.target.Fd())
	err = e.identity.Do(func() (err error) {
		if e.hasEntry(e.completeName) {
			return nil
		}
		if err := cmp.Or(removeTree(target, e.partialName), checkEmpty(e.target)); err != nil {
			return err
		}
		failpoint.Pause("export-before-directory")
		if err := unix.Mkdirat(target, e.partialName, 0o700); err != nil {
			return os.NewSyscallError("mkdir", err)
		}
		e.partial, err = openDirectoryAt(e.target, e.partialName)
		if err != nil {
			return errors.Join(err, unix.Unlinkat(target, e.partialName, unix.AT_REMOVEDIR))
		}
		_ = tryLock(e.partial) // Without the lock, another export into the same directory can fail this one.
		return e.checkSoleEntry()
	})
	if e.partial == nil {
		return err
	} else if err != nil {
		return e.identity.Do(func() error { return errors.Join(err, removeTree(target, e.partialName)) })
	}
	links := newLinker(e.writer, e.partial)
	err = e.exportChildren(ctx, links, e.partial, snapshot.Difference{New: e.root})
	err = errors.Join(err, links.close())
	failpoint.Pause("export-before-completion")
	if err == nil {
		err = e.reader.DiffChildren(ctx, snapshot.Difference{New: e.root}, func(child snapshot.Difference) error {
			if e.hasEntry(child.New.Name) {
				return newNotEmptyError(e.target, child.New.Name)
			}
			return ctx.Err()
		})
	}
	if err == nil && e.retry.RecordWritten != nil {
		err = e.retry.RecordWritten()
	}
	return e.identity.Do(func() error {
		if err == nil {
			err = os.NewSyscallError("rename", unix.Renameat(target, e.partialName, target, e.completeName))
		}
		if err != nil {
			return errors.Join(err, removeTree(target, e.partialName))
		}
		return nil
	})
}

// checkSoleEntry fails if the target has another entry than partialName, as from an export that started with this one.
func (e *export) checkSoleEntry() error {
	names, err := fd.ReadNamesAt(int(e.target.Fd()), ".")
	for _, name := range names {
		if name != e.partialName {
			return newNotEmptyError(e.target, name)
		}
	}
	return err
}

func (e *export) hasEntry(name string) bool {
	return unix.Fstatat(int(e.target.Fd()), name, &unix.Stat_t{}, unix.AT_SYMLINK_NOFOLLOW) == nil
}

func (e *export) hasAllEntries(ctx context.Context) bool {
	return e.reader.DiffChildren(ctx, snapshot.Difference{New: e.root}, func(child snapshot.Difference) error {
		if !e.hasEntry(child.New.Name) {
			return fs.ErrNotExist
		}
		return nil
	}) == nil && !e.hasEntry(e.partialName)
}

// publishTree moves up the entries that remain in the directory completeName. Other processes may use those that it has
// moved, so a failure removes only the rest.
func (e *export) publishTree(ctx context.Context) error {
	var complete *os.File
	err := e.identity.Do(func() (err error) {
		complete, err = openDirectoryAt(e.target, e.completeName)
		return err
	})
	if err != nil {
		return err
	}
	err = e.reader.DiffChildren(ctx, snapshot.Difference{New: e.root}, func(child snapshot.Difference) error {
		defer failpoint.Pause("export-after-move")
		return addPath(e.publishEntry(complete, child.New), child.Path)
	})
	err = errors.Join(err, complete.Close(),
		e.identity.Do(func() error { return removeTree(int(e.target.Fd()), e.completeName) }))
	if err != nil {
		return fmt.Errorf("the directory may hold a part of the snapshot: %w", err)
	}
	failpoint.Pause("export-before-response")
	return e.setMetadata(e.target, e.root)
}

// publishEntry sets a directory's mode after its move, which needs write permission on it.
func (e *export) publishEntry(complete *os.File, entry *tree.Entry) error {
	var moved *os.File
	err := e.identity.Do(func() (err error) {
		source := int(complete.Fd())
		err = unix.Renameat2(source, entry.Name, int(e.target.Fd()), entry.Name, unix.RENAME_NOREPLACE)
		if errors.Is(err, unix.EINVAL) { // NFS lacks the flag, but the kernel has found the name unused.
			err = unix.Renameat(source, entry.Name, int(e.target.Fd()), entry.Name)
		}
		wasMoved := errors.Is(err, unix.ENOENT) && e.hasEntry(entry.Name)
		if err != nil && !wasMoved {
			return os.NewSyscallError("rename", err)
		} else if entry.Type != tree.Directory {
			return nil
		}
		moved, err = openDirectoryAt(e.target, entry.Name)
		if wasMoved && errors.Is(err, fs.ErrPermission) {
			return nil // The earlier try has set its mode too.
		}
		return err
	})
	if moved == nil {
		return err
	}
	return errors.Join(e.setMetadata(moved, entry), moved.Close())
}

// exportChildren leaves the metadata of the root's subdirectories to publishEntry.
func (w *writer) exportChildren(
	ctx context.Context, links *linker, directory *os.File, parent snapshot.Difference,
) error {
	return w.forEachChild(ctx, parent, func(ctx context.Context, child snapshot.Difference) error {
		if child.New.Type != tree.Directory {
			return addPath(links.createLeaf(ctx, directory, child.New.Name, child.New), child.Path)
		}
		var created *os.File
		err := w.identity.Do(func() (err error) {
			if err := unix.Mkdirat(int(directory.Fd()), child.New.Name, 0o700); err != nil {
				return os.NewSyscallError("mkdir", err)
			}
			created, err = openDirectoryAt(directory, child.New.Name)
			return err
		})
		if err == nil {
			defer func() { _ = created.Close() }()
			err = w.exportChildren(ctx, links, created, child)
		}
		if err == nil && parent.Path != "" {
			err = w.setMetadata(created, child.New)
		}
		return addPath(err, child.Path)
	})
}
