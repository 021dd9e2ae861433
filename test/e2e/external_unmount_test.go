package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCheckpointFailsWhileFilesAreBeneathAnUnmountedPath(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo inside > inside")
	require.Empty(t, h.runTine("status", "job").Reason)

	h.runScript("", "umount --lazy "+path)
	require.Contains(t, h.runTine("status", "job").Reason, "has unmounted it")
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)

	h.runScript(path, "echo outside > outside")
	h.requireError("failed_precondition", `such as "outside"`, "checkpoint", "job")
	h.requireError("failed_precondition", `such as "outside"`, "unmount", "job", "--checkpoint")

	// The remedy that the error gives.
	h.runScript(path, "mv outside "+h.newDirectory())
	h.runTine("unmount", "job", "--checkpoint")
	require.Equal(t, "base\ninside\n", h.runScript(h.runTine("mount", "job").Path, "ls"))
}

func TestCheckpointFailsWhileAnotherMountCoversThePath(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	path := h.runTine("fork", "main", "--name", "job").Path

	// A bind mount of the workspace itself hides nothing.
	h.runScript("", "mount --bind "+path+" "+path)
	h.runScript(path, "echo inside > inside")
	require.Empty(t, h.runTine("status", "job").Reason)
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)

	h.runScript("", "umount "+path+"; mount -t tmpfs cover "+path)
	h.runScript(path, "echo outside > outside")
	require.Contains(t, h.runTine("status", "job").Reason, "mounted over it")
	h.requireError("failed_precondition", `such as "outside"`, "checkpoint", "job")
	h.runScript("", "umount "+path)
	h.runTine("checkpoint", "job")
}

func TestCheckpointFailsWhileANewDirectoryAtThePathHasFiles(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	directory := h.newDirectory()
	h.runTine("fork", "main", directory+"/parent/job", "--name", "job")
	h.runScript(directory, "mv parent renamed; echo inside > renamed/job/inside")
	require.Contains(t, h.runTine("status", "job").Reason, "renamed a parent")
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)

	h.runScript(directory, "mkdir -p parent/job; echo outside > parent/job/outside")
	h.requireError("failed_precondition", `such as "outside"`, "checkpoint", "job")
	h.runScript(directory, "rm -r parent; mv renamed parent")
	require.Empty(t, h.runTine("status", "job").Reason)
	h.runTine("checkpoint", "job")
}

func TestRestartDoesNotHideFilesOutsideTheWorkspace(t *testing.T) {
	t.Parallel()
	for name, writeOutside := range map[string]func(h host, path string){
		"after an unmount": func(h host, path string) {
			h.runScript("", "umount --lazy "+path)
			h.runScript(path, "echo outside > outside")
			h.killWorker()
		},
		"after a reboot": func(h host, path string) {
			require.NoError(h, h.cluster.Kill(h.Context(), h.node.Name))
			require.NoError(h, h.cluster.DetachMounts(h.Context(), h.node.Name))
			h.runScript(path, "echo outside > outside")
			require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1})
			h.importScript("main", "echo base > base")
			path := filepath.Join(h.newDirectory(), "job")
			h.runTine("fork", "main", path, "--name", "job", "--control-socket", path+"/socket")
			h.runScript(path, "echo inside > inside")
			writeOutside(h, path)

			h.waitUntil("the reason", func() bool {
				return strings.Contains(h.tryTine("status", "job").Reason, `such as "outside"`)
			})
			h.requireError("failed_precondition", `such as "outside"`, "checkpoint", "job")
			require.Equal(t, "outside\n", h.runScript(path, "ls"))

			h.runScript(path, "mv outside "+h.newDirectory())
			h.waitForState("job", "writable")
			h.waitUntil("the control socket", func() bool {
				return h.withSocket(path+"/socket").tryTine("checkpoint").exitStatus == 0
			})
			require.Equal(t, "base\ninside\n", h.runScript(h.runTine("fork", "job").Path, "ls"))
		})
	}
}

// An explicit path is the same in both copies of the data directory.
func TestCloneDoesNotMountOverTheOriginal(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"with files": "true", "empty": "rm base"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, clone := startHosts(t, devcluster.Options{ServerCount: 1})
			original.importScript("main", "echo base > base")
			path := filepath.Join(original.newDirectory(), "job")
			original.runTine("fork", "main", path, "--name", "job")
			original.runScript(path, script+"; sync -f .")
			original.cloneInto(clone)
			original.waitForState("job", "writable")

			require.NoError(t, clone.cluster.Start(t.Context(), clone.node.Name))
			require.Contains(t, clone.runTine("status", "job").Reason, "is not mounted")
			original.runScript(path, "echo new > new")
			original.runTine("checkpoint", "job")
			require.Equal(t, "new\n", original.runScript(original.runTine("fork", "job").Path, "cat new"))
		})
	}
}
