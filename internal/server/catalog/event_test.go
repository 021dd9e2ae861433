package catalog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
)

func (f *fixture) readEvents(after uint64) []*controlv1.Event {
	events, err := f.newReader().ReadEvents(after, 1<<20, 1<<30)
	require.NoError(f.t, err)
	return events
}

// requireEventsMatchListing folds all events, each of which must be possible in its state, into the workspaces.
func (f *fixture) requireEventsMatchListing() {
	type state struct {
		sequence uint64
		holder   string
	}
	folded := map[string]state{}
	for _, event := range f.readEvents(0) {
		current, exists := folded[event.GetWorkspace()]
		require.Equal(f.t, event.GetKind() != createdEvent, exists, event)
		switch event.GetKind() {
		case checkpointEvent:
			current.sequence = event.GetCheckpoint().GetSequence()
		case mountedEvent:
			require.Empty(f.t, current.holder, event)
			current.holder = event.GetHolder()
		case unmountedEvent, fencedEvent, expiredEvent:
			require.Equal(f.t, current.holder, event.GetHolder(), event)
			current.holder = ""
		}
		folded[event.GetWorkspace()] = current
		if event.GetKind() == deletedEvent {
			delete(folded, event.GetWorkspace())
		}
	}
	listing, err := f.newReader().ListWorkspaces(&controlv1.ListWorkspacesRequest{}, f.now)
	require.NoError(f.t, err)
	expected := map[string]state{}
	for _, workspace := range listing.GetWorkspaces() {
		listed := state{sequence: workspace.GetHead().GetSequence()}
		if workspace.GetHolder().GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT {
			listed.holder = workspace.GetHolder().GetHostName()
		}
		if workspace.GetHead() != nil {
			expected[workspace.GetName()] = listed
		}
	}
	require.Equal(f.t, expected, folded)
}

func TestEventsReportTheLifeOfAWorkspace(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	first := f.newHost("x")
	second := f.newHost("y")
	first.createWorkspace("job").release()
	mount, err := first.acquire(&controlv1.AcquireRequest{Name: "job"})
	require.NoError(t, err)
	request := mount.startAttempt()
	mount.publish(request)
	mount.publish(request) // A repetition has no event.
	first.lapse()
	first.reconcile(mount)
	_, err = second.acquire(&controlv1.AcquireRequest{Name: "job", Force: true})
	require.NoError(t, err)
	f.requireApplied("", &controlv1.SetOptionsRequest{Name: "job", SetLabels: map[string]string{"team": "a"}})
	f.requireApplied("", &controlv1.RemoveHostRequest{Host: "y"})
	f.requireApplied("", &controlv1.DeleteWorkspaceRequest{Name: "job"})
	var actual []string
	for _, event := range f.readEvents(0) {
		actual = append(actual, fmt.Sprint(event.GetKind(), ":", event.GetHolder(), event.GetLabels()["team"]))
	}
	require.Equal(t, []string{
		"created:", "checkpoint:", "mounted:x", "checkpoint:", "expired:x", "mounted:x", "fenced:x", "mounted:y",
		"updated:a", "unmounted:ya", "deleted:a",
	}, actual)
}

func TestNewEventDeletesTheOldest(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	mount := f.newHost("x").createWorkspace("job")
	require.Len(t, f.readEvents(0), 2)
	cluster := f.newReader().cluster
	cluster.EventCount = RetainedEventCount
	row, err := proto.Marshal(cluster)
	require.NoError(t, err)
	require.NoError(t, f.database.Set(newKey(clusterTable), row, pebble.NoSync))
	f.machine = StateMachine{}
	mount.publish(mount.startAttempt())
	require.False(t, f.newReader().hasRow(newKey(eventTable, 1)))
	require.True(t, f.newReader().hasRow(newKey(eventTable, 2)))
	require.Len(t, f.readEvents(RetainedEventCount), 1)
}
