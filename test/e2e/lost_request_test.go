package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestLostCheckpointIsNotAcknowledgedAgain(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, h, _ host, method string) {
		path := h.runTine("fork", "main", "--name", "job").Path
		h.runScript(path, "echo kept > file")
		kept := h.runTine("checkpoint", "job", "--request-id", "kept")
		rollBack := h.saveCatalog(method)
		h.runScript(path, "echo lost > file")
		lostCalls := [][]string{
			{"checkpoint", "job", "--request-id", "lost-checkpoint"},
			{"fork", "main", "--no-mount", "--request-id", "lost-fork"},
			{"set", "main", "--protect", "--request-id", "lost-set"},
		}
		for _, arguments := range lostCalls {
			h.runTine(arguments...)
		}
		h.runTine("fork", "main", "--name", "late")
		h.runTine("unmount", "late", "--checkpoint", "--request-id", "lost-unmount")
		rollBack()
		h.waitForState("job", "fenced")

		for _, arguments := range lostCalls {
			h.requireError("failed_precondition", "before a restore or recovery", arguments...)
		}
		h.requireError("not_found", "has unmounted", "unmount", "late", "--checkpoint", "--request-id", "lost-unmount")
		require.Equal(t, kept, h.runTine("checkpoint", "job", "--request-id", "kept"))
		rescue := []string{"rescue", "job", "--name", "rescued", "--request-id", "later"}
		rescued := h.runTine(rescue...)
		h.applyToRole(devcluster.RoleServer, h.cluster.Kill)
		require.Equal(t, rescued, h.runTine(rescue...))
	})
}

func TestCorruptCheckpointIsNotAcknowledgedAgain(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, h, _ host, method string) {
		h.runScript(h.runTine("fork", "main", "--name", "job").Path, "head -c 2M /dev/urandom > large")
		save := []string{"checkpoint", "job", "--request-id", "save"}
		h.runTine(save...)
		h.runTine("unmount", "job")
		h.waitForUnmountedLayers(0)
		rollBack := h.saveCatalog(method)
		h.runScript("", "tine delete job; "+collectPastBackupScript)
		rollBack()
		h.requireError("corrupt", "job@1 has lost packs", "fork", "job")
		h.requireError("failed_precondition", "before a restore or recovery", save...)
	})
}

func TestRepeatedRunDoesNotCreateItsLostWorkspaceAgain(t *testing.T) {
	runWithEachRollback(t, func(t *testing.T, first, _ host, method string) {
		getCommand := func(name string) string {
			return "tine run main --name " + name + " --request-id " + name + " -- touch output 2>&1"
		}
		first.runScript("", getCommand("kept"))
		rollBack := first.saveCatalog(method)
		first.runScript("", getCommand("lost"))
		rollBack()
		require.Contains(t, first.runScript("", "! "+getCommand("lost")), "which has lost its result")
		require.Contains(t, first.runScript("", "! "+getCommand("kept")), "has started the command")
		first.waitForNames([]string{"kept", "main"})
	})
}
