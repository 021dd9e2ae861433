package capture

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// Policy decides which names captures leave out. The tracker is the only place that applies it to a mount, so the
// capture that it commits is exactly what was published.
//
// A scan decides for the names of the upper directory. A renamed directory of the base brings its entries to new
// paths with no trace in the upper directory, so those are read from the base.
type Policy struct {
	// Rules may be nil, which leaves out transient files only.
	Rules  *exclude.Policy
	Reader *snapshot.Reader
	Base   tree.Entry
	// GetNodeID returns the node id that the lower filesystem gives a hard link of Base.
	GetNodeID func(*tree.Entry) uint64
	// Views translates the mtimes and redirects that restores have left in the layer. It may be nil.
	Views *view.Set
	// Owner owns every file in a later mount.
	Owner caller.Identity
}

// isReclassified reports whether the entries of the lower directory can get other classifications under scope than they
// had at their path in the base.
func (p *Policy) isReclassified(lower lowerDirectory, scope *exclude.Scope) bool {
	return lower.exists && !scope.Equal(p.Rules.GetScope(lower.path))
}

// hasSavedEntry reports whether the directory that merges upperChildren with lower has an entry to save under scope.
// A rename keeps a directory's mtime, and can bring the excluded entries of either layer out of the policy.
func (p *Policy) hasSavedEntry(
	ctx context.Context, lower lowerDirectory, scope *exclude.Scope, upperChildren []*node,
) (bool, error) {
	if hasSavedChild := slices.ContainsFunc(upperChildren, (*node).isSaved); hasSavedChild || !lower.exists {
		return hasSavedChild, nil
	}
	directory, err := p.Reader.ResolvePath(ctx, p.Base, lower.path)
	if err != nil || directory == nil || directory.Type != tree.Directory {
		return false, err
	}
	upper := &node{children: upperChildren}
	for entry, err := range p.Reader.ListEntries(ctx, directory.Ref) {
		if err != nil {
			return false, err
		}
		_, covering := upper.findChild(entry.Name)
		if covering == nil && scope.Classify(entry.Name, entry.Type == tree.Directory) == exclude.Saved {
			return true, nil
		}
	}
	return false, nil
}

// listOmissions returns the changes that leave out the base's entries which a rename has brought under the policy.
// An entry that was excluded in the base already moves with its directory.
func (p *Policy) listOmissions(ctx context.Context, directory directoryVersion) ([]snapshot.Change, error) {
	if !p.isReclassified(directory.lower, directory.node.scope) {
		return nil, nil
	}
	entry, err := p.Reader.ResolvePath(ctx, p.Base, directory.lower.path)
	if err != nil || entry == nil || entry.Type != tree.Directory {
		return nil, err
	}
	return p.compareScopes(ctx, entry.Ref, p.Rules.GetScope(directory.lower.path), directory.node.scope, directory.node)
}

// listResidueEntries returns the excluded entries that the base has directly in a residue, which no checkpoint holds.
func (p *Policy) listResidueEntries(ctx context.Context, residue directoryVersion) ([]snapshot.Change, error) {
	if !residue.lower.exists {
		return nil, nil
	}
	directory, err := p.Reader.ResolvePath(ctx, p.Base, residue.lower.path)
	if err != nil || directory == nil || directory.Type != tree.Directory {
		return nil, err
	}
	var changes []snapshot.Change
	for entry, err := range p.Reader.ListEntries(ctx, directory.Ref) {
		if err != nil {
			return nil, err
		}
		_, covering := residue.node.findChild(entry.Name)
		class := residue.node.scope.Classify(entry.Name, entry.Type == tree.Directory)
		if covering == nil && class == exclude.Excluded {
			changes = append(changes, snapshot.Change{Name: entry.Name, Type: entry.Type, IsExcluded: true})
		}
	}
	return changes, nil
}

// compareScopes skips the names that upper has. upper may be nil.
func (p *Policy) compareScopes(
	ctx context.Context, directory tree.Ref, before, after *exclude.Scope, upper *node,
) ([]snapshot.Change, error) {
	if before.Equal(after) {
		return nil, nil
	}
	var changes []snapshot.Change
	for entry, err := range p.Reader.ListEntries(ctx, directory) {
		if err != nil {
			return nil, err
		}
		isDirectory := entry.Type == tree.Directory
		_, child := upper.findChild(entry.Name)
		if child != nil || before.Classify(entry.Name, isDirectory) != exclude.Saved {
			continue
		}
		change := snapshot.Change{Name: entry.Name, Type: entry.Type, Mode: entry.Mode, ModTime: entry.ModTime}
		switch class := after.Classify(entry.Name, isDirectory); {
		case class != exclude.Saved:
			change.IsExcluded = class == exclude.Excluded
			change.Deleted = class == exclude.Transient
			changes = append(changes, change)
		case isDirectory:
			children, err := p.compareScopes(ctx, entry.Ref, before.Enter(entry.Name), after.Enter(entry.Name), nil)
			if err != nil {
				return nil, err
			}
			if len(children) > 0 {
				change.List = func() ([]snapshot.Change, error) { return slices.Clone(children), nil }
				changes = append(changes, change)
			}
		}
	}
	return changes, nil
}
