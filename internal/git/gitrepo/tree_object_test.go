package gitrepo

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseTreeRejectsWhatGitWouldNotCheckOut(t *testing.T) {
	for _, headers := range []string{
		"100644 .git", "40000 .GiT", "100644 ..", "100644 a/b", "100644 ", "10644 a", "x a",
		"100644 git~1", "40000 .git. .", "100644 .git:stream", `100644 a\.GIT\b`,
		"120000 .GitModules", "120000 gitmod~1",
		"100644 b|100644 a", "100644 a|100644 a", "120000 a|100644 a.b|40000 a",
	} {
		_, err := parseTree([]byte(strings.ReplaceAll(headers+"|", "|", "\x00ID")), 2)
		require.Error(t, err, headers)
	}
}

func FuzzParseTree(f *testing.F) {
	f.Add([]byte("100664 a.b\x00ID40000 a\x00ID160000 b\x00ID"))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, _ := parseTree(data, 2)
		var encoded []byte
		for _, entry := range entries {
			encoded = appendTreeEntry(encoded, entry)
		}
		decoded, err := parseTree(encoded, 2)
		require.NoError(t, err)
		require.Equal(t, entries, decoded)
	})
}
