package snapshot_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestBlobScannerDecodesEachFrameOnceAndVerifiesEachBlob(t *testing.T) {
	f := &fixture{TB: t}
	expected := generateDirectory("d", 5000)
	root := f.importFiles(expected)
	reader := f.newReader()
	directory, err := reader.Lookup(t.Context(), root.Ref, "d")
	require.NoError(t, err)
	var entries []*tree.Entry
	frames := map[pack.Extent]bool{}
	for entry, err := range reader.ListEntries(t.Context(), directory.Ref) {
		require.NoError(t, err)
		entries = append(entries, entry)
		frames[entry.Ref.Locator.Extent] = true
	}
	require.Greater(t, len(frames), 1)

	scanner := reader.NewBlobScanner()
	defer scanner.Close()
	checkEntry := func(entry *tree.Entry) {
		data, err := scanner.ReadBlob(t.Context(), entry.Ref)
		require.NoError(t, err)
		require.Equal(t, expected["d/"+entry.Name].Data, string(data))
	}
	f.packs.ReadCount.Store(0)
	for _, entry := range entries {
		checkEntry(entry)
	}
	for _, entry := range slices.Backward(entries) {
		checkEntry(entry)
	}
	require.EqualValues(t, len(frames), f.packs.ReadCount.Load())

	// A failed read leaves the frames that the scanner holds usable.
	last := entries[len(entries)-1]
	for _, entry := range []*tree.Entry{entries[0], last} {
		wrong := entry.Ref
		wrong.Digest[0]++
		_, err = scanner.ReadBlob(t.Context(), wrong)
		require.ErrorIs(t, err, errcode.Corrupt)
		checkEntry(last)
	}
}

func TestBlobScannerReadsMoreThanItsMemoryHolds(t *testing.T) {
	f := &fixture{TB: t}
	expected := snapshottest.Files{}
	for index := range 100 {
		expected[fmt.Sprintf("%03d", index)] = snapshottest.NewFile(strings.Repeat(fmt.Sprintln(index), 20_000))
	}
	root := f.importFiles(expected)
	reader := f.newReader()
	scanner := reader.NewBlobScanner()
	defer scanner.Close()
	for range 2 {
		for entry, err := range reader.ListEntries(t.Context(), root.Ref) {
			require.NoError(t, err)
			data, err := scanner.ReadBlob(t.Context(), entry.Ref)
			require.NoError(t, err)
			require.Equal(t, expected[entry.Name].Data, string(data))
		}
	}
}
