package output

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextFileIsShownWithoutItsByteOrderMarkAndCRLFs(t *testing.T) {
	t.Parallel()
	const lineCount = 3000
	input := []byte("\uFEFF" + strings.Repeat("é\r\n", lineCount) + "a\rb\x1b\r")
	for _, size := range []int{1, 7, len(input)} {
		var shown strings.Builder
		writer := NewTextWriter(&shown)
		for part := range slices.Chunk(input, size) {
			_, err := writer.Write(part)
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		require.Equal(t, strings.Repeat("é\n", lineCount)+"a\uFFFDb\uFFFD\uFFFD", shown.String())
	}
}
