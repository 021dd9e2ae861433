package tree

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A layer names its changed hard links after their FileID, so that is a stored format too.
func TestLinkedDigestsAreStable(t *testing.T) {
	leaf, _ := sampleLinkedLeaf.Encode()
	index, _ := sampleLinkedIndex.Encode()
	root := HashRoot(Entry{Type: Directory, Ref: leaf})
	actual := fmt.Sprintf("%.23s %.23s %.23s", leaf.Digest, index.Digest, root)
	require.Equal(t, "sha256:ce5f063bbde06dcc sha256:be0396dbbbf9e0bf sha256:3ac1aa86ae7c5805", actual)
	require.Equal(t, "4712b93868821f9500b08b55d1defeee", fmt.Sprintf("%x", sampleLinkedLeaf.Entries[0].ComputeFileID()))
}

func TestNamesOfALinkFormACycle(t *testing.T) {
	long := strings.Repeat("z", MaxNextLength+1)
	links := NewLinks([]string{"b", long, "a"})
	require.Equal(t, []string{"b", "", "a"}, []string{links[0].Next, links[1].Next, links[2].Next})
	require.NotEqual(t, links[0].ID, NewLinks([]string{"a", "b", "c"})[0].ID)
	require.Equal(t, []*Link{nil}, NewLinks([]string{"a"}))
}

func TestLargestLeafOfLinksFitsInAFrame(t *testing.T) {
	node := &Node{}
	for index := range MaxChildCount {
		link := &Link{Count: MaxLinkCount, Next: strings.Repeat("n", MaxNextLength)}
		name := fmt.Sprintf("%0255d", index)
		node.Entries = append(node.Entries, Entry{Name: name, Type: File, Ref: sampleBlob, Link: link})
	}
	ref, stored := node.Encode()
	require.Less(t, len(stored), pack.MaxFrameSize)
	_, err := DecodeNode(stored, ref, Directory)
	require.NoError(t, err)
}

func TestVersionMustBeTheLowestPossible(t *testing.T) {
	for version, root := range map[byte]Entry{
		linkedVersion: {Type: Directory, Ref: EmptyDirectory},
		plainVersion:  {Type: Directory, Ref: sampleLinkedNode},
	} {
		stored := EncodeRoot(root)
		stored[2] = version
		_, err := DecodeRoot(stored)
		require.ErrorIs(t, err, errcode.Corrupt)
	}
}

func FuzzDecodeSummaries(f *testing.F) {
	f.Add([]byte{0, 1, 2, 0x80, 1})
	f.Add([]byte{3, 1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		node := &Node{Entries: make([]Entry, 3)}
		if node.DecodeSummaries(encoded) == nil {
			again := &Node{Entries: make([]Entry, 3)}
			require.NoError(t, again.DecodeSummaries(node.EncodeSummaries()))
			require.Equal(t, node, again)
		}
	})
}
