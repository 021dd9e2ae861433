package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// startAfter runs script in the data directory of a stopped daemon, and starts that.
func (h host) startAfter(script string) error {
	h.Helper()
	require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
	require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
	h.runScript(h.node.DataDirectory, script)
	return h.cluster.Start(h.Context(), h.node.Name)
}

func (h host) listLocalStates() []string {
	states := []string{}
	for _, listed := range h.runTine("list", "--local").Workspaces {
		states = append(states, listed.State)
	}
	return states
}

func TestHostDoesNotStartWithoutItsLayerFilesystem(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo unsaved > file")

	require.ErrorContains(t, h.startAfter("mv layers real; mkdir layers"), "mount its filesystem")
	// Release 0.1.0 recorded no identity.
	require.ErrorContains(t, h.startAfter("rm layers.json real/identity.json"), "mount its filesystem")
	require.NoError(t, h.startAfter("rmdir layers; mv real layers"))
	require.ErrorContains(t, h.startAfter("mv layers real; mkdir layers; touch layers/other"), "has identity")
	require.NoError(t, h.startAfter("rm layers/other; rmdir layers; mv real layers"))
	require.Equal(t, "unsaved\n", h.runScript(path, "cat file"))

	h.runTine("discard", "job")
	require.NoError(t, h.startAfter("rm -r layers"))
	h.waitUntil("a fork", func() bool { return h.tryTine("fork", "main").exitStatus == 0 })
}

func TestOldDataDirectoryDeletesNoLayerAndInventsNone(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo unsaved > file")
	require.NoError(t, h.cluster.Kill(t.Context(), h.cluster.ListNodes(devcluster.RoleServer)[0].Name))

	h.stopDaemon()
	require.NoError(t, h.startAfter("mv mounts newer"))
	require.Equal(t, []string{"unrecovered"}, h.listLocalStates())
	require.NoError(t, h.startAfter("cp newer/* mounts"))
	require.Equal(t, "unsaved\n", h.runScript(path, "cat file"))

	h.runTine("discard", "job")
	// The record of the discard stays until the catalog has confirmed it.
	require.NoError(t, h.startAfter("rm mounts/*; cp newer/* mounts"))
	h.requireError("failed_precondition", "its layer is missing", "status", "job")
	h.runScript("", "! touch "+path+"/outside || exit 1")
	h.runTine("discard", "job")
	require.Empty(t, h.listLocalStates())
	h.runScript("", "! mountpoint -q "+path+" || exit 1")
}

func TestMissingLayerOfANewMountIsNotReplaced(t *testing.T) {
	t.Parallel()
	// Each case has a script for before the fork, and one that takes the layer away.
	cases := map[string]struct {
		before, after string
		flags         []string
	}{
		"deleted directory": {after: `mkdir volume; mount -o loop layers/shared.img volume
			rm -r volume/directories/*; umount volume`},
		"deleted image": {after: "rm layers/used/*.img", flags: []string{"--max-bytes", "16MiB"}},
		"older volume":  {before: "cp --sparse=always layers/shared.img older", after: "mv older layers/shared.img"},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			h.importScript("main", "true")
			if test.before != "" {
				h.stopDaemon()
				require.NoError(t, h.startAfter(test.before))
				h.waitUntil("a fork", func() bool {
					return h.tryTine("run", "main", "--rm", "--", "true").exitStatus == 0
				})
			}
			path := h.runTine(append([]string{"fork", "main", "--name", "job"}, test.flags...)...).Path
			h.runScript(path, "echo durable > file; sync file .")
			require.NoError(t, h.startAfter(test.after))
			h.requireError("failed_precondition", "its layer is missing", "status", "job")
		})
	}
}
