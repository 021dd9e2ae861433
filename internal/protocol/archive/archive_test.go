package archive

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func encodeArchive(t *testing.T, headers ...tar.Header) []byte {
	var encoded bytes.Buffer
	writer := tar.NewWriter(&encoded)
	for _, header := range headers {
		require.NoError(t, writer.WriteHeader(&header))
		_, err := writer.Write(make([]byte, header.Size))
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	return encoded.Bytes()
}

func TestExtractStaysInsideItsRootAndItsLimit(t *testing.T) {
	outside := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(outside, "secret"), nil, 0o600))
	link := tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: outside}
	complete := encodeArchive(t, tar.Header{Name: "file"})
	for name, test := range map[string]struct {
		encoded  []byte
		expected error
	}{
		"complete":          {complete, nil},
		"no end marker":     {complete[:512], errcode.InvalidArgument},
		"not an archive":    {bytes.Repeat([]byte("text"), 256), errcode.InvalidArgument},
		"parent":            {encodeArchive(t, tar.Header{Name: "../file"}), errcode.InvalidArgument},
		"absolute":          {encodeArchive(t, tar.Header{Name: outside + "/file"}), errcode.InvalidArgument},
		"through a symlink": {encodeArchive(t, link, tar.Header{Name: "link/file"}), errcode.InvalidArgument},
		"mode of a symlink": {
			encodeArchive(t, link, tar.Header{Name: "link", Typeflag: tar.TypeDir, Mode: 0o777}),
			errcode.InvalidArgument,
		},
		"hard link": {
			encodeArchive(t, link, tar.Header{Name: "copy", Typeflag: tar.TypeLink, Linkname: "link/secret"}),
			errcode.InvalidArgument,
		},
		"device":    {encodeArchive(t, tar.Header{Name: "disk", Typeflag: tar.TypeBlock}), errcode.InvalidArgument},
		"too large": {encodeArchive(t, tar.Header{Name: "file", Size: 1 << 20}), errcode.LimitExceeded},
	} {
		root, err := os.OpenRoot(t.TempDir())
		require.NoError(t, err)
		reserve := func(byteCount int64) error {
			if byteCount > 1<<20 {
				return errcode.LimitExceeded
			}
			return nil
		}
		require.ErrorIs(t, Extract(root, bytes.NewReader(test.encoded), reserve), test.expected, name)
		require.NoError(t, root.Close())
	}
	entries, err := os.ReadDir(outside)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

// hookWriter discards its input, and calls onWrite with the number of bytes so far.
type hookWriter struct {
	byteCount int
	onWrite   func(byteCount int)
}

func (w *hookWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	w.onWrite(w.byteCount)
	return len(data), nil
}

func TestWriteRejectsAFileThatIsRewrittenInPlace(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "database")
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
	isExcluded := func(string, bool) bool { return false }
	require.NoError(t, Write(io.Discard, directory, isExcluded, nil))

	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	err = Write(&hookWriter{onWrite: func(byteCount int) {
		if byteCount > 1<<19 {
			_, err := file.WriteAt([]byte("new"), 0)
			require.NoError(t, err)
		}
	}}, directory, isExcluded, nil)
	require.ErrorIs(t, err, errcode.FailedPrecondition)
	require.NoError(t, file.Close())
}

func TestExtractWholeLeavesNothingAfterAFailure(t *testing.T) {
	modTime := time.Unix(1000, 0)
	encoded := encodeArchive(t, tar.Header{Name: ".", Typeflag: tar.TypeDir, Mode: 0o550, ModTime: modTime},
		tar.Header{Name: "directory", Typeflag: tar.TypeDir, Mode: 0o550, ModTime: modTime},
		tar.Header{Name: "directory/file", Size: 4096})
	directory := filepath.Join(t.TempDir(), "new")
	for _, length := range []int{2048, len(encoded)} {
		input := io.MultiReader(bytes.NewReader(encoded[:length]), iotest.ErrReader(errcode.Unavailable))
		require.ErrorIs(t, ExtractWhole(directory, input), errcode.Unavailable)
		require.NoDirExists(t, directory)
	}

	require.NoError(t, ExtractWhole(directory, bytes.NewReader(encoded)))
	require.FileExists(t, directory+"/directory/file")
	for _, path := range []string{directory, directory + "/directory"} {
		entries, err := os.ReadDir(path)
		require.NoError(t, err)
		require.Len(t, entries, 1)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, []any{os.FileMode(0o550), modTime.Unix()}, []any{info.Mode().Perm(), info.ModTime().Unix()})
	}
}
