package gitindex_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// FuzzTreeHasher passes paths that only a corrupt index has. Each entry must still count toward the result.
func FuzzTreeHasher(f *testing.F) {
	for _, seed := range []string{"a a/b a/c/d b", "/ //a a/ a//b", "b/a a/b b/c", ""} {
		f.Add(seed)
	}
	format := gitindex.ObjectFormats[0]
	hashPaths := func(paths []string) []byte {
		hasher := gitindex.NewTreeHasher(format)
		for _, path := range paths {
			hasher.Add(&gitindex.Entry{
				Path:     []byte(path),
				Mode:     gitindex.ModeFile,
				ObjectID: make([]byte, format.Size),
			})
		}
		return hasher.Finish()
	}
	f.Fuzz(func(t *testing.T, text string) {
		paths := strings.Split(text, " ")
		require.NotEqual(t, hashPaths(paths[1:]), hashPaths(paths))
	})
}
