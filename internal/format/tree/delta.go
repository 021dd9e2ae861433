package tree

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A delta starts with a zero byte, which in a full node would be the length of an empty canonical section.
const (
	deltaMarker  = 0
	deltaVersion = 1
)

// Delta is a directory's node that is stored as a difference from a full node, its base. The node has the same digest
// in either form. The checksum in its locator covers all bytes of the delta, and so the digest of Base.
//
// A base is never a delta, so a read takes at most two frames. It is referred to as a blob, so whoever keeps or checks
// the objects of a snapshot does the same for a base, and not for the children that only the base has.
type Delta struct {
	// Base is the blob of the stored bytes of the base.
	Base Ref
	// Added has the entries or children that are not taken from the base.
	Added *Node
	runs  []deltaRun
}

// deltaRun takes the next children of Delta.Added, and then skips and takes the next ones of the base.
type deltaRun struct{ addedCount, skippedCount, copiedCount int }

// addedIndex is the index in the base of a child that is in Delta.Added.
const addedIndex = -1

// NewDelta returns node as a difference from previous, which is stored at previousRef, or from the base of previous.
// It returns nil if that would add more than maxAddedCount entries or children.
func NewDelta(node, previous *Node, previousRef Ref, maxAddedCount int) *Delta {
	if node.Level != previous.Level {
		return nil
	}
	delta := &Delta{Added: &Node{Level: node.Level}}
	baseIndexes := previous.listBaseIndexes()
	var run deltaRun
	previousIndex, nextBaseIndex := 0, 0
	for index := range node.GetChildCount() {
		for previousIndex < len(baseIndexes)-1 && previous.GetName(previousIndex) < node.GetName(index) {
			previousIndex++
		}
		baseIndex := baseIndexes[previousIndex]
		if baseIndex != addedIndex && !node.hasEqualChild(index, previous, previousIndex) {
			baseIndex = addedIndex
		}
		if run.copiedCount > 0 && baseIndex != nextBaseIndex {
			delta.runs = append(delta.runs, run)
			run = deltaRun{}
		}
		if baseIndex == addedIndex {
			delta.Added.appendChildren(node, index, 1)
			run.addedCount++
			continue
		}
		run.skippedCount += baseIndex - nextBaseIndex
		run.copiedCount++
		nextBaseIndex = baseIndex + 1
	}
	delta.runs = append(delta.runs, run)
	if delta.Added.GetChildCount() > maxAddedCount {
		return nil
	}
	if delta.Base = previous.describeBase(previousRef); !delta.Base.Locator.IsStored() {
		return nil
	}
	return delta
}

// describeBase returns the Delta.Base for a successor of n, which is stored at ref. It is zero if n cannot be a base.
func (n *Node) describeBase(ref Ref) Ref {
	if n.Delta != nil {
		return n.Delta.Base
	}
	encodedRef, stored := n.Encode()
	if encodedRef.Locator.Checksum != ref.Locator.Checksum || len(stored) > object.MaxChunkSize {
		return Ref{}
	}
	return Ref{
		Digest: object.Hash(stored), Size: uint64(len(stored)), Locator: pack.Locator{Extent: ref.Locator.Extent},
	}
}

// listBaseIndexes returns the index of each child in the base of n, or in n if that is a full node.
func (n *Node) listBaseIndexes() []int {
	runs := []deltaRun{{copiedCount: n.GetChildCount()}}
	if n.Delta != nil {
		runs = n.Delta.runs
	}
	indexes := make([]int, 0, n.GetChildCount())
	baseIndex := 0
	for _, run := range runs {
		for range run.addedCount {
			indexes = append(indexes, addedIndex)
		}
		baseIndex += run.skippedCount
		for range run.copiedCount {
			indexes = append(indexes, baseIndex)
			baseIndex++
		}
	}
	return indexes
}

func (n *Node) appendChildren(source *Node, start, count int) {
	if n.Level == 0 {
		n.Entries = append(n.Entries, source.Entries[start:start+count]...)
	} else {
		n.Children = append(n.Children, source.Children[start:start+count]...)
	}
}

// hasEqualChild reports whether the two children have the same stored form.
func (n *Node) hasEqualChild(index int, other *Node, otherIndex int) bool {
	if n.Level > 0 {
		return n.Children[index] == other.Children[otherIndex]
	}
	a, b := &n.Entries[index], &other.Entries[otherIndex]
	return a.Name == b.Name && a.Ref == b.Ref && a.IsEquivalent(b) && isEqualLayout(a.Layout, b.Layout)
}

func isEqualLayout(a, b *Layout) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Complete == b.Complete && slices.Equal(a.Trees, b.Trees) && slices.Equal(a.Data, b.Data)
}

// Encode returns the stored bytes of d, and the checksum for its locator.
func (d *Delta) Encode() ([]byte, pack.Checksum) {
	e := &encoder{locators: []byte{deltaMarker, deltaVersion}, packIndexes: map[pack.ID]uint64{}}
	e.locators = binary.AppendUvarint(append(e.locators, d.Base.Digest[:]...), d.Base.Size)
	e.appendExtent(d.Base.Locator.Extent)
	stored := binary.AppendUvarint(e.locators, uint64(len(d.runs)))
	for _, run := range d.runs {
		for _, count := range [...]int{run.addedCount, run.skippedCount, run.copiedCount} {
			stored = binary.AppendUvarint(stored, uint64(count))
		}
	}
	_, added := d.Added.Encode()
	stored = append(stored, added...)
	return stored, hashLocators(stored)
}

// IsDelta reports whether stored is for DecodeDelta, and not for DecodeNode.
func IsDelta(stored []byte) bool {
	return len(stored) > 1 && stored[0] == deltaMarker && stored[1] != 0
}

// DecodeDelta verifies stored against the checksum of ref, a directory's node, and decodes it.
func DecodeDelta(stored []byte, ref Ref) (*Delta, error) {
	if hashLocators(stored) != ref.Locator.Checksum {
		return nil, errcode.Corrupt.Errorf("the delta of node %s does not match its checksum", ref.Digest)
	}
	d := &decoder{locators: cursor{data: stored}}
	input := &d.locators
	if header := input.readBytes(2); header[1] != deltaVersion && input.err == nil {
		return nil, errcode.Unsupported.Errorf(
			"delta format version is %d, and this release reads version %d: upgrade tine", header[1], deltaVersion)
	}
	delta := &Delta{}
	delta.Base.Digest = object.Digest(input.readBytes(len(object.Digest{})))
	delta.Base.Size = input.readUvarint("size of the base", object.MaxChunkSize)
	if delta.Base.Locator.Extent = d.readExtent(pack.MaxFrameSize); !delta.Base.Locator.IsStored() {
		input.fail("the base of a delta has no locator")
	}
	delta.runs = make([]deltaRun, input.readUvarint("run count", MaxChildCount))
	for index := range delta.runs {
		run := &delta.runs[index]
		for _, count := range [...]*int{&run.addedCount, &run.skippedCount, &run.copiedCount} {
			*count = int(input.readUvarint("count in a run", MaxChildCount))
		}
	}
	var err error
	delta.Added, err = DecodeBase(input.data)
	if err = cmp.Or(input.err, err); err != nil {
		return nil, err
	}
	if delta.Added.Level != ref.Level {
		return nil, errcode.Corrupt.Errorf("the delta of node %s does not have level %d", ref.Digest, ref.Level)
	}
	return delta, nil
}

// DecodeBase decodes a directory's full node from bytes that the caller has verified.
func DecodeBase(stored []byte) (*Node, error) {
	d := newDecoder(stored)
	node := d.readNode(Directory)
	d.checkVersion(node.hasLinks())
	return node, d.finish()
}

// Apply returns the node that d describes, without summaries, and verifies it against ref.
func (d *Delta) Apply(base *Node, ref Ref) (*Node, error) {
	var addedCount, copiedCount, baseEnd int
	for _, run := range d.runs {
		addedCount += run.addedCount
		copiedCount += run.copiedCount
		baseEnd += run.skippedCount + run.copiedCount
	}
	isInRange := addedCount == d.Added.GetChildCount() && baseEnd <= base.GetChildCount()
	if !isInRange || base.Level != d.Added.Level || addedCount+copiedCount > MaxChildCount {
		return nil, errcode.Corrupt.Errorf("the delta of node %s does not fit its base", ref.Digest)
	}
	node := &Node{Level: base.Level, Delta: d}
	if node.Level == 0 {
		node.Entries = make([]Entry, 0, addedCount+copiedCount)
	}
	nextAdded, nextCopied := 0, 0
	for _, run := range d.runs {
		node.appendChildren(d.Added, nextAdded, run.addedCount)
		nextAdded += run.addedCount
		node.appendChildren(base, nextCopied+run.skippedCount, run.copiedCount)
		nextCopied += run.skippedCount + run.copiedCount
	}
	for index := 1; index < node.GetChildCount(); index++ {
		if node.GetName(index) <= node.GetName(index-1) {
			return nil, errcode.Corrupt.Errorf("name %q in node %s is out of order", node.GetName(index), ref.Digest)
		}
	}
	if digest := object.Hash(node.encodeSections().canonical); digest != ref.Digest {
		return nil, errcode.Corrupt.Errorf("node has digest %s, expected %s", digest, ref.Digest)
	}
	return node, node.checkShape(ref)
}
