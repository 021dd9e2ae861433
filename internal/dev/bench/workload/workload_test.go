package workload_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

func writeTree(t testing.TB, fileCount int) (*treegen.Tree, string) {
	tree := treegen.New(1, fileCount)
	root := t.TempDir()
	require.NoError(t, tree.WriteDirectory(t.Context(), root, nil))
	return tree, root
}

func TestReadDetectsEachKindOfCorruption(t *testing.T) {
	tree, root := writeTree(t, 300)
	files := workload.NewGeneratedCorpus(tree).ListAll()
	require.NoError(t, files.ReadSerially(t.Context(), root))
	largest := slices.MaxFunc(slices.Concat(files...), func(a, b workload.File) int { return int(a.Size - b.Size) })
	path := filepath.Join(root, largest.Path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	flipped := slices.Clone(content)
	flipped[len(flipped)-1] ^= 1
	for _, corrupt := range [][]byte{flipped, content[:len(content)-1], append(slices.Clone(content), 0)} {
		require.NoError(t, os.WriteFile(path, corrupt, 0o644))
		require.ErrorIs(t, files.ReadInParallel(t.Context(), root), measure.ErrWrongResult)
	}
	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, files.ReadSerially(t.Context(), root), measure.ErrWrongResult)
}

func TestWorkingSetsAreSeededAndExact(t *testing.T) {
	newSelector := func(fileCount int) *workload.Selector {
		return workload.NewGeneratedCorpus(treegen.New(1, 5000)).NewSelector(9, fileCount, 1)
	}
	selector := newSelector(1000)
	distinct := map[workload.File]bool{}
	for jobIndex := range 5 {
		files := slices.Concat(selector.DrawWorkingSet(jobIndex)...)
		require.Len(t, files, 1000)
		for _, file := range files {
			distinct[file] = true
		}
	}
	require.Equal(t, selector.DrawWorkingSet(3), newSelector(1000).DrawWorkingSet(3))
	require.Greater(t, len(distinct), 1000)
	require.Len(t, slices.Concat(selector.DrawUnion(5)...), len(distinct))
	require.InDelta(
		t, 4990, len(slices.Concat(newSelector(1e6).DrawWorkingSet(0)...)), 10, "all files but the symlinks",
	)
}

func TestEditorTracksTheDirectory(t *testing.T) {
	tree, root := writeTree(t, 300)
	workingSet := workload.NewGeneratedCorpus(tree).NewSelector(1, 3, 1).DrawWorkingSet(0)
	editor := workload.NewEditor(workingSet)
	for seed := range uint64(300) {
		before := editor.ListEdited()
		files, err := editor.Edit(t.Context(), root, seed, 10)
		require.NoError(t, err)
		require.NoError(t, workload.FileSet{files}.ReadSerially(t.Context(), root))
		require.NotSubset(t, slices.Concat(before...), files)
	}
	require.NoError(t, editor.ListEdited().ReadSerially(t.Context(), root))
	require.ErrorIs(t, workingSet.ReadSerially(t.Context(), root), measure.ErrWrongResult)
}

func TestManifestOfScanEqualsChangedCorpus(t *testing.T) {
	tree, root := writeTree(t, 1500)
	corpus := workload.NewGeneratedCorpus(tree)
	history := tree.NewHistory()
	for range 100 {
		changes := history.GenerateCommit()
		corpus.ApplyChanges(changes)
		for _, change := range changes {
			require.NoError(t, change.Apply(root))
		}
	}
	scanned, err := workload.ScanDirectory(t.Context(), root)
	require.NoError(t, err)
	var manifest bytes.Buffer
	require.NoError(t, scanned.WriteManifest(&manifest))
	loaded, err := workload.ReadManifest(&manifest)
	require.NoError(t, err)
	require.Greater(t, len(loaded.ListAll()), 7)
	require.ElementsMatch(t, slices.Concat(corpus.ListAll()...), slices.Concat(loaded.ListAll()...))
}

func FuzzReadManifest(f *testing.F) {
	var manifest bytes.Buffer
	require.NoError(f, workload.NewGeneratedCorpus(treegen.New(1, 5)).WriteManifest(&manifest))
	f.Add(manifest.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if corpus, err := workload.ReadManifest(bytes.NewReader(data)); err == nil {
			for _, file := range slices.Concat(corpus.NewSelector(1, 10, 1).DrawWorkingSet(0)...) {
				require.True(t, filepath.IsLocal(file.Path))
			}
		}
	})
}

func BenchmarkReadWorkingSet(b *testing.B) {
	tree, root := writeTree(b, 5000)
	files := workload.NewGeneratedCorpus(tree).NewSelector(1, 1000, 1).DrawWorkingSet(0)
	for b.Loop() {
		require.NoError(b, files.ReadSerially(b.Context(), root))
	}
}
