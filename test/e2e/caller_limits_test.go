package e2e

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestIdleConnectionsBlockNoControlSocket(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	_, job := h.forkWithControlSocket()
	for range 100 {
		connection, err := net.Dial("unix", job.node.Socket)
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		request, err := http.NewRequest(http.MethodPost, "http://tine/tine.v1.HostService/GetStatus",
			strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		require.NoError(t, errors.Join(connection.SetDeadline(time.Now().Add(waitTimeout)), request.Write(connection)))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		_, err = io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	job.runTine("checkpoint")
}

func TestOversizedRequestAndUnknownFieldAreRejected(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	require.Equal(t, "invalid_argument\n", h.runScript("", `printf '{"ref": "%2000000s"}' '' |
		curl -s --unix-socket "$TINE_SOCKET" http://tine/tine.v1.HostService/Fork --json @- | jq -r .code`))
	require.Equal(t, "invalid_argument: the request exceeds its limit of 1048576 bytes\n", h.runScript("",
		`printf '{%2000000s}' '' | gzip | curl -s --unix-socket "$TINE_SOCKET" -H 'Content-Encoding: gzip' --json @- \
			http://tine/tine.v1.HostService/ListWorkspaces | jq -r '"\(.code): \(.message)"'`))
	require.Equal(t, "grpc-status: 3\r\n", h.runScript("", `printf '\0\0\40\0\0%2097152s' '' |
		curl -si --unix-socket "$TINE_SOCKET" -H 'Content-Type: application/grpc-web' --data-binary @- \
			http://tine/tine.v1.HostService/ListWorkspaces | tr A-Z a-z | grep -a '^grpc-status:'`))
	daemon := h.cluster.NewClient(0)
	long := strings.Repeat("a", 1<<20)
	_, err := daemon.Fork(t.Context(), &tinev1.ForkRequest{Ref: long})
	require.ErrorIs(t, err, client.InvalidArgument)
	require.ErrorIs(t, daemon.WriteArchive(t.Context(), &tinev1.StreamArchiveRequest{Ref: long}, io.Discard),
		client.InvalidArgument)

	request := &tinev1.ListWorkspacesRequest{}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	_, err = daemon.ListWorkspaces(t.Context(), request)
	require.ErrorIs(t, err, client.Unsupported)
}

func TestExportOfAnOperatorLeavesTheBlocksReservedForRoot(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{
		ServerCount: 1, HostArguments: []string{"--operator-group", operatorGroup},
	})
	h.importScript("main", "head -c 20M /dev/urandom > large")
	disk := h.newDirectory()
	h.runScript(disk, "mkfs.ext4 -q -m 50 -E root_owner="+jobOwner+" image 32M; mount -o loop image "+disk)
	defer h.runScript("", "umount --lazy "+disk)
	h.asUser(jobUser, operatorGroup).requireError("no_space", "large", "export", "main", disk+"/output")
	h.runTine("export", "main", disk+"/output")
}

func TestStalledJobPathBlocksNoOtherWorkspace(t *testing.T) {
	t.Parallel()
	h, _ := startHostWithJob(t)
	disk := mountDisk(t, 32<<20)
	h.runScript("", "fsfreeze --freeze "+disk)
	thaw := sync.OnceFunc(func() { h.runScript("", "fsfreeze --unfreeze "+disk) })
	defer thaw()
	waitForReply := h.startTine("run", "main", "--name", "stalled", "--at", disk+"/project", "--", "true")
	h.waitForNames([]string{"job", "main", "stalled"})
	h.runTine("run", "main", "--rm", "--at", h.newDirectory()+"/healthy", "--", "true")
	h.runTine("unmount", "job")
	thaw()
	require.Zero(t, waitForReply().exitStatus)
}
