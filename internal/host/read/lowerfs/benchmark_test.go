package lowerfs

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const jobVariable = "TINE_TEST_JOB"

type jobResult struct {
	Wall, CPU time.Duration
	// Checksum is the sum of the files' CRCs, or of their sizes if the job only calls stat.
	Checksum uint32
}

func measureCPU() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only on bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runJob is a child process that reads, or calls stat on, the paths on its standard input, one after another.
func runJob(kind string) {
	if kind == "replay" {
		if err := replayRecording(); err != nil {
			panic(err)
		}
		return
	}
	input, err := io.ReadAll(os.Stdin)
	checkError := func(name string) {
		if err != nil {
			panic(fmt.Sprintf("%s: %v", name, err))
		}
	}
	checkError("standard input")
	names := strings.Split(string(input), "\n")
	buffer := make([]byte, 128<<10)
	var result jobResult
	start := time.Now()
	startCPU := measureCPU()
	for _, name := range names {
		if kind == "stat" {
			var status unix.Stat_t
			err = unix.Lstat(name, &status)
			checkError(name)
			result.Checksum += uint32(status.Size)
			continue
		}
		var descriptor int
		descriptor, err = unix.Open(name, unix.O_RDONLY, 0)
		checkError(name)
		checksum := uint32(0)
		for length := 1; length > 0; checksum = crc32.Update(checksum, crc32.IEEETable, buffer[:length]) {
			length, err = unix.Read(descriptor, buffer)
			checkError(name)
		}
		result.Checksum += checksum
		err = unix.Close(descriptor)
	}
	result.Wall = time.Since(start)
	result.CPU = measureCPU() - startCPU
	err = json.NewEncoder(os.Stdout).Encode(result)
	checkError("standard output")
}

type corpusFile struct {
	path           string
	size, checksum uint32
}

// corpus is a generated tree in packs in memory, which stand for a warm local cache.
type corpus struct {
	packs    snapshottest.Packs
	root     tree.Entry
	packages [][]corpusFile
}

func buildCorpus(t testing.TB, fileCount int) *corpus {
	c := &corpus{}
	generated := treegen.New(1, fileCount)
	files := snapshottest.Files{}
	c.packages = make([][]corpusFile, len(generated.Packages))
	for index := range generated.Packages {
		for _, file := range generated.ListFiles(index) {
			if file.Target == "" {
				data := file.AppendContent(nil)
				files[file.Path] = snapshottest.NewFile(string(data))
				c.packages[index] = append(
					c.packages[index], corpusFile{file.Path, uint32(len(data)), crc32.ChecksumIEEE(data)},
				)
			}
		}
	}
	c.root = buildSnapshot(t, &c.packs, files.GetChange(), nil)
	return c
}

// drawPackages returns the files of random whole packages, cut to fileCount.
func (c *corpus) drawPackages(seed uint64, fileCount int) (files []corpusFile) {
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(c.packages)) {
		files = append(files, c.packages[index]...)
	}
	return files[:min(fileCount, len(files))]
}

func (c *corpus) drawOnePerDirectory(seed uint64, fileCount int) []corpusFile {
	isSeen := map[string]bool{}
	return slices.DeleteFunc(c.drawPackages(seed, 1<<30), func(file corpusFile) bool {
		wasSeen := isSeen[path.Dir(file.path)]
		isSeen[path.Dir(file.path)] = true
		return wasSeen
	})[:fileCount]
}

// executeJob runs a job of kind "read", "stat" or "rg" in directory, and checks its result.
func executeJob(t testing.TB, kind, directory string, files []corpusFile) jobResult {
	var names []string
	var expected uint32
	for _, file := range files {
		names = append(names, file.path)
		expected += file.checksum
		if kind == "stat" {
			expected += file.size - file.checksum
		}
	}
	var result jobResult
	if kind == "rg" {
		command := exec.Command(
			"rg", "--no-ignore", "--hidden", "--text", "--count", "--include-zero", "no such text", directory,
		)
		start := time.Now()
		output, _ := command.Output() // The status is 1 for no match, and the line count is checked.
		result.Wall = time.Since(start)
		result.CPU = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		require.Equal(t, len(files), bytes.Count(output, []byte(":0\n")))
		return result
	}
	command := exec.Command("/proc/self/exe")
	command.Env = []string{jobVariable + "=" + kind}
	command.Dir = directory
	command.Stdin = strings.NewReader(strings.Join(names, "\n"))
	command.Stderr = os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &result))
	require.Equal(t, expected, result.Checksum)
	return result
}

// BenchmarkJob runs each job through a new overlay. "cold" has a new FUSE mount, and "warm", its roofline, has one
// whose kernel caches an earlier fork has filled. "next" is as "warm", but forks a later snapshot with five new files.
// It reports medians over the iterations.
func BenchmarkJob(b *testing.B) {
	c := buildCorpus(b, 50_000)
	jobs := []struct {
		name, kind string
		fileCount  int
		draw       func(seed uint64, fileCount int) []corpusFile
	}{
		{"ready", "read", 1000, c.drawPackages},
		{"sparse", "read", 1000, c.drawOnePerDirectory},
		{"stat", "stat", 1000, c.drawPackages},
		{"all", "read", 50_000, c.drawPackages},
		{"rg", "rg", 50_000, c.drawPackages},
	}
	for _, job := range jobs {
		for _, state := range []string{"cold", "warm", "next"} {
			b.Run(job.name+"/"+state, func(b *testing.B) {
				reportJobs(b, func(seed uint64) map[string]float64 {
					return measureJob(b, c, job.kind, job.draw(seed, job.fileCount), state)
				})
			})
		}
	}
}

func reportJobs(b *testing.B, measure func(seed uint64) map[string]float64) {
	samples := map[string][]float64{}
	for seed := uint64(0); b.Loop(); seed++ {
		for unit, value := range measure(seed) {
			samples[unit] = append(samples[unit], value)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(slices.Max(samples["wall-ms"]), "worst-ms")
	for unit, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
}

func measureJob(b *testing.B, c *corpus, kind string, files []corpusFile, state string) map[string]float64 {
	source := newCountingSource(&c.packs)
	m := startMount(b, source, Config{})
	defer m.close()
	defer m.runObserver(b)()
	lower, err := m.Attach(c.root, 0, 0)
	require.NoError(b, err)
	if state != "cold" {
		earlier, unmount := lowerfstest.MountOverlay(b, lower)
		defer unmount()
		executeJob(b, kind, earlier, files)
	}
	if state == "next" {
		added := snapshottest.Files{}
		for index := range 5 {
			added[c.packages[index*len(c.packages)/5][0].path+".new"] = snapshottest.NewFile("new")
		}
		if kind == "rg" { // Its result is checked by the file count.
			files = slices.Concat(files, make([]corpusFile, len(added)))
		}
		lower, err = m.Attach(buildSnapshot(b, &c.packs, added.GetEdits(), &c.root), 0, 0)
		require.NoError(b, err)
	}
	directory, unmount := lowerfstest.MountOverlay(b, lower)
	defer unmount()
	runtime.GC()
	startCPU := measureCPU()
	startRequestCount := m.countRequests()
	result := executeJob(b, kind, directory, files)
	return m.describeJob(source, result, measureCPU()-startCPU, startRequestCount)
}

// runObserver runs the prefetcher's workers until the call of stop.
func (m *mount) runObserver(b *testing.B) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	go m.observer.(interface{ Run(context.Context) }).Run(ctx)
	return cancel
}

// describeJob returns a benchmark's metrics. The times and "requests" are the job's, and the rest are the mount's.
func (m *mount) describeJob(
	source *countingSource, result jobResult, serverCPU time.Duration, startRequestCount float64,
) map[string]float64 {
	return map[string]float64{
		"wall-ms":       result.Wall.Seconds() * 1000,
		"job-cpu-ms":    result.CPU.Seconds() * 1000,
		"server-cpu-ms": serverCPU.Seconds() * 1000,
		"requests":      m.countRequests() - startRequestCount,
		"lookups":       testutil.ToFloat64(m.metrics.lookups),
		"reads":         testutil.ToFloat64(m.metrics.reads),
		"stores":        testutil.ToFloat64(m.metrics.storedFiles),
		"fetched-MB":    float64(source.countBlocks()*cache.BlockSize) / 1e6,
		"misses":        float64(source.missCount.Load()),
		"round-trips":   source.countRoundTrips(),
		"decoded-MB":    float64(source.readBytes.Load()) / 1e6,
		"repeated-MB":   float64(source.repeatedBytes.Load()) / 1e6,
		"inodes":        float64(m.countInodes()),
	}
}

func (m *mount) countRequests() float64 {
	count := 0.0
	for _, counter := range []prometheus.Counter{
		m.metrics.lookups, m.metrics.listings, m.metrics.reads, m.metrics.readlinks, m.metrics.stats,
	} {
		count += testutil.ToFloat64(counter)
	}
	return count
}
