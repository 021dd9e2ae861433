package patch_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/patch"
)

func TestPatchDecodesAsIconvDoesOrIsRejected(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "patch-conversion-is-lossy", "the wave dash has changed") {
		return
	}
	attributes := newFile("file working-tree-encoding=EUC-JP")
	reader, roots := buildSnapshots(t,
		files{".gitattributes": attributes}, files{".gitattributes": attributes, "file": newFile("\xa1\xc1\n")})
	var output strings.Builder
	if err := patch.Write(t.Context(), &output, reader, roots[0], roots[1]); !errors.Is(err, errcode.Unsupported) {
		require.NoError(t, err)
		require.Contains(t, output.String(), "+\u301c\n", "the wave dash has changed")
	}
}
