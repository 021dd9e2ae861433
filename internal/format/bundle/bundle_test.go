package bundle

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

func generatePacks(count, size int) (packs []Pack) {
	source := rand.NewChaCha8([32]byte{})
	for range count {
		member := Pack{ID: pack.ID{Workspace: source.Uint64() % 8, Nonce: source.Uint64()}, Data: make([]byte, size)}
		_, _ = source.Read(member.Data)
		packs = append(packs, member)
	}
	return packs
}

func TestFullestObjectHasItsIndexInThePrefix(t *testing.T) {
	packs := generatePacks(MaxPackCount, MaxContentBytes/MaxPackCount)
	data, written, err := Encode(packs)
	require.NoError(t, err)
	index, err := DecodeIndex(data[:MaxIndexBytes])
	require.NoError(t, err)
	require.Equal(t, written, index)
	require.Len(t, data, index.GetSize())
	for _, member := range packs {
		entry, isFound := index.Find(member.ID)
		require.True(t, isFound)
		require.Equal(t, member.Data, data[entry.Offset:][:entry.Length])
		require.Equal(t, pack.ComputeChecksum(member.Data), entry.Checksum)
	}
	_, isFound := index.Find(pack.ID{Workspace: 3})
	require.False(t, isFound)
}

func TestEncodingIsStable(t *testing.T) {
	id := pack.ID{Workspace: 1, Epoch: 2, Attempt: 3, Nonce: 4}
	data, _, err := Encode([]Pack{{ID: id, Data: []byte("123456789")}})
	require.NoError(t, err)
	require.Equal(t, "54494e4542444c01"+"00000001"+"0000000000000001"+"0000000000000002"+"0000000000000003"+
		"0000000000000004"+"0000003c"+"00000009"+"e3069283"+"afdcd58d"+"313233343536373839", hex.EncodeToString(data))
}

func TestEncodeRejectsRepeatedPacksAndExcess(t *testing.T) {
	packs := generatePacks(1, 1)
	_, _, err := Encode(slices.Concat(packs, packs))
	require.ErrorIs(t, err, errcode.InvalidArgument)
	_, _, err = Encode(generatePacks(MaxPackCount+1, 1))
	require.ErrorIs(t, err, errcode.LimitExceeded)
	_, _, err = Encode(generatePacks(1, MaxSize))
	require.ErrorIs(t, err, errcode.LimitExceeded)
}

func TestEveryChangedOrMissingByteOfAnIndexIsCorruption(t *testing.T) {
	data, index, err := Encode(generatePacks(3, 10))
	require.NoError(t, err)
	for offset := range int(index[0].Offset) {
		changed := slices.Clone(data)
		changed[offset] ^= 0x10
		_, err = DecodeIndex(changed)
		require.ErrorIs(t, err, errcode.Corrupt, "changed offset %d", offset)
		_, err = DecodeIndex(data[:offset])
		require.ErrorIs(t, err, errcode.Corrupt, "length %d", offset)
	}
}

func FuzzDecodeEntries(f *testing.F) {
	data, index, _ := Encode(generatePacks(2, 10))
	f.Add(data[len(Header)+numberBytes : index[0].Offset-numberBytes])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		encoded = encoded[:len(encoded)/entryBytes*entryBytes]
		if index, err := decodeEntries(encoded, fixedBytes+len(encoded)); err == nil {
			require.LessOrEqual(t, index.GetSize(), MaxSize)
			require.Equal(t, encoded, appendIndex(nil, index)[len(Header)+numberBytes:][:len(encoded)])
		}
	})
}
