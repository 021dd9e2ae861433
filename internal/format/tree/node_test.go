package tree

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

var (
	sampleExtent = pack.Extent{
		Pack:   pack.ID{Workspace: 7, Epoch: 2, Attempt: 300, Nonce: 1 << 63},
		Offset: 8,
		Length: 100,
	}
	sampleBlob = Ref{Digest: object.Hash([]byte("x")), Size: 1, Locator: pack.Locator{Extent: sampleExtent, Start: 5}}
	sampleNode = Ref{
		Digest:  object.Hash([]byte("y")),
		Size:    3,
		Locator: pack.Locator{Extent: sampleExtent, Checksum: pack.Checksum{9}},
	}
	sampleLeaf = &Node{Entries: []Entry{
		{Name: "a", Type: File, Mode: 0o4755, ModTime: Timestamp{Seconds: -5, Nanoseconds: 7}, Ref: sampleBlob},
		{
			Name:   "b",
			Type:   Directory,
			Ref:    sampleNode,
			Layout: &Layout{Complete: true, Trees: []pack.Extent{sampleExtent}},
		},
		{Name: "c", Type: Directory, Ref: EmptyDirectory},
		{Name: "\xff", Type: Symlink, Ref: sampleBlob},
	}}
	sampleFileIndex = &Node{
		Level:    1,
		Children: []Child{{Ref: sampleBlob}, {Ref: Ref{Digest: object.ZeroChunkDigest, Size: object.MaxChunkSize}}},
	}
	sampleDirectoryIndex = &Node{
		Level:    1,
		Children: []Child{{FirstName: "a", Ref: sampleNode}, {FirstName: "m", Ref: sampleNode}},
	}

	sampleLinks      = NewLinks([]string{"b/first", "a"})
	sampleLinkedNode = Ref{Digest: sampleNode.Digest, Size: 1, HasLinks: true, Locator: sampleNode.Locator}
	sampleLinkedLeaf = &Node{Entries: []Entry{
		{Name: "a", Type: File, Ref: sampleBlob, Link: sampleLinks[0]},
		{Name: "b", Type: Directory, Ref: sampleLinkedNode, Layout: &Layout{}},
	}}
	sampleLinkedIndex = &Node{Level: 1, Children: []Child{
		{FirstName: "a", Ref: sampleNode}, {FirstName: "m", Ref: sampleLinkedNode},
	}}
)

func TestNodesRoundTrip(t *testing.T) {
	for node, entryType := range map[*Node]Type{
		sampleLeaf: Directory, sampleFileIndex: File, sampleDirectoryIndex: Directory,
		sampleLinkedLeaf: Directory, sampleLinkedIndex: Directory,
	} {
		ref, stored := node.Encode()
		decoded, err := DecodeNode(stored, ref, entryType)
		require.NoError(t, err)
		require.Equal(t, node, decoded)
	}
}

func TestDigestIgnoresLocatorsButChecksumDoesNot(t *testing.T) {
	moved := sampleBlob
	moved.Locator.Offset++
	ref, _ := (&Node{Entries: []Entry{{Name: "a", Type: File, Ref: sampleBlob}}}).Encode()
	movedRef, movedBytes := (&Node{Entries: []Entry{{Name: "a", Type: File, Ref: moved}}}).Encode()
	require.Equal(t, ref.Digest, movedRef.Digest)
	_, err := DecodeNode(movedBytes, ref, Directory)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestMalformedNodesAreRejected(t *testing.T) {
	newFile := func(name string) Entry { return Entry{Name: name, Type: File, Ref: sampleBlob} }
	for name, entries := range map[string][]Entry{
		"parent":           {newFile("..")},
		"self":             {newFile(".")},
		"empty name":       {newFile("")},
		"slash":            {newFile("a/b")},
		"NUL":              {newFile("a\x00")},
		"duplicate":        {newFile("a"), newFile("a")},
		"unsorted":         {newFile("b"), newFile("a")},
		"unknown type":     {{Name: "a", Type: 4, Ref: sampleBlob}},
		"device mode":      {{Name: "a", Type: File, Mode: 0o20000, Ref: sampleBlob}},
		"nanoseconds":      {{Name: "a", Type: File, ModTime: Timestamp{Nanoseconds: 1e9}, Ref: sampleBlob}},
		"oversized blob":   {{Name: "a", Type: File, Ref: Ref{Size: object.MaxChunkSize + 1}}},
		"single link":      {{Name: "a", Type: File, Ref: sampleBlob, Link: &Link{Count: 1}}},
		"empty symlink":    {{Name: "a", Type: Symlink}},
		"false empty tree": {{Name: "a", Type: Directory}},
	} {
		ref, stored := (&Node{Entries: entries}).Encode()
		_, err := DecodeNode(stored, ref, Directory)
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}
}

func TestLaterFormatVersionIsUnsupported(t *testing.T) {
	stored := EncodeRoot(Entry{Type: Directory, Ref: EmptyDirectory})
	stored[2] = linkedVersion + 1
	_, err := DecodeRoot(stored)
	require.ErrorIs(t, err, errcode.Unsupported)
}

// FuzzReadNode skips the hash checks, which a malicious writer would satisfy.
func FuzzReadNode(f *testing.F) {
	for _, node := range []*Node{
		sampleLeaf, sampleFileIndex, sampleDirectoryIndex, sampleLinkedLeaf, sampleLinkedIndex,
	} {
		_, stored := node.Encode()
		f.Add(stored, node != sampleFileIndex)
	}
	f.Add(EncodeRoot(Entry{Type: Directory, Ref: sampleNode}), true)
	f.Fuzz(func(t *testing.T, stored []byte, isDirectory bool) {
		entryType := File
		if isDirectory {
			entryType = Directory
		}
		d := newDecoder(stored)
		digest := object.Hash(d.canonical.data)
		node := d.readNode(entryType)
		d.checkVersion(node.hasLinks())
		if d.finish() == nil {
			ref, _ := node.Encode()
			require.Equal(t, digest, ref.Digest)
		}
		if root, err := DecodeRoot(stored); err == nil {
			require.Equal(t, digest, HashRoot(root))
		}
	})
}
