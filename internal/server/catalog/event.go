package catalog

import (
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// Events are derived from each workspace's row before and after a command, so no operation has to report its own.
// Package eventlog has the invariants.

// RetainedEventCount is the length of the event log. It is part of the format, since it decides a command's effect.
const RetainedEventCount = 1 << 21

// The kinds of events. The values are stored, and appear in the API.
const (
	createdEvent    = "created"
	checkpointEvent = "checkpoint"
	mountedEvent    = "mounted"
	unmountedEvent  = "unmounted"
	fencedEvent     = "fenced"
	expiredEvent    = "expired"
	deletedEvent    = "deleted"
	// UpdatedEvent is the only kind that has previous labels.
	UpdatedEvent = "updated"
)

// visibleState is what events report of a workspace.
type visibleState struct {
	// workspace is nil unless the workspace exists and has a checkpoint.
	workspace *catalogv1.Workspace
	// lease is nil unless a mount has one that is in force, and holder then names its host.
	lease  *catalogv1.Lease
	holder string
}

// changedWorkspace is a workspace that the command has written, with its state before that.
type changedWorkspace struct {
	id     uint64
	before visibleState
	// row is nil if the workspace is new.
	row *catalogv1.Workspace
}

func (r *Reader) getVisibleState(workspace *catalogv1.Workspace) visibleState {
	if workspace == nil || workspace.GetIsDeleted() || workspace.HeadSequence == nil {
		return visibleState{}
	}
	state := visibleState{workspace: workspace}
	if workspace.GetLease().GetPurpose() == controlv1.Purpose_PURPOSE_MOUNT {
		if host := r.getHolder(workspace); host != nil {
			state.lease = workspace.GetLease()
			state.holder = host.GetName()
		}
	}
	return state
}

// trackWorkspace precedes each write of a workspace's row.
func (t *transaction) trackWorkspace(id uint64) {
	if !t.has(eventLog) || t.isTracked[id] {
		return
	}
	if t.isTracked == nil {
		t.isTracked = map[uint64]bool{}
	}
	t.isTracked[id] = true
	row := t.getWorkspace(id)
	t.changed = append(t.changed, changedWorkspace{id: id, before: t.getVisibleState(row), row: row})
}

// recordChanges ends a command. It updates the indexes and the event log for the workspaces that were written.
func (t *transaction) recordChanges() {
	for _, changed := range t.changed {
		row := t.getWorkspace(changed.id)
		t.updateIndexes(changed.row, row)
		t.appendChanges(changed.before, t.getVisibleState(row))
	}
}

func (t *transaction) appendChanges(before, after visibleState) {
	isSameMount := before.lease.GetHostId() == after.lease.GetHostId() &&
		before.lease.GetMountId() == after.lease.GetMountId()
	if before.lease != nil && !isSameMount {
		t.appendEvent(before.workspace, &controlv1.Event{Kind: t.classifyLeaseEnd(before.lease), Holder: before.holder})
	}
	if after.workspace == nil {
		if before.workspace != nil {
			t.appendEvent(before.workspace, &controlv1.Event{Kind: deletedEvent})
		}
		return
	}
	if before.workspace == nil {
		t.appendEvent(after.workspace, &controlv1.Event{Kind: createdEvent})
	} else if options := before.workspace.GetOptions(); !areOptionsEqual(options, after.workspace.GetOptions()) {
		t.appendEvent(after.workspace, &controlv1.Event{Kind: UpdatedEvent, PreviousLabels: options.GetLabels()})
	}
	head := after.workspace.GetHeadSequence()
	if before.workspace == nil || head != before.workspace.GetHeadSequence() {
		checkpoint := t.getCheckpoint(after.workspace, head)
		if checkpoint != nil { // A row that cannot be read has failed the command.
			checkpoint.Root = nil
		}
		t.appendEvent(after.workspace, &controlv1.Event{Kind: checkpointEvent, Checkpoint: checkpoint})
	}
	if after.lease != nil && !isSameMount {
		t.appendEvent(after.workspace, &controlv1.Event{Kind: mountedEvent, Holder: after.holder})
	}
}

// classifyLeaseEnd tells a mount that still exists, and may have unsaved changes, from one that is gone.
func (r *Reader) classifyLeaseEnd(lease *catalogv1.Lease) string {
	mount := r.getMount(lease.GetHostId(), lease.GetMountId())
	if mount == nil || mount.GetLostReason() == contract.UnmountedReason {
		return unmountedEvent
	}
	return fencedEvent
}

// areOptionsEqual compares the options that a listing shows.
func areOptionsEqual(a, b *controlv1.WorkspaceOptions) bool {
	if !maps.Equal(a.GetLabels(), b.GetLabels()) || !slices.Equal(a.GetExcludePatterns(), b.GetExcludePatterns()) {
		return false
	}
	if a.GetTtl().AsDuration() != b.GetTtl().AsDuration() {
		return false
	}
	return a.GetKeepLast() == b.GetKeepLast() && a.GetProtect() == b.GetProtect()
}

// appendExpiryEvents precedes the lapse of host, which changes no workspace's row.
func (t *transaction) appendExpiryEvents(host *catalogv1.Host) {
	if !t.has(eventLog) {
		return
	}
	for _, mount := range t.listMounts(host.GetId()) {
		if state := t.getVisibleState(t.getLeasedWorkspace(mount)); state.lease != nil {
			t.appendEvent(state.workspace, &controlv1.Event{Kind: expiredEvent, Holder: state.holder})
		}
	}
}

// appendEvent completes and stores event, and deletes the one that leaves the log.
func (t *transaction) appendEvent(workspace *catalogv1.Workspace, event *controlv1.Event) {
	event.Time = encodeTime(t.command.GetTime())
	event.Workspace = workspace.GetName()
	event.Labels = workspace.GetOptions().GetLabels()
	if t.cluster.GetEventCount() == 0 {
		t.cluster.FirstEventTime = t.command.GetTime()
	}
	t.cluster.EventCount++
	t.put(newKey(eventTable, t.cluster.GetEventCount()), event)
	if t.cluster.GetEventCount() > RetainedEventCount {
		t.deleteRow(newKey(eventTable, t.cluster.GetEventCount()-RetainedEventCount))
	}
}

// ReadEvents returns the events that follow number after, which must be retained: at most maxCount, and no further one
// once they have maxBytes.
func (r *Reader) ReadEvents(after uint64, maxCount, maxBytes int) (events []*controlv1.Event, err error) {
	for _, value := range r.scanRange(1, newKey(eventTable, after+1), newKey(eventTable, after+1+uint64(maxCount))) {
		event := &controlv1.Event{}
		r.decode(value, event)
		events = append(events, event)
		if maxBytes -= len(value); maxBytes <= 0 {
			break
		}
	}
	return events, r.err
}

// ParseSelector returns the test of a set of labels against a selector.
func ParseSelector(selector string) (func(labels map[string]string) bool, error) {
	parsed, err := parseNewFilter(&controlv1.WorkspaceFilter{Selector: selector})
	return parsed.matchLabels, err
}
