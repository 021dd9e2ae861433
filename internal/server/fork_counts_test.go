package server_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/residency"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// publishAfterForks forks a workspace often, calls injectFault, and returns the error of a publication that must keep
// that workspace forkable.
func publishAfterForks(t *testing.T, serverCount int, injectFault func(*servertest.Cluster)) error {
	cluster := servertest.Start(t, servertest.Options{Size: serverCount})
	host := cluster.NewHost(t, "host0")
	require.Eventually(t, func() bool { return countServers(t, host, "follower") == serverCount-1 },
		waitTimeout, pollInterval)
	trunk := createWorkspace(t, host, "trunk")
	for index := range residency.ForkCount {
		_, err := host.ForkMount(t.Context(), &controlv1.ForkRequest{Ref: "trunk", Name: fmt.Sprint("job", index)})
		require.NoError(t, err)
	}
	injectFault(cluster)
	// The client finds the leader here, because a call whose first try is in doubt is never rejected.
	createWorkspace(t, host, "other")
	request := trunk.StartAttempt()
	request.KeepsForkable = true
	_, err := trunk.Publish(t.Context(), request)
	return err
}

func TestNewLeaderKnowsAnOftenForkedWorkspace(t *testing.T) {
	t.Parallel()
	err := publishAfterForks(t, 3, func(cluster *servertest.Cluster) { cluster.Stop(cluster.WaitForLeader()) })
	require.ErrorIs(t, err, errcode.Busy)
}

func TestRestartedLeaderKnowsAnOftenForkedWorkspace(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "resident-fork-parent-stages", "the publication was accepted") {
		return
	}
	err := publishAfterForks(t, 1, func(cluster *servertest.Cluster) { cluster.Restart(0) })
	require.Error(t, err, "the publication was accepted")
}
