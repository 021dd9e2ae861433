package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestDrainCountsNewAndUnrecoveredMounts(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	const drain = "tine host drain --unmount --json | jq .mount_count"
	step := h.pauseAt("mount-before-lease")
	waitForReply := h.startTine("fork", "main", "--name", "job")
	step.waitUntilReached()
	count := h.runScript("", drain)
	step.resume()
	h.runScript(waitForReply().Path, "echo work > unsaved; sync -f .")
	require.Equal(t, "1\n", count)

	require.NoError(t, h.startAfter("truncate -s 5 mounts/*.json"))
	require.Equal(t, []string{"unrecovered"}, h.listLocalStates())
	require.Equal(t, "1\n", h.runScript("", drain))
	require.Contains(t, h.runScript("", "tine host drain --unmount 2>&1"), "could not be recovered")
}

func TestDrainTrimsNoCheckpointOfAMountInUse(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	paths := map[string]string{}
	for _, name := range []string{"busy", "excluded", "idle", "unlimited"} {
		paths[name] = h.runTine("fork", "main", "--name", name, "--exclude", "excluded").Path
		h.runScript(paths[name], "touch saved; tine checkpoint; touch unsaved "+name)
		if name != "unlimited" {
			h.runTine("set", name, "--keep-last", "1")
		}
	}
	for _, name := range []string{"busy", "unlimited"} {
		_, stop := h.startShell(paths[name])
		defer stop()
	}
	require.Contains(t, h.runScript("", "tine host drain --unmount"), `"busy" stays`)
	h.runScript(paths["busy"], "touch later")
	h.runTine("host", "drain", "--unmount")
	h.waitForNames([]string{"busy", "excluded", "unlimited"}, "--local")
	for name, expected := range map[string]uint64{"busy": 3, "excluded": 2, "idle": 2, "unlimited": 2} {
		require.Equal(t, expected, h.runTine("log", name).Checkpoints[0].Sequence, name)
		h.runTine("verify", name+"@1")
	}
}

func TestDrainSavesAMountThatWaitsToReturnAfterARestart(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "echo work > unsaved")
	_, stop := h.startShell(path)
	defer stop()
	h.restartDaemon()
	h.waitForState("job", "read_only")
	h.runTine("host", "drain", "--unmount")
	require.Equal(t, []string{"read_only"}, h.listLocalStates())
	exported := h.newDirectory()
	h.runTine("export", "job", exported)
	require.FileExists(t, exported+"/unsaved")
}

func TestDrainSaysWhyAnIdleMountStays(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job", "--exclude", "output").Path, "touch output")
	output := h.runScript("", "tine host drain --unmount")
	require.Contains(t, output, `the mount of "job" stays`)
	require.Contains(t, output, "--discard-excluded")
}

func TestDrainWarnsOfWhatItCannotPreserve(t *testing.T) {
	t.Parallel()
	h, path := startHostWithJob(t)
	h.runScript(path, "mkfifo pipe; touch owned; chown 1234 owned")
	output := h.runScript("", "tine host drain --unmount --json | jq -r '.warnings[]'")
	require.Regexp(t, `workspace "job": .*pipe`, output)
	require.Regexp(t, `workspace "job": .*owner`, output)
}
