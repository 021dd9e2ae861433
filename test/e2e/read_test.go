package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestSnapshotIsReadWithoutAMount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, MinGatewayCount: 1})
	source := h.importScript("main", `mkdir -p src/deep wide; echo text > src/deep/file; touch empty
		head -c 20000000 /dev/urandom > large; printf '\033[2Jraw\377' > $'\xff\033'
		ln -s src/deep inside; ln -s ../../inside/../deep/file src/deep/up; ln -s /etc/passwd absolute
		ln -s ../../../../../../../etc outside; ln -s loop loop; cd wide; seq 2500 | xargs touch`)
	h.importScript("secret", "echo payroll > file")
	remote := h.throughGateway(0, h.createToken("--read", "main").Token)
	for _, reader := range []host{h, remote} {
		require.Equal(t, "absolute\nempty\ninside\nlarge\nloop\noutside\nsrc/\nwide/\n\"\\xff\\x1b\"\n",
			reader.runScript("", "tine ls main"))
		reader.runScript(source, `for path in large empty $'\xff\033' inside/file src/deep/up; do
				tine cat main "$path" | cmp - "$path"
			done
			tine cat main large --offset 3000001 --max-bytes 600000 | cmp - <(tail -c +3000002 large | head -c 600000)
			tine cat main large --offset 1TiB | cmp - empty
			tine ls main wide | cmp - <(ls wide)`)
		require.Regexp(t, "^symlink .* inside -> src/deep\nfile\nup\n$",
			reader.runScript("", "tine ls main inside --long; tine ls main inside/"))
		for _, path := range []string{"absolute", "outside/passwd", "loop"} {
			reader.requireError("failed_precondition", "symlink", "cat", "main", path)
		}
		reader.requireError("invalid_argument", "out of the snapshot", "ls", "main", "src/../..")
		reader.requireError("invalid_argument", "is a directory", "cat", "main", "src")
		reader.requireError("not_found", "etc", "cat", "main", "/etc/passwd")
		reader.requireError("not_found", "not a directory", "cat", "main", "empty/")
		reader.requireError("limit_exceeded", "--offset", "cat", "main", "large")
	}
	require.Contains(t, h.runScript("", "tine cat main inside/file --json"), `"content":"text\n"`)
	require.Equal(t, "\uFFFD[2Jraw\uFFFD",
		h.runScript("", `SHELL=$BASH script -qec "tine cat main \$'\xff\033'" /dev/null`))

	digest := h.runTine("log", "secret").Checkpoints[0].Digest
	for _, command := range []string{"cat", "ls"} {
		remote.requireError("permission_denied", "secret", command, "secret", "file")
		remote.requireError("not_found", "", command, digest, "file")
	}

	// The pages of a listing are of one checkpoint.
	api := h.newGatewayClient(h.createToken("--read", "main").Token, 0)
	request := &tinev1.ListDirectoryRequest{Ref: "main", FilePath: "wide", PageSize: 2000}
	page, err := api.ListDirectory(t.Context(), request)
	require.NoError(t, err)
	h.importScript("main", "mkdir wide")
	request.PageToken = page.GetNextPageToken()
	page, err = api.ListDirectory(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, page.GetEntries(), 500)
	require.Empty(t, page.GetNextPageToken())
	h.requireError("invalid_argument", "another directory", "ls", "main", "src", "--page-token", request.GetPageToken())
}

func TestDiffTakesPathsAStatAndLimits(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Store: devcluster.StoreMinIO})
	source := h.importScript("main", "mkdir src src2; seq 3 > src/file; seq 3 > src2/file")
	socket := h.newDirectory() + "/job.sock"
	path := h.runTine("fork", "main", "--name", "job", "--control-socket", socket).Path
	h.runScript(path, `cat src/file src2/file > /dev/null; ls -R > /dev/null`)
	require.NoError(t, h.cluster.Kill(t.Context(), h.cluster.ListNodes(devcluster.RoleStore)[0].Name))
	h.runScript(path, `seq 2 5 > src/file; seq 5000 > src2/file; printf '\0' > $'\xff'`)
	require.True(t, h.runTine("checkpoint", "job").Staged)

	job := h.withSocket(socket)
	require.Equal(t, "2\n3\n4\n5\nfile\n", job.runScript(path, "tine cat @1 src/file; tine ls job src"))
	job.requireError("permission_denied", "main", "cat", "main", "src/file")
	job.requireError("permission_denied", "main", "ls", "main")
	require.Equal(t, "modified  src/file  (+2 -1)\nadded     \"\\xff\"  (binary, 0 -> 1 bytes)\n"+
		"Files: 2, added lines: 2, deleted lines: 1\n",
		job.runScript(path, `tine diff --stat -- $'\xff' ./src/ src/file absent`))
	h.requireError("invalid_argument", "pattern", "diff", "job", "--", "*.go")
	h.requireError("invalid_argument", "out of the snapshot", "diff", "main", "job", "../src")

	var page struct {
		Changes       []change
		NextPageToken string `json:"next_page_token"`
	}
	var paths []string
	for range 2 {
		arguments := ""
		if page.NextPageToken != "" {
			arguments = "--page-token " + page.NextPageToken
		}
		text := h.runScript("", "tine diff main job --json --stat --limit 1 "+arguments+" -- src2 src")
		require.NoError(t, json.Unmarshal([]byte(text), &page))
		paths = append(paths, page.Changes[0].Path)
	}
	require.Equal(t, "src/file src2/file ", strings.Join(append(paths, page.NextPageToken), " "))

	message := h.runScript(source, `if tine diff job --patch --max-bytes 1KiB > ../patch; then exit 1; fi
		git apply ../patch; seq 2 5 | cmp - src/file; seq 3 | cmp - src2/file; test -f $'\xff'`)
	require.Regexp(t, `limit_exceeded.*\["src2/file"\]`, message)
}
