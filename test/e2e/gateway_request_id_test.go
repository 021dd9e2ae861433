package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestGatewayRejectsARequestIDWithOtherArguments(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1})
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	source := first.newDirectory()
	imported := remote.runTine("import", source, "main", "-m", "First", "--request-id", "import")
	repeated := remote.runTine("import", source, "main", "-m", "First", "--request-id", "import")
	require.Equal(t, imported.Sequence, repeated.Sequence)
	remote.requireError("invalid_argument", "request id", "import", source, "main", "-m", "Other",
		"--request-id", "import")
	remote.requireError("invalid_argument", "request id", "import", source, "main", "--base", "main",
		"--request-id", "import")

	remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	move := []string{"move", "job", "--request-id", "move", "--host"}
	require.Equal(t, remote.runTine(append(move, "host1")...).MountID, remote.runTine(append(move, "host1")...).MountID)
	remote.requireError("invalid_argument", "", append(move, "host0")...)
}

func TestMoveIsBoundToItsFirstMount(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	first.importScript("main", "true")
	remote := first.throughGateway(0, first.createToken("--write", "*").Token)
	other := remote.runTine("fork", "main", "--name", "other", "--host", "host0")
	job := remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	remote.runTine("move", other.MountID, "--request-id", "first")
	remote.requireError("invalid_argument", "another mount", "move", job.MountID, "--request-id", "first")

	inPlace := []string{"move", "job", "--request-id", "second", "--host", "host0"}
	for range 2 {
		require.Equal(t, job.MountID, remote.runTine(inPlace...).MountID)
	}
	remote.requireError("invalid_argument", "another mount or host", inPlace[:4]...)
	moved := remote.runTine("move", "job", "--host", "host1")
	remote.requireError("not_found", "needs a new request id", inPlace...)
	require.Equal(t, moved.MountID, remote.runTine("status", "job").MountID)
	remote.requireError("failed_precondition", "only a writable", "move",
		remote.runTine("mount", "main", "--read-only").MountID)
}
