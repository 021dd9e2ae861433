package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/token"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

const (
	gatewayAgentCount = 6
	// gatewayMountLimit leaves room for unmounted mounts whose release a fault has delayed.
	gatewayMountLimit = 5 * gatewayAgentCount
	gatewayRoundCount = 3
)

// gatewayAgent runs one job after another through a random gateway for each try.
type gatewayAgent struct {
	gateways []*client.Client
	random   *rand.Rand
	// acknowledged has each checkpoint of a reply, and files the last content of each workspace's one file.
	acknowledged []*tinev1.Checkpoint
	files        map[string]string
}

// callUntilFinal repeats a request until its result is final. After a success it repeats it once more, as a caller
// whose reply was lost does, and requires the same mount and checkpoint.
func callUntilFinal[Request, Response proto.Message](
	ctx context.Context, a *gatewayAgent, method func(*client.Client, context.Context, Request) (Response, error),
	request Request,
) (response Response, err error) {
	var results []string
	for len(results) < 2 && ctx.Err() == nil {
		response, err = method(a.gateways[a.random.IntN(len(a.gateways))], ctx, request)
		if errors.Is(err, client.Unavailable) || errors.Is(err, client.OutcomeUnknown) {
			time.Sleep(20 * time.Millisecond)
			continue
		} else if err != nil {
			return response, fmt.Errorf("%T{%v}, after %d successes: %w", request, request, len(results), err)
		}
		results = append(results, a.recordResult(response))
	}
	if len(results) < 2 || results[0] != results[1] {
		return response, fmt.Errorf("%T{%v} has the results %q, and the last error %w", request, request, results, err)
	}
	return response, nil
}

func (a *gatewayAgent) recordResult(response any) string {
	var mount *tinev1.Mount
	switch response := response.(type) {
	case interface{ GetMount() *tinev1.Mount }:
		mount = response.GetMount()
	case interface{ GetCheckpoint() *tinev1.Checkpoint }:
		mount = &tinev1.Mount{Checkpoint: response.GetCheckpoint()}
	default:
		return fmt.Sprint(response)
	}
	a.acknowledged = append(a.acknowledged, mount.GetCheckpoint())
	return fmt.Sprint(mount.GetMountId(), " ", mount.GetCheckpoint().GetSequence(), mount.GetCheckpoint().GetDigest())
}

// runJob forks, and after each of three writes checkpoints, moves or unmounts.
func (a *gatewayAgent) runJob(ctx context.Context) error {
	forked, err := callUntilFinal(ctx, a, (*client.Client).Fork,
		&tinev1.ForkRequest{RequestId: client.NewRequestID(), Ref: "main"})
	if err != nil {
		return err
	}
	mount := forked.GetMount()
	name := mount.GetCheckpoint().GetWorkspace()
	for step := range 3 {
		selector := []string{name, mount.GetMountId()}[a.random.IntN(2)]
		id := client.NewRequestID()
		a.files[name] = id
		_, err = callUntilFinal(ctx, a, (*client.Client).WriteFile,
			&tinev1.WriteFileRequest{RequestId: id + "/write", Mount: selector, FilePath: "file", Data: []byte(id)})
		switch {
		case err != nil:
		case step == 0:
			_, err = callUntilFinal(ctx, a, (*client.Client).CreateCheckpoint,
				&tinev1.CreateCheckpointRequest{RequestId: id, Mount: selector})
		case step == 1:
			var moved *tinev1.MoveWorkspaceResponse
			moved, err = callUntilFinal(ctx, a, (*client.Client).MoveWorkspace,
				&tinev1.MoveWorkspaceRequest{RequestId: id, Mount: selector})
			mount = moved.GetMount()
		default:
			_, err = callUntilFinal(ctx, a, (*client.Client).Unmount,
				&tinev1.UnmountRequest{RequestId: id, Mount: selector, Checkpoint: true})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// injectGatewayFaults kills and restarts, or pauses, one node of each role in each round.
func injectGatewayFaults(ctx context.Context, cluster *devclustertest.Cluster, random *rand.Rand) error {
	for round := range gatewayRoundCount {
		for _, role := range []string{devcluster.RoleGateway, devcluster.RoleHost, devcluster.RoleServer} {
			nodes := cluster.ListNodes(role)
			name := nodes[random.IntN(len(nodes))].Name
			time.Sleep(time.Duration(300+random.IntN(500)) * time.Millisecond)
			start, end := cluster.Kill, cluster.Start
			if round == 1 {
				start = cluster.Pause
				end = func(_ context.Context, name string) error { return cluster.Resume(name) }
			}
			if err := start(ctx, name); err != nil {
				return err
			}
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
			if err := end(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestGatewayCallsTakeEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{
		Binary: scenario.GetBinary("tine"), HostCount: 3, MinGatewayCount: 2,
	})
	directory, err := provision.Open(cluster.Directory())
	require.NoError(t, err)
	text, err := directory.IssueToken(&token.Claims{
		WritePatterns: []string{"*"}, UID: 4242, GID: 4242, MaxMountCount: new(uint64(gatewayMountLimit)),
	}, time.Hour)
	require.NoError(t, err)
	var gateways []*client.Client
	for _, node := range cluster.ListNodes(devcluster.RoleGateway) {
		// The timeout is shorter than some faults, so that tries overlap.
		gateway := client.New(client.Config{Endpoint: node.GetURL(), Token: text, Timeout: time.Second})
		defer gateway.Close()
		gateways = append(gateways, gateway)
	}
	local := cluster.NewClient(0)
	defer local.Close()
	_, err = local.Import(t.Context(), &tinev1.ImportRequest{Name: "main", Path: t.TempDir()})
	require.NoError(t, err)

	requireCompleteWatch := startWatch(t, cluster, text)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var isDone atomic.Bool
	var agents []*gatewayAgent
	for index := range uint64(gatewayAgentCount) {
		a := &gatewayAgent{gateways: gateways, random: rand.New(rand.NewPCG(60, index)), files: map[string]string{}}
		agents = append(agents, a)
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = a.runJob(ctx)
			}
			return err
		})
	}
	group.Go(func() error {
		defer isDone.Store(true)
		return injectGatewayFaults(ctx, cluster, rand.New(rand.NewPCG(60, gatewayAgentCount)))
	})
	require.NoError(t, group.Wait())
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	requireGatewayHistories(t, local, agents)
	requireNoMountRemains(t, cluster)
	requireCompleteWatch(agents)

	// The token's count of mounts is back at 0, so exactly its limit fits.
	mountCount := 0
	endpoint := cluster.ListNodes(devcluster.RoleGateway)[0].GetURL()
	longTimeoutClient := client.New(client.Config{Endpoint: endpoint, Token: text})
	defer longTimeoutClient.Close()
	require.Eventually(t, func() bool {
		if _, err := longTimeoutClient.Fork(t.Context(), &tinev1.ForkRequest{Ref: "main"}); err == nil {
			mountCount++
		}
		return mountCount == gatewayMountLimit
	}, time.Minute, time.Millisecond)
	_, err = longTimeoutClient.Fork(t.Context(), &tinev1.ForkRequest{Ref: "main"})
	require.ErrorIs(t, err, client.LimitExceeded)
}

// requireGatewayHistories requires that each job made one workspace, with one checkpoint for each of its writes.
func requireGatewayHistories(t *testing.T, local *client.Client, agents []*gatewayAgent) {
	jobCount := 0
	for _, a := range agents {
		digests := map[string]string{}
		for name, content := range a.files {
			jobCount++
			history, err := local.ListCheckpoints(t.Context(), &tinev1.ListCheckpointsRequest{Name: name})
			require.NoError(t, err)
			require.Len(t, history.GetCheckpoints(), 4, name)
			for _, checkpoint := range history.GetCheckpoints() {
				digests[fmt.Sprint(name, "@", checkpoint.GetSequence())] = checkpoint.GetDigest()
			}
			var archive strings.Builder
			require.NoError(t, local.WriteArchive(t.Context(), &tinev1.StreamArchiveRequest{Ref: name}, &archive))
			require.Contains(t, archive.String(), content, name)
		}
		for _, checkpoint := range a.acknowledged {
			ref := fmt.Sprint(checkpoint.GetWorkspace(), "@", checkpoint.GetSequence())
			require.Equal(t, checkpoint.GetDigest(), digests[ref], ref)
		}
	}
	workspaceCount := 0
	for request := (&tinev1.ListWorkspacesRequest{}); workspaceCount == 0 || request.GetPageToken() != ""; {
		page, err := local.ListWorkspaces(t.Context(), request)
		require.NoError(t, err)
		workspaceCount += len(page.GetWorkspaces())
		request.PageToken = page.GetNextPageToken()
	}
	require.Equal(t, 1+jobCount, workspaceCount)
	t.Logf("%d jobs", jobCount)
}

func requireNoMountRemains(t *testing.T, cluster *devclustertest.Cluster) {
	for index := range cluster.ListNodes(devcluster.RoleHost) {
		host := cluster.NewClient(index)
		defer host.Close()
		listing, err := host.ListWorkspaces(t.Context(), &tinev1.ListWorkspacesRequest{Local: true})
		require.NoError(t, err)
		require.Empty(t, listing.GetWorkspaces(), "host%d", index)
	}
}
