package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestOneTokenDoesNotStopAnotherAtAGateway(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{
		MinGatewayCount: 1, ServerCount: 1,
		CustomizeNode: func(node *devcluster.Node) {
			if node.Role == devcluster.RoleGateway {
				node.Arguments = []string{"--token-read-rate=5"}
			}
		},
	})
	first.importScript("main", "echo text > file")
	noisy := first.newGatewayClient(first.createToken("--write", "*").Token, 0)
	quiet := first.throughGateway(0, first.createToken("--write", "*").Token)

	var calls sync.WaitGroup
	var rejectedCount atomic.Int64
	for range 200 {
		calls.Go(func() {
			if _, err := noisy.ListWorkspaces(t.Context(), nil); err != nil {
				assert.ErrorIs(t, err, client.LimitExceeded)
				assert.ErrorContains(t, err, "rate limit of 5")
				rejectedCount.Add(1)
			}
		})
	}
	quiet.runTine("list")
	calls.Wait()
	require.NotZero(t, rejectedCount.Load())

	// The second upload waits for the first, which has its request id, so the host does not read its body.
	ctx, cancel := context.WithCancel(t.Context())
	var sentCount atomic.Int64
	upload := func(write func(io.Writer) error) {
		calls.Go(func() {
			_, err := noisy.Upload(ctx, &tinev1.UploadRequest{RequestId: "stalled", Name: "upload"}, write)
			assert.Error(t, err)
		})
	}
	upload(func(io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	})
	first.waitUntil("the first upload", func() bool {
		_, err := noisy.GetProgress(ctx, &tinev1.GetProgressRequest{RequestId: "stalled"})
		return !errors.Is(err, client.NotFound)
	})
	upload(func(output io.Writer) (err error) {
		for ; err == nil; sentCount.Add(1) {
			_, err = io.WriteString(output, strings.Repeat("x", 256<<10))
		}
		return err
	})
	first.waitUntil("1 MiB of the second upload", func() bool { return sentCount.Load() >= 4 })
	for index := range 6 {
		quiet.runTine("fork", "main", "--host", fmt.Sprint("host", index%2), "--timeout", "30s")
	}
	cancel()
	calls.Wait()
	first.requireError("not_found", "", "log", "upload")
}
