package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// directory is a directory that is being built.
type directory struct {
	parent *directory
	path   string
	depth  int
	// origin has the entries that edits apply to. It is nil if there are none.
	origin     *tree.Entry
	candidates []candidate
	edits      []edit
	// result is the directory's entry in its parent's edits.
	result *tree.Entry
	done   func()
	// scope says which unchanged entries are stored again. hasRewrites is also true above such a directory.
	scope       rewriteScope
	hasRewrites bool
}

// edit sets or deletes one name. The pipeline's later stages fill in entry.Ref and entry.Layout.
type edit struct {
	entry     tree.Entry
	isDeleted bool
}

func (b *builder) walkRoot(ctx context.Context, change *Change, result *tree.Entry) error {
	*result = tree.Entry{Type: tree.Directory, Mode: change.Mode & tree.ModeMask, ModTime: change.ModTime}
	root := &directory{result: result, origin: b.config.Head, candidates: b.listRootCandidates()}
	return b.walkDirectory(ctx, root, change)
}

func (b *builder) listRootCandidates() []candidate {
	if b.config.StoresAllChanges {
		return nil
	}
	roots := appendCandidate(nil, candidate{b.config.Head, noReference}, tree.Directory)
	roots = appendCandidate(roots, candidate{b.config.Base, noReference}, tree.Directory)
	for index := range b.config.References {
		roots = appendCandidate(roots, candidate{&b.config.References[index], index}, tree.Directory)
	}
	return roots
}

func (b *builder) walkChild(ctx context.Context, parent *directory, change *Change, result *tree.Entry) (err error) {
	child := &directory{
		parent: parent,
		path:   JoinPath(parent.path, change.Name),
		depth:  parent.depth + 1,
		result: result,
	}
	if child.depth > tree.MaxDepth {
		return errcode.LimitExceeded.Errorf("directory %.200q is nested more than %d deep", child.path, tree.MaxDepth)
	}
	if change.Origin.Kind == FromParent && parent.origin != nil {
		child.origin, err = b.reader.Lookup(ctx, parent.origin.Ref, change.Name)
		if err != nil {
			return fmt.Errorf("directory %q: %w", parent.path, err)
		}
		if child.origin != nil && child.origin.Type != tree.Directory {
			child.origin = nil
		}
	}
	child.candidates, err = b.appendChildCandidates(ctx, nil, parent, change.Name, tree.Directory)
	if err != nil {
		return err
	}
	return b.walkDirectory(ctx, child, change)
}

// resolveOrigin returns the entry that a FromHead or FromBase origin names, or nil if there is none.
func (b *builder) resolveOrigin(ctx context.Context, origin Origin) (*tree.Entry, error) {
	root := b.config.Head
	if origin.Kind == FromBase {
		root = b.config.Base
	}
	if root == nil {
		return nil, nil
	}
	return b.reader.ResolvePath(ctx, *root, origin.Path)
}

func (b *builder) selectOrigin(ctx context.Context, d *directory, origin Origin) (err error) {
	switch origin.Kind {
	case FromParent:
	case FromNothing:
		d.origin = nil
		// Every entry will be looked up in the candidates.
		for _, c := range d.candidates {
			b.reader.Prefetch(getLayout(c.entry).Trees...)
		}
	case FromHead, FromBase:
		d.origin, err = b.resolveOrigin(ctx, origin)
		if err != nil {
			return err
		}
		switch {
		case d.origin != nil && d.origin.Type == tree.Directory:
			err = b.checkMovedDepth(ctx, d, origin.Path)
		case origin.MayBeMissing:
			d.origin = nil
		default:
			return errcode.Internal.Errorf("its origin %q is not a directory of the snapshot", origin.Path)
		}
	}
	if !b.config.StoresAllChanges {
		d.candidates = appendCandidate(d.candidates, candidate{d.origin, noReference}, tree.Directory)
	}
	return err
}

func listSorted(change *Change) ([]Change, error) {
	if change.List == nil {
		return nil, nil
	}
	changes, err := change.List()
	if err != nil {
		return nil, err
	}
	slices.SortFunc(changes, compareChanges)
	for index := range changes {
		if err := checkChange(&changes[index]); err != nil {
			return nil, err
		}
		if index > 0 && changes[index].Name == changes[index-1].Name {
			return nil, errcode.InvalidArgument.Errorf("name %q is listed twice", changes[index].Name)
		}
	}
	return changes, nil
}

func compareChanges(a, b Change) int { return strings.Compare(a.Name, b.Name) }

func checkChange(change *Change) error {
	switch {
	case change.Deleted, change.IsExcluded, change.Type == tree.Directory, change.HasOriginContent:
	case change.Type == tree.File && change.Size > tree.MaxFileSize:
		return errcode.LimitExceeded.Errorf(
			"file %q has %d bytes; the limit is %d", change.Name, change.Size, int64(tree.MaxFileSize),
		)
	case change.Type == tree.Symlink && (change.Size == 0 || change.Size > tree.MaxSymlinkLength):
		return errcode.LimitExceeded.Errorf(
			"symlink %q has a target of %d bytes; expected 1 to %d", change.Name, change.Size, tree.MaxSymlinkLength,
		)
	case change.Type != tree.File && change.Type != tree.Symlink:
		return errcode.InvalidArgument.Errorf("entry %q has unknown type %d", change.Name, change.Type)
	}
	return tree.CheckName(change.Name)
}

func (b *builder) walkDirectory(ctx context.Context, d *directory, change *Change) error {
	d.done = change.Done
	err := b.selectOrigin(ctx, d, change.Origin)
	var changes []Change
	if err == nil {
		changes, err = listSorted(change)
	}
	if err == nil {
		changes, err = b.rewriter.addCopies(ctx, d, changes)
	}
	if err != nil {
		return fmt.Errorf("directory %q: %w", d.path, err)
	}
	d.edits = make([]edit, len(changes))
	for index := range changes {
		child := &changes[index]
		d.edits[index] = edit{
			entry: tree.Entry{
				Name:    child.Name,
				Type:    child.Type,
				Mode:    child.Mode & tree.ModeMask,
				ModTime: child.ModTime,
			},
			isDeleted: child.Deleted,
		}
		if child.Type != tree.Directory {
			d.edits[index].entry.Link = child.Link
		}
	}
	for _, isLast := range []bool{false, true} {
		for index := range changes {
			if changes[index].IsLast != isLast {
				continue
			}
			if err := b.walkEntry(ctx, d, &changes[index], &d.edits[index]); err != nil {
				return err
			}
		}
	}
	return b.closeDirectory(ctx, d)
}

// walkEntry starts to build the child of d that change describes.
func (b *builder) walkEntry(ctx context.Context, d *directory, change *Change, result *edit) error {
	if change.IsLast {
		if err := b.waitForBatches(ctx); err != nil {
			return err
		}
	}
	switch {
	case change.Deleted:
		return nil
	case change.IsExcluded:
		return b.keepSavedEntry(ctx, result, JoinPath(d.path, change.Name), change)
	case change.Type == tree.Directory:
		return b.walkChild(ctx, d, change, &result.entry)
	default:
		return b.addFile(ctx, file{
			parent:      d,
			change:      change,
			result:      &result.entry,
			isRewritten: d.scope != rewriteNothing,
		})
	}
}

// keepSavedEntry carries out Change.IsExcluded.
func (b *builder) keepSavedEntry(ctx context.Context, result *edit, path string, change *Change) error {
	origin := Origin{Kind: FromHead, Path: path}
	if b.config.Head == nil {
		origin.Kind = FromBase
	}
	entry, err := b.resolveOrigin(ctx, origin)
	if err == nil && entry == nil {
		entry, err = b.findMovedEntry(ctx, origin.Kind, change)
	}
	result.isDeleted = entry == nil || (entry.Type == tree.Directory) != (result.entry.Type == tree.Directory)
	if !result.isDeleted {
		result.entry = *entry
	}
	return err
}

// findMovedEntry returns the saved version of an excluded name whose parent was renamed, or nil.
func (b *builder) findMovedEntry(ctx context.Context, head OriginKind, change *Change) (*tree.Entry, error) {
	for _, path := range change.HeadDirectories {
		parent, err := b.resolveOrigin(ctx, Origin{Kind: head, Path: path})
		if err != nil {
			return nil, err
		} else if parent == nil || parent.Type != tree.Directory {
			continue
		}
		entry, err := b.reader.Lookup(ctx, parent.Ref, change.Name)
		if entry == nil || change.Origin.Kind == FromParent {
			return entry, err
		}
		break
	}
	if change.Origin.Kind == FromParent {
		return nil, nil
	}
	return b.resolveOrigin(ctx, change.Origin)
}
