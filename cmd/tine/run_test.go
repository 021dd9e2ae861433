package main

import (
	"bufio"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// startRunHost returns a host whose fork is the plain directory $DIR/mount.
func startRunHost(t *testing.T, unmountReply any) *fakeHost {
	host := startFakeHost(t, map[string][]any{
		"Fork":             {`{"mount": {"checkpoint": {"workspace": "job"}, "path": "$DIR/mount"}}`},
		"Unmount":          {unmountReply},
		"CreateCheckpoint": {`{"checkpoint": {"workspace": "job", "sequence": 2}}`},
	})
	require.NoError(t, os.Mkdir(filepath.Join(host.directory, "mount"), 0o755))
	return host
}

const (
	savedReply  = `{"checkpoint": {"workspace": "job", "sequence": 1}}`
	unmountCall = `Unmount {"checkpoint":true,"mount":"$DIR/mount"}`
)

func TestRunSavesAndReturnsCommandStatus(t *testing.T) {
	host := startRunHost(t, savedReply)
	outcome := host.runTine(
		"run", "main", "--result-file", "result", "--", "sh", "-c", "echo $TINE_WORKSPACE $(pwd); exit 7",
	)
	require.Equal(t, 7, outcome.status)
	require.Equal(t, "job "+host.directory+"/mount\n", outcome.stdout)
	require.Equal(t, []string{unmountCall}, host.getCalls()[1:])
	content, err := os.ReadFile(filepath.Join(host.directory, "result"))
	require.NoError(t, err)
	require.Equal(t, result{Sequence: 1, ExitCode: 7}, decodeResult(t, string(content)))
}

func TestRunWithRmUploadsNothing(t *testing.T) {
	host := startRunHost(t, savedReply)
	require.Equal(t, 127, host.runTine("run", "main", "--rm", "--", "./absent").status)
	require.Equal(t, []string{`Discard {"delete_workspace":true,"mount":"$DIR/mount"}`}, host.getCalls()[1:])
}

func TestRunKeepsMountThatCannotBeUnmounted(t *testing.T) {
	host := startRunHost(t, errcode.Busy)
	outcome := host.runTine("run", "main", "--json", "--", "sh", "-c", "echo noise; exit 3")
	require.Equal(t, 125, outcome.status)
	require.Equal(t, []string{unmountCall, `CreateCheckpoint {"mount":"$DIR/mount"}`}, host.getCalls()[1:])
	decoded := decodeResult(t, outcome.stdout)
	require.Equal(t, []any{2, 3, "busy"}, []any{decoded.Sequence, decoded.ExitCode, decoded.Error.Code})
	require.Contains(t, decoded.Error.Message, "tine unmount job --checkpoint")
}

func TestRunDoesNotAdviseRunningCommandAgain(t *testing.T) {
	host := startRunHost(t, errcode.OutcomeUnknown)
	outcome := host.runTine("run", "main", "--request-id", "id", "--", "true")
	require.Equal(t, 125, outcome.status)
	require.Equal(t, []string{unmountCall}, host.getCalls()[2:])
	require.NotContains(t, []string{"", "id"}, host.lastRequestID)
	require.Contains(t, outcome.stderr, "`tine unmount job --checkpoint --request-id "+host.lastRequestID+"`")
	require.NotContains(t, outcome.stderr, "Repeat the command")
}

func TestRunReportsOwnFailuresAs125(t *testing.T) {
	host := startFakeHost(t, map[string][]any{"Fork": {errcode.NotFound}})
	for _, line := range []string{"run main true", "run main --result-file absent/result -- true", "run main -- true"} {
		require.Equal(t, 125, host.runTine(strings.Fields(line)...).status, line)
	}
	require.Len(t, host.getCalls(), 1)
}

func TestRunForwardsSignalsAndStillSaves(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGUSR1} {
		host := startRunHost(t, savedReply)
		command := host.newCommand("run", "main", "--", "sh", "-c", "echo started; exec sleep 600")
		stdout, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.True(t, bufio.NewScanner(stdout).Scan())
		require.NoError(t, command.Process.Signal(signal))
		require.Error(t, command.Wait())
		require.Equal(t, 128+int(signal), command.ProcessState.ExitCode())
		require.Equal(t, []string{unmountCall}, host.getCalls()[1:])
	}
}

func TestRunEndsDetachedProcesses(t *testing.T) {
	host := startRunHost(t, savedReply)
	outcome := host.runTine(
		"run", "main", "--kill-timeout", "100ms", "--", "sh", "-c",
		"trap '' TERM; setsid sleep 600 >/dev/null 2>&1 & echo $!",
	)
	require.Zero(t, outcome.status, outcome.stderr)
	pid, err := strconv.Atoi(strings.TrimSpace(outcome.stdout))
	require.NoError(t, err)
	require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
}

func TestKilledRunLeavesNoChildOfItsCommand(t *testing.T) {
	host := startRunHost(t, savedReply)
	command := host.newCommand("run", "main", "--", "sh", "-c", "sleep 600 & echo started; wait")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(stdout)
	require.True(t, lines.Scan())
	require.NoError(t, command.Process.Kill())
	// The pipe ends once its last writer has exited.
	require.NoError(t, stdout.(*os.File).SetReadDeadline(time.Now().Add(time.Minute)))
	require.False(t, lines.Scan())
	require.NoError(t, lines.Err())
	require.Error(t, command.Wait())
}

func TestRunUsesOwnerAndControlSocket(t *testing.T) {
	host := startRunHost(t, savedReply)
	outcome := host.runTine(
		"run", "main", "--owner", "4321:8765", "--control-socket", "/job.sock", "--", "sh", "-c",
		"echo $(id -u) $(id -G) $TINE_SOCKET",
	)
	require.Equal(t, "4321 8765 /job.sock\n", outcome.stdout, outcome.stderr)
}
