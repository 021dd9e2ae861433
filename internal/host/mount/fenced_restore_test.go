package mount

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// rescueWithWarnings saves the mount name as a workspace with the suffix "-rescued".
func (f *fixture) rescueWithWarnings(name string) string {
	c := f.newCall(name + "-rescued")
	_, err := f.Rescue(f.Context(), c, &tinev1.RescueRequest{RequestId: c.RequestID, Mount: name, Name: c.RequestID})
	require.NoError(f, err)
	return strings.Join(c.GetWarnings(), "\n")
}

func TestRestoreThatIsFencedAfterItsExchangeNamesTheEarlierContents(t *testing.T) {
	t.Parallel()
	const expected = "job@1 has the earlier contents"
	f := startFixture(t)
	f.forkWithWork("job")
	f.faults.start("")
	f.faults.setHook("Publish#2", func() {
		_, err := f.takeOver("job", true)
		assert.NoError(t, err)
	})
	for range 2 {
		err := f.restoreToMain("job", "restore")
		require.Equal(t, errcode.Fenced, errcode.Classify(err), "%v", err)
		assert.ErrorContains(t, err, expected)
	}
	assert.Contains(t, f.getStatusWarnings("job"), expected)
	f.restartWorker()
	f.waitUntil("the recovery", func() bool {
		status, err := f.getStatus("job")
		return err == nil && status.State == stateFenced && f.mounts.list()[0].getLifecycle().IsAttached
	})
	assert.Contains(t, f.getStatusWarnings("job"), expected)
	assert.Contains(t, f.rescueWithWarnings("job"), expected)
	require.Equal(t, "base", f.readHead("job-rescued"))
	require.Equal(t, "work", f.readHead("job@1"))
}

func TestMountThatIsFencedAfterAFinishedRestoreHasNoWarning(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.forkWithWork("job")
	require.NoError(t, f.restoreToMain("job", "restore"))
	_, err := f.takeOver("job", true)
	require.NoError(t, err)
	require.Empty(t, f.rescueWithWarnings("job"))
	require.Empty(t, f.getStatusWarnings("job"))
}

func TestRestoreThatIsRejectedAsFencedKeepsTheFiles(t *testing.T) {
	t.Parallel()
	const failure = "the rejected restore has replaced the files"
	if knownbug.ExpectFailure(t, "fenced-restore-replaces-files", failure) {
		return
	}
	f := startFixture(t)
	f.forkWithWork("job")
	f.faults.start("")
	f.faults.setHook("Publish#2", func() {
		_, err := f.takeOver("job", true)
		assert.NoError(t, err)
	})
	err := f.restoreToMain("job", "restore")
	require.Equal(t, errcode.Fenced, errcode.Classify(err), "%v", err)
	require.Equal(t, "work", f.readWork("job"), failure)
}
