package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// cloneInto gives the stopped host clone a copy of h's data directory and certificate, and restarts h.
// The two share a mount namespace here, so the copy's mounts move to clone's own mount directory.
// The copy's host.json names its own directory, as on another machine, so only the servers can reveal the original.
func (h host) cloneInto(clone host) {
	h.Helper()
	for _, stopped := range []host{h, clone} {
		require.NoError(h, h.cluster.Kill(h.Context(), stopped.node.Name))
		require.NoError(h, h.cluster.DetachMounts(h.Context(), stopped.node.Name))
	}
	h.runScript("", "FROM="+h.node.Directory+" TO="+clone.node.Directory+`
		sync -f $FROM; rm -rf $TO/data; cp -a --sparse=always $FROM/data $FROM/host.pem $TO
		find $TO/data/mounts $TO/data/host.json -type f -exec sed -i "s|$FROM/|$TO/|g" {} +
		mkdir -p $TO/mounts; cp -a $FROM/mounts/. $TO/mounts`)
	require.NoError(h, h.cluster.Start(h.Context(), h.node.Name))
	h.waitForHealth(h.node, "200", "")
}

func TestClonedHostIsFencedBeforeItPublishes(t *testing.T) {
	t.Parallel()
	original, clone := startHosts(t, devcluster.Options{ServerCount: 1})
	original.importScript("main", "echo base > base")
	path := original.runTine("fork", "main", "--name", "job").Path
	original.runScript(path, "echo copied > copied; sync copied .")
	original.runTine("checkpoint", "job")
	original.cloneInto(clone)
	original.waitForState("job", "writable")

	original.runScript(path, "echo first > first")
	upload := original.pauseAt("checkpoint-before-publish")
	waitForCheckpoint := original.startTine("checkpoint", "job")
	upload.waitUntilReached()
	require.NoError(t, clone.cluster.Start(t.Context(), clone.node.Name))
	for range 2 {
		clone.requireError("fenced", "clone", "checkpoint", "job")
	}
	upload.resume()
	require.Zero(t, waitForCheckpoint().exitStatus)

	clone.waitForState("job", "fenced")
	clonePath := clone.runTine("status", "job").Path
	clone.runScript(clonePath, "! touch second 2>/dev/null || exit 1")
	clone.waitForHealth(clone.node, "503", "clone")
	original.runScript(path, "echo third > third")
	original.runTine("checkpoint", "job")
	require.Equal(t, "base\ncopied\nfirst\nthird\n", original.runScript(original.runTine("fork", "job").Path, "ls"))

	// The remedy that the error gives.
	clone.runScript(clone.node.DataDirectory, "rm host.json")
	clone.restartDaemon()
	clone.waitForHealth(clone.node, "200", "")
	clone.runTine("rescue", "job", "--name", "rescued")
	clone.runTine("discard", "job")
	require.Equal(t, "base\ncopied\n", clone.runScript(clone.runTine("mount", "rescued").Path, "ls"))
	require.Equal(t, "writable", original.runTine("status", "job").State)
}

func TestIdleCloneNamesTheCause(t *testing.T) {
	t.Parallel()
	original, clone := startHosts(t, devcluster.Options{ServerCount: 1})
	original.importScript("main", "echo base > base")
	original.cloneInto(clone)
	require.NoError(t, clone.cluster.Start(t.Context(), clone.node.Name))
	clone.requireError("fenced", "same host id", "fork", "main")
	require.Contains(t, clone.runScript("", "tine host status"), "clone")
	require.Equal(t, "writable", original.runTine("fork", "main").State)
}

// The original sends no renewal for as long as the clone runs.
func TestCloneIsFencedWhileTheOriginalsWorkerIsReplaced(t *testing.T) {
	t.Parallel()
	original, clone := startHosts(t, devcluster.Options{ServerCount: 1})
	original.importScript("main", "echo base > base")
	path := original.runTine("fork", "main", "--name", "job").Path
	original.runScript(path, "echo unsaved > unsaved")
	clone.stopDaemon()
	original.runScript(original.node.Directory,
		"cp host.pem "+clone.node.Directory+"; cp data/host.json "+clone.node.DataDirectory)

	recovery := original.pauseAt("worker-before-recovery")
	original.killWorker()
	recovery.waitUntilReached()
	require.NoError(t, clone.cluster.Start(t.Context(), clone.node.Name))
	clone.requireError("fenced", "same host id", "fork", "main")
	clone.killWorker()
	clone.requireError("fenced", original.node.DataDirectory, "fork", "main")
	recovery.resume()
	original.waitForState("job", "writable")
	original.runTine("checkpoint", "job")
	require.Equal(t, "base\nunsaved\n", original.runScript(original.runTine("fork", "job").Path, "ls"))

	// Once the original has stopped, the copy is a data directory that has moved.
	original.stopDaemon()
	clone.restartDaemon()
	clone.waitForHealth(clone.node, "200", "")
	require.Contains(t, clone.runScript(clone.node.DataDirectory, "cat host.json"), clone.node.DataDirectory)
}

// Two copies of a running machine share the session and the attempt counter. The test gives one disk the state that
// the second copy's would have: the attempt number that the first has published, for other contents.
func TestCloneThatCrashedInACheckpointIsFenced(t *testing.T) {
	t.Parallel()
	h, other := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > base")
	path := h.runTine("fork", "main", "--name", "job").Path
	h.runScript(path, "echo first > first")
	h.runTine("checkpoint", "job")
	h.runScript(path, "rm first; echo second > second")
	h.runAmongLayers(`layer=$(echo $LAYERS/*)
		record=$(getfattr --only-values -n trusted.tine.layer $layer |
				jq -R -r 'sub("\"nonce\":[0-9]+"; "\"nonce\":1")')
		setfattr -n trusted.tine.layer -v "$(printf %-512s "$record")" $layer`)
	h.killWorker()

	h.requireError("fenced", "a clone of this host has saved checkpoint job@1", "checkpoint", "job")
	h.runTine("rescue", "job", "--name", "rescued")
	require.Equal(t, "base\nfirst\n", other.runScript(other.runTine("fork", "job").Path, "ls"))
	require.Equal(t, "base\nsecond\n", other.runScript(other.runTine("fork", "rescued").Path, "ls"))
}

// Both copies have the same mount ids, and here one mount namespace.
func TestCloneLeavesTheOriginalsPlaceholder(t *testing.T) {
	t.Parallel()
	original, clone := startHosts(t, devcluster.Options{ServerCount: 1})
	original.importScript("main", "echo base > base")
	path := original.runTine("fork", "main", "--name", "job").Path
	original.runScript(path, "sync -f .")
	original.cloneInto(clone)
	original.waitForState("job", "writable")
	original.startShell(path)
	original.stopDaemon()
	const placeholder = "fuse.tine-unavailable\n"
	require.Equal(t, placeholder, original.runScript("", "findmnt -n -o FSTYPE --mountpoint "+path))

	require.NoError(t, clone.cluster.Start(t.Context(), clone.node.Name))
	require.Equal(t, "base\n", clone.runScript(clone.runTine("status", "job").Path, "ls"))
	require.Equal(t, placeholder, original.runScript("", "findmnt -n -o FSTYPE --mountpoint "+path))
}
