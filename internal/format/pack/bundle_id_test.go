package pack

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBundledIDAndKeyNameTheirBundle(t *testing.T) {
	for _, expected := range []BundleID{{}, {Slot: 1_800_000_000, Lane: 3}, {Slot: math.MaxUint32, Lane: 63}} {
		bundle, hasBundle := NewBundledID(1, 2, 3, expected).GetBundle()
		require.True(t, hasBundle)
		require.Equal(t, expected, bundle)
		bundle, number, err := ParseBundleKey("c", expected.GetKey("c", 7))
		require.NoError(t, err)
		require.Equal(t, expected, bundle)
		require.EqualValues(t, 7, number)
	}
	bundle, _ := ID{Nonce: 0xb4da_d274_8003_abcd}.GetBundle()
	require.Equal(t, "c/bundles/03/1800000000-3.1", bundle.GetKey("c", 1))
}

func TestNewIDNamesNoBundle(t *testing.T) {
	for range 20_000 {
		_, hasBundle := NewID(1, 2, 3).GetBundle()
		require.False(t, hasBundle)
	}
}

func TestParseBundleKeyRejectsOtherKeys(t *testing.T) {
	for _, key := range []string{
		"", "d/bundles/03/1-2.1", "c/bundles/04/1-2.1", "c/bundles/03/1-2.0", "c/bundles/03/1-2", "c/bundles/41/1-64.1",
		"c/bundles/03/1-2.1x", "c/packs/03/1-2.1",
	} {
		_, _, err := ParseBundleKey("c", key)
		require.Error(t, err, key)
	}
}
