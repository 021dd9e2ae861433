package snapshot_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func (f *fixture) resolve(root tree.Entry, path string) *tree.Entry {
	f.Helper()
	found, err := f.newReader().ResolvePath(f.Context(), root, path)
	require.NoError(f, err)
	return found
}

// generatePackages returns 50 packages below parent, each with 40 KiB of its own and the same license.
func generatePackages(parent string) files {
	contents := files{}
	for index := range 50 {
		data := generateBytes(byte(index), 40<<10)
		for number := range 10 {
			contents[fmt.Sprintf("%s/%02d/%d", parent, index, number)] = newFile(data[number<<12:][:4<<10])
		}
		contents[fmt.Sprintf("%s/%02d/LICENSE", parent, index)] = newFile(generateBytes(255, 10<<10))
	}
	return contents
}

func TestCopiedPackagesAreSharedAndStayInOneRange(t *testing.T) {
	f := &fixture{TB: t}
	contents := generatePackages("first")
	single := f.build(contents.GetChange(), snapshot.BuildConfig{})
	maps.Copy(contents, generatePackages("second"))
	double := f.build(contents.GetChange(), snapshot.BuildConfig{})
	require.Less(t, double.GetUploadedBytes(), single.GetUploadedBytes()*102/100)
	require.Subset(t, f.readFiles(double.Root), contents)

	// A job that copies files has made the reader load their directories.
	reader := f.newReader()
	_, err := snapshottest.ReadFiles(t.Context(), reader, single.Root)
	require.NoError(t, err)
	config := snapshot.BuildConfig{Head: &single.Root, Packs: f.packs.GetWriterConfig()}
	edited, err := snapshot.Build(t.Context(), reader, generatePackages("second").GetEdits(), config)
	require.NoError(t, err)
	require.Less(t, edited.GetUploadedBytes(), single.GetUploadedBytes()*2/100)
	require.Subset(t, f.readFiles(edited.Root), contents)

	for _, root := range []tree.Entry{double.Root, edited.Root} {
		for index := range 100 {
			path := fmt.Sprintf("%s/%02d", []string{"first", "second"}[index%2], index/2)
			require.Len(t, f.resolve(root, path).Layout.Data, 1, path)
		}
	}
}

func TestCopyIsFoundAmongFilesOfItsSizeWithAColdReader(t *testing.T) {
	f := &fixture{TB: t}
	contents := files{}
	for index := range 6 {
		contents[fmt.Sprint("a/shards/", index)] = newFile(generateBytes(byte(index), 4<<20))
	}
	head := f.importFiles(contents)
	edits := files{"copy": contents["a/shards/5"]}
	result := f.edit(head, edits)
	require.Less(t, result.GetUploadedBytes(), int64(1000))
	require.Subset(t, f.readFiles(result.Root), edits)
}

func TestSearchOfAReferenceIsReported(t *testing.T) {
	f := &fixture{TB: t}
	data := newFile(generateBytes(1, 4<<20))
	references := []tree.Entry{f.importFiles(files{"other": newFile("x")}), f.importFiles(files{"old": data})}
	result := f.build(files{"new": data}.GetChange(), snapshot.BuildConfig{References: references})
	require.Less(t, result.GetUploadedBytes(), int64(1000))
	require.Equal(t, []int{1}, result.UsedReferences)
}

// addLinks makes paths, which change must list, one file. It counts the calls of their Open.
func addLinks(change snapshot.Change, paths []string, openCount *atomic.Int32) snapshot.Change {
	links := tree.NewLinks(paths)
	var edit func(change snapshot.Change, path string) snapshot.Change
	edit = func(change snapshot.Change, path string) snapshot.Change {
		original := change
		if index, isLinked := slices.BinarySearch(paths, path); isLinked {
			change.Link = links[index]
			change.Open = func() (snapshot.Content, error) {
				openCount.Add(1)
				return original.Open()
			}
		}
		change.List = func() ([]snapshot.Change, error) {
			children, err := original.List()
			for index, child := range children {
				children[index] = edit(child, snapshot.JoinPath(path, child.Name))
			}
			return children, err
		}
		return change
	}
	return edit(change, "")
}

func TestLinksAreReadOnceAndFoundFromAnyName(t *testing.T) {
	for _, directory := range []string{"short", strings.Repeat("long/", tree.MaxNextLength/4) + "end"} {
		f := &fixture{TB: t}
		contents := generateDirectory("wide", 2000)
		paths := []string{directory + "/name", "wide/file000003", "wide/file001900", "x", "y", "z"}
		for _, path := range paths {
			contents[path] = newFile(generateBytes(1, 5000))
		}
		var openCount atomic.Int32
		head := f.build(addLinks(contents.GetChange(), paths, &openCount), snapshot.BuildConfig{}).Root
		require.EqualValues(t, 1, openCount.Load())

		// The leaves that this edit does not read must keep their marks.
		head = f.edit(head, files{"wide/file001000": newFile("edit")}).Root
		first := snapshot.LinkedName{Path: "y", Entry: f.resolve(head, "y")}
		found, err := f.newReader().ListLinkedNames(t.Context(), head, []snapshot.LinkedName{first})
		require.NoError(t, err)
		var actual []string
		for _, name := range found[first.Entry.ComputeFileID()] {
			actual = append(actual, name.Path)
		}
		require.ElementsMatch(t, paths, actual)
	}
}

func TestRewriteAndRelocationKeepLinksAndSummaries(t *testing.T) {
	f := &fixture{TB: t}
	database := newFile("SQLite format 3\x00" + generateBytes(1, 1<<20) + string(make([]byte, 2<<20)))
	contents := files{
		"a/first":  newFile("linked"),
		"b/second": newFile("linked"),
		"b/c/data": database,
		"copy":     database,
	}
	change := addLinks(contents.GetChange(), []string{"a/first", "b/second"}, new(atomic.Int32))
	head := f.buildWithDoubt(change, nil, 0, 1, 2).Root
	hint := snapshot.RewriteHint{Packs: slices.Collect(maps.Keys(f.listPacks(head))), Directories: []string{"a", "b/c"}}
	rewritten := f.build(files{"new": newFile("new")}.GetEdits(), snapshot.BuildConfig{Head: &head, Rewrite: hint}).Root
	require.NotEqual(t, f.resolve(head, "a/first").Ref, f.resolve(rewritten, "a/first").Ref)
	for _, root := range []tree.Entry{head, rewritten} {
		require.Equal(t, f.resolve(root, "a/first").ComputeFileID(), f.resolve(root, "b/second").ComputeFileID())
		paths, err := f.newReader().ListDatabases(t.Context(), root)
		require.NoError(t, err)
		require.Equal(t, []string{"b/c/data", "copy"}, paths)
		require.InDelta(t, 1<<20, f.resolve(root, "b/c/data").Ref.GetBlockCount()*tree.BlockSize, 256<<10)
		require.Subset(t, f.readFiles(root), contents)
	}
}
