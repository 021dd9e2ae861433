package patch_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/patch"
)

func TestPatchDecodesAsIconvDoesOrIsRejected(t *testing.T) {
	t.Parallel()
	// An empty expected text stands for a rejection.
	for _, test := range []struct{ encoding, content, expected string }{
		{"EUC-JP", "\xa1\xc1\n", "\u301c"},
		{"EUC-JP", "\xad\xa1\n", ""},
		{"EUC-JP", "cut\xa1", ""},
		{"Shift_JIS", "\x81\x60\x95\x5c\\\n", "\u301c表¥"},
		{"CP932", "\x87\x40\\\n", "①\\"},
		{"CP932", "\x87\x90\n", ""}, // iconv writes this character as 81 e0.
		{"cp1252", "\x80\n", "€"},
		{"CP1252", "\x81\n", ""},
		{"UTF-16", "\xff\xfea\x00\n\x00", "a"},
		{"UTF-16", "a\x00\n\x00", ""},
		{"UTF-16", "\xfe\xff\x00a\x00\n", "a"},
		{"UTF-16LE-BOM", "\xfe\xff\x00a\x00\n", ""},
		{"UTF-16", "\xff\xfe", ""},
		{"UTF-16BE-BOM", "\xfe\xff\x00a\x00\n", "a"},
		{"UTF-32", "a\x00\x00\x00\n\x00\x00\x00", ""},
	} {
		attributes := newFile("file working-tree-encoding=" + test.encoding)
		reader, roots := buildSnapshots(t,
			files{".gitattributes": attributes}, files{".gitattributes": attributes, "file": newFile(test.content)})
		var output strings.Builder
		err := patch.Write(t.Context(), &output, reader, roots[0], roots[1])
		if test.expected == "" {
			require.ErrorIs(t, err, errcode.Unsupported, "%q", test)
		} else {
			require.NoError(t, err, "%q", test)
			require.Contains(t, output.String(), "\n+"+test.expected+"\n", "%q", test)
		}
	}
}
