package snapshot

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// maxConcurrentContentChecks is for one directory.
const maxConcurrentContentChecks = 16

// Flattener turns a change that Build would apply to Base, with no head, into one that lists every entry. Build then
// gives the same snapshot without Base, and the result refers to none of Base's packs.
type Flattener struct {
	Reader *Reader
	Base   tree.Entry
	// ReportLoss, unless nil, gets each path whose data in Base is corrupt or gone, in place of an error.
	// Such a file is omitted, and such a directory has only its changed entries. A hard link keeps its other names,
	// and its Link.Count. Calls are concurrent.
	ReportLoss func(path string)
}

// Flatten reads Base only as the result is listed, until ctx ends.
func (f *Flattener) Flatten(ctx context.Context, root Change) Change {
	root.Sources = nil
	return f.flattenDirectory(ctx, "", root, nil)
}

// flattenDirectory takes as inherited the entry that has change's name in the parent's origin, or nil.
func (f *Flattener) flattenDirectory(ctx context.Context, path string, change Change, inherited *tree.Entry) Change {
	flat := change
	flat.Origin = Origin{Kind: FromNothing}
	flat.List = func() ([]Change, error) {
		entries, err := f.readOrigin(ctx, change.Origin, inherited)
		if err := f.tolerateLoss(path, err); err != nil {
			return nil, err
		}
		children, err := listSorted(&change)
		if err != nil {
			return nil, err
		}
		return f.flattenChildren(ctx, path, children, entries)
	}
	return flat
}

// readOrigin returns a directory's entries before its changes, by name. With an error it returns those that it has.
func (f *Flattener) readOrigin(
	ctx context.Context, origin Origin, directory *tree.Entry,
) (entries map[string]*tree.Entry, err error) {
	if origin.Kind == FromBase {
		directory, err = f.Reader.ResolvePath(ctx, f.Base, origin.Path)
	}
	if err != nil || origin.Kind == FromNothing || directory == nil || directory.Type != tree.Directory {
		return nil, err
	}
	entries = map[string]*tree.Entry{}
	for entry, err := range f.Reader.ListEntries(ctx, directory.Ref) {
		if err != nil {
			return entries, err
		}
		entries[entry.Name] = new(*entry)
	}
	return entries, nil
}

func (f *Flattener) flattenChildren(
	ctx context.Context, path string, children []Change, entries map[string]*tree.Entry,
) ([]Change, error) {
	changedCount := len(children)
	for name := range entries {
		_, isChanged := slices.BinarySearchFunc(children[:changedCount], Change{Name: name}, compareChanges)
		if !isChanged {
			children = append(children, Change{Name: name})
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentContentChecks)
	for index, child := range children {
		group.Go(func() (err error) {
			childPath := JoinPath(path, child.Name)
			if index < changedCount {
				children[index], err = f.flattenChange(ctx, childPath, child, entries[child.Name])
			} else {
				children[index], err = f.copyEntry(ctx, childPath, entries[child.Name])
			}
			if err != nil {
				children[index] = Change{Name: child.Name, Deleted: true}
			}
			return f.tolerateLoss(childPath, err)
		})
	}
	return children, group.Wait()
}

func (f *Flattener) flattenChange(
	ctx context.Context, path string, change Change, inherited *tree.Entry,
) (Change, error) {
	switch {
	case change.Deleted:
	case change.IsExcluded:
		entry, err := f.Reader.ResolvePath(ctx, f.Base, path)
		if entry == nil || (entry.Type == tree.Directory) != (change.Type == tree.Directory) {
			return Change{Name: change.Name, Deleted: true}, err
		}
		return f.copyEntry(ctx, path, entry)
	case change.Type == tree.Directory:
		return f.flattenDirectory(ctx, path, change, inherited), nil
	case change.HasOriginContent:
		entry, err := f.Reader.ResolvePath(ctx, f.Base, change.Origin.Path)
		if entry == nil {
			return change, cmp.Or(err, errcode.Internal.Errorf("the origin of %q is not in the base", path))
		}
		return f.addContent(ctx, change, entry.Ref)
	}
	change.Origin = Origin{}
	return change, nil
}

func (f *Flattener) copyEntry(ctx context.Context, path string, entry *tree.Entry) (Change, error) {
	change := Change{Name: entry.Name, Type: entry.Type, Mode: entry.Mode, ModTime: entry.ModTime, Link: entry.Link}
	if entry.Type == tree.Directory {
		return f.flattenDirectory(ctx, path, change, entry), nil
	}
	return f.addContent(ctx, change, entry.Ref)
}

func (f *Flattener) addContent(ctx context.Context, change Change, content tree.Ref) (Change, error) {
	change.Origin = Origin{}
	change.HasOriginContent = false
	change.Size = int64(content.Size)
	change.Open = f.Reader.OpenFile(ctx, content)
	if f.ReportLoss == nil {
		return change, nil
	}
	return change, f.Reader.ReadChunks(ctx, content, func([]byte, bool) error { return nil })
}

func (f *Flattener) tolerateLoss(path string, err error) error {
	if f.ReportLoss == nil || errcode.Classify(err) != errcode.Corrupt {
		return err
	}
	f.ReportLoss(path)
	return nil
}
