package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// claimUnknownMount starts a session that claims only a new mount id, which shows checkpoint.
func (h *testHost) claimUnknownMount(checkpoint *controlv1.Checkpoint) {
	request := h.buildReconcile(h.newMount())
	request.Claims[0].Checkpoints = []*controlv1.ClaimedCheckpoint{contract.NewClaimedCheckpoint(checkpoint)}
	h.session = requireResponse[*controlv1.ReconcileResponse](h.fixture, h.name, request).GetSession()
	results, err := h.newReader().DescribeClaims(request, h.session, h.name)
	require.NoError(h.t, err)
	require.Equal(h.t, controlv1.ClaimState_CLAIM_STATE_UNKNOWN, results[0].GetState())
}

func TestUnknownMountPinsACheckpointWithItsRoot(t *testing.T) {
	f := newFixture(t)
	importer := f.newHost("a").createWorkspace("main")
	importer.release()
	origin := importer.workspace.GetHead()
	b := f.newHost("b")
	b.claimUnknownMount(&controlv1.Checkpoint{WorkspaceId: 99, Digest: origin.GetDigest(), Root: origin.GetRoot()})
	require.True(t, f.newReader().findPinnedSequences(origin.GetWorkspaceId())[1])
	b.claimUnknownMount(&controlv1.Checkpoint{WorkspaceId: 99, Digest: origin.GetDigest(), Root: []byte("other packs")})
	require.Empty(t, f.newReader().findPinnedSequences(origin.GetWorkspaceId()))
}
