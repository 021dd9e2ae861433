package layer

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// A new directory with more than maxItemizedCount paths below it is listed as a whole.
	maxItemizedCount = 256
	// maxItemizedPathBytes bounds the depth of the walk.
	maxItemizedPathBytes = 2048
)

// ChangedPaths covers every path at which a mount may show something that its base lacks. Unlike a capture it has the
// excluded paths, and reads no file.
type ChangedPaths struct {
	// Files are all entries but directories and whiteouts.
	Files []string
	// Directories stand for everything below them.
	Directories []string
	// HasChangedLinks is true if a hard link of the base has been copied up, which changes all of its names.
	HasChangedLinks bool
}

// ChangedPathsOptions selects what ListChangedPaths reads.
type ChangedPathsOptions struct {
	// Directories are clean paths. The root is "".
	Directories []string
	// ReaderUID, if not nil, is the user who will read the paths. A directory that may deny that user, or else any
	// user, is listed as a whole.
	ReaderUID *uint32
	MaxCount  int
}

// errTooManyPaths ends the walk of the nearest new directory, or else the whole walk.
var errTooManyPaths = errors.New("too many changed paths")

// ListChangedPaths has every change that ended before the call. It fails if one of options.Directories would be listed
// as a whole, or lies below such a directory.
func (l *Layer) ListChangedPaths(ctx context.Context, options ChangedPathsOptions) (ChangedPaths, error) {
	walk := changeWalk{options: options}
	err := l.useVolume(func() error {
		linkIDs, err := overlay.ListIndex(l.root)
		if err != nil {
			return err
		}
		walk.found.HasChangedLinks = len(linkIDs) > 0
		return walk.visitDirectory(ctx, l.root, overlay.UpperDirectory, "", options.MaxCount)
	})
	if errors.Is(err, errTooManyPaths) {
		err = errcode.LimitExceeded.Errorf("the mount has changed more than %d paths", options.MaxCount)
	}
	return walk.found, err
}

type changeWalk struct {
	options ChangedPathsOptions
	found   ChangedPaths
	// visitedCount includes directories and whiteouts, so that it bounds the walk's time.
	visitedCount int
}

func isBelow(child, directory string) bool {
	return child != directory && (directory == "" || strings.HasPrefix(child, directory+"/"))
}

func (w *changeWalk) isSelected(entryPath string) bool {
	return slices.ContainsFunc(w.options.Directories, func(root string) bool { return isBelow(entryPath, root) })
}

func (w *changeWalk) leadsToSelection(entryPath string) bool {
	return slices.ContainsFunc(w.options.Directories, func(root string) bool {
		return root == entryPath || isBelow(root, entryPath)
	})
}

// visitDirectory returns errTooManyPaths once visitedCount exceeds maxCount.
func (w *changeWalk) visitDirectory(ctx context.Context, parent int, name, entryPath string, maxCount int) error {
	directory, err := fd.OpenDirectory(parent, name)
	if err != nil {
		return err
	}
	defer fd.Close(directory)
	isWhole, isNew := w.classifyDirectory(directory)
	isWhole = isWhole || len(entryPath) > maxItemizedPathBytes
	if w.leadsToSelection(entryPath) {
		if isWhole {
			return errcode.FailedPrecondition.Errorf("directory %q has been moved, or is not readable", entryPath)
		}
		return w.visitEntries(ctx, directory, entryPath, maxCount)
	}
	if !isWhole && !isNew {
		return w.visitEntries(ctx, directory, entryPath, maxCount)
	}
	if !isWhole {
		before := *w
		err := w.visitEntries(ctx, directory, entryPath, min(maxCount, w.visitedCount+maxItemizedCount))
		if !errors.Is(err, errTooManyPaths) {
			return err
		}
		*w = before
		if w.visitedCount += maxItemizedCount; w.visitedCount > maxCount {
			return errTooManyPaths
		}
	}
	w.found.Directories = append(w.found.Directories, entryPath)
	return nil
}

// classifyDirectory reports whether directory must be listed as a whole, and whether it hides the base.
func (w *changeWalk) classifyDirectory(directory int) (isWhole, isNew bool) {
	var stat unix.Stat_t
	var buffer [1024]byte
	length, err := unix.Flistxattr(directory, buffer[:])
	if err != nil || unix.Fstat(directory, &stat) != nil {
		return true, false
	}
	hasAttribute := func(name string) bool { return bytes.Contains(buffer[:length], []byte(name+"\x00")) }
	requiredMode := uint32(0o555)
	if w.options.ReaderUID != nil && *w.options.ReaderUID == stat.Uid {
		requiredMode = 0o500
	} else if hasAttribute("system.posix_acl_access") {
		return true, false
	}
	isWhole = hasAttribute("trusted.overlay.redirect") || stat.Mode&requiredMode != requiredMode
	return isWhole, hasAttribute("trusted.overlay.opaque")
}

func (w *changeWalk) visitEntries(ctx context.Context, directory int, directoryPath string, maxCount int) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	names, err := fd.ReadNamesUpTo(directory, max(maxCount-w.visitedCount, 0))
	if errors.Is(err, unix.E2BIG) {
		return errTooManyPaths
	} else if err != nil {
		return err
	}
	w.visitedCount += len(names)
	for _, name := range names {
		entryPath := path.Join(directoryPath, name)
		isSelected := w.isSelected(entryPath)
		if !isSelected && !w.leadsToSelection(entryPath) {
			continue
		}
		var stat unix.Stat_t
		err := unix.Fstatat(directory, name, &stat, unix.AT_SYMLINK_NOFOLLOW)
		if fileType := stat.Mode & unix.S_IFMT; err == nil && fileType == unix.S_IFDIR {
			err = w.visitDirectory(ctx, directory, name, entryPath, maxCount)
		} else if isWhiteout := fileType == unix.S_IFCHR && stat.Rdev == 0; !isWhiteout && isSelected {
			w.found.Files = append(w.found.Files, entryPath)
		}
		if fd.IsReplaced(err) && isSelected { // A job is changing the name, which may come back as anything.
			w.found.Files = append(w.found.Files, entryPath)
		} else if err != nil && !fd.IsReplaced(err) {
			return err
		}
	}
	return nil
}
