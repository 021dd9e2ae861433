package git_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/git/gittest"
)

func TestGoClientStartsAJobAtAPullRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	proposal := f.run(`tine fork main built --name built >&2; echo 1 >built/d1/f1.o; tine checkpoint built >&2
		cd author; echo edit >d1/f1; git commit -qam proposal; git rev-parse HEAD`)
	host := client.New(client.Config{Socket: f.cluster.ListNodes(devcluster.RoleHost)[0].Socket})
	defer host.Close()
	ctx := t.Context()
	ref := "main@git:" + proposal

	_, err := host.Import(ctx, &tinev1.ImportRequest{
		Name: "main", Path: f.cluster.ScratchDirectory + "/author", Git: true, Detached: true,
	})
	require.NoError(t, err)
	forked, err := host.Fork(ctx, &tinev1.ForkRequest{Ref: "built", AdvanceTo: ref, OwnerPid: uint32(os.Getpid())})
	require.NoError(t, err)
	job := forked.GetMount()
	require.Regexp(t, "^built-[0-9a-f]{16}$", job.GetCheckpoint().GetWorkspace())
	require.Equal(t, "edit\n1", f.run("cd "+job.GetPath()+"; cat d1/f1 d1/f1.o; echo 1 >>d2/f2"))

	status, err := host.GetStatus(ctx, &tinev1.GetStatusRequest{Mount: job.GetMountId()})
	require.NoError(t, err)
	require.Len(t, status.GetReads(), 3)
	require.EqualValues(t, 1, status.GetCopyUpCount())
	advanced, err := host.Advance(ctx, &tinev1.AdvanceRequest{Mount: "built", Ref: ref})
	require.NoError(t, err)
	require.Equal(t, proposal, advanced.GetCheckpoint().GetGitCommit())
	_, err = host.Advance(ctx, &tinev1.AdvanceRequest{Mount: job.GetMountId(), Ref: "main"})
	require.ErrorIs(t, err, client.FailedPrecondition)
	require.ErrorContains(t, err, `"d2/f2" is modified`)
	_, err = host.Discard(ctx, &tinev1.DiscardRequest{Mount: job.GetMountId(), DeleteWorkspace: true})
	require.NoError(t, err)
	_, err = host.ListCheckpoints(ctx, &tinev1.ListCheckpointsRequest{Name: job.GetCheckpoint().GetWorkspace()})
	require.ErrorIs(t, err, client.NotFound)
}

func TestHTTPNamesBadInput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript + "tine import d1 plain; tine fork main ../job --name job")
	for _, test := range []struct{ method, body, expected string }{
		{"Fork", `{}`, "invalid_argument: ref is empty"},
		{"Fork", `{"advance_to": "main"}`, "invalid_argument: ref is empty"},
		{"Fork", `{"ref": "main", "advance_to": "main@"}`, `invalid_argument: ref "main@": expected NAME`},
		{"Fork", `{"ref": "main", "advance_to": "missing"}`, `not_found: .*"missing"`},
		{"Fork", `{"ref": "main@git:abcdef"}`, "not_found: .*abcdef"},
		{"Fork", `{"ref": "main", "no_mount": true, "owner_pid": 1}`, "invalid_argument: .*owner_pid"},
		{"Advance", `{"mount": "job"}`, "invalid_argument: ref is empty"},
		{"Advance", `{"mount": "missing", "ref": "main"}`, `not_found: .*"missing"`},
		{"Advance", `{"mount": "job", "ref": "plain"}`, "failed_precondition: .*no import from git"},
		{"Advance", `{"mount": "job", "commit": "main"}`, `invalid_argument: .*"commit"`},
		{"Restore", `{"mount": "job"}`, "invalid_argument: ref is empty"},
		{"Import", `{"name": "main", "path": "/", "detached": true}`, "invalid_argument: .*git"},
	} {
		require.Regexp(t, "^"+test.expected, f.run(`curl -s --unix-socket $TINE_SOCKET --json '`+test.body+`' \
			http://tine/tine.v1.HostService/`+test.method+` | jq -r '.code + ": " + .message'`), test.body)
	}
}

func TestUnnamedForkIsNamedAfterItsSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, gittest.Shell{})
	f.run(setupScript)
	f.runCommits(`
		get_name() { tine fork "$@" --no-mount --json | jq -r .workspace; }
		tine fork main@1 --name built --no-mount; git -C author commit -q --allow-empty -m inner
		inner=$(git -C author rev-parse HEAD); push 'echo 2 >d1/f1'
		name=$(get_name built --advance main --request-id first); expect built "${name%-*}"
		expect $name "$(on_host1 get_name built --advance main --request-id first)"
		test $name != "$(get_name built --advance main)"
		name=$(get_name main@git:$inner); expect main "${name%-*}"`)
}
