package job

import (
	"bufio"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// serveGrant answers one request for a job's resources with fork, and returns the path of its socket.
func serveGrant(t *testing.T, fork int) string {
	path := filepath.Join(t.TempDir(), "socket")
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	go func() {
		connection, err := listener.AcceptUnix()
		if err != nil {
			return
		}
		defer connection.Close() //nolint:errcheck // The reply has been sent.
		_, err = http.ReadRequest(bufio.NewReader(connection))
		assert.NoError(t, err)
		raw, _ := connection.SyscallConn() // It fails only for a nil connection.
		assert.NoError(t, raw.Control(func(socket uintptr) {
			assert.NoError(t, fd.SendMessage(int(socket), struct{}{}, fork))
		}))
	}()
	return path
}

// It lowers the descriptor limit of the test binary, so it is not parallel.
func TestHelperIsStoppedIfADescriptorIsDropped(t *testing.T) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer fd.CloseAll(ends[:])
	file, err := fd.OpenDirectory(unix.AT_FDCWD, t.TempDir())
	require.NoError(t, err)
	defer fd.Close(file)
	// These are steps 1 and 3 of helperPlan.Socket. The second exceeds the limit.
	require.NoError(t, fd.SendMessage(ends[1], helperReport{}, file, file))
	watched := slices.Repeat([]int{file}, fd.MaxMessageDescriptorCount)
	require.NoError(t, fd.SendMessage(ends[1], helperReport{}, watched...))
	require.NoError(t, unix.Shutdown(ends[1], unix.SHUT_WR))
	runner := Job{HostSocket: serveGrant(t, file)}

	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 128, Max: limit.Max}))
	started := &startedCommand{socket: ends[0], fork: -1}
	runner.startFetch(started)
	err = runner.prepareHelper(helperPlan{HasNamespace: true}, started)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	require.ErrorContains(t, err, "ulimit -n")

	require.NoError(t, unix.Shutdown(ends[0], unix.SHUT_WR))
	helper := helperPlan{Socket: ends[1]}
	granted, err := helper.waitForParent(new(helperInput))
	require.NoError(t, err)
	fd.CloseAll(granted)
	_, err = helper.waitForParent(new(helperInput))
	require.ErrorIs(t, err, errParentExited, "the helper would execute the command")
}
