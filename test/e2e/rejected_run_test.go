package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRejectedRepetitionOfARunLeavesTheFirstItsLease(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2, Grace: shortGrace})
	first.importScript("main", "echo data > file")
	markerPath := first.newDirectory() + "/running"
	arguments := []string{
		"run", "main", "--name", "job", "--request-id", "id", "--",
		"sh", "-c", "touch output $0; while [ -e $0 ]; do sleep 0.05; done", markerPath,
	}
	waitForReply := first.startTine(arguments...)
	first.waitUntil("the job", func() bool {
		_, err := os.Stat(markerPath)
		return err == nil
	})
	require.NoError(t, first.cluster.Pause(t.Context(), first.node.Name))
	second.waitUntil("the rejection", func() bool {
		return second.tryTine(arguments...).Error.Code == "already_exists"
	})
	require.NoError(t, first.cluster.Resume(first.node.Name))
	first.waitUntil("a renewal", func() bool {
		code := first.tryTine("checkpoint", "job").Error.Code
		return code == "" || code == "fenced"
	})
	require.NoError(t, os.Remove(markerPath))
	require.Empty(t, waitForReply().Error.Code, "the first run has not saved")
}
