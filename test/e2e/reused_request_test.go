package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestAnotherHostRejectsARequestIDWithAnotherMessage(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	source := first.newDirectory()
	first.runTine("import", source, "job", "--request-id", "import", "-m", "first")
	second.requireError("invalid_argument", "other arguments",
		"import", source, "job", "--request-id", "import", "-m", "second")

	first.runScript(first.runTine("mount", "job").Path, "touch first")
	saved := first.runTine("checkpoint", "job", "--request-id", "step", "-m", "first")
	path := second.runTine("mount", "job", "--force").Path
	for _, script := range []string{"true", "touch second"} {
		second.runScript(path, script)
		second.requireError("invalid_argument", "other arguments",
			"checkpoint", "job", "--request-id", "step", "-m", "second")
	}
	require.Equal(t, saved.Digest, second.runTine("checkpoint", "job", "--request-id", "step", "-m", "first").Digest)
}
