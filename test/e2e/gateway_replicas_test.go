package e2e

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func (h host) countMounts() int { return len(h.runTine("list", "--local").Workspaces) }

func TestRequestIDsAndLimitsHoldAcrossGateways(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 2})
	first.importScript("main", "echo text > file")
	const maxMountCount = 12
	token := first.createToken("--write", "*", "--max-mounts", fmt.Sprint(maxMountCount)).Token
	gateways := []*client.Client{first.newGatewayClient(token, 0), first.newGatewayClient(token, 1)}

	// Each request id goes to both gateways and to both hosts at once.
	var mountIDs [2 * maxMountCount][4]string
	var calls sync.WaitGroup
	for index := range mountIDs {
		for try, hostName := range []string{"", "", "host0", "host1"} {
			calls.Go(func() {
				response, err := gateways[try%2].Fork(t.Context(),
					&tinev1.ForkRequest{RequestId: fmt.Sprint(index), Ref: "main", Host: hostName})
				assert.True(t, err == nil || errors.Is(err, client.LimitExceeded), "%v", err)
				mountIDs[index][try] = response.GetMount().GetMountId()
			})
		}
	}
	calls.Wait()
	var mounted []string
	for _, tries := range mountIDs {
		require.Equal(t, [4]string{tries[0], tries[0], tries[0], tries[0]}, tries)
		if tries[0] != "" {
			mounted = append(mounted, tries[0])
		}
	}
	require.Len(t, mounted, maxMountCount)
	require.Equal(t, maxMountCount, first.countMounts()+second.countMounts())
	for _, id := range mounted {
		_, err := gateways[0].Discard(t.Context(), &tinev1.DiscardRequest{Mount: id, DeleteWorkspace: true})
		require.NoError(t, err)
	}

	// A repetition by name keeps the mount of its first try.
	one := first.throughGateway(0, token)
	other := first.throughGateway(1, token)
	one.runTine("fork", "main", "--name", "job", "--host", "host0")
	other.requireError("lease_held", "host0", "mount", "job")
	one.runTine("discard", "job", "--request-id", "discard")
	remounted := one.runTine("mount", "job", "--host", "host1")
	require.Equal(t, "host0", other.runTine("discard", "job", "--request-id", "discard").Host)
	require.Equal(t, remounted.MountID, other.runTine("status", "job").MountID)

	// A name selects the holder, and for a rescue the fenced mount.
	second.runScript(remounted.Path, "echo unsaved > file")
	one.runTine("mount", "job", "--force", "--host", "host0")
	require.Equal(t, "host0", other.runTine("status", "job").Host, "this gateway last saw the mount on host1")
	require.Equal(t, "host0", other.runTine("checkpoint", "job").Host)
	other.waitForState(remounted.MountID, "fenced")
	require.Equal(t, "host1", other.runTine("rescue", "job", "--name", "rescued").Host)
	other.requireError("invalid_argument", remounted.MountID+" (fenced)", "discard", "job")
	require.Equal(t, "host1", other.runTine("discard", remounted.MountID).Host)
	other.waitUntil("the release of the fenced mount", func() bool {
		return other.tryTine("discard", "job").Host == "host0"
	})
}

func TestDiscardByAReusedNameKeepsTheLiveMount(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	first.importScript("main", "true")
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	fenced := remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	first.runScript(fenced.Path, "echo unsaved > file")
	remote.runTine("mount", "job", "--force", "--host", "host1")
	first.waitForState("job", "fenced")
	remote.runTine("unmount", "job")
	remote.runTine("delete", "job")

	live := remote.runTine("fork", "main", "--name", "job", "--host", "host1")
	remote.requireError("invalid_argument", fenced.MountID+" (fenced)", "discard", "job")
	second.runScript(live.Path, "touch file")
	remote.runTine("discard", fenced.MountID)
	remote.waitUntil("the release of the fenced mount", func() bool {
		return remote.tryTine("discard", "job").Host == "host1"
	})
}

func TestDiscardByNameSeesAFencedMountThatARestoredCatalogLacks(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	first.importScript("main", "true")
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	rollBack := first.saveCatalog("restore")
	fenced := remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	rollBack()
	first.waitForState("job", "fenced")

	// A gateway learns of that mount by polling, so each round has a live mount to lose.
	var discarded reply
	remote.waitUntil("a rejected discard", func() bool {
		second.runTine("fork", "main", "--name", "job")
		if discarded = remote.tryTine("discard", "job"); discarded.exitStatus == 0 {
			second.runTine("delete", "job")
		}
		return discarded.exitStatus != 0
	})
	require.Contains(t, discarded.Error.Message, fenced.MountID+" (fenced)")
}

func TestGatewayPlacesAroundFailures(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{MinGatewayCount: 2, HostArguments: []string{"--max-mounts=8"}})
	first.importScript("main", "echo text > file")
	token := first.createToken("--write", "*").Token
	remote := first.throughGateway(0, token)

	first.runTine("host", "drain")
	require.Equal(t, "host1", remote.runTine("fork", "main", "--request-id", "drained").Host)
	remote.requireError("unavailable", "draining", "fork", "main", "--host", "host0")
	remote.requireError("not_found", "no host", "fork", "main", "--host", "absent")
	first.runTine("host", "resume")

	first.runScript(first.node.Directory, "touch mount-after-lease.crash")
	remote.runTine("fork", "main", "--host", "host0")
	require.NoFileExists(t, first.node.Directory+"/mount-after-lease.crash")

	// The gateway dies while its calls on host0 have their leases, and no mounts yet.
	first.runScript(first.node.Directory, "touch mount-after-lease.pause")
	var calls sync.WaitGroup
	for index := range 12 {
		both := first.newGatewayClient(token, 0, 1) // Each starts at a random one.
		calls.Go(func() {
			_, err := both.Fork(t.Context(), &tinev1.ForkRequest{Ref: "main", Name: fmt.Sprint("job", index)})
			assert.NoError(t, err)
		})
	}
	first.waitUntil("a paused fork", func() bool {
		_, err := os.Stat(first.node.Directory + "/mount-after-lease.reached")
		return err == nil
	})
	require.NoError(t, first.cluster.Kill(t.Context(), "gateway0"))
	first.runScript(first.node.Directory, "rm mount-after-lease.pause")
	calls.Wait()
	require.Equal(t, 14, first.countMounts()+second.countMounts())
	remote = first.throughGateway(1, token)
	remote.runScript("", "for index in 12 13; do tine fork main --name job$index; done")
	require.Equal(t, []int{8, 8}, []int{first.countMounts(), second.countMounts()})
	remote.requireError("limit_exceeded", "limit of 8 mounts", "fork", "main")
	drained := remote.runTine("fork", "main", "--request-id", "drained")
	require.Equal(t, "host1", drained.Host)
	remote.runTine("checkpoint", drained.MountID, "--request-id", "saved")

	remote.runScript("", "for index in {0..13}; do tine discard job$index; done")
	remote.runTine("fork", "main", "--name", "moved", "--host", "host1")
	remote.runTine("move", "moved", "--request-id", "moved")
	remote.runTine("discard", "moved")
	remote.runTine("mount", "main", "--read-only", "--host", "host1", "--request-id", "read")
	require.NoError(t, first.cluster.Kill(t.Context(), "host1"))
	remote.requireError("outcome_unknown", "host1", "move", "moved", "--request-id", "moved")
	remote.requireError("outcome_unknown", "host1", "mount", "main", "--read-only", "--request-id", "read")
	remote.requireError("outcome_unknown", "host1", "fork", "main", "--request-id", "drained")
	remote.requireError("outcome_unknown", "host1", "checkpoint", drained.MountID, "--request-id", "saved")
	remote.requireError("unavailable", "host1", "checkpoint", drained.MountID)
	for range 3 {
		require.Equal(t, "host0", remote.runTine("fork", "main").Host)
	}
	require.Equal(t, 4, first.countMounts())
}

func TestGatewayInAControlOutage(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	first.importScript("main", "echo text > file")
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	mount := remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	require.NoError(t, first.cluster.Kill(t.Context(), "server0"))

	// The fork outlasts the time for which the gateway's revoked tokens are current.
	remote.requireError("unavailable", "control service", "fork", "main")
	remote.requireError("unavailable", "which tokens are revoked", "discard", mount.MountID)
	remote.requireError("outcome_unknown", "which tokens are revoked", "discard", mount.MountID, "--request-id", "id")
	first.runTine("discard", "job")
}
