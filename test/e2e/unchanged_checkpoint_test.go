package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestCheckpointThatChangesOnlyGitsRecordUploadsNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.runScript(h.newDirectory(), `git init -q -b main; echo 1 | tee first second > third; git add .
		git -c user.name=a -c user.email=a@example.com commit -qm first; tine import --git . main`)
	path := h.runTine("fork", "main", "--name", "job", "--no-staging").Path
	h.runScript(path, "git status; echo 2 > first")
	head := h.runTine("checkpoint", "job")
	listPacks := func() []string { return strings.Fields(h.runScript(h.getStoreDirectory(), "ls */packs/*/*")) }
	packs := listPacks()

	h.runScript(path, ": >> second")
	require.Equal(t, head.Sequence, h.runTine("checkpoint", "job").Sequence)
	require.Subset(t, packs, listPacks())

	h.runScript(path, ": >> third")
	require.Equal(t, head.Digest, h.runTine("checkpoint", "job", "--label", "step=1").Digest)
	require.Subset(t, packs, listPacks())
}
