package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestEditThatOnlyAnExcludedHardLinkHoldsIsUnsaved(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir out; for name in edited disguised kept; do echo old > $name; ln $name out; done")
	h.runScript(h.runTine("fork", "main", "--name", "job", "--exclude", "out/").Path, `echo new >> edited
		touch -r disguised time; echo new > disguised; touch -r time disguised
		rm edited disguised kept; tine checkpoint`)
	expected := []change{{"out/disguised", "modified"}, {"out/edited", "modified"}}
	require.Equal(t, expected, h.runTine("status", "job").ExcludedChanges)
	h.requireError("unsaved_changes", "out/disguised", "unmount", "job")
	h.runTine("unmount", "job", "--discard-excluded")
}
