package tree

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// decoder is the inverse of encoder. Stored trees are untrusted, so it checks every field.
type decoder struct {
	canonical cursor
	locators  cursor
	packs     []pack.ID
	version   byte
}

func newDecoder(stored []byte) *decoder {
	d := &decoder{locators: cursor{data: stored}}
	length := d.locators.readUvarint("canonical length", uint64(len(stored)))
	d.canonical.data = d.locators.readBytes(int(length))
	return d
}

func (d *decoder) readHeader(expectedTag byte) {
	tag := d.canonical.readByte()
	d.version = d.canonical.readByte()
	if tag != expectedTag {
		d.canonical.fail("tag is %q, expected %q", tag, expectedTag)
	} else if d.version != plainVersion && d.version != linkedVersion {
		d.canonical.err = errcode.Unsupported.Errorf(
			"tree format version is %d, and this release reads versions up to %d: upgrade tine",
			d.version, linkedVersion,
		)
	}
}

// checkVersion rejects a version that is not the lowest possible, so that equal trees cannot have different digests.
func (d *decoder) checkVersion(hasLinks bool) {
	if hasLinks != (d.version == linkedVersion) {
		d.canonical.fail("format version is %d, and the presence of hard links is %t", d.version, hasLinks)
	}
}

func (d *decoder) finish() error { return cmp.Or(d.canonical.finish(), d.locators.finish()) }

// DecodeNode verifies stored against ref, the content of an entry of type entryType, and decodes it.
func DecodeNode(stored []byte, ref Ref, entryType Type) (*Node, error) {
	d := newDecoder(stored)
	if digest := object.Hash(d.canonical.data); digest != ref.Digest {
		return nil, errcode.Corrupt.Errorf("node has digest %s, expected %s", digest, ref.Digest)
	}
	if hashLocators(d.locators.data) != ref.Locator.Checksum {
		return nil, errcode.Corrupt.Errorf("the locators in node %s do not match their checksum", ref.Digest)
	}
	node := d.readNode(entryType)
	d.checkVersion(node.hasLinks())
	if err := cmp.Or(d.finish(), node.checkShape(ref)); err != nil {
		return nil, err
	}
	return node, nil
}

func (n *Node) checkShape(ref Ref) error {
	if size := n.GetSize(); n.Level != ref.Level || size != ref.Size || size == 0 {
		return errcode.Corrupt.Errorf(
			"node %s has level %d and size %d, expected level %d and size %d",
			ref.Digest, n.Level, size, ref.Level, ref.Size,
		)
	}
	return nil
}

// DecodeRoot is the inverse of EncodeRoot.
func DecodeRoot(stored []byte) (Entry, error) {
	d := newDecoder(stored)
	d.readHeader(rootTag)
	var root Entry
	d.readEntry(&root)
	if root.Name != "" || root.Type != Directory {
		d.canonical.fail("root has name %q and type %d, expected a directory with no name", root.Name, root.Type)
	}
	d.checkVersion(root.HasLinks())
	return root, d.finish()
}

func (d *decoder) readNode(entryType Type) *Node {
	d.readHeader(nodeTag)
	node := &Node{Level: uint8(d.canonical.readUvarint("level", maxLevel))}
	childCount := d.canonical.readUvarint("child count", MaxChildCount)
	previousName := ""
	checkOrder := func(name string) {
		if CheckName(name) != nil || name <= previousName {
			d.canonical.fail("name %q after %q is invalid or out of order", name, previousName)
		}
		previousName = name
	}
	if node.Level == 0 {
		node.Entries = make([]Entry, childCount)
		for index := range node.Entries {
			d.readEntry(&node.Entries[index])
			checkOrder(node.Entries[index].Name)
		}
		return node
	}
	node.Children = make([]Child, childCount)
	for index := range node.Children {
		child := &node.Children[index]
		child.FirstName = d.readName()
		hasLinks := d.version == linkedVersion && d.readChildFlag(entryType)
		d.readRef(&child.Ref, node.Level-1, entryType)
		child.Ref.HasLinks = hasLinks
		if entryType == Directory {
			checkOrder(child.FirstName)
		}
		if child.Ref.Size == 0 || (entryType != Directory && child.FirstName != "") {
			d.canonical.fail("child %d of an index node is empty or has an unexpected name", index)
		}
	}
	return node
}

func (d *decoder) readChildFlag(entryType Type) (hasLinks bool) {
	flag := d.canonical.readByte()
	if flag&^linkFlag != 0 || entryType != Directory {
		d.canonical.fail("a child of an index node of type %d has flags %#x", entryType, flag)
	}
	return flag == linkFlag
}

func (d *decoder) readLink() *Link {
	link := &Link{ID: LinkID(d.canonical.readBytes(len(LinkID{})))}
	link.Count = uint32(d.canonical.readUvarint("link count", MaxLinkCount))
	link.Next = string(d.canonical.readBytes(int(d.canonical.readUvarint("length of the next link", MaxNextLength))))
	if link.Count < 2 {
		d.canonical.fail("link count is %d, expected at least 2", link.Count)
	}
	return link
}

func (d *decoder) readName() string {
	return string(d.canonical.readBytes(int(d.canonical.readByte())))
}

// readEntry fills entry, which is zero.
func (d *decoder) readEntry(entry *Entry) {
	entry.Name = d.readName()
	typeByte := d.canonical.readByte()
	entry.Type = Type(typeByte &^ linkFlag)
	entry.Mode = uint32(d.canonical.readUvarint("mode", ModeMask))
	zigzag := d.canonical.readUvarint("mtime seconds", math.MaxUint64)
	entry.ModTime.Seconds = int64(zigzag>>1) ^ -int64(zigzag&1)
	entry.ModTime.Nanoseconds = uint32(d.canonical.readUvarint("mtime nanoseconds", 999_999_999))
	d.readRef(&entry.Ref, uint8(d.canonical.readUvarint("level", maxLevel)), entry.Type)
	if entry.Type == Directory {
		entry.Ref.HasLinks = typeByte&linkFlag != 0
	} else if typeByte&linkFlag != 0 {
		entry.Link = d.readLink()
	}
	switch entry.Type {
	case File:
	case Directory:
		if entry.Ref.Size > 0 {
			entry.Layout = d.readLayout()
		} else if entry.Ref != EmptyDirectory {
			d.canonical.fail("directory %q has no entries but digest %s", entry.Name, entry.Ref.Digest)
		}
	case Symlink:
		if entry.Ref.Level > 0 || entry.Ref.Size == 0 || entry.Ref.Size > MaxSymlinkLength {
			d.canonical.fail("symlink %q has a target of %d bytes", entry.Name, entry.Ref.Size)
		}
	default:
		d.canonical.fail("entry %q has unknown type %d", entry.Name, entry.Type)
	}
}

// readRef fills ref, which is zero.
func (d *decoder) readRef(ref *Ref, level uint8, entryType Type) {
	ref.Level = level
	sizeLimit := uint64(object.MaxChunkSize)
	if ref.IsNode(entryType) {
		sizeLimit = MaxFileSize
	}
	ref.Size = d.canonical.readUvarint("size", sizeLimit)
	ref.Digest = object.Digest(d.canonical.readBytes(len(ref.Digest)))
	ref.Locator.Extent = d.readExtent(pack.MaxFrameSize)
	switch {
	case !ref.Locator.IsStored():
	case ref.IsNode(entryType):
		ref.Locator.Checksum = pack.Checksum(d.locators.readBytes(len(ref.Locator.Checksum)))
	default:
		ref.Locator.Start = uint32(d.locators.readUvarint("start", pack.MaxFrameSize))
	}
}

func (d *decoder) readExtent(lengthLimit uint64) pack.Extent {
	extent := pack.Extent{Length: uint32(d.locators.readUvarint("extent length", lengthLimit))}
	if extent.Length == 0 {
		return extent
	}
	extent.Offset = uint32(d.locators.readUvarint("extent offset", pack.MaxSize))
	index := d.locators.readUvarint("pack index", uint64(len(d.packs)))
	if index == uint64(len(d.packs)) {
		d.packs = append(d.packs, pack.ID{
			Workspace: d.locators.readUvarint("workspace", math.MaxUint64),
			Epoch:     d.locators.readUvarint("epoch", math.MaxUint64),
			Attempt:   d.locators.readUvarint("attempt", math.MaxUint64),
			Nonce:     binary.BigEndian.Uint64(d.locators.readBytes(8)),
		})
	}
	extent.Pack = d.packs[index]
	return extent
}

func (d *decoder) readLayout() *Layout {
	layout := &Layout{Complete: d.locators.readUvarint("layout flag", 1) == 1}
	for _, extents := range [...]*[]pack.Extent{&layout.Trees, &layout.Data} {
		count := d.locators.readUvarint("extent count", MaxExtentCount)
		*extents = slices.Grow(*extents, int(count))
		for range count {
			*extents = append(*extents, d.readExtent(pack.MaxSize))
		}
	}
	return layout
}
