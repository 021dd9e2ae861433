package localdir

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const conflictPrefix = "tine-conflict-"

func getRestoreID(from, to tree.Entry) string {
	return fmt.Sprint(tree.HashRoot(from), tree.HashRoot(to))
}

func getTemporarySuffix(restoreID, name string) string {
	digest := object.Hash([]byte(restoreID + name))
	return hex.EncodeToString(digest[:])[:exclude.TemporarySuffixLength]
}

// SwapFilter does for a tree of changes what Restore could not do in the directory, as when that turned read-only:
// it omits each swap file that one of the restore's snapshots holds, and gives any other its conflict name.
type SwapFilter struct {
	Reader *snapshot.Reader
	// From, To and IsAfterCrash are those of the directory's last Restore. If From is nil, every swap file is kept.
	From, To     *tree.Entry
	IsAfterCrash bool

	hasMatch atomic.Bool
}

// Apply returns root with the filter added to each List.
func (f *SwapFilter) Apply(ctx context.Context, root snapshot.Change) snapshot.Change {
	f.wrapDirectory(ctx, &root, "")
	return root
}

// HasMatch reports whether a List has met a swap file. The snapshot's names then differ from the directory's.
func (f *SwapFilter) HasMatch() bool { return f.hasMatch.Load() }

func (f *SwapFilter) wrapDirectory(ctx context.Context, directory *snapshot.Change, path string) {
	if list := directory.List; list != nil {
		directory.List = func() ([]snapshot.Change, error) {
			changes, err := list()
			if err != nil {
				return nil, err
			}
			return f.filterChanges(ctx, changes, path)
		}
	}
}

func (f *SwapFilter) filterChanges(ctx context.Context, changes []snapshot.Change, directoryPath string) ([]snapshot.Change, error) {
	for index := len(changes) - 1; index >= 0; index-- {
		change := &changes[index]
		if change.Type == tree.Directory {
			f.wrapDirectory(ctx, change, snapshot.JoinPath(directoryPath, change.Name))
		}
		if change.Deleted || !exclude.IsSwapName(change.Name) {
			continue
		}
		f.hasMatch.Store(true)
		suffix := strings.TrimPrefix(change.Name, exclude.SwapPrefix)
		isRedundant, err := f.isRedundant(ctx, *change, directoryPath, suffix)
		// A snapshot that the store has lost holds no copy of the file.
		if err != nil && !errors.Is(err, errcode.Corrupt) {
			return nil, err
		}
		if isRedundant {
			changes = slices.Delete(changes, index, index+1)
			continue
		}
		name := conflictPrefix + suffix
		for slices.ContainsFunc(changes, func(other snapshot.Change) bool { return other.Name == name }) {
			name += "_"
		}
		change.Name = name
	}
	return changes, nil
}

func (f *SwapFilter) isRedundant(ctx context.Context, swap snapshot.Change, directoryPath, suffix string) (bool, error) {
	if f.From == nil {
		return false, nil
	}
	oldDirectory, oldErr := f.Reader.ResolvePath(ctx, *f.From, directoryPath)
	newDirectory, newErr := f.Reader.ResolvePath(ctx, *f.To, directoryPath)
	if err := errors.Join(oldErr, newErr); err != nil {
		return false, err
	}
	var replaced snapshot.Difference
	restoreID := getRestoreID(*f.From, *f.To)
	err := f.Reader.DiffChildren(ctx, snapshot.Difference{Old: oldDirectory, New: newDirectory}, func(child snapshot.Difference) error {
		if getTemporarySuffix(restoreID, cmp.Or(child.Old, child.New).Name) == suffix {
			replaced = child
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	for _, entry := range []*tree.Entry{replaced.Old, replaced.New} {
		if !hasMetadata(swap, entry) {
			continue
		}
		if isEqual, err := snapshot.HasContent(ctx, swap, entry.Ref); isEqual || err != nil {
			return isEqual, err
		}
	}
	if !f.IsAfterCrash {
		return false, nil
	}
	return isPartialCopy(ctx, f.Reader, swap, replaced.New)
}

// hasMetadata reports whether entry is a file or symlink with the type and mtime of local, and a file's mode.
func hasMetadata(local snapshot.Change, entry *tree.Entry) bool {
	return entry != nil && local.Type == entry.Type && local.ModTime == entry.ModTime &&
		(local.Type == tree.Symlink || (local.Type == tree.File && local.Mode == entry.Mode))
}
