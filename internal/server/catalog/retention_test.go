package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const year = 365 * 24 * time.Hour

// expireAfter returns the number of workspaces that a collection deletes after duration.
func (f *fixture) expireAfter(duration time.Duration) uint64 {
	f.now = f.now.Add(duration)
	reader := f.newReader()
	ids, err := reader.ListExpiryChecks(reader.GetSteadyTime(f.readClock()), 10)
	require.NoError(f.t, err)
	return requireResponse[uint64](f, "", &catalogv1.ExpireWorkspaces{WorkspaceIds: ids})
}

func (f *fixture) deleteOlderThan(age time.Duration) *controlv1.DeleteMatchingResponse {
	return requireResponse[*controlv1.DeleteMatchingResponse](f, "", &controlv1.DeleteMatchingRequest{
		Filter: &controlv1.WorkspaceFilter{OlderThan: durationpb.New(age)},
	})
}

// mountExpiring returns a mount of the workspace "job", which has a TTL of one hour.
func (h *testHost) mountExpiring() *testMount {
	h.createWorkspace("job").release()
	h.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", Ttl: durationpb.New(time.Hour)})
	mount, err := h.acquire(&controlv1.AcquireRequest{Name: "job"})
	require.NoError(h.t, err)
	return mount
}

func TestStepOfTheWallClockChangesNoAge(t *testing.T) {
	for _, step := range []time.Duration{year, -year} {
		for leaderIndex := range uint64(2) {
			f := newFixture(t)
			f.newHost("a").mountExpiring().release()
			f.newHost("b").lapse()
			f.wallClockStep = step
			f.leaderIndex = leaderIndex
			f.requireApplied("", &catalogv1.ExpireRequests{})
			require.Zero(t, f.expireAfter(59*time.Minute))
			require.Empty(t, f.deleteOlderThan(time.Hour).GetDeletedNames())
			removal := &controlv1.RemoveHostRequest{LapsedFor: durationpb.New(time.Hour)}
			require.Empty(t, requireResponse[*controlv1.RemoveHostResponse](f, "", removal).GetHostIds())
			require.EqualValues(t, 1, f.expireAfter(time.Minute))
		}
	}
}

func TestReorderedCommandsCountNoIntervalTwice(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").mountExpiring().release()
	for _, interval := range []time.Duration{40 * time.Minute, -40 * time.Minute, 40 * time.Minute} {
		f.now = f.now.Add(interval)
		f.requireApplied("", &catalogv1.ExpireRequests{})
	}
	require.Zero(t, f.expireAfter(19*time.Minute))
	require.EqualValues(t, 1, f.expireAfter(time.Minute))
}

func TestAgeFromVersion2ContinuesAfterTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.isVersion2 = true
	f.newHost("a").mountExpiring().release()
	f.isVersion2 = false
	f.now = f.now.Add(30 * time.Minute)
	f.requireApplied("", &catalogv1.ExpireRequests{})
	f.wallClockStep = year
	require.Zero(t, f.expireAfter(29*time.Minute))
	require.EqualValues(t, 1, f.expireAfter(time.Minute))
}

func TestMountWithoutALeaseRestartsTheTTL(t *testing.T) {
	for name, startMount := range map[string]func(writer *testMount) *testMount{
		"read-only": func(writer *testMount) *testMount {
			writer.release()
			reader := writer.newMount()
			reader.requireApplied("a", &controlv1.PinRequest{Mount: reader.getIdentity(), Ref: "job", IsMount: true})
			return reader
		},
		"fenced": func(writer *testMount) *testMount {
			taker, err := writer.acquire(&controlv1.AcquireRequest{Name: "job", Force: true})
			require.NoError(t, err)
			taker.release()
			return writer
		},
	} {
		f := newFixture(t)
		mount := startMount(f.newHost("a").mountExpiring())
		require.Zero(t, f.expireAfter(50*time.Minute), name)
		mount.release()
		require.Zero(t, f.expireAfter(59*time.Minute), name)
		require.EqualValues(t, 1, f.expireAfter(time.Minute), name)
	}
}

func TestSelectionSkipsAMountWhoseLeaseHasExpired(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	a.createWorkspace("mounted")
	a.requireApplied("a", &controlv1.ReleaseRequest{Mount: a.createWorkspace("done").getIdentity(), KeepPins: true})
	a.createWorkspace("read").release()
	a.requireApplied("a", &controlv1.PinRequest{Mount: a.newMount().getIdentity(), Ref: "read", IsMount: true})
	a.lapse()
	f.now = f.now.Add(time.Hour)
	requireEqualMessage(t, &controlv1.DeleteMatchingResponse{
		DeletedNames: []string{"done"}, SkippedNames: []string{"mounted", "read"},
	}, f.deleteOlderThan(time.Minute))

	f.isVersion2 = true
	require.Equal(t, []string{"mounted", "read"}, f.deleteOlderThan(time.Minute).GetDeletedNames())
}

func TestSelectionTakesAWorkspaceThatIsOnlyBeingRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	a := f.newHost("a")
	pin := func(name string, allowsStaged bool) *controlv1.Checkpoint {
		a.createWorkspace(name).release()
		request := &controlv1.PinRequest{Mount: a.newMount().getIdentity(), Ref: name, AllowsStaged: allowsStaged}
		return requireResponse[*controlv1.PinResponse](f, "a", request).GetCheckpoint()
	}
	exported := pin("exported", true)
	pin("mounted", false) // A host of release 0.2.0 does not set is_mount.
	f.isVersion3 = true
	pin("replayed", true)
	f.now = f.now.Add(time.Hour)
	requireEqualMessage(t, &controlv1.DeleteMatchingResponse{
		DeletedNames: []string{"exported"}, SkippedNames: []string{"mounted", "replayed"},
	}, f.deleteOlderThan(time.Minute))
	require.True(t, f.newReader().isRetainedOrPinned(contract.GetCheckpointID(exported)))
}

func TestSelectorWithAMistakeOfSyntaxSelectsNothing(t *testing.T) {
	f := newFixture(t)
	for _, selector := range []string{"tier != keep", "tier!=keep ,a", "tier= keep", "tier!==keep", `tier!="keep"`} {
		filter := &controlv1.WorkspaceFilter{Selector: selector}
		f.requireRejected("", &controlv1.DeleteMatchingRequest{Filter: filter}, errcode.InvalidArgument)
		_, err := f.newReader().ListWorkspaces(&controlv1.ListWorkspacesRequest{Filter: filter}, f.now)
		require.ErrorIs(t, err, errcode.InvalidArgument, selector)
	}
	require.Empty(t, f.listNames(&controlv1.WorkspaceFilter{Selector: "tier !=two words, other"}))
}

// publishStaged returns the command that records the checkpoint's pack as stored.
func (m *testMount) publishStaged() *catalogv1.RecordStored {
	apply := func(command *catalogv1.Command) {
		command.Caller = m.name
		command.ServerNames = []string{"server"}
		_, err := m.applyCommand(command)
		require.NoError(m.t, err)
	}
	apply(wrapOperation(&catalogv1.RegisterStaging{ServerName: "server", CapacityBytes: 1 << 20}))
	request := m.startAttempt()
	id := request.GetPacks()[0].GetId()
	request.Staging = &controlv1.Staging{
		Id: id, Receipts: []*controlv1.Receipt{{ServerName: "server", Incarnation: m.index}},
	}
	apply(wrapOperation(request))
	return &catalogv1.RecordStored{Packs: []*catalogv1.StoredPack{{Id: id, KeyNumber: 1}}}
}

func TestAgeStartsOnceTheHeadIsStored(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").mountExpiring()
	stored := mount.publishStaged()
	mount.release()
	require.Zero(t, f.expireAfter(2*time.Hour))
	require.Empty(t, f.deleteOlderThan(time.Hour).GetDeletedNames())
	require.Zero(t, f.expireAfter(59*time.Minute))
	f.requireApplied("", stored)
	require.Zero(t, f.expireAfter(59*time.Minute))
	require.EqualValues(t, 1, f.expireAfter(time.Minute))
}

func (m *testMount) discard(deletesWorkspace bool) (isDeleted bool) {
	return requireResponse[*controlv1.ReleaseResponse](m.fixture, m.name, &controlv1.ReleaseRequest{
		Mount: m.getIdentity(), DiscardedWorkspaceId: m.workspace.GetId(), DeleteWorkspace: deletesWorkspace,
	}).GetIsWorkspaceDeleted()
}

func TestOnlyTheMountWhoseDiscardEndedTheLeaseDeletesTheWorkspace(t *testing.T) {
	steps := map[string]func(m *testMount){
		"discard": func(m *testMount) { require.False(t, m.discard(false)) },
		"unmount": (*testMount).release,
		"keep-pins": func(m *testMount) {
			m.requireApplied("a", &controlv1.ReleaseRequest{Mount: m.getIdentity(), KeepPins: true})
		},
		"omit-claim": func(m *testMount) { m.reconcile() },
		"resume": func(m *testMount) {
			m.lapse()
			m.reconcile(m)
		},
		"take": func(m *testMount) {
			taker, err := m.acquire(&controlv1.AcquireRequest{Name: "job", Force: true})
			require.NoError(t, err)
			taker.release()
		},
		"fence": func(m *testMount) {
			m.requireApplied("", &catalogv1.Fence{})
			m.reconcile(m)
		},
		"protect": func(m *testMount) {
			m.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", Protect: new(true)})
		},
	}
	for history, isDeleted := range map[string]bool{
		"": true, "discard": true, "resume": true,
		"unmount": false, "keep-pins": false, "omit-claim": false, "unmount discard": false,
		"take": false, "discard take": false, "fence": false, "discard fence": false, "protect": false,
	} {
		f := newFixture(t)
		mount := f.newHost("a").createWorkspace("job")
		for step := range strings.FieldsSeq(history) {
			steps[step](mount)
		}
		require.Equal(t, isDeleted, mount.discard(true), history)
		require.Equal(t, isDeleted, mount.discard(true), history)
		require.Equal(t, isDeleted, len(f.listNames(nil)) == 0, history)
	}
}

func TestRestoreTargetOutlastsKeepLastUntilTheRestoreEnds(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("job")
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(1))})
	pin := func(ref string, step controlv1.RestoreStep) {
		f.requireApplied("a", &controlv1.PinRequest{Mount: mount.getIdentity(), Ref: ref, RestoreStep: step})
	}
	countCheckpoints := func() int {
		page, err := f.newReader().ListCheckpoints(&controlv1.ListCheckpointsRequest{Name: "job"})
		require.NoError(t, err)
		return len(page.GetCheckpoints())
	}
	for range 2 {
		pin("job@1", controlv1.RestoreStep_RESTORE_STEP_BEGIN)
		mount.publish(mount.startAttempt())
		require.Equal(t, 2, countCheckpoints())
	}
	pin("job@1", controlv1.RestoreStep_RESTORE_STEP_END)
	require.Equal(t, 1, countCheckpoints())

	for range limits.MaxExemptCount + 2 {
		pin("job", controlv1.RestoreStep_RESTORE_STEP_BEGIN)
		mount.publish(mount.startAttempt())
	}
	require.Equal(t, limits.MaxExemptCount+1, countCheckpoints())
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(1))})
	require.Equal(t, 1, countCheckpoints())
}
