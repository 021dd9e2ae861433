package snapshot_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// removeLocations returns entry without the fields that depend on where it is stored.
func removeLocations(entry tree.Entry) tree.Entry {
	entry.Ref.Locator = pack.Locator{}
	entry.Layout = nil
	return entry
}

// requireEqualReads compares each way of reading directory, with no cached node, with its form in full nodes.
// It looks up every name that is the start of a path in editedPaths.
func (f *fixture) requireEqualReads(directory, full tree.Ref, editedPaths []string) {
	var listed []tree.Entry
	for entry, err := range f.newReader().ListEntries(f.Context(), directory) {
		require.NoError(f, err)
		listed = append(listed, *entry)
	}
	require.Len(f, listed, int(full.Size))
	index := -1
	for expected, err := range f.newReader().ListEntries(f.Context(), full) {
		require.NoError(f, err)
		index++
		require.Equal(f, removeLocations(*expected), removeLocations(listed[index]))
		var pathsBelow []string
		for _, path := range editedPaths {
			if name, rest, _ := strings.Cut(path, "/"); name == expected.Name {
				pathsBelow = append(pathsBelow, rest)
			}
		}
		if len(pathsBelow) == 0 && index%1000 != 0 {
			continue
		}
		found, err := f.newReader().Lookup(f.Context(), directory, expected.Name)
		require.NoError(f, err)
		require.Equal(f, listed[index], *found)
		entries, err := f.newReader().ReadEntries(f.Context(), directory, uint64(index))
		require.NoError(f, err)
		require.Equal(f, listed[index], entries[0])
		before, after, err := f.newReader().ReadSiblings(f.Context(), directory, expected.Name)
		require.NoError(f, err)
		require.Equal(f, listed[index-len(before):index+1+len(after)], slices.Concat(before, entries[:1], after))
		if expected.Type == tree.Directory {
			f.requireEqualReads(found.Ref, expected.Ref, pathsBelow)
		}
	}
}

// The directory "wide" has an index node with over 8 leaves, so a lookup passes through two deltas.
func TestDeltasReadLikeFullNodes(t *testing.T) {
	f := &fixture{TB: t}
	random := rand.New(rand.NewPCG(2, 0))
	database := newFile("SQLite format 3\x00 header")
	sparse := newFile("data" + strings.Repeat("\x00", 1<<20))
	contents := generateDirectory("wide", 6000)
	maps.Copy(contents, generateDirectory("small", 20))
	contents["small/file000007"] = database
	head := f.importFiles(contents)
	full := head
	var editedPaths []string
	indexDeltaCount := 0
	for step := range 12 {
		edits := files{fmt.Sprintf("small/directory%d/nested", random.IntN(2)): database}
		for _, path := range []string{
			fmt.Sprintf("wide/file%06d", random.IntN(6100)), fmt.Sprintf("small/file%06d", random.IntN(25)),
		} {
			edits[path] = []entry{{}, newFile(fmt.Sprint(step)), database, sparse}[(step+len(edits))%4]
		}
		editedPaths = slices.AppendSeq(editedPaths, maps.Keys(edits))
		head = f.editWithDeltas(head, edits).Root
		full = f.build(edits.GetEdits(), snapshot.BuildConfig{Head: &full}).Root
		f.requireEqualReads(head.Ref, full.Ref, editedPaths)
		node, err := f.newReader().ReadNode(t.Context(), f.findEntry(head, "wide").Ref, tree.Directory)
		require.NoError(t, err)
		if node.Delta != nil {
			indexDeltaCount++
		}
	}
	require.Greater(t, indexDeltaCount, 5)
	require.NotZero(t, f.findEntry(f.edit(full, files{"sparse": sparse}).Root, "sparse").Ref.Summary.HoleBlockCount)
}
