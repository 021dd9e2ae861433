package snapshot

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	// A small subtree is scattered once its files or its nodes take more extents than this.
	maxSubtreeExtentCount = 6
	// A larger directory is scattered once its own files take more extents than this.
	maxDirectoryExtentCount = 16
	// The budget of one build: the bytes that it copies, and the time that it waits for them.
	rewriteByteBudget = 8 << 20
	rewriteTimeBudget = 2 * time.Second
)

// RewriteHint asks Build to move the live objects out of packs that are mostly garbage, as far as its budget allows.
type RewriteHint struct {
	Packs []pack.ID
	// Directories are the paths in the head of the directories whose nodes or files are in Packs.
	Directories []string
}

type rewriteScope uint8

const (
	rewriteNothing rewriteScope = iota
	rewriteFiles
	rewriteSubtree
)

// rewriter decides which unchanged entries a build stores again, and reads them.
// A rewrite is optional, so whatever cannot be read within the budget stays where it is.
// The zero value rewrites nothing.
type rewriter struct {
	reader            *Reader
	hintedPacks       map[pack.ID]bool
	hintedDirectories map[string]bool
	// mergedPacks are those whose nodes of large directories are stored again. See selectMergedPacks.
	mergedPacks    map[pack.ID]bool
	isRarelyForked bool
	remainingBytes int64
	remainingTime  time.Duration
	onRewrite      func()
}

func newRewriter(reader *Reader, config BuildConfig) *rewriter {
	if config.SkipsRewrites || config.StoresAllChanges {
		return &rewriter{}
	}
	hint := config.Rewrite
	r := &rewriter{
		onRewrite:         config.OnRewrite,
		reader:            reader.WithRetryTimeout(0),
		hintedPacks:       map[pack.ID]bool{},
		hintedDirectories: map[string]bool{},
		isRarelyForked:    config.IsRarelyForked,
		remainingBytes:    rewriteByteBudget,
		remainingTime:     cmp.Or(config.OptionalReadTimeout, rewriteTimeBudget),
	}
	if config.Head != nil {
		r.mergedPacks = selectMergedPacks(getLayout(config.Head), config.Packs.Workspace, config.IsRarelyForked)
	}
	for _, id := range hint.Packs {
		r.hintedPacks[id] = true
	}
	for _, path := range hint.Directories {
		for ; !r.hintedDirectories[path]; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
			r.hintedDirectories[path] = true
		}
	}
	return r
}

func (r *rewriter) isHinted(ref tree.Ref) bool {
	return ref.Locator.IsStored() && r.hintedPacks[ref.Locator.Pack]
}

// isNodeHinted is isHinted for a directory's node or its base. The build has read each node of a hinted directory.
func (r *rewriter) isNodeHinted(ref tree.Ref) bool {
	return r.isHinted(ref) || (len(r.hintedPacks) > 0 && r.hintedPacks[r.reader.getBaseExtent(ref).Pack])
}

// addCopies sets d.scope, and returns changes with a copy added for each entry of d.origin that is due for a rewrite.
func (r *rewriter) addCopies(ctx context.Context, d *directory, changes []Change) ([]Change, error) {
	if r.remainingBytes <= 0 || r.remainingTime <= 0 {
		return changes, nil
	}
	if d.origin == nil {
		r.selectListedScope(d)
		return changes, nil
	}
	start := time.Now()
	defer func() { r.remainingTime -= time.Since(start) }()
	budgetCtx, cancel := context.WithTimeout(ctx, r.remainingTime)
	defer cancel()

	if len(changes) > 0 || (d.parent != nil && d.parent.scope == rewriteSubtree) {
		d.scope = r.selectScope(budgetCtx, d)
	}
	isMerged := r.hasMergedNodes(d.origin) && (d.parent != nil || len(changes) > 0)
	if d.scope == rewriteNothing && !r.hintedDirectories[d.path] && !isMerged {
		return changes, nil
	}
	if isMerged && d.parent == nil {
		r.reader.Prefetch(
			slices.DeleteFunc(slices.Clone(d.origin.Layout.Trees), func(extent pack.Extent) bool {
				return !r.isMerged(extent)
			})...,
		)
	}
	// A hint may name packs that an earlier build has left, so a hinted path alone is no reason to store a node again.
	if d.scope != rewriteNothing || isMerged || d.origin.Ref.Level > 0 {
		r.markRewrites(d)
	}
	listed := changes
	for entry, err := range r.reader.ListEntries(budgetCtx, d.origin.Ref) {
		if err != nil {
			break
		}
		if r.isHinted(entry.Ref) {
			r.markRewrites(d)
		}
		_, isListed := slices.BinarySearchFunc(listed, Change{Name: entry.Name}, compareChanges)
		if !isListed && r.isDue(d, entry) {
			if copied, isRead := r.readCopy(budgetCtx, entry); isRead {
				changes = append(changes, copied)
				if copied.Type != tree.Directory {
					r.markRewrites(d)
				}
			}
		}
	}
	if r.isNodeHinted(d.origin.Ref) {
		r.markRewrites(d)
	}
	slices.SortFunc(changes, compareChanges)
	return changes, ctx.Err()
}

func (r *rewriter) markRewrites(d *directory) {
	if r.onRewrite != nil {
		r.onRewrite()
	}
	for ; d != nil && !d.hasRewrites; d = d.parent {
		d.hasRewrites = true
	}
}

func isScattered(layout *tree.Layout) bool {
	return layout.Complete && max(len(layout.Data), len(layout.Trees)) > maxSubtreeExtentCount
}

// selectListedScope sets d.scope where the changes list every entry, as those of an imported directory do.
// A rewrite then needs no copies: the build only has to decline the stored objects that it would reuse.
func (r *rewriter) selectListedScope(d *directory) {
	if r.isRarelyForked || len(d.candidates) == 0 || d.candidates[0].referenceIndex != noReference {
		return
	}
	switch stored := d.candidates[0].entry; {
	case d.parent != nil && d.parent.scope == rewriteSubtree:
		d.scope = rewriteSubtree
	case isScattered(getLayout(stored)):
		d.scope = rewriteSubtree
		r.remainingBytes -= pack.SumLengths(stored.Layout.Data)
	case stored.Ref.Level > 0 || !r.hasMergedNodes(stored):
		return
	}
	r.markRewrites(d)
}

func (r *rewriter) selectScope(ctx context.Context, d *directory) rewriteScope {
	layout := getLayout(d.origin)
	switch {
	case r.isRarelyForked:
		return rewriteNothing
	case d.parent != nil && d.parent.scope == rewriteSubtree:
		return rewriteSubtree
	case isScattered(layout):
		r.reader.Prefetch(slices.Concat(layout.Trees, layout.Data)...)
		return rewriteSubtree
	case layout.Complete, d.origin.Ref.Level > 0:
		return rewriteNothing
	}
	entries, err := r.reader.ReadEntries(ctx, d.origin.Ref, 0)
	extents := ListFileExtents(entries)
	// Files that only subdirectories separate are as close as path order puts them.
	packs := slices.CompactFunc(slices.Clone(extents), func(a, b pack.Extent) bool { return a.Pack == b.Pack })
	if err != nil || len(packs) <= maxDirectoryExtentCount || pack.SumLengths(extents) > r.remainingBytes/4 {
		return rewriteNothing
	}
	r.reader.Prefetch(extents...)
	return rewriteFiles
}

func (r *rewriter) isDue(d *directory, entry *tree.Entry) bool {
	switch {
	case entry.Type == tree.Directory:
		return entry.Ref.Size > 0 &&
			(d.scope == rewriteSubtree || r.hasMergedNodes(entry) || r.hintedDirectories[JoinPath(d.path, entry.Name)])
	case entry.Link != nil && entry.Link.Count > maxLinkCopyCount:
		return false // One build moves only some names, so each build would store another copy.
	case int64(entry.Ref.Size) > r.remainingBytes:
		return false
	case entry.Ref.Size > object.MaxChunkSize:
		return r.hintedDirectories[d.path]
	default:
		return r.isHinted(entry.Ref) || (d.scope != rewriteNothing && entry.Ref.Locator.IsStored())
	}
}

// readCopy returns a change that leaves entry as it is. It reads now all that the change will need.
func (r *rewriter) readCopy(ctx context.Context, entry *tree.Entry) (Change, bool) {
	copied := Change{
		Name: entry.Name, Type: entry.Type, Mode: entry.Mode, ModTime: entry.ModTime, Link: entry.Link, isCopy: true,
	}
	if entry.Type == tree.Directory {
		_, err := r.reader.ReadNode(ctx, entry.Ref, tree.Directory)
		return copied, err == nil
	}
	if entry.Ref.Level > 0 {
		hasHintedPart := false
		check := func(ref tree.Ref) { hasHintedPart = hasHintedPart || r.isHinted(ref) }
		parts, _ := r.reader.listParts(ctx, entry.Ref, tree.File, check) // An unreadable file fails below, or stays.
		for _, part := range parts {
			check(part.Ref)
		}
		if !hasHintedPart {
			return Change{}, false
		}
	}
	data := make([]byte, entry.Ref.Size)
	_, err := r.reader.ReadAt(ctx, entry.Ref, data, 0)
	r.remainingBytes -= int64(len(data))
	copied.Size = int64(len(data))
	copied.Open = OpenBytes(data)
	return copied, err == nil
}
