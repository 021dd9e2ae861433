package pack

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNumberedKeysRoundTrip(t *testing.T) {
	id := NewID(300, 2, 3)
	for _, number := range []uint64{0, 1, MaxFlushCount, 1 << 63} {
		parsedID, parsedNumber, err := ParseNumberedKey("c.1", id.GetNumberedKey("c.1", number))
		require.NoError(t, err)
		require.Equal(t, id, parsedID)
		require.Equal(t, number, parsedNumber)
	}
	for _, suffix := range []string{".", ".0", ".01", ".+1", ".1.1", ".x", ".18446744073709551616"} {
		_, _, err := ParseNumberedKey("c", id.Key("c")+suffix)
		require.Error(t, err, suffix)
	}
}

func FuzzParseNumberedKey(f *testing.F) {
	f.Add(NewID(1, 2, 3).GetNumberedKey("c", 7))
	f.Fuzz(func(t *testing.T, key string) {
		if id, number, err := ParseNumberedKey("c", key); err == nil {
			require.Equal(t, key, id.GetNumberedKey("c", number))
		}
	})
}
