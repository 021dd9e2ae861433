package profile

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxTreeBytes is the most that is fetched at once of the nodes below a directory, in place of one level at a time.
	maxTreeBytes = 256 << 10
	// One AccessFiles or AccessNames stands for a directory of up to maxWholeEntryCount entries. A hint may be older
	// than a commit that has added to it, so a loader takes twice as many.
	maxWholeEntryCount = 256
)

// directory is one that a loader's accesses use, or an ancestor of one.
type directory struct {
	parent   *directory
	path     string
	accesses []access
	// subdirectoryPaths are those of the loader's directories in this one.
	subdirectoryPaths []string

	// resolved is closed once entry is set. entry is nil if the snapshot has no such directory.
	resolved chan struct{}
	entry    *tree.Entry
	// fetched is closed once prepared is set, and the host has the blocks that it needs.
	fetched  chan struct{}
	prepared []lowerfs.PathAccess
}

// hasSeveralSubdirectories reports whether one request for all of them is cheaper than the lookup of each.
func (d *directory) hasSeveralSubdirectories() bool { return len(d.subdirectoryPaths) > 1 }

// fetchDirectory closes both channels of d.
func (l *loader) fetchDirectory(ctx context.Context, d *directory) {
	defer close(d.fetched)
	err := l.resolveDirectory(ctx, d)
	close(d.resolved)
	if d.entry != nil {
		err = l.prepareAccesses(ctx, d)
	}
	// Data that the store has lost stays lost, and must not keep a view from the rest.
	if errors.Is(err, errcode.Unavailable) {
		l.hasFailed.Store(true)
	}
}

func (l *loader) resolveDirectory(ctx context.Context, d *directory) (err error) {
	entry := &l.root
	if d.parent != nil {
		<-d.parent.resolved
		if d.parent.entry == nil || ctx.Err() != nil {
			return nil
		}
		_, name := splitLastName(d.path)
		entry, err = l.config.Reader.Lookup(ctx, d.parent.entry.Ref, name)
	}
	if entry == nil || entry.Type != tree.Directory {
		return err
	}
	d.entry = entry
	isInSmallSubtree := d.parent != nil && d.parent.entry.IsSmallSubtree()
	if entry.Layout == nil || isInSmallSubtree || pack.SumLengths(entry.Layout.Trees) > maxTreeBytes {
		return nil
	}
	// The files wait for the nodes, which say which of them are needed: an unused byte costs more than a round trip.
	if l.isShared() {
		return l.config.FetchShared(ctx, entry.Layout.Trees...)
	}
	l.config.Reader.Prefetch(entry.Layout.Trees...)
	return nil
}

// preparation collects the accesses of one directory, and the blocks of its files.
type preparation struct {
	*loader
	directory       *directory
	listings, names []lowerfs.PathAccess
	isRead          map[access]bool
	extents         []pack.Extent
}

// prepareAccesses leaves d.prepared empty after an error.
func (l *loader) prepareAccesses(ctx context.Context, d *directory) error {
	p := &preparation{loader: l, directory: d, isRead: map[access]bool{}}
	for _, next := range d.accesses {
		if err := p.addAccess(ctx, next); err != nil {
			return err
		}
	}
	if err := l.fetchExtents(ctx, pack.Coalesce(p.extents, 0)); err != nil {
		return err
	}
	if len(p.listings) == 0 && d.hasSeveralSubdirectories() {
		for _, path := range d.subdirectoryPaths {
			p.names = append(p.names, lowerfs.PathAccess{Kind: lowerfs.AccessLookup, Path: path})
		}
	}
	d.prepared = slices.Concat(p.listings, p.names)
	return nil
}

func (l *loader) fetchExtents(ctx context.Context, extents []pack.Extent) error {
	if len(extents) == 0 {
		return nil
	}
	if l.isShared() {
		return l.config.FetchShared(ctx, extents...)
	}
	return l.config.Fetch(ctx, extents...)
}

func (p *preparation) addAccess(ctx context.Context, next access) error {
	if next.isOfDirectory() {
		return p.addDirectoryAccess(ctx, next.kind)
	}
	_, name := next.splitPath()
	entry, err := p.config.Reader.Lookup(ctx, p.directory.entry.Ref, name)
	switch {
	case err != nil:
		return err
	case next.isRead() && entry != nil:
		_, offset := next.splitPart()
		return p.addRead(ctx, entry, offset)
	case entry != nil:
		p.names = append(p.names, lowerfs.PathAccess{Kind: lowerfs.AccessLookup, Path: next.path})
	case next.kind == lowerfs.AccessMissing:
		p.names = append(p.names, lowerfs.PathAccess{Kind: next.kind, Path: next.path})
	}
	return nil
}

func (p *preparation) addDirectoryAccess(ctx context.Context, kind lowerfs.AccessKind) error {
	ref := p.directory.entry.Ref
	if ref.Size > maxSearchedEntryCount || (kind != lowerfs.AccessList && ref.Size > 2*maxWholeEntryCount) {
		return nil
	}
	for entry, err := range p.config.Reader.ListEntries(ctx, ref) {
		switch {
		case err != nil:
			return err
		case kind == lowerfs.AccessList || entry.Type != tree.File:
		case kind == lowerfs.AccessFiles && isStoredWhole(entry):
			_ = p.addRead(ctx, entry, 0) // It reads no index, and so cannot fail.
		default:
			path := snapshot.JoinPath(p.directory.path, entry.Name)
			p.names = append(p.names, lowerfs.PathAccess{Kind: lowerfs.AccessLookup, Path: path})
		}
	}
	if kind == lowerfs.AccessList {
		p.listings = []lowerfs.PathAccess{{Kind: kind, Path: p.directory.path}}
	}
	return nil
}

// addRead adds the part of file that starts at offset.
func (p *preparation) addRead(ctx context.Context, file *tree.Entry, offset uint64) error {
	path := snapshot.JoinPath(p.directory.path, file.Name)
	read := newReadAccess(path, offset)
	if file.Type != tree.File || offset > file.Ref.Size || p.isRead[read] || p.budget.Load() <= 0 {
		return nil
	}
	p.isRead[read] = true
	length := min(file.Ref.Size-offset, partBytes)
	p.budget.Add(-int64(length))
	p.names = append(p.names, lowerfs.PathAccess{
		Kind: lowerfs.AccessRead, Path: path, Offset: int64(offset), Length: int64(length),
	})
	return p.addChunks(ctx, file.Ref, offset, offset+length)
}

// addChunks adds the extents of the bytes from start to end of content, which is a file or a part of one.
func (p *preparation) addChunks(ctx context.Context, content tree.Ref, start, end uint64) error {
	if !content.Locator.IsStored() || start >= min(end, content.Size) {
		return nil
	}
	if content.Level == 0 {
		p.extents = append(p.extents, content.Locator.Extent)
		return nil
	}
	node, err := p.config.Reader.ReadNode(ctx, content, tree.File)
	for index := 0; err == nil && end > 0 && index < len(node.Children); index++ {
		child := node.Children[index].Ref
		err = p.addChunks(ctx, child, start, end)
		start -= min(start, child.Size)
		end -= min(end, child.Size)
	}
	return err
}
