package userstate

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// startOutputJob returns a job that has replaced tmp/ci/latest, and added tmp/ci/result.
func startOutputJob(t *testing.T) (s *simulation, writeBack *WriteBack) {
	root := t.TempDir()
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
