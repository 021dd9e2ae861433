package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestMountThatARestoredCatalogLacksKeepsItsBase(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo first > file")
	rollBack := h.saveCatalog("restore")
	h.runTine("fork", "main", "--name", "job")
	rollBack()
	h.waitForState("job", "fenced")
	h.runScript("", "tine cluster resume-gc; tine set main --keep-last 1")
	h.importScript("main", "echo second > file")
	const countCheckpoints = "tine gc > /dev/null; tine cluster status --json | jq .checkpoint_count"
	require.Equal(t, "2\n", h.runScript("", countCheckpoints))
	h.runTine("discard", "job")
	require.Equal(t, "1\n", h.runScript("", countCheckpoints))
}
