package gc

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

var exampleNode = node{
	entryType: tree.Directory,
	ref: tree.Ref{Digest: [32]byte{0xaa}, Size: 3, Level: 4, Locator: pack.Locator{
		Extent:   pack.Extent{Pack: pack.ID{Workspace: 5, Epoch: 6, Attempt: 7, Nonce: 8}, Offset: 9, Length: 10},
		Start:    11,
		Checksum: pack.Checksum{0xbb},
	}},
}

func TestNodeEncodingIsStable(t *testing.T) {
	expected := "01" + "02" + "aa" + strings.Repeat("00", 31) + "0000000000000003" + "04" +
		"0000000000000005" + "0000000000000006" + "0000000000000007" + "0000000000000008" +
		"00000009" + "0000000a" + "0000000b" + "bb" + strings.Repeat("00", 15)
	require.Equal(t, expected, hex.EncodeToString(encodeNode(exampleNode)))
	decoded, err := decodeNode(encodeNode(exampleNode))
	require.NoError(t, err)
	require.Equal(t, exampleNode, decoded)
}

func FuzzDecodeNode(f *testing.F) {
	encoded := encodeNode(exampleNode)
	f.Add(encoded)
	f.Add(encoded[:50])
	f.Add(append(encoded, 0))
	f.Fuzz(func(t *testing.T, input []byte) {
		if decoded, err := decodeNode(input); err == nil {
			require.Equal(t, input, encodeNode(decoded))
		}
	})
}
