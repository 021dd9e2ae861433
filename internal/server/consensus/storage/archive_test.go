package storage

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestFailedDownloadIsNoCorruptArchive(t *testing.T) {
	t.Parallel()
	archive := buildArchive(t, 5, "value")
	receiver := mustOpen(t, vfs.NewMem())
	failure := errcode.Unavailable.Errorf("GET: %w", io.ErrUnexpectedEOF)
	for _, length := range []int{0, 512, len(archive) / 2} {
		_, err := receiver.ReadArchive(io.MultiReader(bytes.NewReader(archive[:length]), iotest.ErrReader(failure)))
		require.Equal(t, errcode.Unavailable, errcode.Classify(err), "after %d bytes: %v", length, err)
	}
	require.NoError(t, receiver.Close())
}
