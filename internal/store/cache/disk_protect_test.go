package cache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const allStripes = ^StripeSet(0)

func TestProtectedStripesSurviveEvictionWithinTheSizeLimit(t *testing.T) {
	config := DiskConfig{Directory: t.TempDir(), MaxBytes: 20 << 20}
	f := newFixture(t, config)
	f.disk.Insert(packID, packData)
	f.disk.SetProtected(map[pack.ID]StripeSet{packID: allStripes &^ StripeSet(0).Add(StripeSize)})
	for nonce := range uint64(400) {
		f.disk.Insert(pack.ID{Nonce: nonce}, packData[:StripeSize])
		require.LessOrEqual(t, measureDirectory(t, config.Directory), config.MaxBytes)
	}
	require.False(t, f.disk.Has(newExtent(StripeSize, 1)), "stripe 1 is not protected")
	for _, extent := range []pack.Extent{newExtent(0, StripeSize), newExtent(2*StripeSize, packSize-2*StripeSize)} {
		data, isHit := f.disk.Read(extent, make([]byte, extent.Length))
		require.True(t, isHit && bytes.Equal(packData[extent.Offset:extent.End()], data), extent)
	}
}

func TestProtectionNeverExceedsTheSizeLimitAndYieldsToFree(t *testing.T) {
	config := DiskConfig{Directory: t.TempDir(), MaxBytes: minProtectingBytes}
	f := newFixture(t, config)
	require.EqualValues(t, minProtectingBytes/2, f.disk.GetProtectionLimit())
	f.disk.SetProtected(map[pack.ID]StripeSet{packID: allStripes})
	f.disk.Insert(packID, packData)
	require.LessOrEqual(t, measureDirectory(t, config.Directory), config.MaxBytes)

	f.disk.Free(config.MaxBytes)
	require.Zero(t, measureDirectory(t, config.Directory))
	require.Zero(t, f.disk.GetProtectionLimit())
}

func TestStripeCostBoundsTheCostOfInsertStripe(t *testing.T) {
	f := newFixture(t, DiskConfig{Directory: t.TempDir(), MaxBytes: 20 << 20})
	for index, length := range []uint32{1, BlockSize - 1, BlockSize, BlockSize + 1, StripeSize - 1, StripeSize} {
		before := f.disk.GetSize()
		stripe := newExtent(index*StripeSize, StripeSize)
		f.disk.InsertStripe(stripe, packData[:length])
		require.True(t, f.disk.Has(stripe))
		require.LessOrEqual(t, f.disk.GetSize()-before, GetStripeCost(length))
	}
}
