package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestPatternsDoNotReachDerivedWorkspaces(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	ancestor := strings.TrimSpace(h.runScript(h.newDirectory(), `git init -q -b main
		commit() { echo $1 > $1; git add $1; git -c user.name=a -c user.email=a@example.com commit -qm $1; }
		commit first; git rev-parse HEAD; commit second; tine import --git . main &> /dev/null
		commit secret; tine import --git . b-private &> /dev/null`))
	owner := h.throughGateway(0, h.createToken("--read", "main", "--write", "b-*").Token)
	forked := owner.runTine("fork", "main", "--advance", "b-private", "--name", "b-job")
	require.FileExists(t, forked.Path+"/secret")
	advanced, _, _ := strings.Cut(h.runTine("status", "b-job").ForkedFrom, "@")
	require.Contains(t, advanced, "main.advance.")

	reader := h.throughGateway(0, h.createToken("--read", "main*").Token)
	require.Len(t, reader.runTine("list").Workspaces, 1)
	reader.requireError("permission_denied", "reserve", "cat", advanced, "secret")
	reader.requireError("not_found", "", "cat", forked.Digest, "secret")
	h.throughGateway(0, h.createToken("--read", "*").Token).runTine("cat", advanced, "secret")

	// A detached import belongs to its trunk.
	detached := "main.git." + ancestor[:12]
	require.Contains(t, owner.runTine("fork", "main@git:"+ancestor, "--name", "b-old").ForkedFrom, detached)
	require.Contains(t, owner.runScript("", "tine cat "+detached+" first"), "first")
	writer := h.throughGateway(0, h.createToken("--write", "main.*").Token)
	writer.requireError("permission_denied", "reserve", "cat", detached, "first")
	writer.requireError("permission_denied", "reserve", "delete", advanced)
	writer.requireError("permission_denied", "reserve", "import", h.newDirectory(), "main.git.0123456789ab")
	writer.runTine("import", h.newDirectory(), "main.git.notes")
}

func TestRejectedCallsOfATokenLeaveTheMount(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	first.importScript("main", "echo text > file")
	owner := first.throughGateway(0, first.createToken("--write", "*", "--max-mounts", "2").Token)
	other := first.throughGateway(0, first.createToken("--write", "*", "--max-mounts", "0").Token)

	readOnly := owner.runTine("mount", "main", "--read-only")
	other.requireError("permission_denied", "this token", "discard", readOnly.MountID)
	forked := owner.runTine("fork", "main", "--name", "job")
	other.requireError("limit_exceeded", "0 mounts", "move", "job")
	owner.runTine("set", "job", "--protect")
	owner.requireError("permission_denied", "before the move", "move", "job")
	for _, path := range []string{readOnly.Path, forked.Path} {
		_, err := os.Stat(path + "/file")
		require.NoError(t, err)
	}
	owner.runTine("set", "job", "--protect=false")
	require.NotEqual(t, forked.Host, owner.runTine("move", "job").Host, "a token at its limit moves its own mount")
	owner.runTine("discard", readOnly.MountID)
}

func TestMountOutlastsTheRevocationOfItsToken(t *testing.T) {
	t.Parallel()
	first, _ := startHosts(t, devcluster.Options{MinGatewayCount: 1, ServerCount: 1})
	first.importScript("main", "true")
	token := first.createToken("--write", "*")
	remote := first.throughGateway(0, token.Token)
	mount := remote.runTine("fork", "main", "--name", "job", "--host", "host0")
	first.runTine("token", "revoke", "--dir", first.cluster.Directory(), token.ID)
	remote.requireError("permission_denied", "has been revoked", "discard", mount.MountID)
	first.runScript(mount.Path, "echo text > file")
	require.EqualValues(t, 1, first.runTine("checkpoint", "job").Sequence)
	first.runTine("unmount", "job")
}
