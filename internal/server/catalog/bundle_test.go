package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

var testBundle = pack.BundleID{Slot: 1_800_000_000, Lane: 2}

func (f *fixture) mountNew(name string) *testMount {
	host := f.newHost("host-of-" + name)
	host.createWorkspace(name).release()
	mount, err := host.acquire(&controlv1.AcquireRequest{Name: name, Purpose: controlv1.Purpose_PURPOSE_MOUNT})
	require.NoError(f.t, err)
	return mount
}

// publishBundled publishes a staged pack of 100 bytes that names testBundle.
func (m *testMount) publishBundled() pack.ID {
	apply := func(command *catalogv1.Command) any {
		command.Caller = m.name
		command.ServerNames = []string{"server"}
		response, err := m.applyCommand(command)
		require.NoError(m.t, err)
		return response
	}
	apply(wrapOperation(&catalogv1.RegisterStaging{ServerName: "server", CapacityBytes: 1 << 20}))
	request := m.startAttempt()
	id := pack.NewBundledID(request.GetWorkspaceId(), request.GetEpoch(), request.GetAttempt(), testBundle)
	request.Packs[0].Id = contract.EncodePackID(id)
	request.Staging = &controlv1.Staging{
		Id: contract.EncodePackID(id), Receipts: []*controlv1.Receipt{{ServerName: "server", Incarnation: m.index}},
	}
	m.workspace.Head = apply(wrapOperation(request)).(*controlv1.PublishResponse).GetCheckpoint()
	return id
}

func (f *fixture) beginTestBundle() uint64 {
	return requireResponse[uint64](f, "", &catalogv1.BeginBundle{Bundle: contract.EncodeBundleID(testBundle)})
}

// newBundleRecord puts member i at the offset 100*(i+1).
func newBundleRecord(number uint64, members ...pack.ID) *catalogv1.RecordBundle {
	content := &controlv1.BundleContent{Size: 100 * uint64(len(members)+1)}
	for index, id := range members {
		member := &controlv1.BundleMember{Id: contract.EncodePackID(id), Offset: 100 * uint32(index+1)}
		content.Members = append(content.Members, member)
	}
	return &catalogv1.RecordBundle{Bundle: contract.EncodeBundleID(testBundle), Number: number, Content: content}
}

func (f *fixture) requireLocation(id pack.ID, expectedKey string, expectedOffset int64) {
	row, err := f.newReader().GetPack(id)
	require.NoError(f.t, err)
	require.Zero(f.t, row.GetStagedIndex())
	storeKey, offset := LocatePack("c", id, row)
	require.Equal(f.t, expectedKey, storeKey)
	require.Equal(f.t, expectedOffset, offset)
}

func (f *fixture) listLiveCounts() (counts []uint64) {
	row, err := f.newReader().GetBundle(testBundle)
	require.NoError(f.t, err)
	for _, object := range row.GetObjects() {
		require.Equal(f.t, 100*object.GetLiveCount(), object.GetLiveBytes())
		counts = append(counts, object.GetLiveCount())
	}
	return counts
}

func TestBundledPackIsStagedUntilItsRecordAndOnlyMovesUp(t *testing.T) {
	f := newFixture(t)
	mount := f.mountNew("w")
	first, second, own := mount.publishBundled(), mount.publishBundled(), mount.publishBundled()
	for expected := range uint64(3) {
		require.Equal(t, expected+1, f.beginTestBundle())
	}
	require.EqualValues(t, 3, f.newReader().cluster.GetStagedPackCount())
	stored := &catalogv1.StoredPack{Id: contract.EncodePackID(own), KeyNumber: 1}
	f.requireApplied("", &catalogv1.RecordStored{Packs: []*catalogv1.StoredPack{stored}})

	f.requireApplied("", newBundleRecord(2, first, own))
	f.requireApplied("", newBundleRecord(1, first, second))
	f.requireLocation(first, testBundle.GetKey("c", 2), 100)
	f.requireLocation(second, testBundle.GetKey("c", 1), 200)
	f.requireLocation(own, own.GetNumberedKey("c", 1), 0)
	require.Equal(t, []uint64{1, 1, 0}, f.listLiveCounts())
	head, err := f.resolve("w")
	require.NoError(t, err)
	require.False(t, head.GetIncomplete())

	deferral := &catalogv1.WorkspaceCollection{
		WorkspaceId: first.Workspace, DeferredPacks: []*controlv1.PackID{contract.EncodePackID(first)},
	}
	f.requireApplied("", &catalogv1.Collect{Workspaces: []*catalogv1.WorkspaceCollection{deferral}})
	f.requireApplied("", newBundleRecord(3, second, first))
	f.requireLocation(second, testBundle.GetKey("c", 3), 100)
	require.Equal(t, []uint64{0, 0, 2}, f.listLiveCounts())
}

func TestOnlyAnOpenNumberIsRecorded(t *testing.T) {
	f := newFixture(t)
	id := f.mountNew("w").publishBundled()
	f.requireRejected("", newBundleRecord(1, id), errcode.FailedPrecondition)
	failure := &catalogv1.RecordBundle{Bundle: contract.EncodeBundleID(testBundle), Number: f.beginTestBundle()}
	f.requireApplied("", failure)
	f.requireRejected("", newBundleRecord(1, id), errcode.FailedPrecondition)
	number := f.beginTestBundle()
	_, err := EncodeCommand(wrapOperation(newBundleRecord(number, pack.NewID(1, 1, 1))))
	require.ErrorIs(t, err, errcode.InvalidArgument)
	f.requireApplied("", &catalogv1.Fence{})
	fenceIndex := f.index
	f.requireRejected("", newBundleRecord(number, id), errcode.FailedPrecondition)
	for count := range uint64(pack.MaxFlushCount) {
		require.Equal(t, fenceIndex+count+1, f.beginTestBundle())
	}
	require.Zero(t, f.beginTestBundle())
}

// upgradeHost starts a session of host in which that reads bundles.
func (f *fixture) upgradeHost(host *testHost) (hasBundles bool) {
	request := host.buildReconcile()
	request.ReadsBundles = true
	host.session = requireResponse[*controlv1.ReconcileResponse](f, host.name, request).GetSession()
	hasBundles, err := f.newReader().AcceptsStagedPacks(testBundle)
	require.NoError(f.t, err)
	return hasBundles
}

func TestBundlesWaitForAnOldHostThatAFenceHasEnded(t *testing.T) {
	f := newFixture(t)
	first, old := f.newHost("first"), f.newHost("old")
	f.requireApplied("", &catalogv1.Fence{})
	require.False(t, f.upgradeHost(first))
	old.reconcile()
	require.True(t, f.upgradeHost(old))
}

func TestBundlesWaitForEveryOldHostAndThenRejectOne(t *testing.T) {
	f := newFixture(t)
	upgrade := f.upgradeHost
	first, idle, mounted := f.newHost("first"), f.newHost("idle"), f.mountNew("w").testHost
	mounted.lapse()
	idle.lapse()
	require.False(t, upgrade(first))
	idle.reconcile()
	require.False(t, upgrade(mounted))
	idle.lapse()
	require.True(t, upgrade(first))
	f.requireRejected(idle.name, idle.buildReconcile(), errcode.Unsupported)
	for range maxStagedNumberCount {
		f.beginTestBundle()
	}
	require.False(t, upgrade(idle))
}
