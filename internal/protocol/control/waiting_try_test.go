package control_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

func TestWaitingTryHasNoEffectAfterARejectionOnAnotherHost(t *testing.T) {
	f := newFixture(t, waitTimeout)
	partitioned, endPartition := context.WithCancel(t.Context())
	defer endPartition()
	dialed, reportDial := context.WithCancel(t.Context())
	defer reportDial()
	config := f.cluster.BuildClientConfig("host1")
	config.OutageTimeout = waitTimeout
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		reportDial()
		<-partitioned.Done()
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	client, err := control.NewClient(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	request := &controlv1.DeleteWorkspaceRequest{RequestId: "cleanup", Name: "job"}
	var firstTry sync.WaitGroup
	var firstErr error
	firstTry.Go(func() { _, firstErr = client.DeleteWorkspace(t.Context(), request) })
	<-dialed.Done()

	_, err = f.observer.DeleteWorkspace(t.Context(), request)
	require.ErrorIs(t, err, errcode.NotFound)
	_, err = f.observer.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.NoError(t, err)
	endPartition()
	firstTry.Wait()
	require.True(t, hasWorkspace(f.observer, "job"), "the earlier try has deleted the workspace")
	require.Error(t, firstErr)
}
