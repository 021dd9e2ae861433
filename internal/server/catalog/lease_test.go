package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	claimHeld = controlv1.ClaimState_CLAIM_STATE_HELD
	claimLost = controlv1.ClaimState_CLAIM_STATE_LOST
)

func TestPublishChecks(t *testing.T) {
	type request = controlv1.PublishRequest
	for name, testCase := range map[string]struct {
		mutate   func(*request)
		expected errcode.Code
	}{
		"stale session":          {func(r *request) { r.Mount.Session-- }, errcode.StaleSession},
		"unknown mount":          {func(r *request) { r.Mount.MountId = "other" }, errcode.Fenced},
		"stale epoch":            {func(r *request) { r.Epoch-- }, errcode.Fenced},
		"parent is not the head": {func(r *request) { r.ParentSequence-- }, errcode.FailedPrecondition},
		"closed attempt": {func(r *request) {
			r.Attempt = 1
			r.Packs = nil
		}, errcode.FailedPrecondition},
		"pack of other workspace": {func(r *request) { r.Packs[0].Id.WorkspaceId++ }, errcode.FailedPrecondition},
		"pack of other epoch":     {func(r *request) { r.Packs[0].Id.Epoch++ }, errcode.FailedPrecondition},
		"pack of other attempt":   {func(r *request) { r.Packs[0].Id.Attempt-- }, errcode.FailedPrecondition},
		"repeated pack": {
			func(r *request) { r.Packs = append(r.Packs, r.Packs[0]) }, errcode.FailedPrecondition,
		},
		"missing source": {
			func(r *request) { r.Sources = []*controlv1.CheckpointID{{WorkspaceId: r.WorkspaceId, Sequence: 9}} },
			errcode.SourceGone,
		},
		"short digest":       {func(r *request) { r.Digest = r.Digest[1:] }, errcode.InvalidArgument},
		"abbreviated commit": {func(r *request) { r.GitCommit = "abcdef" }, errcode.InvalidArgument},
		"long message": {
			func(r *request) { r.Message = string(make([]byte, limits.MaxMessageLength+1)) }, errcode.InvalidArgument,
		},
	} {
		t.Run(name, func(t *testing.T) {
			mount := newFixture(t).newHost("a").createWorkspace("main")
			invalid := mount.startAttempt()
			testCase.mutate(invalid)
			mount.requireRejected("a", invalid, testCase.expected)
			require.EqualValues(t, 2, mount.publish(mount.startAttempt()).GetCheckpoint().GetSequence())
		})
	}
}

func TestForceFencesTheHolderPermanently(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	b := f.newHost("b")
	old := a.createWorkspace("main")
	_, err := b.acquire(&controlv1.AcquireRequest{Name: "main"})
	require.ErrorIs(t, err, errcode.LeaseHeld)
	taken, err := b.acquire(&controlv1.AcquireRequest{Name: "main", Force: true})
	require.NoError(t, err)
	require.Greater(t, taken.workspace.GetEpoch(), old.workspace.GetEpoch())
	taken.release()

	f.requireRejected("a", old.startAttempt(), errcode.Fenced)
	_, err = f.newReader().ConfirmLease(&controlv1.ConfirmLeaseRequest{Mount: old.getIdentity()}, "a")
	require.ErrorIs(t, err, errcode.Fenced)
	require.Equal(t, claimLost, a.reconcile(old)[0].GetState())
	_, lostIDs, err := f.newReader().GetHost("a", "a")
	require.NoError(t, err)
	require.Equal(t, []string{old.id}, lostIDs)
	old.release()
	_, lostIDs, err = f.newReader().GetHost("a", "a")
	require.NoError(t, err)
	require.Empty(t, lostIDs)
}

func TestReconcileChangesTheEpochOnlyAfterALapse(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	b := f.newHost("b")
	kept := a.createWorkspace("kept")
	taken := a.createWorkspace("taken")
	epoch := kept.workspace.GetEpoch()
	inFlight := kept.startAttempt()
	oldSession := a.session
	a.reconcile(kept, taken)
	require.Equal(t, epoch, kept.workspace.GetEpoch())
	f.requireRejected("a", inFlight, errcode.StaleSession)
	f.requireApplied("", &catalogv1.Lapse{HostId: "a", Session: oldSession})
	kept.publish(kept.startAttempt())

	a.lapse()
	f.requireRejected("a", kept.startAttempt(), errcode.StaleSession)
	_, err := b.acquire(&controlv1.AcquireRequest{Name: "taken"})
	require.NoError(t, err)
	results := a.reconcile(kept, taken, a.newMount())
	require.Equal(t, []controlv1.ClaimState{claimHeld, claimLost, controlv1.ClaimState_CLAIM_STATE_UNKNOWN},
		[]controlv1.ClaimState{results[0].GetState(), results[1].GetState(), results[2].GetState()})
	require.Equal(t, epoch+1, kept.workspace.GetEpoch())
	kept.publish(kept.startAttempt())
}

func TestReconcileFencesAnOldDiskAndReleasesUnclaimedMounts(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	b := f.newHost("b")
	mount := a.createWorkspace("old")
	a.createWorkspace("forgotten")
	mount.publish(mount.startAttempt())
	mount.attempt--
	result := a.reconcile(mount)[0]
	require.Equal(t, claimLost, result.GetState())
	require.EqualValues(t, 2, result.GetPublished().GetSequence())
	for _, name := range []string{"old", "forgotten"} {
		_, err := b.acquire(&controlv1.AcquireRequest{Name: name})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, f.newReader().getHost("a").GetMountCount())
}

func TestLateDuplicateOfReconcileReleasesNothing(t *testing.T) {
	a := newFixture(t).newHost("a")
	request := a.buildReconcile()
	a.session = requireResponse[*controlv1.ReconcileResponse](a.fixture, "a", request).GetSession()
	mount := a.createWorkspace("main")
	require.Equal(t, a.session, requireResponse[*controlv1.ReconcileResponse](a.fixture, "a", request).GetSession())
	mount.publish(mount.startAttempt())
	a.lapse()
	a.requireRejected("a", request, errcode.StaleSession)
}

func TestUnfinishedImportLeavesNoWorkspace(t *testing.T) {
	testCases := map[string]func(*testMount){"release": (*testMount).release, "lapse": (*testMount).lapse}
	for name, endLease := range testCases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			a := f.newHost("a")
			b := f.newHost("b")
			unfinished := a.startImport("main")
			_, err := f.resolve("main")
			require.ErrorIs(t, err, errcode.NotFound)
			_, err = b.acquire(&controlv1.AcquireRequest{Name: "main", Force: true})
			require.ErrorIs(t, err, errcode.LeaseHeld)
			endLease(unfinished)
			listed, err := f.newReader().ListWorkspaces(&controlv1.ListWorkspacesRequest{}, f.now)
			require.NoError(t, err)
			require.Empty(t, listed.GetWorkspaces())
			created := b.createWorkspace("main")
			require.NotEqual(t, claimHeld, a.reconcile(unfinished)[0].GetState())
			head, err := f.resolve("main")
			require.NoError(t, err)
			requireEqualMessage(t, created.workspace.GetHead(), head)
		})
	}
}

func TestFenceVoidsEveryLeaseAndSkipsEpochs(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	mount := a.createWorkspace("main")
	f.index += 1 << 40
	// Only after a fence of format version 1 are sequences used again.
	f.isVersion1 = true
	f.requireApplied("", &catalogv1.Fence{})
	f.isVersion1 = false
	f.requireRejected("a", mount.startAttempt(), errcode.StaleSession)
	require.Equal(t, claimLost, a.reconcile(mount)[0].GetState())
	next, err := a.acquire(&controlv1.AcquireRequest{Name: "main"})
	require.NoError(t, err)
	require.Greater(t, next.workspace.GetEpoch(), uint64(1<<40))
	reused := next.publish(next.startAttempt()).GetCheckpoint()
	// The lost checkpoint is rejected whether or not the mount pins the one that has reused its sequence.
	for _, request := range []*controlv1.PublishRequest{a.startImport("rescued").startAttempt(), next.startAttempt()} {
		request.Sources = []*controlv1.CheckpointID{
			{WorkspaceId: reused.GetWorkspaceId(), Sequence: reused.GetSequence(), Epoch: mount.workspace.GetEpoch()},
		}
		f.requireRejected("a", request, errcode.SourceGone)
		request.Sources[0].Epoch = reused.GetEpoch()
		f.requireApplied("a", request)
	}
	require.ErrorIs(t, f.newReader().CheckCollectionEnabled(), ErrCollectionSuspended)
	f.requireRejected("", &catalogv1.Collect{ViewIndex: 3}, errcode.FailedPrecondition)
}

func TestHostIDIsBoundToItsCertificateName(t *testing.T) {
	mount := newFixture(t).newHost("a").createWorkspace("main")
	for _, caller := range []string{"b", ""} {
		mount.requireRejected(caller, mount.startAttempt(), errcode.PermissionDenied)
		mount.requireRejected(caller, mount.buildReconcile(), errcode.PermissionDenied)
	}
}

func TestRemoveHost(t *testing.T) {
	f := newFixture(t)
	a := f.newHost("a")
	b := f.newHost("b")
	mount := a.createWorkspace("main")
	f.requireApplied("a", &controlv1.ReconcileRequest{HostId: "lost-disk"})
	f.requireApplied("b", &controlv1.RemoveHostRequest{Host: "lost-disk"})
	f.requireRejected("a", &controlv1.ReconcileRequest{HostId: "lost-disk"}, errcode.PermissionDenied)
	mount.publish(mount.startAttempt())

	removal := requireResponse[*controlv1.RemoveHostResponse](f, "b", &controlv1.RemoveHostRequest{Host: "a"})
	require.EqualValues(t, 1, removal.GetReleasedMountCount())
	f.requireRejected("a", &controlv1.ReconcileRequest{HostId: "new-id"}, errcode.PermissionDenied)
	f.requireRejected("a", &controlv1.DeleteWorkspaceRequest{Name: "main"}, errcode.PermissionDenied)
	f.requireRejected("b", &controlv1.RemoveHostRequest{Host: "a"}, errcode.NotFound)
	require.Empty(t, f.newReader().findPinnedSequences(mount.workspace.GetId()))
	_, err := b.acquire(&controlv1.AcquireRequest{Name: "main"})
	require.NoError(t, err)
}

func TestMountKeepsItsNewestExtraPins(t *testing.T) {
	a := newFixture(t).newHost("a")
	trunk := a.createWorkspace("main")
	job := a.createWorkspace("job")
	for range maxExtraPinCount + 2 {
		a.requireApplied("a", &controlv1.PinRequest{Mount: job.getIdentity(), Ref: "main"})
		trunk.publish(trunk.startAttempt())
	}
	trunk.release()
	pinned := a.newReader().findPinnedSequences(trunk.workspace.GetId())
	require.Len(t, pinned, maxExtraPinCount)
	require.True(t, pinned[maxExtraPinCount+2] && !pinned[2])
}

func TestImportThatPublishesNothingReturnsAnExpiredLease(t *testing.T) {
	for _, event := range []string{"none", "publication", "old disk"} {
		f := newFixture(t)
		a := f.newHost("a")
		mount := a.mountExpiring()
		mount.publish(mount.startAttempt())
		a.lapse()
		importer := f.newHost("b").startImport("job")
		expected := controlv1.ClaimState_CLAIM_STATE_LOST
		switch event {
		case "publication":
			importer.publish(importer.startAttempt())
		case "old disk":
			a.reconcile(&testMount{testHost: a, id: mount.id})
		default:
			expected = controlv1.ClaimState_CLAIM_STATE_HELD
		}
		importer.release()
		require.Equal(t, expected, a.reconcile(mount)[0].GetState(), event)
		_, err := f.apply("a", mount.startAttempt())
		require.Equal(t, event == "none", err == nil, event)
		f.requireRejected("b", importer.startAttempt(), errcode.Fenced)
	}
}
