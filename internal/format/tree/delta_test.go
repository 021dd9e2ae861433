package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
)

// encodeSampleDelta returns a node that differs from sampleLeaf in one added and one removed entry, as a delta.
func encodeSampleDelta(t testing.TB) (node *Node, ref Ref, stored []byte) {
	baseRef, _ := sampleLeaf.Encode()
	baseRef.Locator.Extent = sampleExtent
	entries := sampleLeaf.Entries
	node = &Node{Entries: []Entry{entries[0], {Name: "a2", Type: File, Ref: sampleBlob}, entries[1], entries[3]}}
	require.Nil(t, NewDelta(node, sampleLeaf, baseRef, 0))
	ref, _ = node.Encode()
	stored, ref.Locator.Checksum = NewDelta(node, sampleLeaf, baseRef, 1).Encode()
	return node, ref, stored
}

func TestDeltaRoundTripsInAStableFormat(t *testing.T) {
	expected, ref, stored := encodeSampleDelta(t)
	require.Equal(t, "sha256:bbdac02cba71ba1d458f6a2524013c99124a03ab8ae74f499393b82970403d1c",
		object.Hash(stored).String())
	require.True(t, IsDelta(stored))
	delta, err := DecodeDelta(stored, ref)
	require.NoError(t, err)
	_, base := sampleLeaf.Encode()
	require.False(t, IsDelta(base))
	require.Equal(t, object.Hash(base), delta.Base.Digest)
	node, err := delta.Apply(sampleLeaf, ref)
	require.NoError(t, err)
	require.Equal(t, expected.Entries, node.Entries)

	for _, wrongBase := range []*Node{sampleLinkedLeaf, sampleDirectoryIndex, expected} {
		_, err = delta.Apply(wrongBase, ref)
		require.ErrorIs(t, err, errcode.Corrupt)
	}
}

func TestChangedDeltaIsRejected(t *testing.T) {
	_, ref, stored := encodeSampleDelta(t)
	for index := range stored {
		changed := slices.Clone(stored)
		changed[index]++
		_, err := DecodeDelta(changed, ref)
		require.ErrorIs(t, err, errcode.Corrupt)
	}
	stored[1]++
	ref.Locator.Checksum = hashLocators(stored)
	_, err := DecodeDelta(stored, ref)
	require.ErrorIs(t, err, errcode.Unsupported)
}

// FuzzApplyDelta gives each input its checksum, as a malicious writer would.
func FuzzApplyDelta(f *testing.F) {
	_, ref, stored := encodeSampleDelta(f)
	f.Add(stored)
	f.Add(stored[:1])
	f.Fuzz(func(t *testing.T, stored []byte) {
		ref.Locator.Checksum = hashLocators(stored)
		delta, err := DecodeDelta(stored, ref)
		if err != nil {
			return
		}
		if node, err := delta.Apply(sampleLeaf, ref); err == nil {
			actual, _ := node.Encode()
			require.Equal(t, ref.Digest, actual.Digest)
		}
	})
}
