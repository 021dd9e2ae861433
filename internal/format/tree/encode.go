package tree

import (
	"encoding/binary"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A version follows the tag byte of every canonical encoding. Each node has the lowest one that can express it,
// so a tree without hard links has one digest in every release.
const (
	plainVersion  = 1
	linkedVersion = 2
)

// linkFlag is added to the type of an entry for which HasLinks is true.
const linkFlag = 0x80

const (
	nodeTag = 'n'
	rootTag = 'r'
)

// encoder builds the two sections of a stored node. Only the canonical section is covered by the digest.
type encoder struct {
	canonical   []byte
	locators    []byte
	packIndexes map[pack.ID]uint64
}

func newEncoder(tag byte, childCount int, hasLinks bool) *encoder {
	version := byte(plainVersion)
	if hasLinks {
		version = linkedVersion
	}
	return &encoder{
		canonical:   append(make([]byte, 0, 16+72*childCount), tag, version),
		locators:    make([]byte, 0, 32+12*childCount),
		packIndexes: map[pack.ID]uint64{},
	}
}

// Encode returns the node's full form and its Ref, in which the caller sets Locator.Extent if it stores those bytes.
func (n *Node) Encode() (Ref, []byte) {
	e := n.encodeSections()
	ref := Ref{Digest: object.Hash(e.canonical), Size: n.GetSize(), Level: n.Level, HasLinks: n.hasLinks()}
	if n.GetChildCount() > 0 {
		ref.Locator.Checksum = hashLocators(e.locators)
	}
	return ref, e.joinSections()
}

func (n *Node) encodeSections() *encoder {
	childCount := n.GetChildCount()
	hasLinks := n.hasLinks()
	e := newEncoder(nodeTag, childCount, hasLinks)
	e.canonical = binary.AppendUvarint(append(e.canonical, n.Level), uint64(childCount))
	for index := range n.Entries {
		e.appendEntry(&n.Entries[index])
	}
	for index := range n.Children {
		child := &n.Children[index]
		e.appendName(child.FirstName)
		if hasLinks {
			e.canonical = append(e.canonical, encodeLinkFlag(child.Ref.HasLinks))
		}
		e.appendRef(&child.Ref, child.FirstName != "" || child.Ref.Level > 0)
	}
	return e
}

func encodeRoot(root Entry) *encoder {
	root.Name = ""
	e := newEncoder(rootTag, 1, root.HasLinks())
	e.appendEntry(&root)
	return e
}

// EncodeRoot returns the bytes that the catalog keeps for a snapshot.
func EncodeRoot(root Entry) []byte { return encodeRoot(root).joinSections() }

// HashRoot returns a snapshot's digest, which depends on its contents alone.
func HashRoot(root Entry) object.Digest { return object.Hash(encodeRoot(root).canonical) }

func (e *encoder) joinSections() []byte {
	stored := make([]byte, 0, binary.MaxVarintLen32+len(e.canonical)+len(e.locators))
	stored = binary.AppendUvarint(stored, uint64(len(e.canonical)))
	return append(append(stored, e.canonical...), e.locators...)
}

func (e *encoder) appendName(name string) {
	e.canonical = append(append(e.canonical, byte(len(name))), name...)
}

func (e *encoder) appendEntry(entry *Entry) {
	e.appendName(entry.Name)
	e.canonical = append(e.canonical, byte(entry.Type)|encodeLinkFlag(entry.HasLinks()))
	e.canonical = binary.AppendUvarint(e.canonical, uint64(entry.Mode))
	e.canonical = binary.AppendVarint(e.canonical, entry.ModTime.Seconds)
	e.canonical = binary.AppendUvarint(e.canonical, uint64(entry.ModTime.Nanoseconds))
	e.canonical = append(e.canonical, entry.Ref.Level)
	e.appendRef(&entry.Ref, entry.Ref.IsNode(entry.Type))
	if entry.Type == Directory && entry.Ref.Size > 0 {
		e.appendLayout(entry.Layout)
	}
	if link := entry.Link; link != nil {
		e.canonical = append(e.canonical, link.ID[:]...)
		e.canonical = binary.AppendUvarint(e.canonical, uint64(link.Count))
		e.canonical = binary.AppendUvarint(e.canonical, uint64(len(link.Next)))
		e.canonical = append(e.canonical, link.Next...)
	}
}

func encodeLinkFlag(hasLinks bool) byte {
	if hasLinks {
		return linkFlag
	}
	return 0
}

func (e *encoder) appendRef(ref *Ref, isNode bool) {
	e.canonical = append(binary.AppendUvarint(e.canonical, ref.Size), ref.Digest[:]...)
	e.appendExtent(ref.Locator.Extent)
	switch {
	case !ref.Locator.IsStored():
	case isNode:
		e.locators = append(e.locators, ref.Locator.Checksum[:]...)
	default:
		e.locators = binary.AppendUvarint(e.locators, uint64(ref.Locator.Start))
	}
}

// appendExtent writes a pack's ID at its first use in a node, and its index from then on.
func (e *encoder) appendExtent(extent pack.Extent) {
	e.locators = binary.AppendUvarint(e.locators, uint64(extent.Length))
	if extent.Length == 0 {
		return
	}
	e.locators = binary.AppendUvarint(e.locators, uint64(extent.Offset))
	if index, isKnown := e.packIndexes[extent.Pack]; isKnown {
		e.locators = binary.AppendUvarint(e.locators, index)
		return
	}
	index := uint64(len(e.packIndexes))
	e.packIndexes[extent.Pack] = index
	for _, value := range [...]uint64{index, extent.Pack.Workspace, extent.Pack.Epoch, extent.Pack.Attempt} {
		e.locators = binary.AppendUvarint(e.locators, value)
	}
	e.locators = binary.BigEndian.AppendUint64(e.locators, extent.Pack.Nonce)
}

func (e *encoder) appendLayout(layout *Layout) {
	if layout == nil {
		layout = &Layout{}
	}
	var isComplete byte
	if layout.Complete {
		isComplete = 1
	}
	e.locators = append(e.locators, isComplete)
	for _, extents := range [...][]pack.Extent{layout.Trees, layout.Data} {
		e.locators = append(e.locators, byte(len(extents)))
		for _, extent := range extents {
			e.appendExtent(extent)
		}
	}
}
