package gitindex_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// BenchmarkNewPatch measures what a host does once for each index and owner, and a checkpoint for a changed index.
func BenchmarkNewPatch(b *testing.B) {
	file, err := openBytes(writeIndex(b, func(writer *gitindex.Writer) {
		for index := range 2_000_000 {
			require.NoError(b, writer.Add(gitindex.Entry{
				Path:     fmt.Appendf(nil, "%070d", index),
				Mode:     gitindex.ModeFile,
				ObjectID: fmt.Appendf(nil, "%020d", index),
				Stat:     gitindex.Stat{Device: gitindex.PortableDevice},
			}))
		}
	}))
	require.NoError(b, err)
	for b.Loop() {
		_, err := file.NewPatch(gitindex.Owner{UID: 1, GID: 1}, nil)
		require.NoError(b, err)
	}
}
