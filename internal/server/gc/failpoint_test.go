//go:build failpoint

package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// These tests show that the checks of the other tests can fail. They change the environment, so they are not parallel.

func enableBug(t *testing.T, name string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	t.Setenv("TINE_FAILPOINT_DIR", directory)
}

func TestSoakCatchesMissingSourceCheck(t *testing.T) {
	enableBug(t, "skip-source-check")
	s, err := runSoak(t, 20_000)
	require.ErrorIs(t, err, errcode.Corrupt)
	t.Logf("caught after %d checkpoints", s.checkpointCount.Load())
}

func TestMissingPackCheckLosesData(t *testing.T) {
	enableBug(t, "skip-pack-check")
	f := newFixture(t, servertest.Options{})
	w := f.importContents("main", contents{"first": "file"})
	edits := contents{"edited": "data"}
	abandoned := w.requireUpload(edits)
	w.save(contents{"other": "data"})
	f.collect()
	abandoned.ParentSequence = w.getHead().GetSequence()
	abandoned.Attempt = w.Attempt + 1
	require.NoError(t, w.publish(abandoned, edits))
	_, err := f.readContents(w.getHead())
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestCollectingTheLastCompleteCheckpointPreventsARollBack(t *testing.T) {
	enableBug(t, "collect-last-complete")
	f := newStagingFixture(t, 1)
	f.loseStagedHead()
	_, err := f.forkStoredHead()
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestSkippingTheRepairLosesAStagedPack(t *testing.T) {
	enableBug(t, "skip-staging-repair")
	f := newStagingFixture(t, 3)
	id := f.saveStaged(0, 1)
	f.replaceDisk(0)
	f.replaceDisk(1)
	require.False(t, f.hasCopy(0, id) || f.hasCopy(1, id) || f.hasCopy(2, id))
}

func TestForkOfAStagedCheckpointIsUnreadable(t *testing.T) {
	enableBug(t, "build-on-staged")
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	_, err := f.readContents(f.job.fork("child").getHead())
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestDroppingACopyBeforeItsFlushLosesAStagedPack(t *testing.T) {
	enableBug(t, "drop-before-stored")
	f := newStagingFixture(t, 1)
	id := f.saveStaged(0)
	require.Eventually(t, func() bool { return !f.hasCopy(0, id) }, waitTimeout, pollInterval)
	require.Equal(t, uint64(1), f.getStatus().GetStaging().GetPackCount())
}
