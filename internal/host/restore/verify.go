package restore

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// verifier proves that deleting a name loses nothing: all of it is in one of two snapshots, or in the base.
// It visits only what the layer holds, and compares no ctime, which the restore's own renames change.
type verifier struct {
	config *Config
	// hashed is the set of hashedFile that matched, which spares hashing a file for each name and each check.
	// It is nil for the check before a restore, which compares no content and only spares most rollbacks.
	hashed *sync.Map
	// visit, if set, gets each entry, and may return an error to stop.
	visit func(path string, status *unix.Stat_t) error
}

type hashedFile struct {
	inode      uint64
	changeTime unix.Timespec
	content    object.Digest
}

// location is a name in an open directory.
type location struct {
	directory *os.File
	name      string
	// actualPath is where the name is in the mount. It differs from the path in the snapshots inside a slot.
	actualPath string
}

// excludedError is the conflict that an excluded file causes.
type excludedError struct{ error }

func (e excludedError) Unwrap() error { return e.error }

func newExcludedError(path string) error {
	return excludedError{conflictError{errcode.UnsavedChanges.Errorf(
		"%q is excluded, so no checkpoint has it: move or delete it, and restore again", path)}}
}

// check returns a conflict unless at holds nothing but parts of expected.Old and expected.New.
func (v verifier) check(ctx context.Context, at location, expected snapshot.Difference) error {
	status, err := readStatus(at.directory, at.name)
	if status == nil {
		return newPathError("stat", expected.Path, err)
	}
	if v.visit != nil {
		if err := v.visit(expected.Path, status); err != nil {
			return err
		}
	}
	if err := v.checkFlags(at, expected.Path); err != nil {
		return err
	}
	fileType := getType(status)
	switch class := v.config.Classify(expected.Path, fileType == tree.Directory); {
	case class == exclude.Excluded:
		return newExcludedError(expected.Path)
	case class == exclude.Transient, fileType == 0:
		return nil
	case fileType == tree.Directory:
		return v.checkDirectory(ctx, at, status, expected)
	}
	for _, entry := range []*tree.Entry{expected.Old, expected.New} {
		if entry != nil && v.config.IsContentDerived(expected.Path) {
			resized := *entry
			resized.Ref.Size = uint64(status.Size)
			entry = &resized
		}
		if !v.hasMetadata(status, entry) {
			continue
		}
		if isEqual, err := v.hasContent(ctx, at, status, expected.Path, entry); isEqual || err != nil {
			return err
		}
	}
	if err := v.checkWriters(at, status, expected.Path); err != nil {
		return err
	}
	return newChangedError(expected.Path)
}

// checkFlags rejects an entry that could be moved with its directory, but then not deleted.
func (v verifier) checkFlags(at location, path string) error {
	var status unix.Statx_t
	err := unix.Statx(getDescriptor(at.directory), at.name, unix.AT_SYMLINK_NOFOLLOW, 0, &status)
	if err != nil || status.Attributes&(unix.STATX_ATTR_IMMUTABLE|unix.STATX_ATTR_APPEND) == 0 {
		return newPathError("stat", path, err)
	}
	hasFlag, err := v.config.Layer.HasJobFlag(at.actualPath)
	if hasFlag {
		return conflictError{errcode.FailedPrecondition.Errorf(
			"%q is immutable or append-only: clear that flag with chattr, and restore again", path)}
	}
	return err
}

func (v verifier) hasMetadata(status *unix.Stat_t, entry *tree.Entry) bool {
	if entry == nil || getType(status) != entry.Type || !isDirectory(entry) && uint64(status.Size) != entry.Ref.Size {
		return false
	}
	modTime := getModTime(status)
	return (modTime == entry.ModTime || v.config.Views.GetStoredTime(modTime) == entry.ModTime) &&
		(entry.Type == tree.Symlink || status.Mode&tree.ModeMask == entry.Mode)
}

func (v verifier) checkWriters(at location, status *unix.Stat_t, path string) error {
	if getType(status) != tree.File {
		return nil
	}
	hasWriter, err := v.config.Layer.HasWriter(at.actualPath)
	if topName, _, _ := strings.Cut(at.actualPath, "/"); err == nil && !hasWriter && exclude.IsStagingName(topName) {
		// An open that waits for a lease or a copy-up has not reached the layer's file. Outside a slot, this test could
		// fail a job's open with O_NONBLOCK.
		leased, leaseErr := openWithLease(at.directory, at.name)
		if leaseErr == nil {
			closeLeasedFile(leased)
		}
		hasWriter = errors.Is(leaseErr, unix.EAGAIN)
		err = newPathError("test for writers of", path, leaseErr)
	}
	if hasWriter {
		return newConflictError(path, "is open for writing: stop the writer")
	}
	return err
}

// hasContent tests for writers first. A writer that closes the file after that test could change what was hashed.
func (v verifier) hasContent(
	ctx context.Context, at location, status *unix.Stat_t, path string, entry *tree.Entry,
) (bool, error) {
	if err := v.checkWriters(at, status, path); err != nil || v.hashed == nil || v.config.IsContentDerived(path) {
		return true, err
	}
	v.config.ReportProgress(1, 0)
	key := hashedFile{status.Ino, status.Ctim, entry.Ref.Digest}
	if _, isHashed := v.hashed.Load(key); isHashed {
		return true, nil
	}
	isEqual, err := localdir.HasContent(ctx, at.directory, at.name, status, entry.Ref)
	if isEqual {
		v.hashed.Store(key, nil)
	}
	return isEqual, newPathError("read", path, err)
}

func (v verifier) checkDirectory(
	ctx context.Context, at location, status *unix.Stat_t, expected snapshot.Difference,
) error {
	if !isDirectory(expected.Old) && !isDirectory(expected.New) {
		if hasMarker, err := v.config.Layer.HasResidueMarker(at.actualPath); err != nil {
			return err
		} else if !hasMarker || !v.config.Views.IsResidueTime(getModTime(status)) {
			return newChangedError(expected.Path)
		}
	}
	names, err := v.config.Layer.ListUpper(at.actualPath)
	if err != nil || len(names) == 0 {
		return err
	}
	directory, err := openBeneath(at.directory, at.name)
	if err != nil {
		return newPathError("open", expected.Path, err)
	}
	defer closeFile(directory)
	for _, name := range names {
		child, err := v.lookUpChild(ctx, expected, name)
		if err != nil {
			return err
		}
		if err := v.check(ctx, location{directory, name, snapshot.JoinPath(at.actualPath, name)}, child); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (v verifier) lookUpChild(
	ctx context.Context, parent snapshot.Difference, name string,
) (child snapshot.Difference, err error) {
	oldDirectory, newDirectory := parent.GetChildren()
	child.Path = snapshot.JoinPath(parent.Path, name)
	child.Old, err = v.config.Reader.Lookup(ctx, oldDirectory, name)
	if err == nil {
		child.New, err = v.config.Reader.Lookup(ctx, newDirectory, name)
	}
	return child, err
}
