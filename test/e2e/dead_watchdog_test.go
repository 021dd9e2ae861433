package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestWritesStopWhileTheDaemonAndItsWatchdogAreDead(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "no-process-enforces-grace", "a write succeeded past the grace window") {
		return
	}
	const grace = 20 * time.Second // No stall of a loaded machine may begin the switch before the kill.
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	log, err := os.Create(h.runTine("fork", "main", "--name", "job").Path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	_, err = log.WriteString("early")
	require.NoError(t, err)
	h.killDaemonAndWatchdog()
	time.Sleep(grace) // The window began before the kill, so it has ended after this.
	_, err = log.WriteAt([]byte("late"), 0)
	require.Error(t, err, "a write succeeded past the grace window")
}
