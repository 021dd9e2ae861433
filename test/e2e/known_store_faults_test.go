package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/devcluster"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

func TestImportOntoAHeadWithALostPackFailsOrIsIntact(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "import-inherits-lost-pack", "the acknowledged import is corrupt") {
		return
	}
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", smallFilesScript)
	first.deleteLargestPack()
	first.requireError("corrupt", "", "verify", "main")
	first.runScript(source, "echo added > added")
	if first.tryTine("import", source, "main").exitStatus != 0 {
		first.requireError("corrupt", "", "import", source, "main")
		return
	}
	require.Zero(t, second.tryTine("verify", "main@2").ErrorCount, "the acknowledged import is corrupt")
	second.runTine("verify", "main@2")
}
