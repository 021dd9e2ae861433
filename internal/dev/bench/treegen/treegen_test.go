package treegen_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
)

func TestTreeMatchesCalibration(t *testing.T) {
	const fileCount = 50_000
	tree := treegen.New(1, fileCount)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	var sizes []int
	var block []byte
	var totalSize, compressedSize int
	paths := map[string]bool{}
	for index := range tree.Packages {
		for _, file := range tree.ListFiles(index) {
			start := len(block)
			block = file.AppendContent(block)
			require.Equal(t, file.Size, len(block)-start, file.Path)
			paths[file.Path] = true
			sizes = append(sizes, file.Size)
			totalSize += file.Size
			if len(block) >= 64<<10 {
				compressedSize += len(encoder.EncodeAll(block, nil))
				block = block[:0]
			}
		}
	}
	slices.Sort(sizes)
	require.Len(t, paths, fileCount)
	require.InEpsilon(t, 1400, sizes[fileCount/2], 0.05)
	require.InEpsilon(t, 4000, totalSize/fileCount, 0.15)
	require.Greater(t, sizes[fileCount-1], 512<<10)
	require.InEpsilon(t, 3.8, float64(totalSize)/float64(compressedSize), 0.08)
}

// Shards of one benchmark may run different builds, and recorded figures name only a seed.
func TestOutputIsStable(t *testing.T) {
	hashTree := func(seed uint64) string {
		hash := sha256.New()
		require.NoError(t, treegen.New(seed, 2000).WriteFastImport(hash, "main", 50))
		return hex.EncodeToString(hash.Sum(nil)[:8])
	}
	require.Equal(t, "f04d7764b8640c7a", hashTree(7))
	require.NotEqual(t, hashTree(7), hashTree(8))
}

func TestDirectoryEqualsFastImport(t *testing.T) {
	const commitCount = 300
	tree := treegen.New(3, 1500)
	root := t.TempDir()
	require.NoError(t, tree.WriteDirectory(t.Context(), root, nil))
	history := tree.NewHistory()
	for range commitCount {
		changes := history.GenerateCommit()
		require.NotEmpty(t, changes)
		for _, change := range changes {
			require.NoError(t, change.Apply(root))
		}
	}
	var stream bytes.Buffer
	require.NoError(t, tree.WriteFastImport(&stream, "main", commitCount))
	repository := filepath.Join(t.TempDir(), "repository")
	runGit := func(arguments ...string) string {
		command := exec.CommandContext(
			t.Context(), "git", append([]string{"--git-dir", repository, "--work-tree", root}, arguments...)...,
		)
		command.Stdin = bytes.NewReader(stream.Bytes())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runGit("init", "--initial-branch", "main")
	runGit("fast-import")
	runGit("reset")
	require.Empty(t, runGit("status", "--porcelain"))
	require.Equal(t, fmt.Sprintln(commitCount+1), runGit("rev-list", "--count", "main"))
}

func TestMostTurnsEditOneFile(t *testing.T) {
	paths := make([]string, 100)
	for index := range paths {
		paths[index] = fmt.Sprintf("directory/file%d.go", index)
	}
	counts := map[int]int{}
	previous := []byte("first\nsecond\n")
	for seed := range uint64(2000) {
		edits := treegen.PlanEdits(seed, paths, 10)
		counts[len(edits)]++
		require.LessOrEqual(t, len(edits), 10)
		require.NotEqual(t, previous, edits[0].ComputeChange(previous).Content)
	}
	require.InEpsilon(t, 2000*2/3, counts[1], 0.1)
	require.Positive(t, counts[10])
}

func BenchmarkAppendContent(b *testing.B) {
	tree := treegen.New(1, 50_000)
	var content []byte
	var byteCount int
	for index := 0; b.Loop(); index++ {
		for _, file := range tree.ListFiles(index % len(tree.Packages)) {
			content = file.AppendContent(content[:0])
			byteCount += len(content)
		}
	}
	b.SetBytes(int64(byteCount / b.N))
}
