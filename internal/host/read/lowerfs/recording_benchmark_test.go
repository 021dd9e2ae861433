package lowerfs

import (
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

var (
	recordedTree     = flag.String("tree", "", "the directory in which the recordings of BenchmarkRecording were made")
	recordingPattern = flag.String("recordings", "", "a glob of files from `tine bench record`")
)

// replayRecording is a child process that replays the recording on its standard input.
func replayRecording() error {
	trace, err := workload.ReadRecording(os.Stdin)
	if err != nil {
		return err
	}
	start := time.Now()
	startCPU := measureCPU()
	if err := trace.Replay(context.Background(), "."); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(jobResult{Wall: time.Since(start), CPU: measureCPU() - startCPU})
}

// BenchmarkRecording replays one recording in each iteration, on a new FUSE mount. "preload" measures a Preload of the
// recording instead, and "preloaded" the job that follows it.
func BenchmarkRecording(b *testing.B) {
	paths, err := filepath.Glob(*recordingPattern)
	require.NoError(b, err)
	if len(paths) == 0 {
		b.Skip("-recordings matches no file")
	}
	scan, err := localdir.NewScan(*recordedTree, caller.Identity{}, func(string, bool) bool { return false })
	require.NoError(b, err)
	defer scan.Close()
	var packs snapshottest.Packs
	root := buildSnapshot(b, &packs, scan.Root, nil)
	for _, state := range []string{"cold", "preload", "preloaded"} {
		b.Run(state, func(b *testing.B) {
			reportJobs(b, func(seed uint64) map[string]float64 {
				return measureRecording(b, &packs, root, paths[seed%uint64(len(paths))], state)
			})
		})
	}
}

func measureRecording(b *testing.B, packs *snapshottest.Packs, root tree.Entry, path, state string) map[string]float64 {
	source := newCountingSource(packs)
	m := startMount(b, source, Config{})
	defer m.close()
	defer m.runObserver(b)()
	lower, err := m.Attach(root, 0, 0)
	require.NoError(b, err)
	directory, unmount := lowerfstest.MountOverlay(b, lower)
	defer unmount()
	recording, err := os.Open(path)
	require.NoError(b, err)
	defer func() { _ = recording.Close() }()
	accesses := slices.Values(listPathAccesses(b, path))
	if state == "preloaded" {
		m.Preload(lower, accesses)
	}
	runtime.GC()
	start := time.Now()
	startCPU := measureCPU()
	startRequestCount := m.countRequests()
	var result jobResult
	if state == "preload" {
		m.Preload(lower, accesses)
		result.Wall = time.Since(start)
	} else {
		command := exec.Command("/proc/self/exe")
		command.Env = []string{jobVariable + "=replay"}
		command.Dir = directory
		command.Stdin = recording
		command.Stderr = os.Stderr
		output, err := command.Output()
		require.NoError(b, err)
		require.NoError(b, json.Unmarshal(output, &result))
	}
	return m.describeJob(source, result, measureCPU()-startCPU, startRequestCount)
}

// listPathAccesses returns the accesses of a recording, grouped by directory.
func listPathAccesses(b *testing.B, path string) (accesses []PathAccess) {
	recording, err := os.Open(path)
	require.NoError(b, err)
	defer func() { _ = recording.Close() }()
	trace, err := workload.ReadRecording(recording)
	require.NoError(b, err)
	kinds := map[workload.AccessKind]AccessKind{
		workload.Read: AccessRead, workload.Lookup: AccessLookup, workload.List: AccessList,
	}
	byDirectory := map[string][]PathAccess{}
	var directories []string
	for _, recorded := range trace {
		access := PathAccess{Kind: kinds[recorded.Kind], Path: recorded.File.Path}
		if recorded.File.Size < 0 {
			access.Kind = AccessMissing
		} else if access.Kind == AccessRead {
			access.Length = recorded.File.Size
		}
		directory := filepath.Dir(access.Path)
		if access.Kind == AccessList {
			directory = access.Path
		}
		if byDirectory[directory] == nil {
			directories = append(directories, directory)
		}
		byDirectory[directory] = append(byDirectory[directory], access)
	}
	for _, directory := range directories {
		accesses = append(accesses, byDirectory[directory]...)
	}
	return accesses
}
