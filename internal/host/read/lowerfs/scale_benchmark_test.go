package lowerfs

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// generateDirectory returns a tree in which each directory of level n has fanouts[n] entries. The last level is files.
func generateDirectory(name string, fanouts ...int) snapshot.Change {
	if len(fanouts) == 0 {
		return snapshot.Change{
			Name: name,
			Type: tree.File,
			Mode: 0o644,
			Size: int64(len(name)),
			Open: snapshot.OpenBytes([]byte(name)),
		}
	}
	list := func() (changes []snapshot.Change, _ error) {
		for index := range fanouts[0] {
			changes = append(changes, generateDirectory(fmt.Sprintf("entry-%d", index), fanouts[1:]...))
		}
		return changes, nil
	}
	return snapshot.Change{Name: name, Type: tree.Directory, Mode: 0o755, List: list}
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkCrawl calls stat on 2M files in 200,000 directories, and reports the server's memory afterwards, the time
// from a restart to the first uncached read, and the time to drop it all. The kernel needs about 4 GB for the inodes.
func BenchmarkCrawl(b *testing.B) {
	const fileCount = 2_000_000
	var packs snapshottest.Packs
	root := buildSnapshot(b, &packs, generateDirectory("", 50, 80, 50, 10), nil)
	for b.Loop() {
		startHeap := measureHeap()
		m := startMount(b, &packs, Config{})
		lower, err := m.Attach(root, 0, 0)
		require.NoError(b, err)
		fork, unmount := lowerfstest.MountOverlay(b, lower)
		measure := func(unit string, run func()) {
			start := time.Now()
			run()
			b.ReportMetric(time.Since(start).Seconds()*1000, unit)
		}
		measure("crawl-ms", func() {
			output, err := exec.Command("find", fork, "-type", "f", "-size", "7c", "-printf", "x").Output()
			require.NoError(b, err)
			require.Len(b, output, fileCount)
		})
		b.ReportMetric(m.countRequests(), "requests")
		b.ReportMetric((measureHeap()-startHeap)/1e6, "heap-MB")
		b.ReportMetric(float64(m.countInodes()*inode.RecordBytes)/1e6, "table-MB")
		measure("restart-ms", func() {
			m.restart()
			_, err := exec.Command("cat", fork+"/entry-9/entry-9/entry-9/entry-9").Output()
			require.NoError(b, err)
		})
		unmount()
		_, err = m.Attach(root, 0, 0)
		require.NoError(b, err)
		startCPU := measureCPU()
		measure("detach-ms", func() { require.NoError(b, m.Detach(lower)) })
		waitUntil(b, "the kernel forgets every inode", func() bool { return m.countInodes() == 0 })
		b.ReportMetric((measureCPU()-startCPU).Seconds()*1000, "detach-cpu-ms")
		m.close()
	}
}

// BenchmarkLargeFile reads 256 MiB of compressible text in order, through a new mount.
func BenchmarkLargeFile(b *testing.B) {
	var text bytes.Buffer
	for line := 0; text.Len() < 256<<20; line++ {
		fmt.Fprintf(&text, "line %d has the hash %x\n", line, uint32(line)*2654435761)
	}
	c := &corpus{}
	c.root = buildSnapshot(
		b, &c.packs, snapshottest.Files{"large": snapshottest.NewFile(text.String())}.GetChange(), nil,
	)
	files := []corpusFile{{"large", uint32(text.Len()), crc32.ChecksumIEEE(text.Bytes())}}
	reportJobs(b, func(uint64) map[string]float64 { return measureJob(b, c, "read", files, "cold") })
}
