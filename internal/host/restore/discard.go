package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

const rewriteBufferBytes = 1 << 20

// listDiscarded returns the excluded paths at which the mount may differ from To, if DiscardsExcluded is set.
// It returns errcode.Busy for one with a mount point.
func (c *Config) listDiscarded(ctx context.Context) ([]string, error) {
	if !c.DiscardsExcluded || !c.HasExcludePatterns {
		return nil, nil
	}
	paths, err := c.ListExcluded(ctx, true)
	if err != nil {
		return nil, err
	}
	err = c.Reader.Diff(ctx, c.From, c.To, func(d snapshot.Difference) error {
		if c.Classify(d.Path, isDirectory(cmp.Or(d.New, d.Old))) != exclude.Excluded {
			return nil
		}
		paths = append(paths, d.Path)
		return fs.SkipDir
	})
	if err != nil || len(paths) == 0 {
		return nil, err
	}
	device, _ := fd.GetIdentity(getDescriptor(c.Root))
	mountPoints, err := listMountPoints(device)
	for index := range paths {
		paths[index] = strings.TrimSuffix(paths[index], "/")
		for _, mountPoint := range mountPoints {
			if isAtOrBelow(mountPoint, paths[index]) {
				return nil, newMountPointError(mountPoint)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

// discardExcluded gives each path of listDiscarded its version in To, or deletes it. It follows the commit, since it
// cannot be undone, and may be repeated. A path that a job changes meanwhile is that job's again.
func (c *Config) discardExcluded(ctx context.Context) error {
	paths, err := c.listDiscarded(ctx)
	for index := 0; index < len(paths) && err == nil; index++ {
		err = ignoreConflict(c.revertPath(ctx, paths[index]))
		if err == nil {
			err = c.removeEmptyParents(ctx, paths[index])
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotDiscarded, err)
	}
	return nil
}

// revertPath keeps the mtime of the path's parent, which checkpoints save.
func (c *Config) revertPath(ctx context.Context, entryPath string) error {
	target, err := c.Reader.ResolvePath(ctx, c.To, entryPath)
	if err != nil {
		return err
	}
	return useParent(c.Root, entryPath, func(parent *os.File, name string) error {
		stager, closeLinks := localdir.NewStager(c.Reader, c.ReportProgress).WithOwner(c.Owner).WithLinks(parent)
		var revertErr error
		err := keepModTime(parent, func() error {
			revertErr = reverter{c, stager}.revertEntry(ctx, location{parent, name, entryPath}, target)
			return closeLinks()
		})
		return cmp.Or(newPathError("revert", entryPath, revertErr), err)
	})
}

// removeEmptyParents removes the directories above entryPath that To lacks, which a restore has kept for it.
func (c *Config) removeEmptyParents(ctx context.Context, entryPath string) error {
	for directory := path.Dir(entryPath); directory != "."; directory = path.Dir(directory) {
		if target, err := c.Reader.ResolvePath(ctx, c.To, directory); target != nil || err != nil {
			return err
		}
		var removeErr error
		err := useParent(c.Root, directory, func(parent *os.File, name string) error {
			return keepModTime(parent, func() error {
				removeErr = unix.Unlinkat(getDescriptor(parent), name, unix.AT_REMOVEDIR)
				return nil
			})
		})
		if err != nil || removeErr != nil { // A directory that has other entries stays.
			return ignoreConflict(err)
		}
	}
	return nil
}

// reverter changes entries in place where it can, because a checkpoint saves the deletion of an excluded entry.
type reverter struct {
	config *Config
	stager localdir.Stager
}

// revertEntry deletes the entry if target is nil.
func (r reverter) revertEntry(ctx context.Context, at location, target *tree.Entry) error {
	status, err := readStatus(at.directory, at.name)
	if err != nil {
		return err
	}
	if target != nil && getType(status) == target.Type {
		if isDirectory(target) {
			return r.revertDirectory(ctx, at, target)
		} else if isEqual, err := r.isEqual(ctx, at, status, target); isEqual || err != nil {
			return err
		} else if target.Type == tree.File && status.Nlink == 1 {
			return r.rewriteFile(ctx, at, target)
		}
	}
	if status != nil {
		if err := newRemover(r.config).removeAll(at.directory, at.name); err != nil {
			return err
		}
	}
	switch {
	case target == nil:
		return nil
	case isDirectory(target):
		if err := unix.Mkdirat(getDescriptor(at.directory), at.name, 0o700); err != nil {
			return err
		}
		return r.revertDirectory(ctx, at, target)
	}
	unlinked := *target
	unlinked.Link = nil // Its other names may be saved files that the restore has not changed.
	return r.stager.CreateLeaf(ctx, at.directory, at.name, &unlinked)
}

func (r reverter) isEqual(ctx context.Context, at location, status *unix.Stat_t, target *tree.Entry) (bool, error) {
	if !(verifier{config: r.config}).hasMetadata(status, target) {
		return false, nil
	}
	return localdir.HasContent(ctx, at.directory, at.name, status, target.Ref)
}

func (r reverter) revertDirectory(ctx context.Context, at location, target *tree.Entry) error {
	directory, err := openBeneath(at.directory, at.name)
	if err != nil {
		return err
	}
	defer closeFile(directory)
	names, err := fd.ReadNames(getDescriptor(directory))
	if err != nil {
		return err
	}
	children := make(map[string]*tree.Entry, len(names))
	for _, name := range names {
		children[name] = nil
	}
	for entry, err := range r.config.Reader.ListEntries(ctx, target.Ref) {
		if err != nil {
			return err
		}
		children[entry.Name] = entry
	}
	for name, child := range children {
		r.config.ReportProgress(1, 0)
		childAt := location{directory, name, snapshot.JoinPath(at.actualPath, name)}
		if err := r.revertEntry(ctx, childAt, child); err != nil {
			return err
		}
	}
	status, err := readStatus(directory, ".")
	if status == nil || getAttributes(status) == (attributes{Mode: target.Mode, ModTime: target.ModTime}) {
		return err
	}
	return r.stager.SetMetadata(directory, target)
}

func (r reverter) rewriteFile(ctx context.Context, at location, target *tree.Entry) (err error) {
	const flags = unix.O_WRONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC
	descriptor, err := fd.RetryWithResult(func() (int, error) {
		return unix.Openat(getDescriptor(at.directory), at.name, flags, 0)
	})
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(descriptor), at.name)
	defer func() { err = errors.Join(err, file.Close()) }()
	// This also fails if a job has replaced the file by one that is not regular.
	if err := file.Truncate(0); err != nil {
		return err
	}
	buffer := make([]byte, min(target.Ref.Size, rewriteBufferBytes))
	for offset := uint64(0); offset < target.Ref.Size; offset += rewriteBufferBytes {
		part := buffer[:min(target.Ref.Size-offset, rewriteBufferBytes)]
		if _, err := r.config.Reader.ReadAt(ctx, target.Ref, part, offset); err != nil {
			return err
		}
		if _, err := file.Write(part); err != nil {
			return err
		}
	}
	return r.stager.SetMetadata(file, target)
}
