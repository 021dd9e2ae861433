package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// mountJob mounts the workspace "job" with options, and returns its path and the warnings.
func (h host) mountJob(options ...string) (path, warnings string) {
	output := h.runScript("", "tine mount job --json "+strings.Join(options, " ")+" | jq -r '.path, .warnings[]'")
	path, warnings, _ = strings.Cut(output, "\n")
	return path, warnings
}

// remount is mountJob with an unmount, and returns the owner of the files in place of the path.
func (h host) remount(options ...string) (owner, warnings string) {
	path, warnings := h.mountJob(options...)
	owner = h.runScript(path, "stat --printf %u:%g file")
	h.runTine("unmount", "job")
	return owner, warnings
}

func TestWorkspaceKeepsItsMountOptionsOnAnotherHost(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", "touch file")
	first.runTine("fork", "main", "--name", "job", "--owner", jobOwner, "--autosave", "100ms", "--max-bytes", "16MiB",
		"--control-socket", first.newDirectory()+"/socket", "--at", "/workspace")
	first.runTine("set", "job", "--label", "a=1")

	path, warnings := second.mountJob("--force")
	require.Contains(t, warnings, "had a --control-socket")
	require.Contains(t, warnings, "had --at")
	require.Equal(t, jobOwner, second.runScript(path, "stat --printf %u:%g file; echo edit > file"))
	second.waitUntil("the edit is saved", func() bool { return second.runTine("status", "job").Sequence > 0 })
	second.runScript(path, "if fallocate -l 64M large; then exit 1; fi; rm -f large")
	second.runTine("unmount", "job", "--checkpoint")

	for _, step := range []struct {
		options       []string
		expectedOwner string
	}{
		{[]string{"--owner", "7:7", "--autosave", "0"}, "7:7"}, {nil, "7:7"}, {[]string{"--reset-options"}, "0:0"},
		{nil, "0:0"},
	} {
		owner, warnings := second.remount(step.options...)
		require.Equal(t, step.expectedOwner, owner, step.options)
		require.NotContains(t, warnings, "last mount")
	}

	first.runTine("fork", "main", "--name", "later", "--no-mount", "--owner", jobOwner)
	require.Equal(t, jobOwner, first.runScript(first.runTine("mount", "later").Path, "stat --printf %u:%g file"))
	require.Equal(t, "0:0", first.runScript(first.runTine("fork", "later").Path, "stat --printf %u:%g file"))
	first.requireError("invalid_argument", "autosave", "fork", "main", "--no-mount", "--autosave", "1ms")
}

func TestFailedMountKeepsTheStoredOptions(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	h.runTine("fork", "main", "--name", "job", "--no-mount")
	path := h.newDirectory()
	for _, expectedOwner := range []string{"0:0", jobOwner} {
		for _, option := range []string{"--owner=7:7", "--reset-options"} {
			failure := h.tryTine("mount", "job", path, option, "--control-socket", path+"/file/socket").Error
			require.Contains(t, failure.Message, "socket")
			owner, warnings := h.remount()
			require.Equal(t, expectedOwner, owner, option)
			require.NotContains(t, warnings, "last mount")
		}
		h.remount("--owner", jobOwner)
	}
}

func TestStoredOwnerGivesNoUserTheRightsOfAnother(t *testing.T) {
	t.Parallel()
	root := startHost(t, devcluster.Options{ServerCount: 1, HostArguments: []string{"--operator-group", operatorGroup}})
	operator := root.asUser(jobUser, operatorGroup)
	root.importScript("main", "touch file")
	root.runTine("fork", "main", "--name", "job", "--no-mount", "--owner", "7:7")

	owner, warnings := operator.remount()
	require.Equal(t, jobOwner, owner)
	require.Contains(t, warnings, "only root may mount for the workspace's --owner 7:7")
	owner, _ = root.remount()
	require.Equal(t, "7:7", owner)

	operator.remount("--owner", jobUser+":"+operatorGroup)
	owner, _ = operator.remount()
	require.Equal(t, jobUser+":"+operatorGroup, owner)
	owner, warnings = root.remount()
	require.Equal(t, "0:0", owner)
	require.Contains(t, warnings, "a user other than root has chosen")
}
