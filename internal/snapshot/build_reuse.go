package snapshot

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// noReference is the reference index of what comes from the head or the base.
const noReference = -1

// candidate is a stored entry that may have the same content as one that is being built.
type candidate struct {
	entry *tree.Entry
	// referenceIndex is the index in BuildConfig.References of the snapshot that holds the entry.
	referenceIndex int
}

func appendCandidate(candidates []candidate, added candidate, entryType tree.Type) []candidate {
	if added.entry == nil || added.entry.Type != entryType || added.entry.Ref.Size == 0 ||
		slices.ContainsFunc(candidates, func(c candidate) bool { return c.entry.HasSameContent(added.entry) }) {
		return candidates
	}
	return append(candidates, added)
}

// appendChildCandidates adds the entries called name in the candidates of parent.
func (b *builder) appendChildCandidates(
	ctx context.Context, candidates []candidate, parent *directory, name string, entryType tree.Type,
) ([]candidate, error) {
	for _, outer := range parent.candidates {
		readCtx, cancel := b.limitReferenceRead(ctx, outer)
		entry, err := b.reader.WithRetryTimeout(0).Lookup(readCtx, outer.entry.Ref, name)
		cancel()
		if err := ignoreUnreadable(ctx, err); err != nil {
			return nil, err
		}
		candidates = appendCandidate(candidates, candidate{entry, outer.referenceIndex}, entryType)
	}
	return candidates, nil
}

// limitReferenceRead applies BuildConfig.OptionalReadTimeout if c is from a reference. The head and the base have no
// limit, since a small change to a large file is small only with them.
func (b *builder) limitReferenceRead(ctx context.Context, c candidate) (context.Context, context.CancelFunc) {
	if c.referenceIndex == noReference || b.config.OptionalReadTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, b.config.OptionalReadTimeout)
}

// reusableObjects holds the stored objects of some candidates.
type reusableObjects map[reusableKey]reusableObject

type reusableKey struct {
	digest object.Digest
	level  uint8
}

type reusableObject struct {
	ref            tree.Ref
	layout         *tree.Layout
	referenceIndex int
}

// listReusable returns the candidates' contents with all of their parts, except those that are due for a rewrite.
func (b *builder) listReusable(ctx context.Context, candidates []candidate) (reusableObjects, error) {
	reusable := reusableObjects{}
	for _, c := range slices.Backward(candidates) {
		readCtx, cancel := b.limitReferenceRead(ctx, c)
		_, err := b.addReusable(readCtx, reusable, c, c.entry.Ref)
		cancel()
		if err := ignoreUnreadable(ctx, err); err != nil {
			return nil, err
		}
	}
	return reusable, nil
}

// addReusable adds ref, a part of c, and what is below it. A node above a part that is due for a rewrite is due too:
// it has the digest of its replacement, and would bring the old locator back.
func (b *builder) addReusable(
	ctx context.Context, reusable reusableObjects, c candidate, ref tree.Ref,
) (isDue bool, err error) {
	key := reusableKey{ref.Digest, ref.Level}
	added := reusableObject{ref, c.entry.Layout, c.referenceIndex}
	isDue = b.rewriter.isHinted(ref)
	if ref.Level > 0 && reusable[key] != added {
		node, err := b.reader.ReadNode(ctx, ref, c.entry.Type)
		if err != nil {
			return false, err
		}
		for index, child := range node.Children {
			if index > 0 && child.Ref == node.Children[index-1].Ref {
				continue
			}
			isChildDue, err := b.addReusable(ctx, reusable, c, child.Ref)
			isDue = isDue || isChildDue
			if err != nil {
				return false, err
			}
		}
	}
	if !isDue {
		reusable[key] = added
	}
	return isDue, nil
}

// findReusable returns the stored object that has the content of ref, and records the use of its snapshot.
func (b *builder) findReusable(reusable reusableObjects, ref tree.Ref) (reusableObject, bool) {
	found, isStored := reusable[reusableKey{ref.Digest, ref.Level}]
	if isStored {
		b.recordUse(found.referenceIndex)
	}
	return found, isStored
}

func (b *builder) recordUse(referenceIndex int) {
	if referenceIndex != noReference {
		b.isReferenceUsed[referenceIndex].Store(true)
	}
}
