package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestHostWithoutTheMountDeniesNoCallOfAnother(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "true")
	first.runScript(first.runTine("fork", "main", "--name", "job").Path, "touch saved")
	unmount := []string{"unmount", "job", "--checkpoint", "--request-id", "unmount"}
	saved := first.runTine(unmount...)
	require.Equal(t, saved.Digest, second.runTine(unmount...).Digest)
	second.requireError("invalid_argument", `"job"`, "unmount", "main", "--checkpoint", "--request-id", "unmount")
	second.requireError("not_found", "", "unmount", "job", "--request-id", "never-sent")

	// This unmount saves, and is then rejected for its excluded file.
	first.runScript(first.runTine("fork", "main", "--name", "kept", "--exclude", "*.tmp").Path, "touch saved a.tmp")
	rejected := []string{"unmount", "kept", "--checkpoint", "--request-id", "rejected"}
	first.requireError("unsaved_changes", "", rejected...)
	second.requireError("outcome_unknown", "kept@1", rejected...)

	require.NoError(t, first.cluster.Kill(t.Context(), first.cluster.ListNodes(devcluster.RoleServer)[0].Name))
	second.waitUntil("the host has noticed the outage", func() bool {
		return second.runScript("", "{ tine host status --json || true; } | jq .connected") == "false\n"
	})
	second.requireError("outcome_unknown", "cannot ask", rejected...)
	second.requireError("outcome_unknown", "cannot ask", "checkpoint", "kept", "--request-id", "checkpoint")
	second.requireError("not_found", "", "unmount", "mistyped")
	second.requireError("not_found", "", "checkpoint", "mistyped")
}
