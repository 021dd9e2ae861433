package lowerfs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// timingOutSource fails its first read once timeout is closed. Every other read waits for as long as it may.
type timingOutSource struct {
	snapshottest.Packs
	timeout   chan struct{}
	readCount atomic.Int32
}

func (s *timingOutSource) Read(ctx context.Context, _ pack.Extent) ([]byte, error) {
	if s.readCount.Add(1) == 1 {
		<-s.timeout
		return nil, errcode.Unavailable.Errorf("the store is down")
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// startWaitingJob returns once a job has begun to look up path, and sleeps there.
func startWaitingJob(t *testing.T, path string) (job *exec.Cmd, hasExited func() bool) {
	job = exec.Command("cat", path)
	require.NoError(t, job.Start())
	var isDone atomic.Bool
	go func() {
		_ = job.Wait() // Every job fails.
		isDone.Store(true)
	}()
	t.Cleanup(func() { _ = job.Process.Kill() })
	waitUntil(t, "the job waits", func() bool {
		function, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", job.Process.Pid))
		return strings.Contains(string(function), "request_wait") || strings.HasPrefix(string(function), "d_")
	})
	return job, isDone.Load
}

func TestJobsThatNeedOneNameShareItsTimeout(t *testing.T) {
	source := &timingOutSource{timeout: make(chan struct{})}
	root := buildSnapshot(t, &source.Packs, generateFiles(1, "d").GetChange(), nil)
	m := startMount(t, source, Config{Observer: nopObserver{}})
	var exitChecks []func() bool
	for range 20 {
		_, hasExited := startWaitingJob(t, m.fork(root)+"/d/00000")
		exitChecks = append(exitChecks, hasExited)
	}
	close(source.timeout)
	for _, hasExited := range exitChecks {
		waitUntil(t, "every job has failed", hasExited)
	}
}

func TestJobThatWaitsForTheLookupOfAnotherIsKillable(t *testing.T) {
	if knownbug.ExpectFailure(t, "killed-lookup-waiter-lingers", "the killed job has not exited") {
		return
	}
	m, source, root := startWithFiles(t, generateFiles(1, "d"), Config{})
	forks := []string{m.fork(root), m.fork(root)}
	source.gate.Lock()
	_, hasFirstExited := startWaitingJob(t, forks[0]+"/d/00000")
	job, hasExited := startWaitingJob(t, forks[1]+"/d/00000")
	require.NoError(t, job.Process.Kill())
	assert.Eventually(t, hasExited, 8*maintenanceInterval, time.Millisecond, "the killed job has not exited")
	source.gate.Unlock()
	waitUntil(t, "both jobs have exited", func() bool { return hasFirstExited() && hasExited() })
}

func TestRequestBelowAWideDirectoryDoesNotScanIt(t *testing.T) {
	files := snapshottest.Files{}
	for index := range 10_000 {
		files[fmt.Sprintf("wide/%05d/file", index)] = snapshottest.NewFile("")
	}
	m, _, root := startWithFiles(t, files, Config{Observer: nopObserver{}})
	fork := m.fork(root)
	_, err := os.ReadDir(fork + "/wide")
	require.NoError(t, err)
	m.directories.Purge() // A listing of more than maxCachedDirectories evicts its own results.
	require.FileExists(t, fork+"/wide/09999/file")
	require.Less(t, m.directories.Len(), 10)
}
