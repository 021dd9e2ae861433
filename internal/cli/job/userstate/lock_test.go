package userstate

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// startOutputJob returns a job that has replaced tmp/ci/latest, and added tmp/ci/result. Its paths start in /proc, so
// that they have no ancestor such as /tmp, which the job of another test may lock.
func startOutputJob(t *testing.T) (s *simulation, writeBack *WriteBack) {
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	root := fd.GetPath(int(directory.Fd()))
	s = &simulation{
		t: t, random: rand.New(rand.NewPCG(1, 0)), host: root + "/host", upper: root + "/upper", job: root + "/job",
	}
	require.NoError(t, s.writeFile(s.host+"/tmp/ci/latest", nil))
	writeBack = s.startJob()
	require.NoError(t, s.writeFile(s.job+"/tmp/ci/latest", nil))
	require.NoError(t, s.writeFile(s.job+"/tmp/ci/result", nil))
	return s, writeBack
}

// The test acts as the write-back of another job, whose private directory is the same, above it or below it.
func TestWriteBackWaitsForAnotherInTheSameDirectory(t *testing.T) {
	t.Parallel()
	for _, otherPath := range []string{"tmp", ".", "tmp/ci"} {
		s, writeBack := startOutputJob(t)
		synctest.Test(t, func(t *testing.T) {
			unlock, isLocked := lockDirectory(filepath.Join(s.host, otherPath))
			require.True(t, isLocked)
			latest, err := os.OpenFile(s.host+"/tmp/ci/latest", os.O_WRONLY, 0)
			require.NoError(t, err)
			var outcome Outcome
			result := make(chan error, 1)
			go func() {
				var err error
				outcome, err = writeBack.Apply(s.plan.Private, s.views)
				result <- err
			}()
			synctest.Wait()
			require.NoFileExists(t, s.host+"/tmp/ci/result")
			_, err = latest.WriteString("other job\n")
			require.NoError(t, err)
			require.NoError(t, latest.Close())
			unlock()
			require.NoError(t, <-result)
			require.Equal(t, Outcome{ConflictPaths: []string{s.host + "/tmp/ci/latest" + testSuffix}}, outcome)
			require.FileExists(t, s.host+"/tmp/ci/result")
		})
	}
}

func TestWriteBackKeepsItsBackupAfterTheLockTimeout(t *testing.T) {
	t.Parallel()
	s, writeBack := startOutputJob(t)
	synctest.Test(t, func(t *testing.T) {
		unlock, _ := lockDirectory(s.host + "/tmp")
		defer unlock()
		outcome, err := writeBack.Apply(s.plan.Private, s.views)
		require.NoError(t, err)
		require.Equal(t, Outcome{BackupPaths: []string{s.host + "/tmp/" + testSuffix + "-backup"}}, outcome)
		require.FileExists(t, s.host+"/tmp/ci/result")
	})
}

func TestWriteBackIgnoresTheFlockOfAnotherProgram(t *testing.T) {
	t.Parallel()
	for path, operation := range map[string]int{"tmp": unix.LOCK_SH, ".": unix.LOCK_EX} {
		s, writeBack := startOutputJob(t)
		directory, err := os.Open(filepath.Join(s.host, path))
		require.NoError(t, err)
		require.NoError(t, unix.Flock(int(directory.Fd()), operation))
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			outcome, err := writeBack.Apply(s.plan.Private, s.views)
			require.NoError(t, err)
			require.Zero(t, time.Since(start))
			require.Zero(t, outcome)
		})
		require.NoError(t, directory.Close())
	}
}

func TestNestedDirectoriesHaveOneLockHolderAtATime(t *testing.T) {
	t.Parallel()
	s, _ := startOutputJob(t)
	var holderCount, failureCount atomic.Int32
	synctest.Test(t, func(*testing.T) {
		var group sync.WaitGroup
		for _, path := range []string{".", "tmp", "tmp/ci", ".", "tmp", "tmp/ci"} {
			group.Go(func() {
				for range 50 {
					unlock, isLocked := lockDirectory(filepath.Join(s.host, path))
					if holderCount.Add(1) != 1 || !isLocked {
						failureCount.Add(1)
					}
					time.Sleep(time.Millisecond)
					holderCount.Add(-1)
					unlock()
				}
			})
		}
		group.Wait()
	})
	require.Zero(t, failureCount.Load())
}
