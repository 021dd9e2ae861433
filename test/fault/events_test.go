package fault

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// lastWorkspace is forked after a workload, and its first event ends the watch.
const lastWorkspace = "last"

// startWatch follows all events through the gateways. Its result requires that the watch has had exactly the events
// that the log has in the end, and among them each checkpoint of agents once.
func startWatch(t *testing.T, cluster *devclustertest.Cluster, token string) (requireComplete func([]*gatewayAgent)) {
	var urls []string
	for _, node := range cluster.ListNodes(devcluster.RoleGateway) {
		urls = append(urls, node.GetURL())
	}
	remote := client.New(client.Config{Endpoint: strings.Join(urls, ","), Token: token})
	t.Cleanup(remote.Close)
	start, err := remote.ListEvents(t.Context(), nil)
	require.NoError(t, err)
	var watched []string
	var watch errgroup.Group
	watch.Go(func() (err error) {
		watched, err = readEvents(t.Context(), remote, start.GetCursor())
		return err
	})
	return func(agents []*gatewayAgent) {
		_, err := remote.Fork(t.Context(), &tinev1.ForkRequest{Ref: "main", Name: lastWorkspace, NoMount: true})
		require.NoError(t, err)
		require.NoError(t, watch.Wait())
		stored, err := readEvents(t.Context(), remote, start.GetCursor())
		require.NoError(t, err)
		require.Equal(t, stored, watched)
		counts := map[string]int{}
		for _, event := range watched {
			counts[event]++
		}
		for _, a := range agents {
			for _, checkpoint := range a.acknowledged {
				event := formatEvent("checkpoint", checkpoint.GetWorkspace(), checkpoint)
				require.Equal(t, 1, counts[event], event)
			}
		}
	}
}

// readEvents returns the events between cursor and lastWorkspace.
func readEvents(ctx context.Context, remote *client.Client, cursor string) (events []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for page, err := range remote.Watch(ctx, &tinev1.ListEventsRequest{Cursor: cursor}) {
		if err != nil {
			return nil, err
		}
		for _, event := range page.GetEvents() {
			if event.GetWorkspace() == lastWorkspace {
				return events, nil
			}
			events = append(events, formatEvent(event.GetKind(), event.GetWorkspace(), event.GetCheckpoint()))
		}
	}
	return nil, ctx.Err()
}

func formatEvent(kind, workspace string, checkpoint *tinev1.Checkpoint) string {
	return fmt.Sprintf("%s %s@%d %s", kind, workspace, checkpoint.GetSequence(), checkpoint.GetDigest())
}
