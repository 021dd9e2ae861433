package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestExportSurvivesTheDeathOfItsWorker(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	for _, name := range []string{"export-before-completion", "export-after-move", "export-before-response"} {
		expected := h.importScript(name, "mkdir a b; echo first | tee a/file b/file c; chmod 555 a")
		output := h.newDirectory() + "/output"
		step := h.pauseAt(name)
		arguments := []string{"export", name, output, "--request-id", name}
		waitForReply := h.startTine(arguments...)
		step.waitUntilReached()
		// Only an export that has published nothing may take the new head.
		if newer := h.importScript(name, "echo second > d"); name == "export-before-completion" {
			expected = newer
		}
		h.killWorker()
		step.resume()
		require.Contains(t, []string{"", "outcome_unknown"}, waitForReply().Error.Code)
		h.runTine(arguments...)
		requireEqualTrees(t, expected, output)
	}
}

func TestExportsThatStartTogetherDoNotShareADirectory(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo first > a")
	output := h.newDirectory()
	step := h.pauseAt("export-before-directory")
	waitForReply := h.startTine("export", "main", output)
	step.waitUntilReached()
	h.runScript(output, "echo second > b") // Another export has passed the same check, and has finished.
	step.resume()
	require.Equal(t, "already_exists", waitForReply().Error.Code)
	require.Equal(t, "b\n", h.runScript(output, "ls -A"))
}
