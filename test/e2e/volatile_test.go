package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestDisposableForkKeepsItsCheckpointButIsNeverSavedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	first, second, diskPath := startHostsWithSmallDisk(t)
	second.importScript("main", "echo base > renamed")
	// The owner process outlives the power loss, so that the mount stays.
	first.startRun("disposable", 0, "--rm", "--no-namespace")
	path := first.runTine("status", "disposable").Path
	durable := first.runTine("fork", "main", "--name", "durable").Path
	require.Contains(t, first.runScript(path, "findmnt -no OPTIONS ."), "volatile")
	require.NotContains(t, first.runScript(durable, "findmnt -no OPTIONS ."), "volatile")
	first.runScript(path, "echo saved > file; tine checkpoint; echo unsaved > file; mv renamed moved")
	first.runScript(durable, "echo synced > file; sync file")

	first.cutPower(diskPath)
	first.waitForState("durable", "writable")
	require.Equal(t, "synced\n", first.runScript(durable, "tine checkpoint > /dev/null; cat file"))
	require.Equal(t, "read_only", first.runTine("status", "disposable").State)
	for range 2 {
		first.requireError("corrupt", "any file of layer", "checkpoint", "disposable")
	}
	require.NotContains(t, first.runScript("", "tine checkpoint disposable 2>&1 || true"), "tine rescue")
	first.requireError("corrupt", "any file of layer", "rescue", "disposable", "--name", "rescued")
	require.Equal(t, "saved\nbase\n", second.runScript(second.runTine("fork", "disposable").Path, "cat file renamed"))
	first.runTine("discard", "disposable")
}

func TestLayersWithTheirOwnImagesAreSavedAfterACleanStop(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	ownerPIDs := map[string]int{"idle": os.Getpid(), "used": os.Getpid(), "durable": 0}
	for name, ownerPID := range ownerPIDs {
		forked, err := client.New(client.Config{Socket: h.node.Socket}).Fork(t.Context(), &tinev1.ForkRequest{
			Ref: "main", Name: name, OwnerPid: uint32(ownerPID), MountOptions: &tinev1.MountOptions{MaxBytes: 16 << 20},
		})
		require.NoError(t, err)
		h.runScript(forked.GetMount().GetPath(), "echo unsaved > file; fallocate -l 1M preallocated")
	}
	_, stopShell := h.startShell(h.runTine("status", "used").Path)
	h.stopDaemon()
	stopShell() // Its overlay has kept the image mounted until now.
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	for name := range ownerPIDs {
		h.waitForState(name, "writable")
		h.runTine("checkpoint", name)
		require.Equal(t, "unsaved\n", h.runScript("", "tine cat "+name+" file"))
	}
}

func TestLastCopyInAVolatileImageOutlastsACrashBeforeItsCheck(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	forked, err := client.New(client.Config{Socket: h.node.Socket}).Fork(t.Context(), &tinev1.ForkRequest{
		Ref: "main", Name: "job", OwnerPid: uint32(os.Getpid()), MountOptions: &tinev1.MountOptions{MaxBytes: 16 << 20},
	})
	require.NoError(t, err)
	expected := h.runScript(forked.GetMount().GetPath(),
		"head -c 150000 /dev/urandom | tee saved | sha256sum; tine checkpoint > /dev/null")
	h.deleteLargestPack()
	step := h.pauseAt("unmounted-before-scan")
	h.runTine("unmount", "job")
	step.waitUntilReached()
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	require.NoError(t, h.startDaemon())
	step.resume()
	h.rescueKeptLayer("job", "may hold its last copy")
	require.Equal(t, expected, h.runScript("", "tine cat rescued saved | sha256sum"))
}
