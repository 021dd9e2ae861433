package handles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const sampleMaps = "00400000-00452000 rw-s 00000000 00:2a 17 /a b\n7f00-7f10 r--s 0 00:2a 18 /c\n" +
	"7f10-7f20 rw-p 0 0:0 0\n"

func TestOnlySharedWritableRangesAreParsed(t *testing.T) {
	require.Equal(t, []string{"400000-452000"}, parseWritableRanges(sampleMaps))
}

func FuzzParseWritableRanges(f *testing.F) {
	f.Add(sampleMaps)
	f.Fuzz(func(t *testing.T, maps string) {
		for _, name := range parseWritableRanges(maps) {
			require.Contains(t, name, "-")
		}
	})
}
