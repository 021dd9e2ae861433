package patch_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/patch"
)

func TestFileWithTooManyLinesGetsABinaryPatch(t *testing.T) {
	t.Parallel()
	lines := strings.Repeat("\n", patch.MaxLineCount/2)
	reader, roots := buildSnapshots(t, files{"lines": newFile(lines)}, files{"lines": newFile("first\n" + lines)})
	var output bytes.Buffer
	require.NoError(t, patch.Write(t.Context(), &output, reader, roots[0], roots[1]))
	require.Contains(t, output.String(), "GIT binary patch")
}
