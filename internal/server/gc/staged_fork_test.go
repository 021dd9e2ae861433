package gc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// forkStaged replaces f.job by a mounted fork of its head, and returns the previous one.
func (f *stagingFixture) forkStaged(name string) (parent *writer) {
	parent = f.job
	request := &controlv1.ForkRequest{Ref: parent.Workspace.GetName(), Name: name, CopiesStaged: true}
	mount, err := f.host.ForkMount(f.t.Context(), request)
	require.NoError(f.t, err)
	f.job = f.newWriter(mount, parent.expected)
	f.job.reader = parent.reader
	return parent
}

func (f *stagingFixture) resolveRef(ref string) *controlv1.Checkpoint {
	resolved, err := f.host.Resolve(f.t.Context(), &controlv1.ResolveRequest{Ref: ref})
	require.NoError(f.t, err)
	return resolved.GetCheckpoint()
}

// listNeededNonces returns the nonces of the packs that a read-only mount of ref must copy.
func (f *stagingFixture) listNeededNonces(ref string) (nonces []uint64) {
	mount := f.host.NewMount()
	request := &controlv1.PinRequest{Ref: ref, Mount: mount.GetIdentity(), CopiesStaged: true}
	response, err := f.host.Pin(f.t.Context(), request)
	require.NoError(f.t, err)
	require.NoError(f.t, mount.Release(f.t.Context()))
	for _, needed := range response.GetNeededPacks().GetStaged() {
		nonces = append(nonces, needed.GetId().GetNonce())
	}
	require.Equal(f.t, len(nonces) > 0, response.GetCheckpoint().GetIncomplete())
	return nonces
}

func (f *stagingFixture) recordStored(ids ...*controlv1.PackID) {
	_, err := f.host.RecordStored(f.t.Context(), &controlv1.RecordStoredRequest{Packs: ids})
	require.NoError(f.t, err)
}

func TestForkNeedsExactlyTheStagedPacksOfItsAncestors(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	first := f.saveStaged(0)
	job := f.forkStaged("child")
	second := f.saveStaged(0)
	f.forkStaged("grandchild").releaseAndDelete()
	third := f.saveStaged(0)
	f.job = job
	later := f.saveStaged(0)

	require.Equal(t, []uint64{first.Nonce, second.Nonce, third.Nonce}, f.listNeededNonces("grandchild"))
	require.Equal(t, []uint64{first.Nonce, second.Nonce}, f.listNeededNonces("grandchild@0"))
	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "grandchild@0"})
	require.ErrorIs(t, err, errcode.NotStored, "a host that copies no pack")

	f.recordStored(second, third)
	require.Equal(t, []uint64{first.Nonce}, f.listNeededNonces("grandchild"))
	f.recordStored(first)
	require.Empty(t, f.listNeededNonces("grandchild"))
	copies, err := f.host.CheckCopies(t.Context(), &controlv1.CheckCopiesRequest{
		Packs: []*controlv1.PackID{first, later, {WorkspaceId: 1}},
	})
	require.NoError(t, err)
	require.Len(t, copies.GetStored(), 1)
	require.Equal(t, first.GetNonce(), copies.GetStored()[0].GetNonce())
	require.Len(t, copies.GetUnregistered(), 1)
}

func TestRestoreToAStagedCheckpointOfAnotherWorkspaceIsIncomplete(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	job := f.forkStaged("other")
	id := f.saveStaged(0)
	job.save(f.job.expected, f.job.getHead())
	require.Equal(t, []uint64{id.GetNonce()}, f.listNeededNonces("job"))
	require.Empty(t, f.listNeededNonces("job@0"))

	f.recoverWithoutPacks()
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 2)
	require.Contains(t, f.resolveRef("job").GetMessage(), "rolled back to job@0")
}

func TestRecoveryRollsForksBackToTheirLastCompleteAncestor(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.setKeepLast("job", 1)
	expected := contents{"first": "file", "edited": "stored"}
	f.job.save(expected)
	f.saveStaged(0)
	f.forkStaged("child").releaseAndDelete()
	f.job.save(contents{"other": "its own pack is in the store"})
	f.forkStaged("grandchild")
	require.Zero(t, f.collect().GetDamagedWorkspaceCount())

	f.recoverWithoutPacks()
	f.cluster.WaitForLeader()
	_, err := f.host.Fork(t.Context(), &controlv1.ForkRequest{Ref: "child", CopiesStaged: true})
	require.ErrorIs(t, err, errcode.NotStored, "the pack may be lost")
	require.Len(t, f.waitForAudit().GetStaging().GetRolledBackRefs(), 2)
	_, err = f.host.SetCollection(t.Context(), &controlv1.SetCollectionRequest{})
	require.NoError(t, err)
	f.setKeepLast("child", 1)
	f.setKeepLast("grandchild", 1)
	f.collect()
	for _, name := range []string{"child", "grandchild"} {
		head := f.resolveRef(name)
		require.Contains(t, head.GetMessage(), "rolled back to job@1")
		require.False(t, head.GetIncomplete())
		f.requireContents(head, expected)
	}
}

func TestCollectionRemovesAllOfADeletedChainOfStagedForks(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	f.saveStaged(0)
	f.forkStaged("child").releaseAndDelete()
	f.saveStaged(0)
	f.forkStaged("grandchild").releaseAndDelete()
	f.job.releaseAndDelete()
	f.collect()
	status := f.getStatus()
	require.Zero(t, status.GetStaging().GetPackCount())
	require.Equal(t, uint64(1), status.GetCheckpointCount(), "only the import remains")
}

func TestCheckpointIsIncompleteUntilEachOfItsStagedPacksIsStored(t *testing.T) {
	t.Parallel()
	f := newStagingFixture(t, 1)
	edits := contents{"edited": "data"}
	request := f.stage(edits, 0)
	nonces := []uint64{request.GetStaging().GetId().GetNonce()}
	for range 2 {
		further := f.stage(contents{"unused": "data"}, 0)
		id := contract.DecodePackID(further.GetStaging().GetId())
		data, err := f.newClient(0).Get(t.Context(), id)
		require.NoError(t, err)
		id.Attempt = request.GetAttempt()
		staged, err := f.newClient(0).Stage(t.Context(), id, data, true)
		require.NoError(t, err)
		request.Packs = append(request.Packs, &controlv1.Pack{Id: staged.GetId(), Size: uint64(len(data))})
		request.FurtherStaging = append(request.FurtherStaging, staged)
		nonces = append(nonces, id.Nonce)
	}
	invalid := proto.CloneOf(request)
	invalid.RequestId = ""
	invalid.FurtherStaging[1].Receipts = nil
	require.ErrorIs(t, f.job.publish(invalid, edits), errcode.StaleReceipt)
	invalid.FurtherStaging[1] = invalid.GetStaging()
	require.ErrorIs(t, f.job.publish(invalid, edits), errcode.InvalidArgument)

	require.NoError(t, f.job.publish(request, edits))
	require.Equal(t, nonces, f.listNeededNonces("job"))
	f.recordStored(request.GetStaging().GetId(), request.GetFurtherStaging()[1].GetId())
	require.Equal(t, nonces[1:2], f.listNeededNonces("job"))
	f.endOutage()
	require.Eventually(t, func() bool { return !f.resolveRef("job").GetIncomplete() }, waitTimeout, pollInterval)
	require.Zero(t, f.getStatus().GetStaging().GetPackCount())
}
