package localdir

import (
	"context"
	"flag"
	"go/build"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var benchmarkTree = flag.String("tree", build.Default.GOROOT, "directory that BenchmarkImport imports")

// locality sums, over all directories with small files, the ranges that hold those files.
type locality struct{ directoryCount, rangeCount, rangeBytes, nodeBytes float64 }

func (l *locality) addDirectory(ctx context.Context, b *testing.B, reader *snapshot.Reader, directory tree.Ref) {
	var entries []tree.Entry
	for entry, err := range reader.ListEntries(ctx, directory) {
		require.NoError(b, err)
		entries = append(entries, *entry)
		if entry.Type == tree.Directory {
			l.addDirectory(ctx, b, reader, entry.Ref)
		}
	}
	l.nodeBytes += float64(directory.Locator.Length)
	// Subdirectories separate the files of their parent in any layout.
	if slices.ContainsFunc(entries, func(entry tree.Entry) bool { return entry.Type == tree.Directory }) {
		return
	}
	if extents := snapshot.ListFileExtents(entries); len(extents) > 0 {
		l.directoryCount++
		l.rangeCount += float64(len(extents))
		l.rangeBytes += float64(pack.SumLengths(extents))
	}
}

// BenchmarkImport builds a snapshot in memory, and reports its size and what a cold reader of one directory fetches.
func BenchmarkImport(b *testing.B) {
	var packs *snapshottest.Packs
	var result *snapshot.BuildResult
	for b.Loop() {
		packs = &snapshottest.Packs{}
		scan, err := NewScan(*benchmarkTree, caller.Identity{}, excludeNothing)
		require.NoError(b, err)
		reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
		result, err = snapshot.Build(b.Context(), reader, scan.Root, snapshot.BuildConfig{
			Packs: packs.GetWriterConfig(),
		})
		require.NoError(b, err)
		scan.Close()
	}
	var total locality
	total.addDirectory(b.Context(), b, snapshot.NewReader(packs, snapshot.ReaderConfig{}), result.Root.Ref)
	b.ReportMetric(float64(result.GetUploadedBytes())/1e6, "stored-MB")
	b.ReportMetric(total.nodeBytes/1e3, "node-kB")
	b.ReportMetric(total.rangeCount/total.directoryCount, "ranges/directory")
	b.ReportMetric(total.rangeBytes/total.directoryCount/1e3, "kB/directory")
}
