package gitindex_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

func writeIndex(t testing.TB, addEntries func(*gitindex.Writer)) []byte {
	output, err := os.Create(filepath.Join(t.TempDir(), "index"))
	require.NoError(t, err)
	writer := gitindex.NewWriter(output, gitindex.ObjectFormats[0])
	addEntries(writer)
	_, err = writer.WriteExtensions(gitindex.Caches{Root: &gitindex.Directory{ObjectID: strings.Repeat("x", 20)},
		Token: "token"})
	require.NoError(t, errors.Join(err, writer.WriteChecksum(), output.Close()))
	data, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	return data
}

func TestCopyWritesTheSameBytesAsAdd(t *testing.T) {
	// The entries exceed the read-ahead, and the deletion moves block boundaries,
	// since every 1,000th entry can start a block.
	const entryCount, deletedStart, deletedEnd = 250_000, 3_500, 6_100
	addRange := func(writer *gitindex.Writer, start, end int) {
		for index := start; index < end; index++ {
			objectID := fmt.Appendf(binary.BigEndian.AppendUint16(nil, uint16(index%1000)), "%018d", index)
			path := fmt.Appendf(nil, "%06d/%s", index/2, []string{".gitignore", "file"}[index%2])
			require.NoError(t, writer.Add(gitindex.Entry{Path: path, Mode: gitindex.ModeFile, ObjectID: objectID}))
		}
	}
	previous, err := openBytes(writeIndex(t, func(writer *gitindex.Writer) { addRange(writer, 0, entryCount) }))
	require.NoError(t, err)
	expected := writeIndex(t, func(writer *gitindex.Writer) {
		addRange(writer, 0, deletedStart)
		addRange(writer, deletedEnd, entryCount)
	})
	actual := writeIndex(t, func(writer *gitindex.Writer) {
		entries := previous.NewScanner()
		entries.Scan()
		for index := range entryCount {
			if index < deletedStart || index >= deletedEnd {
				require.NoError(t, writer.Copy(entries))
			}
			entries.Scan()
		}
		require.ErrorIs(t, writer.Copy(entries), gitindex.ErrUnsupported)
	})
	require.True(t, bytes.Equal(expected, actual))
}
