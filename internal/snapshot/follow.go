package snapshot

import (
	"context"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// maxFollowedLinkCount is the limit of Linux.
const maxFollowedLinkCount = 40

// FollowPath returns the entry that path reaches, as the kernel would in a mount of root. A leading "/" stands for
// root. It follows a symlink in the last name only if followsLast is set, and none that leads out of the snapshot.
func (r *Reader) FollowPath(ctx context.Context, root tree.Entry, path string, followsLast bool) (*tree.Entry, error) {
	// ancestors ends with the entry that the names so far have reached.
	ancestors := []*tree.Entry{&root}
	pending := strings.Split(path, "/")
	linkCount := 0
	for len(pending) > 0 {
		name := pending[0]
		pending = pending[1:]
		parent := ancestors[len(ancestors)-1]
		if parent.Type != tree.Directory {
			return nil, errcode.NotFound.Errorf("path %.300q: %q is not a directory", path, parent.Name)
		}
		switch name {
		case "", ".":
			continue
		case "..":
			if len(ancestors) == 1 {
				return nil, newEscapeError(path, linkCount)
			}
			ancestors = ancestors[:len(ancestors)-1]
			continue
		}
		entry, err := r.Lookup(ctx, parent.Ref, name)
		if err != nil {
			return nil, err
		}
		if entry == nil {
			return nil, errcode.NotFound.Errorf("path %.300q: the snapshot has no %.300q there", path, name)
		}
		isFollowed := followsLast || len(pending) > 0
		if entry.Type != tree.Symlink || !isFollowed {
			ancestors = append(ancestors, entry)
			continue
		}
		linkCount++
		names, err := r.readTargetNames(ctx, entry, path, linkCount)
		if err != nil {
			return nil, err
		}
		pending = slices.Concat(names, pending)
	}
	return ancestors[len(ancestors)-1], nil
}

// readTargetNames returns the names in the target of link, which is number linkCount on the way along path.
func (r *Reader) readTargetNames(ctx context.Context, link *tree.Entry, path string, linkCount int) ([]string, error) {
	if linkCount > maxFollowedLinkCount {
		return nil, errcode.FailedPrecondition.Errorf(
			"path %.300q has a loop of symlinks, or more than %d of them", path, maxFollowedLinkCount)
	}
	target, err := r.ReadBlob(ctx, link.Ref)
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(string(target), "/") {
		return nil, newEscapeError(path, linkCount)
	}
	return strings.Split(string(target), "/"), nil
}

func newEscapeError(path string, linkCount int) error {
	if linkCount == 0 {
		return errcode.InvalidArgument.Errorf("path %.300q leads out of the snapshot", path)
	}
	return errcode.FailedPrecondition.Errorf(
		"path %.300q leads out of the snapshot through a symlink; `tine ls --long` shows the target", path)
}
