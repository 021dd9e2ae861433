package snapshot

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/tree"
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
func (b *builder) appendChildCandidates(ctx context.Context, candidates []candidate, parent *directory, name string, entryType tree.Type) ([]candidate, error) {
	for _, outer := range parent.candidates {
		entry, err := b.reader.WithRetryTimeout(0).Lookup(ctx, outer.entry.Ref, name)
		if err := ignoreUnreadable(ctx, err); err != nil {
			return nil, err
		}
		candidates = appendCandidate(candidates, candidate{entry, outer.referenceIndex}, entryType)
	}
	return candidates, nil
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
		add := func(ref tree.Ref) {
			if !b.rewriter.isHinted(ref) {
				reusable[reusableKey{ref.Digest, ref.Level}] = reusableObject{ref, c.entry.Layout, c.referenceIndex}
			}
		}
		parts, err := b.reader.listParts(ctx, c.entry.Ref, c.entry.Type, add)
		if err := ignoreUnreadable(ctx, err); err != nil {
			return nil, err
		}
		for _, part := range parts {
			add(part.Ref)
		}
	}
	return reusable, nil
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
