package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestOversizedFieldIsRejectedBeforeItIsUsed(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	workerPID := h.getWorkerPID()
	daemon := client.New(client.Config{Socket: h.node.Socket})
	_, err := daemon.GetStatus(t.Context(), &tinev1.GetStatusRequest{Mount: strings.Repeat("/a", 500_000)})
	require.ErrorIs(t, err, client.InvalidArgument)
	require.Less(t, len(err.Error()), 200)
	require.Equal(t, workerPID, h.getWorkerPID())
}

func TestStatusAndDiffListMoreChangesThanOnePageHolds(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	// Each name appears as deleted, and as added.
	const nameCount = 126_000
	source := h.newDirectory()
	require.NoError(t, unix.Mount("tmpfs", source, "tmpfs", 0, "mode=755"))
	defer func() { require.NoError(t, unix.Unmount(source, unix.MNT_DETACH)) }()
	h.runScript(source, fmt.Sprintf("mkdir old; cd old; seq %d | xargs touch", nameCount))
	h.runTine("import", source, "main")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "mv old new")

	unsaved := h.runTine("status", "job").Changes
	require.Equal(t, 2*nameCount, len(unsaved))
	h.runTine("checkpoint", "job")
	require.True(t, slices.Equal(unsaved, h.runTine("diff", "job").Changes))
}

func TestDiffPagesKeepTheirCheckpointsWhenAHeadMoves(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "touch a b c; tine checkpoint")
	post := func(fields string) string {
		const script = `curl -s --unix-socket "$TINE_SOCKET" --json '{"page_size": 2, %s}' \
		http://tine/tine.v1.HostService/Diff |
			jq -j '[.code // (.changes[].path), .next_page_token] | join(" ")'`
		return h.runScript("", fmt.Sprintf(script, fields))
	}
	token, isFirstPage := strings.CutPrefix(post(`"new_ref": "job"`), "a b ")
	require.True(t, isFirstPage, token)
	h.runScript(path, "touch d; tine checkpoint")

	require.Equal(t, "c ", post(`"new_ref": "job", "page_token": "`+token+`"`))
	require.Equal(t, "invalid_argument ", post(`"new_ref": "job", "page_token": "x"`))
	h.runScript(h.runTine("fork", "main", "--name", "other").Path, "touch z; tine checkpoint")
	require.Equal(t, "invalid_argument ", post(`"new_ref": "other", "page_token": "`+token+`"`))
}

func TestStatusListsEveryExcludedChange(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job", "--exclude", "*.o").Path
	h.runScript(path, "mkdir d; touch a b c d/x.o d.o d0.o e.o f.o g.o h.o")
	const script = `token=
		while :; do
			page=$(curl -s --unix-socket "$TINE_SOCKET" http://tine/tine.v1.HostService/GetStatus \
				--json '{"mount": "job", "page_size": 2, "page_token": "'$token'"}')
			echo "$page" | jq -r '[.changes[]?.path, "|", .excluded_changes[]?.path,
				.has_excluded_files, .excluded_changes_truncated // false] | join(" ")'
			token=$(echo "$page" | jq -r '.next_page_token // ""')
			[ -n "$token" ] || break
		done`
	require.Equal(t, "a b | d.o d/x.o true true\nc d | d0.o e.o true true\n| f.o g.o true true\n| h.o true false\n",
		h.runScript("", script))

	daemon := client.New(client.Config{Socket: h.node.Socket})
	status, err := daemon.GetFullStatus(t.Context(), &tinev1.GetStatusRequest{Mount: "job", PageSize: 1})
	require.NoError(t, err)
	require.Len(t, status.GetChanges(), 4)
	require.Len(t, status.GetExcludedChanges(), 7)
	require.False(t, status.GetExcludedChangesTruncated())

	h.runScript(path, "seq -f %g.o 10001 | xargs touch")
	require.Len(t, h.runTine("status", "job").ExcludedChanges, 10_008)
}
