package catalog

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func TestDigestSelectsTheNewestRetainedRepair(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	main := a.createWorkspace("main")
	digest := main.workspace.GetHead().GetDigest()
	publishEqual := func(mount *testMount, isRepair bool) {
		request := mount.startAttempt()
		request.Digest = digest
		request.IsRepair = isRepair
		mount.publish(request)
	}
	requireSelected := func(workspace string, sequence uint64) {
		t.Helper()
		found, err := f.resolve("sha256:" + hex.EncodeToString(digest))
		require.NoError(t, err)
		require.Equal(t, workspace, found.GetWorkspace())
		require.Equal(t, sequence, found.GetSequence())
	}
	publishEqual(main, false)
	requireSelected("main", 1)
	publishEqual(main, true)
	requireSelected("main", 3)
	other := a.createWorkspace("other")
	publishEqual(other, true)
	requireSelected("other", 2)
	other.release()
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "other"})
	requireSelected("main", 3)
}
