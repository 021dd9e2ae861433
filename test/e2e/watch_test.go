package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// event is a line of `tine watch --json`.
type event struct {
	reply
	Kind, Cursor string
	Labels       map[string]string
}

// startWatch returns the cursor at which `tine watch` has started, and a function that waits for its next event.
func (h host) startWatch(arguments ...string) (cursor string, readEvent func() event) {
	h.Helper()
	command := h.newCommand("/", append([]string{devclustertest.GetBinary(), "watch", "--json"}, arguments...)...)
	output, err := command.StdoutPipe()
	require.NoError(h, err)
	require.NoError(h, command.Start())
	h.Cleanup(func() { _ = command.Wait() }) // The end of the test kills it.
	lines := bufio.NewScanner(output)
	readLine := func() (line event) {
		require.True(h, lines.Scan(), "tine watch has ended")
		require.NoError(h, json.Unmarshal(lines.Bytes(), &line))
		return line
	}
	first := readLine()
	require.Equal(h, "cursor", first.Kind, "%+v", first)
	return first.Cursor, func() event {
		for {
			if line := readLine(); line.Kind != "cursor" {
				return line
			}
		}
	}
}

func TestWatchHasNoGapAcrossFailuresOfServersAndGateways(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 3, MinGatewayCount: 2})
	h.importScript("main", "echo text > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	remote := h.throughGateway(0, h.createToken("--read", "job").Token)
	first, second := h.getGateway(0), h.getGateway(1)
	remote.prefix = append(remote.prefix, "TINE_ENDPOINT="+first.GetURL()+","+second.GetURL())
	start, readLocal := h.startWatch("job")
	_, readRemote := remote.startWatch()

	// Each fault is one group of nodes, which is killed while the watches wait, and has a checkpoint after it.
	faults := [][]string{{first.Name}, {second.Name}}
	var servers []string
	for _, server := range h.cluster.ListNodes(devcluster.RoleServer) {
		faults = append(faults, []string{server.Name})
		servers = append(servers, server.Name)
	}
	sequence := uint64(0)
	save := func() {
		sequence++
		require.NoError(t, os.WriteFile(path+"/file", fmt.Append(nil, sequence), 0o644))
		h.waitUntil("the checkpoint", func() bool {
			return h.tryTine("checkpoint", "job", "--request-id", fmt.Sprint(sequence)).exitStatus == 0
		})
	}
	for _, names := range append(faults, servers) {
		for _, name := range names {
			require.NoError(t, h.cluster.Kill(t.Context(), name))
		}
		if len(names) == 1 {
			save()
		}
		var starts errgroup.Group
		for _, name := range names {
			starts.Go(func() error { return h.cluster.Start(t.Context(), name) })
		}
		require.NoError(t, starts.Wait())
		require.NoError(t, h.cluster.WaitUntilReady(t.Context()))
		save()
	}
	h.runTine("unmount", "job")

	var middle string
	for _, readEvent := range []func() event{readLocal, readRemote} {
		for expected := uint64(1); expected <= sequence; expected++ {
			actual := readEvent()
			require.Equal(t, fmt.Sprint("checkpoint job ", expected), fmt.Sprint(actual.Kind, " job ", actual.Sequence))
			if expected == 2 {
				middle = actual.Cursor
			}
		}
		require.Equal(t, "unmounted", readEvent().Kind)
	}
	require.Equal(t, uint64(1), remote.runTine("watch", "--cursor", start, "--limit", "1").Sequence)
	require.Contains(t, h.runScript("", "tine watch --limit 1 --cursor "+middle), "checkpoint  job@3\n")
}

func TestWatchShowsOnlyATokensWorkspacesAndEndsWithIt(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	token := h.createToken("--read", "job*")
	remote := h.throughGateway(0, token.Token)
	cursor, readEvent := remote.startWatch("*")
	remote.requireError("permission_denied", "secret", "watch", "secret")
	h.requireError("invalid_argument", "job@1", "watch", "job@1")
	h.requireError("invalid_argument", "cursor", "watch", "--cursor", "yesterday")
	h.importScript("secret", "echo text > file")
	h.runTine("fork", "secret", "--name", "job", "--no-mount")
	h.runTine("delete", "secret")
	h.runTine("delete", "job")
	for _, kind := range []string{"created", "checkpoint", "deleted"} {
		actual := readEvent()
		require.Equal(t, "job "+kind, actual.Workspace+" "+actual.Kind)
	}
	page, err := h.newGatewayClient(token.Token, 0).ListEvents(t.Context(), &tinev1.ListEventsRequest{Cursor: cursor})
	require.NoError(t, err)
	require.Len(t, page.GetEvents(), 3)
	require.NotContains(t, page.String(), "secret")

	h.runTine("token", "revoke", "--dir", h.cluster.Directory(), token.ID)
	h.importScript("job2", "true")
	require.Contains(t, readEvent().Error.Message, "revoked")
	h.throughGateway(0, h.createToken("--read", "*", "--ttl", "2s").Token).
		runScript("", "if tine watch 2> /dev/stdout; then exit 1; fi | grep expired")
}

func TestLabelledCheckpointIsAppendedWithoutChanges(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	h.importScript("main", "echo text > file")
	socket := h.newDirectory() + "/job.sock"
	forked := h.runTine("fork", "main", "--name", "job", "--control-socket", socket)
	job := h.withSocket(socket)
	_, readEvent := h.startWatch()
	saveTurn := func(turn uint64) reply {
		label := fmt.Sprint("turn=", turn)
		saved := job.runTine("checkpoint", "job", "--label", label, "-m", label, "--request-id", label)
		require.Equal(t, turn, saved.Sequence)
		require.Equal(t, label, saved.Message)
		return saved
	}
	require.Equal(t, forked.Digest, saveTurn(1).Digest)
	saveTurn(1)
	require.Equal(t, map[string]string{"turn": "1"}, readEvent().Labels)
	job.requireError("invalid_argument", "turn=1", "checkpoint", "job", "--label", "turn=9", "--request-id", "turn=1")
	job.requireError("invalid_argument", "label key", "checkpoint", "job", "--label", "a b=1")

	h.runScript(forked.Path, "cat file > copy; mv copy file")
	edited := saveTurn(2)
	h.runScript(forked.Path, "chmod $(stat -c %a file) file") // The capture has a change, and the snapshot has none.
	require.Equal(t, edited.Digest, saveTurn(3).Digest)

	store := h.cluster.ListNodes(devcluster.RoleStore)[0].Name
	require.NoError(t, h.cluster.Kill(t.Context(), store))
	h.runScript(forked.Path, "echo staged > file")
	require.Equal(t, saveTurn(4).Digest, saveTurn(5).Digest)
	require.Equal(t, uint64(5), job.runTine("checkpoint", "job").Sequence)
	require.NoError(t, h.cluster.Start(t.Context(), store))

	// The layer still counts as current after a restart.
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	h.runTine("unmount", "job")
	selected := h.runTine("log", "job", "--selector", "turn=3").Checkpoints
	require.Len(t, selected, 1)
	require.Equal(t, uint64(3), selected[0].Sequence)
	require.Equal(t, "staged\n", h.runScript(h.runTine("fork", "job").Path, "cat file"))
}

func TestWatchOutlastsAWorkerButReportsARestoredCatalog(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo text > file")
	rollBack := h.saveCatalog("restore")
	cursor, readEvent := h.startWatch()
	h.killWorker()
	h.runTine("fork", "main", "--name", "lost", "--no-mount")
	require.Equal(t, []string{"created", "checkpoint"}, []string{readEvent().Kind, readEvent().Kind})

	rollBack()
	require.Contains(t, readEvent().Error.Message, "restored")
	h.requireError("failed_precondition", "restored", "watch", "--cursor", cursor)
	_, readEvent = h.startWatch()
	h.runTine("set", "main", "--label", "team=a")
	require.Equal(t, "updated", readEvent().Kind)
}
