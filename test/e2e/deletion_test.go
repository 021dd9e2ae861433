package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

func TestOldDiskDeletesNoWorkspaceThatWasUnmountedSince(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	forked, err := client.New(client.Config{Socket: h.node.Socket}).Fork(t.Context(),
		&tinev1.ForkRequest{Ref: "main", Name: "job", OwnerPid: uint32(os.Getpid())})
	require.NoError(t, err)
	h.stopDaemon() // After an unclean stop the fork could not be saved.
	h.runScript(h.node.DataDirectory, "cp -a --sparse=always . ../old")
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	h.runScript(forked.GetMount().GetPath(), "touch saved")
	h.runTine("unmount", "job", "--checkpoint")

	// The record names an earlier boot, so its owner has exited.
	require.NoError(t, h.startAfter(`data=$PWD; cd ..; mv "$data" new; mv old "$data"
		sed -i 's/"boot_id":"/&earlier-/' "$data"/mounts/*.json`))
	h.waitUntil("the end of the removal", func() bool { return h.runScript(h.node.DataDirectory, "ls mounts") == "" })
	require.Equal(t, []change{{"saved", "added"}}, h.runTine("diff", "job").Changes)
}

func TestLastCopyOfALostCheckpointGoesOnlyByDiscard(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "intact")
	names := []string{"mounted", "unmounted"}
	for _, name := range names {
		h.runScript(h.runTine("fork", "main", "--name", name).Path, "echo acknowledged > work")
	}
	rollBack := h.saveCatalog("restore")
	for _, name := range names {
		h.runTine("unmount", name, "--checkpoint")
		h.runTine("mount", name)
	}
	h.waitForUnmountedLayers(0)
	step := h.pauseAt("unmounted-before-scan")
	h.runTine("unmount", "unmounted")
	step.waitUntilReached()
	rollBack()
	h.waitForState("mounted", "fenced")
	step.resume()

	h.requireError("unsaved_changes", "no longer has all of checkpoint mounted@1", "unmount", "mounted")
	h.waitForNames([]string{"intact", "mounted", "unmounted"}, "--local")
	h.runScript("", `until tine status mounted | grep 'last copy'; do ((SECONDS < 60)); done
		tine host drain --unmount; tine host resume`)
	h.waitForNames(names, "--local")
	h.runTine("rescue", "mounted", "--name", "copy")
	require.Equal(t, "acknowledged\n", h.runScript("", "tine export copy - | tar -xO ./work"))
	h.runTine("rescue", "unmounted", "--name", "rescued")
	require.Equal(t, "acknowledged\n", h.runScript(h.runTine("mount", "rescued").Path, "cat work"))
}

func TestRejectedRestoreKeepsItsTargetUnderKeepLast(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo good > work")
	path := h.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
	writer, err := os.Create(path + "/work")
	require.NoError(t, err)
	h.requireError("unsaved_changes", "", "restore", "job", "job@0")
	require.NoError(t, writer.Close())
	h.runScript("", "tine unmount job; tine gc; tine mount job; tine restore job job@0")
	require.Equal(t, "good\n", h.runScript(path, "cat work"))
	h.requireError("not_found", "retains", "fork", "job@0")
}

func TestStepOfTheLeadersClockDeletesNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job", "--ttl", "1h", "--no-mount")
	server := h.cluster.ListNodes(devcluster.RoleServer)[0]
	const collect = "tine gc; tine delete --older-than 1h; tine log job"
	h.runScript(server.Directory, "touch step-wall-clock; "+collect)
	require.NoError(t, h.cluster.Kill(t.Context(), server.Name))
	require.NoError(t, h.cluster.Start(t.Context(), server.Name))
	require.NoError(t, h.cluster.WaitUntilReady(t.Context()))
	h.runScript("", collect+"; tine set job --ttl 1ms; while tine log job; do ((SECONDS < 60)); tine gc; done")
}

func TestMountWhoseHeadIsLostDuringItsReplayEndsFenced(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch -d @1000 file")
	rollBack := h.saveCatalog("restore")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "rm file")
	h.runScript("", "tine restore job main; tine unmount job")
	h.waitForUnmountedLayers(0) // It would be kept as the last copy of the lost head.
	step := h.pauseAt("mount-after-overlay")
	waitForReply := h.startTine("mount", "job", "--request-id", "mount")
	step.waitUntilReached()
	rollBack()
	step.resume()
	require.Equal(t, "fenced", waitForReply().Error.Code)
	require.Empty(t, h.runTine("list", "--local").Workspaces)
}

func TestRejectedRestoresTrimNothingThatARestoreOverwrote(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch log")
	path := h.runTine("fork", "main", "--name", "job", "--keep-last", "1").Path
	h.runScript(path, "echo overwritten > work; tine restore job main")
	writer, err := os.Create(path + "/log")
	require.NoError(t, err)
	for range limits.MaxExemptCount + 1 {
		_, err := writer.WriteString("line\n")
		require.NoError(t, err)
		h.requireError("unsaved_changes", "", "restore", "job", "main")
	}
	require.NoError(t, writer.Close())
	require.Equal(t, "overwritten\n", h.runScript("", "tine export job@1 - | tar -xO ./work"))
}

func TestDiscardDeletesItsWorkspaceAfterANewEpochAndARestartInAnOutage(t *testing.T) {
	t.Parallel()
	h, observer := startHosts(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "touch saved")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	observer.runScript("", "while tine list | grep "+h.node.Name+"; do ((SECONDS < 60)); sleep 0.1; done")
	require.NoError(t, h.cluster.Start(t.Context(), h.node.Name))
	h.waitForState("job", "writable")
	epoch := h.runTine("checkpoint", "job").Epoch

	server := h.cluster.ListNodes(devcluster.RoleServer)[0].Name
	require.NoError(t, h.cluster.Kill(t.Context(), server))
	require.NoError(t, h.startAfter("true"))
	require.GreaterOrEqual(t, h.runTine("status", "job").Epoch, epoch)
	request := &tinev1.DiscardRequest{RequestId: "id", Mount: "job", DeleteWorkspace: true}
	_, err := client.New(client.Config{Socket: h.node.Socket, Timeout: 2 * time.Second}).Discard(t.Context(), request)
	require.ErrorIs(t, err, client.OutcomeUnknown)
	h.waitForNames(nil, "--local")
	require.NoError(t, h.startAfter("true"))
	require.NoError(t, h.cluster.Start(t.Context(), server))
	h.waitForNames([]string{"main"})
}

func TestRepeatedImportSetsNoOptionOfALaterWorkspace(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	arguments := []string{"import", h.newDirectory(), "job", "--label", "expendable=1", "--request-id", "import"}
	step := h.pauseAt("checkpoint-after-publish")
	waitForReply := h.startTine(append(arguments, "--timeout", "10s")...)
	step.waitUntilReached()
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	other.runTine("cluster", "remove-host", h.node.Name)
	other.runScript("", "tine delete job; tine fork main --name job --no-mount")
	other.requireError("not_found", "the import is saved", arguments...)
	require.Empty(t, other.runTine("list", "--selector", "expendable").Workspaces)
	require.Equal(t, "outcome_unknown", waitForReply().Error.Code)
}

func TestSelectionDeletesAWorkspaceWhoseUnmountWasFinishedAfterACrash(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job", "--label", "expendable=1")
	defer h.pauseAt("unmounted-before-scan").resume()
	h.runScript(h.node.Directory, "touch unmount-after-commit.crash; tine unmount job")
	h.runTine("delete", "--selector", "expendable")
	require.NoFileExists(t, h.node.Directory+"/unmount-after-commit.crash")
	require.Len(t, h.runTine("list").Workspaces, 1)
}
