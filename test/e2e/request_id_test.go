package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestReusedRequestIDNeverReportsWorkThatWasNotDone(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.importScript("release", "touch release")
	mount := h.runTine("fork", "main", "--name", "job", "--request-id", "fork")
	h.runScript(mount.Path, "touch saved; tine checkpoint --request-id checkpoint; touch unsaved")
	h.runTine("discard", h.runTine("fork", "main").Workspace, "--request-id", "discard")

	for name, arguments := range map[string][]string{
		"fork of another ref":      {"fork", "release", "--name", "job", "--request-id", "fork"},
		"fork under another name":  {"fork", "main", "--name", "other", "--request-id", "fork"},
		"mount after fork":         {"mount", "release", "--request-id", "fork"},
		"unmount after checkpoint": {"unmount", "job", "--checkpoint", "--request-id", "checkpoint"},
		"discard after fork":       {"discard", "job", "--request-id", "fork"},
		"discard of another mount": {"discard", "job", "--request-id", "discard"},
	} {
		t.Run(name, func(t *testing.T) { h.withTest(t).requireError("invalid_argument", "request id", arguments...) })
	}
	h.requireError("invalid_argument", "request id", "unmount", "release", "--request-id", "checkpoint")
	require.Equal(t, mount.Path, h.runTine("fork", "main", "--name", "job", "--request-id", "fork").Path)
	require.Equal(t, []change{{"unsaved", "added"}}, h.runTine("status", "job").Changes)
}

func TestRequestIDIsResolvedAfterTheMountIsGone(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "touch file")
	checkpoint := []string{"checkpoint", "job", "--request-id", "checkpoint"}
	restore := []string{"restore", "job", "main", "--request-id", "restore"}
	saved := h.runTine(checkpoint...)
	restored := h.runTine(restore...)
	h.runTine("unmount", "job")

	t.Run("no mount", func(t *testing.T) {
		require.Equal(t, saved, h.withTest(t).runTine(checkpoint...))
		require.Equal(t, restored, h.withTest(t).runTine(restore...))
	})
	h.runTine("mount", "job", "--read-only")
	t.Run("read-only mount", func(t *testing.T) {
		require.Equal(t, saved, h.withTest(t).runTine(checkpoint...))
		require.Equal(t, restored, h.withTest(t).runTine(restore...))
	})
}

func TestRepeatedRunSavesOnceAndUnmounts(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	for _, expectedCode := range []string{"", "already_exists"} {
		result := h.tryTine("run", "main", "--name", "job", "--request-id", "run", "--", "sh", "-c", "echo line >> log")
		require.Equal(t, expectedCode, result.Error.Code)
		require.EqualValues(t, 1, h.runTine("log", "job").Checkpoints[0].Sequence)
		require.Empty(t, h.runTine("list", "--local").Workspaces)
	}
}

func TestDiscardDoesNotReportAMountThatIsBeingMadeAsMissing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.newDirectory()
	step := h.pauseAt("mount-after-record")
	waitForReply := h.startTine("fork", "main", path)
	step.waitUntilReached()
	assert.Equal(t, "unavailable", h.tryTine("discard", path).Error.Code)
	step.resume()
	require.Zero(t, waitForReply().Error)
	h.runTine("discard", path)
}

func TestRepeatedMountOfARestoredWorkspaceReportsThatItIsFenced(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	first.importScript("main", "true")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "touch work")
	first.runTine("restore", "job", "main")
	first.runTine("unmount", "job")
	path := first.newDirectory()
	step := first.pauseAt("mount-after-record")
	waitForReply := first.startTine("mount", "job", path)
	step.waitUntilReached()
	second.runTine("mount", "job", "--force")
	first.killWorker()

	require.Equal(t, "fenced", waitForReply().Error.Code)
	require.Empty(t, first.runTine("list", "--local").Workspaces)
}

func TestRepeatedDiscardKeepsALaterMountAfterManyOtherCalls(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job")
	h.runTine("discard", "job", "--request-id", "discard")
	daemon := client.New(client.Config{Socket: h.node.Socket})
	var group errgroup.Group
	group.SetLimit(32)
	for range 66_000 {
		group.Go(func() error {
			// The host records this request, and the control service rejects it without a commit.
			_, err := daemon.Delete(t.Context(), &tinev1.DeleteRequest{Name: "!"})
			if errors.Is(err, client.InvalidArgument) {
				return nil
			}
			return fmt.Errorf("expected invalid_argument: %w", err)
		})
	}
	require.NoError(t, group.Wait())
	h.runScript(h.runTine("mount", "job").Path, "touch work")
	h.killWorker()

	h.runTine("discard", "job", "--request-id", "discard")
	require.Equal(t, []change{{"work", "added"}}, h.runTine("status", "job").Changes)
}

func TestRequestIDIsBoundToItsKindAndArguments(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	first.importScript("release", "touch release")
	path := first.runTine("fork", "main", "--name", "job").Path
	first.runScript(path, "touch saved; tine checkpoint --request-id checkpoint")
	first.runTine("restore", "job", "main", "--request-id", "restore")
	first.runTine("set", "job", "--label", "a=1", "--request-id", "set")
	first.runTine("fork", "main", "--name", "other", "--no-mount", "--keep-last", "2", "--request-id", "fork")

	requireRejections := func(h host) {
		for _, arguments := range []string{
			"restore job release --request-id checkpoint",
			"restore job release --request-id restore",
			"checkpoint job --request-id restore",
			"set job --label a=2 --request-id set",
			"fork main --name other --no-mount --keep-last 3 --request-id fork",
		} {
			h.requireError("invalid_argument", "request id", strings.Fields(arguments)...)
		}
	}
	t.Run("on the same host", func(t *testing.T) { requireRejections(first.withTest(t)) })
	first.runTine("unmount", "job")
	second.runScript(second.runTine("mount", "job").Path, "touch unsaved")
	t.Run("on another host", func(t *testing.T) { requireRejections(second.withTest(t)) })
	require.EqualValues(t, 1, second.runTine("checkpoint", "job", "--request-id", "checkpoint").Sequence)
}

func TestRepeatedCallReturnsItsFirstResultInAnOutageToo(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runTine("fork", "main", "--name", "short")
	results := map[string]reply{}
	for _, command := range []string{
		"checkpoint job --request-id unchanged", "unmount short --request-id unmount",
		"delete short --request-id delete",
	} {
		results[command] = h.runTine(strings.Fields(command)...)
	}
	h.runScript(path, "touch later")
	requireFirstResults := func() {
		for command, expected := range results {
			require.Equal(t, expected, h.runTine(strings.Fields(command)...), command)
		}
	}
	requireFirstResults()
	require.NoError(t, h.cluster.Kill(t.Context(), h.cluster.ListNodes(devcluster.RoleServer)[0].Name))
	h.killWorker()
	requireFirstResults()
}

func TestRunWithALongRequestIDIsSaved(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	saved := h.runTine("run", "main", "--request-id", strings.Repeat("a", 80), "--", "touch", "file")
	require.EqualValues(t, 1, saved.Sequence)
	h.runTine("run", "main", "--rm", "--request-id", strings.Repeat("b", 75), "--", "true")
	require.Empty(t, h.runTine("list", "--local").Workspaces)
}

func TestRepeatedForkLeavesAnotherWorkspaceOfItsNameAlone(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	fork := []string{"fork", "main", "--name", "job", "--request-id", "fork"}
	first.runTine(fork...)
	first.runScript("", "tine discard job; tine delete job; tine fork main --name job --no-mount")
	second.runTine("fork", "main", "--name", "twin", "--no-mount")

	first.requireError("not_found", "has been deleted", fork...)
	require.Equal(t, second.runTine("mount", "twin").Epoch, second.runTine("mount", "job").Epoch)
}

func TestRequestThatNamedItsMountByDirectoryCanBeRepeated(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.newDirectory(), `
		repeat() { first=$(tine "$@" --json --request-id $1); test "$(tine "$@" --json --request-id $1)" = "$first"; }
		tine fork main work --name job; touch work/file
		repeat checkpoint work; repeat restore work main; repeat unmount work --checkpoint
		tine mount job work; repeat discard work
		tine mount job other; tine discard other --request-id discard && exit 1; tine status other`)
}

func TestRequestIDOfTheCurrentMountAcknowledgesNoOtherWorkspace(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir other")
	h.runTine("fork", "main", "--name", "other")
	require.Equal(t, "invalid_argument\n", h.runScript(h.runTine("fork", "main", "--name", "job").Path, `
		touch file; tine checkpoint job --request-id step >/dev/null
		{ tine checkpoint other --request-id step --json || true; } | jq -r .error.code`))
}
