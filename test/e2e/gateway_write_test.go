package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// writeInTwoParts runs `tine write` of two parts, and calls interrupt between them.
func (h host) writeInTwoParts(interrupt func(), arguments ...string) (result reply) {
	h.Helper()
	command := h.newCommand("", append([]string{"tine", "--json", "write"}, arguments...)...)
	var output bytes.Buffer
	command.Stdout = &output
	input, err := command.StdinPipe()
	require.NoError(h, err)
	require.NoError(h, command.Start())
	// The second part exceeds a pipe's capacity, so this returns only after the command has the reply to the first.
	_, err = input.Write(make([]byte, 2*wire.MaxDataBytes-1))
	require.NoError(h, err)
	interrupt()
	require.NoError(h, input.Close())
	_ = command.Wait() // The reply has the error.
	require.NoError(h, json.Unmarshal(output.Bytes(), &result), output.String())
	return result
}

func TestWriteOfSeveralPartsSurvivesInterruptions(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	first.importScript("main", "echo old > file")
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	mount := remote.runTine("fork", "main", "--name", "job", "--host", "host0", "--max-bytes", "32MiB")

	t.Run("a later mount of the name", func(t *testing.T) {
		remote := remote.withTest(t)
		remote.runTine("fork", "main", "--name", "replaced")
		var later reply
		result := remote.writeInTwoParts(func() {
			remote.runTine("discard", "replaced")
			later = remote.runTine("mount", "replaced")
		}, "replaced", "file")
		require.Equal(t, "old\n", first.withTest(t).runScript(later.Path, "head -c 100 file"))
		require.Equal(t, "not_found", result.Error.Code)
	})
	t.Run("a truncation", func(t *testing.T) {
		result := remote.withTest(t).writeInTwoParts(func() {
			require.NoError(t, os.Truncate(mount.Path+"/truncated", 0))
		}, "job", "truncated")
		require.Contains(t, result.Error.Message, "changed while it was written")
	})
	t.Run("a full layer", func(t *testing.T) {
		// The filler leaves room for a fraction of the only part.
		first.withTest(t).runScript(mount.Path, `echo old > full; chmod 666 full; head -c 100K /dev/zero > reserve
			for _ in 1 2 3; do sync -f . || true; cat /dev/zero >> filler || true; done; rm reserve; sync -f . || true`)
		script := `head -c 500K /dev/zero | tine write job full --append --request-id full || true`
		require.Contains(t, remote.withTest(t).runScript("", script), "no_space")
		require.NoError(t, os.Remove(mount.Path+"/filler"))
		first.withTest(t).runScript(mount.Path, "sync -f .")
		remote.withTest(t).runScript("", script)
		info, err := os.Stat(mount.Path + "/full")
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), int64(len("old\n")+500<<10))
	})
	t.Run("the loss of the gateway", func(t *testing.T) {
		remote := remote.withTest(t)
		arguments := []string{"job", "appended", "--append", "--request-id", strings.Repeat("i", 80)}
		result := remote.writeInTwoParts(func() {
			require.NoError(t, first.cluster.Kill(t.Context(), "gateway0"))
		}, arguments...)
		require.Equal(t, "outcome_unknown", result.Error.Code)
		require.NoError(t, first.cluster.Start(t.Context(), "gateway0"))
		remote.waitUntil("the gateway", func() bool { return remote.tryTine("status", "job").exitStatus == 0 })
		require.Empty(t, remote.writeInTwoParts(func() {}, arguments...).Error.Code)
		info, err := os.Stat(mount.Path + "/appended")
		require.NoError(t, err)
		require.EqualValues(t, 2*wire.MaxDataBytes-1, info.Size())
	})
}

func TestUploadRecordsThePathThatItsFilesMention(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	work := first.newDirectory()
	first.runScript(work, "mkdir source; ln -s source link")
	for name, path := range map[string]string{"resolved": work + "/source", "given": work + "/link", "none": ""} {
		first.runScript(work, "echo cd "+path+" > source/build.sh")
		recorded := remote.runScript(work, "tine import link "+name+` --json | jq -j '.mount_path // ""'`)
		require.Equal(t, path, recorded, name)
	}
}

func TestWriteIsUnavailableUntilARestartedHostHasItsLease(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "echo old > file")
	job := first.runTine("fork", "main", first.newDirectory(), "--name", "job")
	pinned := first.runTine("mount", "main", first.newDirectory(), "--read-only")
	first.stopDaemon()
	require.NoError(t, first.cluster.Kill(t.Context(), "server0"))
	require.NoError(t, first.startDaemon())
	first.waitForState("job", "read_only")
	// Unlike the command line, curl does not retry.
	const appendLine = `curl -s --unix-socket "$TINE_SOCKET" http://tine/tine.v1.HostService/WriteFile --json \
		'{"request_id": "append", "mount": "job", "file_path": "file", "append": true, "data": "bmV3Cg=="}' |
		jq -j .code`
	require.Equal(t, "unavailable", first.runScript("", appendLine))
	first.requireError("failed_precondition", "read-only", "write", pinned.Path, "file")

	require.NoError(t, first.cluster.Start(t.Context(), "server0"))
	first.waitForState("job", "writable")
	first.runScript("", appendLine)
	require.Equal(t, "old\nnew\n", first.runScript(job.Path, "cat file"))
}

func TestUploadDoesNotReadExcludedPaths(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	work := first.newDirectory()
	first.runScript(work, `umask 022; mkdir -p source/volume; cd source; echo text > a.env; ln a.env kept.env
		touch secret.env; chmod 0 secret.env volume`)
	remote.asUser("4242").runScript(work,
		`tine import source main --exclude volume/ --exclude '*.env' --exclude '!kept.env'`)
	remote.requireError("failed_precondition", "negated", "import", work+"/source", "main", "--exclude", "*.env")
	require.Equal(t, "kept.env\ntext\n", first.runScript("", "tine ls main; tine cat main kept.env"))
}
