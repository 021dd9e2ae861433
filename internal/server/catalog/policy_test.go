package catalog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

func newThinningRule(age, interval time.Duration) *controlv1.ThinningRule {
	return &controlv1.ThinningRule{Age: durationpb.New(age), Interval: durationpb.New(interval)}
}

// publishAutosaves makes one each minute.
func (m *testMount) publishAutosaves(count int) {
	for range count {
		m.now = m.now.Add(time.Minute)
		request := m.startAttempt()
		request.Message = contract.AutosaveMessage
		m.publish(request)
	}
}

func (f *fixture) setPolicy(policy *controlv1.RetentionPolicy) {
	policy.Name = "policy"
	f.requireApplied("", &controlv1.SetRetentionRequest{Policy: policy})
}

// planPolicy returns the commands of one pass of the only policy.
func (f *fixture) planPolicy() (commands []*catalogv1.ApplyRetention) {
	reader := f.newReader()
	policies, err := reader.ListPolicies()
	require.NoError(f.t, err)
	for request := (&controlv1.PlanRetentionRequest{Policy: policies[0].GetPolicy()}); ; {
		page, err := reader.PlanRetention(request, reader.GetPolicyTime(policies[0], f.readClock()))
		require.NoError(f.t, err)
		commands = append(commands, &catalogv1.ApplyRetention{
			PolicyName: "policy", PolicyIndex: policies[0].GetIndex(), Workspaces: page.GetWorkspaces(),
		})
		request.PageToken = page.GetNextPageToken()
		if request.GetPageToken() == "" {
			return commands
		}
	}
}

func (f *fixture) applyPolicy() (count uint64) {
	for _, command := range f.planPolicy() {
		count += requireResponse[uint64](f, "", command)
	}
	return count
}

// requireHistory checks the log of a workspace, and the resolution of each sequence up to its head.
func (f *fixture) requireHistory(name string, expected ...uint64) {
	var listed []uint64
	for request := (&controlv1.ListCheckpointsRequest{Name: name, PageSize: 3}); ; {
		page, err := f.newReader().ListCheckpoints(request)
		require.NoError(f.t, err)
		for _, checkpoint := range page.GetCheckpoints() {
			listed = append(listed, checkpoint.GetSequence())
		}
		if request.PageToken = page.GetNextPageToken(); request.GetPageToken() == "" {
			break
		}
	}
	slices.Reverse(listed)
	require.Equal(f.t, expected, listed)
	for sequence := range slices.Max(expected) {
		_, err := f.resolve(fmt.Sprintf("%s@%d", name, sequence))
		if slices.Contains(expected, sequence) {
			require.NoError(f.t, err)
		} else {
			require.ErrorIs(f.t, err, errcode.NotFound)
		}
	}
}

func (f *fixture) collectDeadCheckpoints(workspaceID uint64) (count int) {
	inventory, err := f.newReader().GetInventory(workspaceID)
	require.NoError(f.t, err)
	f.requireApplied("", &catalogv1.Collect{ViewIndex: f.index, Workspaces: []*catalogv1.WorkspaceCollection{
		{WorkspaceId: workspaceID, DeadSequences: inventory.DeadSequences, IsComplete: true},
	}})
	return len(inventory.DeadSequences)
}

func TestThinningKeepsTheLastAutosaveOfEachInterval(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Truncate(24 * time.Hour).Add(time.Minute) // Checkpoint N is made in minute N of a day.
	mount := f.newHost("a").createWorkspace("job")
	mount.publishAutosaves(28)
	mount.publish(mount.startAttempt())
	f.now = f.now.Add(time.Minute)
	mount.publishAutosaves(273)
	f.setPolicy(&controlv1.RetentionPolicy{ThinningRules: []*controlv1.ThinningRule{
		newThinningRule(24*time.Hour, 2*time.Hour), newThinningRule(2*time.Minute, time.Hour),
	}})
	require.EqualValues(t, 293, f.applyPolicy())
	expected := []uint64{1, 30, 59, 119, 179, 239, 299, 301, 302, 303}
	f.requireHistory("job", expected...)
	require.Equal(t, 293, f.collectDeadCheckpoints(mount.workspace.GetId()))
	f.requireHistory("job", expected...)
	for rowKey := range dumpRows(t, f.newReader()) {
		require.NotEqualValues(t, releasedTable, rowKey[0])
	}
	_, err := f.resolve("job@2")
	require.ErrorContains(t, err, "retention policy")

	f.wallClockStep = 365 * 24 * time.Hour
	require.Zero(t, f.applyPolicy())
	f.wallClockStep = 0
	f.now = f.now.Add(24 * time.Hour)
	f.applyPolicy()
	f.requireHistory("job", 1, 30, 119, 239, 303)
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", KeepLast: new(uint64(100))})
	f.requireHistory("job", 239, 303)
}

func TestPolicyReleasesNothingThatIsUsedBeforeOrAfterItsPlan(t *testing.T) {
	for _, isPlannedFirst := range []bool{false, true} {
		f := newFixture(t)
		host := f.newHost("a")
		mount := host.createWorkspace("job")
		mount.publishAutosaves(4)
		labelled := mount.startAttempt()
		labelled.Labels = map[string]string{"step": "tests"}
		mount.publish(labelled)
		mount.publishAutosaves(2)
		f.requireApplied("a", &controlv1.RetainHeadRequest{
			Mount: mount.getIdentity(), Sequence: 8, RestoreTime: timestamppb.New(f.now),
		})
		mount.publishAutosaves(3)
		f.requireApplied("a", &controlv1.RetainHeadRequest{Mount: mount.getIdentity(), Sequence: 11})
		mount.publishAutosaves(1)
		mount.release()
		for _, name := range []string{"protected", "exempt"} {
			host.createWorkspace(name).publishAutosaves(2)
		}
		f.now = f.now.Add(time.Hour)
		f.setPolicy(&controlv1.RetentionPolicy{Selector: "!keep", KeepFor: durationpb.New(time.Hour)})
		commands := f.planPolicy()
		f.requireApplied("", &controlv1.ForkRequest{Ref: "job@3"})
		f.requireApplied("a", &controlv1.PinRequest{Mount: host.newMount().getIdentity(), Ref: "job@4"})
		f.requireApplied("", &controlv1.SetOptionsRequest{Name: "protected", Protect: new(true)})
		f.requireApplied("", &controlv1.SetOptionsRequest{Name: "exempt", SetLabels: map[string]string{"keep": ""}})
		if !isPlannedFirst {
			commands = f.planPolicy()
			require.Len(t, commands[0].GetWorkspaces(), 1)
			require.Equal(t, []uint64{2, 5, 7, 10}, commands[0].GetWorkspaces()[0].GetSequences())
		}
		f.requireApplied("", commands[0])
		f.requireHistory("job", 1, 3, 4, 6, 8, 9, 11, 12)
		f.requireHistory("protected", 1, 2, 3)
		f.requireHistory("exempt", 1, 2, 3)
	}
}

func TestConfirmedAutosaveOutlastsThinningButNotKeepFor(t *testing.T) {
	f := newFixture(t)
	mount := f.newHost("a").createWorkspace("job")
	mount.publishAutosaves(2)
	newConfirmation := func(sequence uint64) *catalogv1.ConfirmAutosave {
		return &catalogv1.ConfirmAutosave{
			Head: &controlv1.CheckpointID{WorkspaceId: mount.workspace.GetId(), Sequence: sequence},
		}
	}
	f.requireRejected("", newConfirmation(2), errcode.Unavailable) // A plan may already have chosen it.
	f.requireApplied("", newConfirmation(3))
	mount.publishAutosaves(2)
	f.setPolicy(&controlv1.RetentionPolicy{
		KeepFor:       durationpb.New(time.Hour),
		ThinningRules: []*controlv1.ThinningRule{newThinningRule(0, 36500*24*time.Hour)},
	})
	f.applyPolicy()
	f.requireHistory("job", 1, 3, 5)
	f.now = f.now.Add(time.Hour)
	f.applyPolicy()
	f.requireHistory("job", 1, 5)
}

func TestPlanIsRejectedAfterASuspensionOrAChangeOfThePolicy(t *testing.T) {
	f := newFixture(t)
	f.newHost("a").createWorkspace("job").publishAutosaves(3)
	f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Second)})
	command := f.planPolicy()[0]
	require.NotEmpty(t, command.GetWorkspaces())
	f.requireApplied("", &controlv1.SetCollectionRequest{Suspended: true})
	f.requireRejected("", command, errcode.FailedPrecondition)
	f.requireApplied("", &controlv1.SetCollectionRequest{})
	f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Hour)})
	f.requireRejected("", command, errcode.FailedPrecondition)
	f.requireHistory("job", 1, 2, 3, 4)
}

func TestInvalidPoliciesAreRejected(t *testing.T) {
	f := newFixture(t)
	for _, policy := range []*controlv1.RetentionPolicy{
		nil,
		{Name: "no-rule"},
		{Name: "negative", KeepFor: durationpb.New(-time.Hour)},
		{Name: "selector", KeepFor: durationpb.New(time.Hour), Selector: "=x"},
		{Name: "interval", ThinningRules: []*controlv1.ThinningRule{newThinningRule(time.Hour, 0)}},
		{Name: "repeated", ThinningRules: []*controlv1.ThinningRule{newThinningRule(1, 1), newThinningRule(1, 2)}},
	} {
		f.requireRejected("", &controlv1.SetRetentionRequest{Policy: policy}, errcode.InvalidArgument)
	}
	removal := &controlv1.SetRetentionRequest{Policy: &controlv1.RetentionPolicy{Name: "absent"}, Remove: true}
	f.requireRejected("", removal, errcode.NotFound)
}

func (f *fixture) narrowWorkspace(id, ownerID uint64) {
	f.requireApplied("", &catalogv1.Collect{ViewIndex: f.index, Workspaces: []*catalogv1.WorkspaceCollection{
		{WorkspaceId: id, IsComplete: true, IsNarrowed: true, Frontiers: []*catalogv1.Frontier{{OwnerId: ownerID}}},
	}})
	inventory, err := f.newReader().GetInventory(id)
	require.NoError(f.t, err)
	require.False(f.t, inventory.NeedsNarrowing)
}

func TestPolicyKeepsTheOriginOfANarrowedFork(t *testing.T) {
	f := newFixture(t)
	source := f.newHost("a").createWorkspace("main")
	source.publishAutosaves(4)
	sourceID := source.workspace.GetId()
	createFork := func(ref, name string) uint64 {
		request := &controlv1.ForkRequest{Ref: ref, Name: name}
		return requireResponse[*controlv1.ForkResponse](f, "", request).GetWorkspace().GetId()
	}
	liveID := createFork("main@2", "live")
	deletedID := createFork("main@3", "deleted")
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "deleted"})
	f.requireApplied("", &catalogv1.Collect{ViewIndex: f.index, Workspaces: []*catalogv1.WorkspaceCollection{
		{WorkspaceId: deletedID, IsComplete: true, IsNarrowed: true},
	}})
	f.narrowWorkspace(liveID, sourceID)
	f.now = f.now.Add(time.Hour)
	f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Hour)})
	f.applyPolicy()
	f.requireHistory("main", 1, 2, 5)

	// keep_last releases the origin, which the next narrowing must free.
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "main", KeepLast: new(uint64(1))})
	f.narrowWorkspace(liveID, sourceID)
	require.Empty(t, f.newReader().listDependents(sourceID, 2))
}

func TestPolicyKeepsTheOriginOfAForkThatAnEarlierReleaseNarrowed(t *testing.T) {
	f := newFixture(t)
	f.isVersion4 = true
	source := f.newHost("a").createWorkspace("main")
	source.publishAutosaves(4)
	fork := requireResponse[*controlv1.ForkResponse](f, "", &controlv1.ForkRequest{Ref: "main@3", Name: "fork"})
	f.narrowWorkspace(fork.GetWorkspace().GetId(), source.workspace.GetId())
	f.isVersion4 = false
	f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Hour)})
	f.now = f.now.Add(time.Hour)
	f.requireRejected("", f.planPolicy()[0], errcode.Unavailable)
	require.True(t, requireResponse[bool](f, "", &catalogv1.IndexWorkspaces{}))
	f.applyPolicy()
	f.requireHistory("main", 1, 3, 5)
}

func TestPolicyKeepsTheSourcesOfTheLastRestores(t *testing.T) {
	const restoreCount = 3 * limits.MaxExemptCount
	for _, restoredName := range []string{"main", "other"} {
		t.Run(restoredName, func(t *testing.T) {
			f := newFixture(t)
			a := f.newHost("a")
			mounts := map[string]*testMount{"main": a.createWorkspace("main"), "other": a.createWorkspace("other")}
			mounts["main"].publishAutosaves(restoreCount + 1)
			restored := mounts[restoredName]
			// The sources descend, so the last ones are not the highest.
			for sequence := restoreCount + 1; sequence > 1; sequence-- {
				pin := &controlv1.PinRequest{
					Mount: restored.getIdentity(), Ref: fmt.Sprint("main@", sequence),
					RestoreStep: controlv1.RestoreStep_RESTORE_STEP_BEGIN,
				}
				source := requireResponse[*controlv1.PinResponse](f, "a", pin).GetCheckpoint()
				request := restored.startAttempt()
				request.RestoreTarget = contract.GetCheckpointID(source)
				request.Sources = []*controlv1.CheckpointID{request.GetRestoreTarget()}
				restored.publish(request)
			}
			restored.release()
			f.narrowWorkspace(mounts["other"].workspace.GetId(), mounts["main"].workspace.GetId())
			f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Hour)})
			f.now = f.now.Add(time.Hour)
			f.applyPolicy()
			for sequence := 2; sequence <= restoreCount+1; sequence++ {
				_, err := f.resolve(fmt.Sprint("main@", sequence))
				require.Equal(t, sequence <= limits.MaxExemptCount+1, err == nil, "sequence %d: %v", sequence, err)
			}
		})
	}
}

// A restore of paths pins its source, but publishes from a temporary workspace.
func TestPolicyKeepsTheSourceOfARestoreOfPaths(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	a.createWorkspace("other").publishAutosaves(2)
	job := a.createWorkspace("job")
	for _, step := range []controlv1.RestoreStep{
		controlv1.RestoreStep_RESTORE_STEP_BEGIN, controlv1.RestoreStep_RESTORE_STEP_END,
	} {
		f.requireApplied("a", &controlv1.PinRequest{Mount: job.getIdentity(), Ref: "other@2", RestoreStep: step})
	}
	job.release()
	f.setPolicy(&controlv1.RetentionPolicy{KeepFor: durationpb.New(time.Hour)})
	f.now = f.now.Add(time.Hour)
	f.applyPolicy()
	_, err := f.resolve("other@2")
	require.NoError(t, err, "the source has been released")
}

// The servers of release 0.3.0 did not record which autosaves a caller had got.
func TestAutosaveOfVersion4OutlastsThinningButNotKeepFor(t *testing.T) {
	f := newFixture(t)
	f.isVersion4 = true
	mount := f.newHost("a").createWorkspace("job")
	mount.publishAutosaves(2)
	f.isVersion4 = false
	require.True(t, requireResponse[bool](f, "", &catalogv1.IndexWorkspaces{}))
	mount.publishAutosaves(2)
	f.setPolicy(&controlv1.RetentionPolicy{
		KeepFor:       durationpb.New(time.Hour),
		ThinningRules: []*controlv1.ThinningRule{newThinningRule(0, 36500*24*time.Hour)},
	})
	f.applyPolicy()
	f.requireHistory("job", 1, 2, 3, 5)
	f.now = f.now.Add(time.Hour)
	f.applyPolicy()
	f.requireHistory("job", 1, 5)
}
