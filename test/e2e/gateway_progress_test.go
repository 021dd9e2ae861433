package e2e

import (
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

// startBlockedCalls runs call through one gateway, until the test ends. It returns a function that counts the calls
// whose progress another gateway does not report. With this many, no guess of the host finds all.
func startBlockedCalls(
	first host, call func(remote *client.Client, requestID string, index int),
) (countMissing func() int) {
	token := first.createToken("--write", "*").Token
	gateway := first.getGateway(0)
	own := client.New(client.Config{Endpoint: gateway.GetURL(), Token: token, Timeout: 10 * time.Minute})
	first.Cleanup(own.Close)
	var calls sync.WaitGroup
	first.Cleanup(calls.Wait)
	requestIDs := make([]string, 30)
	for index := range requestIDs {
		requestIDs[index] = client.NewRequestID()
		calls.Go(func() { call(own, requestIDs[index], index) })
	}
	countMissingAt := func(remote *client.Client) (count int) {
		for _, id := range requestIDs {
			if _, err := remote.GetProgress(first.Context(), &tinev1.GetProgressRequest{RequestId: id}); err != nil {
				count++
			}
		}
		return count
	}
	first.waitUntil("the calls", func() bool { return countMissingAt(own) == 0 })
	other := first.newGatewayClient(token, 1)
	return func() int { return countMissingAt(other) }
}

func TestAnyGatewayReportsTheProgressOfAnUpload(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{MinGatewayCount: 2, ServerCount: 1})
	ctx := t.Context()
	countMissing := startBlockedCalls(first, func(remote *client.Client, requestID string, _ int) {
		_, _ = remote.Upload(ctx, &tinev1.UploadRequest{RequestId: requestID, Name: "main"}, func(io.Writer) error {
			<-ctx.Done()
			return ctx.Err()
		})
	})
	first.waitUntil("the progress of every upload", func() bool { return countMissing() == 0 })
}

func TestAnyGatewayReportsTheProgressOfAFork(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "load-balancer-times-out-advancing-call", "the other gateway misses calls") {
		return
	}
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 2, ServerCount: 1})
	countMissing := startBlockedCalls(first, func(remote *client.Client, requestID string, index int) {
		_, _ = remote.Fork(t.Context(), &tinev1.ForkRequest{
			RequestId: requestID, Ref: "absent", Wait: true, Host: fmt.Sprint("host", index%2),
		})
	})
	require.Zero(t, countMissing(), "the other gateway misses calls")
}
