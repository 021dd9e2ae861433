package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestThinningKeepsAnAutosaveThatACheckpointCallReturned(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo original > file")
	path := h.runTine("fork", "main", "--name", "job", "--no-staging").Path
	// After the first script the capture is empty. After the second, the built snapshot equals the head.
	for index, script := range []string{"true", "chmod +x file; chmod -x file", "", ""} {
		h.runScript(path, fmt.Sprintf("echo %d > file", index+1))
		h.runTine("checkpoint", "job", "-m", "autosave")
		if script != "" {
			ref := h.runScript(path, script+"; tine checkpoint job --quiet")
			require.Equal(t, fmt.Sprintf("job@%d\n", index+1), ref)
		}
	}
	set := "tine cluster retention set thin --all --thin 0s=36500d"
	require.Contains(t, h.runScript("", set+" --dry-run"), "Would release 1 checkpoint")
	h.runScript("", set)
	h.waitUntil("the policy is applied", func() bool { return len(h.runTine("log", "job").Checkpoints) == 4 })
	require.Equal(t, "1\n2\n", h.runScript("", "tine cat job@1 file; tine cat job@2 file"))
}

func TestRetentionPolicyThinsAutosavesAndLeavesTheRestReadable(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo original > file")
	for _, name := range []string{"job", "other"} {
		path := h.runTine("fork", "main", "--name", name, "--label", "kind="+name, "--no-staging").Path
		for index, message := range []string{"autosave", "autosave", "manual", "autosave", "autosave", "autosave"} {
			h.runScript(path, fmt.Sprintf("echo %[1]d > file; echo %[1]d > added%[1]d", index+1))
			h.runTine("checkpoint", name, "-m", message)
		}
		h.runTine("unmount", name)
	}
	h.runTine("fork", "job@4", "--name", "child", "--no-mount")
	set := "tine cluster retention set thin --selector kind=job --thin 1ms=36500d"
	require.Contains(t, h.runScript("", set+" --dry-run"), "Would release 3 checkpoints of 1 workspaces")
	require.NotContains(t, h.runScript("", "tine cluster retention list"), "thin")
	require.Len(t, h.runTine("log", "job").Checkpoints, 7)

	h.runScript("", set)
	require.Contains(t, h.runScript("", "tine cluster retention list"), "kind=job")
	h.waitUntil("the policy is applied", func() bool { return len(h.runTine("log", "job").Checkpoints) == 4 })
	h.runTine("gc")
	h.runTine("verify", "--all")
	for _, sequence := range []string{"3", "4", "6"} {
		script := fmt.Sprintf("tine cat job@%[1]s file; tine cat job@%[1]s added1", sequence)
		require.Regexp(t, "^"+sequence+"\n1", h.runScript("", script))
	}
	h.requireError("not_found", "retention policy", "fork", "job@2")
	require.Len(t, h.runTine("log", "other").Checkpoints, 7)
	require.Contains(t, h.runScript("", "tine cluster status"), "free on the leader's disk")

	h.runTine("cluster", "retention", "remove", "thin")
	h.requireError("not_found", "thin", "cluster", "retention", "remove", "thin")
	h.requireError("invalid_argument", "--all", "cluster", "retention", "set", "thin", "--keep-for", "1d")
}
