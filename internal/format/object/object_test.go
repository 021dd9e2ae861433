package object

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listChunkDigests(t *testing.T, data []byte) []Digest {
	t.Helper()
	var digests []Digest
	for len(data) > 0 {
		length := FindChunkLength(data)
		require.LessOrEqual(t, length, MaxChunkSize)
		require.GreaterOrEqual(t, length, min(minChunkSize, len(data)))
		digests = append(digests, Hash(data[:length]))
		data = data[length:]
	}
	return digests
}

func TestInsertionChangesFewChunks(t *testing.T) {
	data := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	before := listChunkDigests(t, data)
	after := listChunkDigests(t, slices.Insert(data, 1<<20, 1, 2, 3))
	require.InDelta(t, 75<<10, len(data)/len(before), 10<<10)
	require.LessOrEqual(t, len(slices.DeleteFunc(after, func(d Digest) bool { return slices.Contains(before, d) })), 2)
}

func TestZerosAreNeverCut(t *testing.T) {
	require.Equal(t, []Digest{ZeroChunkDigest, ZeroChunkDigest}, listChunkDigests(t, make([]byte, 2*MaxChunkSize)))
}
