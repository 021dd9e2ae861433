package gitmount

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRecord(f *testing.F) {
	f.Add(recordHeader + "\x00token\x00next\x00a\x00b/\x00")
	f.Fuzz(func(t *testing.T, data string) {
		if parsed := parseRecord(data); parsed != nil {
			change := parsed.encode()
			content, err := change.Open()
			require.NoError(t, err)
			encoded, err := io.ReadAll(io.NewSectionReader(content, 0, change.Size))
			require.NoError(t, err)
			require.Equal(t, data, string(encoded))
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	f.Add("action=get\ntimeout=900" + requestKey + "token\n")
	f.Fuzz(func(t *testing.T, request string) {
		if token, isValid := parseRequest(request); isValid {
			require.True(t, strings.HasSuffix("\n"+request, requestKey+token+"\n"))
		}
	})
}

func TestNormalizePaths(t *testing.T) {
	require.Equal(t,
		[]string{".gitignore", "a", "a.b", "a/", "a0", "n/" + placeholderName},
		normalizePaths([]string{"a0", "a/x/y", "a/", "a", "a.b", "a/x/", "a", ".git/index", ".git", ".gitignore", "n/.git/HEAD", "n/.git"}))
}
