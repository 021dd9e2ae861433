package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCheckpointThatCommittedBeforeItsHostWasRemovedHasNoFinalError(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript("", `echo work > "$(tine fork main --name job --json | jq -r .path)/file"`)
	step := h.pauseAt("checkpoint-after-publish")
	waitForReply := h.startTine("checkpoint", "job", "--request-id", "save")
	step.waitUntilReached()
	other.runTine("cluster", "remove-host", h.node.Name)
	h.killWorker()
	step.resume()
	require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
	h.requireError("outcome_unknown", "on another host", "checkpoint", "job", "--request-id", "save")
	other.requireError("not_found", "", "checkpoint", "main", "--request-id", "save")
	require.EqualValues(t, 1, other.runTine("checkpoint", "job", "--request-id", "save").Sequence)
	other.requireError("not_found", "", "checkpoint", "job", "--request-id", "never-sent")
	other.runTine("mount", "job", "--read-only")
	require.EqualValues(t, 1, other.runTine("checkpoint", "job", "--request-id", "save").Sequence)
	other.runScript("", "tine export job - | tar -xO ./file | grep -x work")
}
