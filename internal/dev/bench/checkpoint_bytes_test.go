package bench_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// simulatedAgent holds the files of each package of its working set.
type simulatedAgent struct{ packages []snapshottest.Files }

// BenchmarkCheckpointBytes reports the packs of the checkpoint benchmark's edits, for agents that make few or many.
// The trunk has each package of a tree of 2M files, with only one file in those that no agent edits.
func BenchmarkCheckpointBytes(b *testing.B) {
	const agentCount = 40
	generated := treegen.New(1, 2_000_000)
	contents := snapshottest.Files{}
	for _, described := range generated.Packages {
		contents[described.Path+"/BUILD"] = snapshottest.NewFile(described.Path)
	}
	popularity := measure.NewZipf(1, len(generated.Packages), 1)
	random := rand.New(rand.NewPCG(1, 1))
	agents := make([]simulatedAgent, agentCount)
	for index := range agents {
		for fileCount := 0; fileCount < 1000; {
			files := snapshottest.Files{}
			for _, file := range generated.ListFiles(popularity.DrawIndex(random.Uint64())) {
				files[file.Path] = snapshottest.NewFile(string(file.AppendContent(nil)))
			}
			maps.Copy(contents, files)
			agents[index].packages = append(agents[index].packages, files)
			fileCount += len(files)
		}
	}
	var packs snapshottest.Packs
	reader := snapshot.NewReader(&packs, snapshot.ReaderConfig{})
	trunk, err := snapshot.Build(b.Context(), reader, contents.GetChange(),
		snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
	require.NoError(b, err)
	for _, checkpointCount := range []int{1, 10, 100, 500} {
		for _, allowsDeltas := range []bool{false, true} {
			b.Run(fmt.Sprintf("checkpoints=%d/deltas=%t", checkpointCount, allowsDeltas), func(b *testing.B) {
				var sizes []int64
				var totalBytes, readCount int64
				running := agents[:min(agentCount, 2000/checkpointCount)]
				for index, agent := range running {
					config := snapshot.BuildConfig{Head: &trunk.Root, Base: &trunk.Root, AllowsDeltas: allowsDeltas}
					config.Packs = packs.GetWriterConfig()
					config.Packs.Workspace = uint64(2 + index)
					edited := agent.cloneFiles()
					for sequence := range checkpointCount {
						config.IsRarelyForked = sequence < 256 || sequence%32 != 0
						result, err := snapshot.Build(b.Context(), reader, edited.editFiles(random).GetEdits(), config)
						require.NoError(b, err)
						config.Head = &result.Root
						sizes = append(sizes, result.GetUploadedBytes())
						totalBytes += result.GetUploadedBytes()
					}
					readCount += countOwnNodeReads(b, &packs, *config.Head, config.Packs)
				}
				slices.Sort(sizes)
				b.ReportMetric(float64(totalBytes)/float64(len(sizes)), "mean-bytes")
				b.ReportMetric(float64(sizes[len(sizes)/2]), "p50-bytes")
				b.ReportMetric(float64(sizes[len(sizes)*99/100]), "p99-bytes")
				b.ReportMetric(float64(readCount)/float64(len(running)), "frames/trace")
			})
		}
	}
}

func (a simulatedAgent) cloneFiles() (clone simulatedAgent) {
	for _, files := range a.packages {
		clone.packages = append(clone.packages, maps.Clone(files))
	}
	return clone
}

// editFiles returns the edits of one turn, which also change the mtime of the directory of a new or removed file.
func (a simulatedAgent) editFiles(random *rand.Rand) snapshottest.Files {
	files := a.packages[random.IntN(len(a.packages))]
	if len(files) == 0 {
		return a.editFiles(random)
	}
	edits := snapshottest.Files{}
	for _, edit := range treegen.PlanEdits(random.Uint64(), slices.Sorted(maps.Keys(files)), 10) {
		modTime := tree.Timestamp{Seconds: 1_800_000_000, Nanoseconds: random.Uint32N(1_000_000_000)}
		if edit.Kind != treegen.Modify {
			edits[path.Dir(edit.Path)] = snapshottest.File{Type: tree.Directory, Mode: 0o755, ModTime: modTime}
		}
		change := edit.ComputeChange([]byte(files[edit.Path].Data))
		file := snapshottest.NewFile(string(change.Content))
		file.ModTime = modTime
		files[edit.Path] = file
		if change.Removed {
			delete(files, edit.Path)
		}
		edits[edit.Path] = files[edit.Path]
	}
	return edits
}

// countOwnNodeReads returns the frames that a cold reader needs for the nodes that one workspace has stored.
func countOwnNodeReads(b *testing.B, packs *snapshottest.Packs, root tree.Entry, writer pack.WriterConfig) int64 {
	firstCount := packs.ReadCount.Load()
	visit := func(_ context.Context, object snapshot.Object) (bool, error) {
		return object.Ref.Locator.Pack.Workspace == writer.Workspace, nil
	}
	require.NoError(b, snapshot.NewReader(packs, snapshot.ReaderConfig{}).Trace(b.Context(),
		snapshot.Object{Type: tree.Directory, Ref: root.Ref}, snapshot.TraceConfig{Visit: visit}))
	return packs.ReadCount.Load() - firstCount
}
