package traffic

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const (
	// maxSequence is the length at which a workspace is deleted or retired.
	maxSequence = 24
	// persistentAgent repeats a rejected edit until its mount is writable or fenced.
	// So it does not finish unless writes resume.
	persistentAgent = 1
)

func (a *agent) choosePercent(percent int) bool { return a.random.IntN(100) < percent }

// chooseOperation returns nil if it used the turn for something that is not recorded.
func (a *agent) chooseOperation(ctx context.Context, isDraining bool) (*history.Operation, []change) {
	m := a.mount
	if m == nil {
		return a.chooseWithoutMount(ctx), nil
	}
	o := &history.Operation{MountID: m.id, Workspace: m.workspace}
	hasSocket := a.index != socketlessAgent
	switch draw := a.random.IntN(100); {
	case m.needsStatus:
		o.Kind = history.Status
	case m.mayLackBase && m.hasFailedScan:
		o.Kind = history.Discard // A restore has lost the base before its copy, and the mount has no edit.
	case m.needsScan:
		o.Kind = history.Scan
	case m.isFenced && !m.isWriteRejected && !isDraining && a.choosePercent(30):
		return a.chooseEdit(o) // It must fail.
	case !m.isFenced && m.isWriteRejected && a.index == persistentAgent:
		return a.chooseEdit(o)
	case m.isFenced && !m.isRescued && (isDraining || draw < 70 || a.requestedKind == history.Rescue):
		o.Kind = history.Rescue
		o.Workspace = a.generateName()
	case m.isFenced:
		o.Kind = history.Discard
	case isDraining, m.getLength() >= maxSequence, a.takeoverWorkspace != "" && a.takeoverWorkspace != m.workspace:
		o.Kind = history.Unmount
		o.IsSaving = true
	case a.requestedKind != "":
		return a.chooseRequested(ctx, o)
	case draw < 2:
		o.Kind = history.Unmount
		o.IsSaving = true
	case draw < 4:
		o.Kind = history.Unmount
	case draw < 5:
		o.Kind = history.Discard
	case draw < 8:
		a.chooseRestore(ctx, o)
	case draw < 11:
		o.Kind = history.Scan
	case draw < 12:
		o.Kind = history.Status
		o.UsesControlSocket = a.choosePercent(70) && hasSocket
	case draw < 17 && a.choosePercent(15) && hasSocket:
		o.Kind = history.ForeignLog
		o.Workspace = a.getName("trunk")
		o.UsesControlSocket = true
	case draw < 17:
		return a.chooseLog(a.listLiveWorkspaces(ctx)), nil
	case draw < 55 && a.choosePercent(20):
		return a.chooseOverlappingEdit(o, client.NewRequestID())
	case draw < 55:
		o.Kind = history.Save
		o.UsesControlSocket = a.choosePercent(30) && hasSocket
	default:
		return a.chooseEdit(o)
	}
	return o, nil
}

func (a *agent) chooseRestore(ctx context.Context, o *history.Operation) {
	o.Kind = history.Restore
	o.Ref = a.chooseRef(a.listLiveWorkspaces(ctx))
	o.UsesControlSocket = strings.HasPrefix(o.Ref, o.Workspace+"@") && a.index != socketlessAgent
	if a.RestoresPaths && a.choosePercent(50) {
		for range 1 + a.random.IntN(3) {
			o.Paths = append(o.Paths, getTrunkPath(chooseSkewed(a.random, trunkFileCount)))
		}
		if a.choosePercent(50) {
			o.Paths[0] = path.Dir(o.Paths[0])
		}
	}
}

func (a *agent) chooseEdit(o *history.Operation) (*history.Operation, []change) {
	o.Kind = history.Edit
	o.IsSynced = a.choosePercent(30)
	o.Files = history.Files{}
	var changes []change
	if a.choosePercent(35) {
		var isSyncable bool
		changes, isSyncable = a.chooseSpecialChanges()
		o.IsSynced = o.IsSynced && isSyncable
	} else {
		for _, chosen := range a.chooseChanges() {
			changes = append(changes, chosen)
		}
	}
	for _, change := range changes {
		change.describe(o.Files)
	}
	return o, changes
}

func (a *agent) chooseChanges() []fileChange {
	switch draw := a.random.IntN(100); {
	case draw < 2:
		return []fileChange{
			{path: dependencyPath, content: generateBytes(a.Seed, a.random.Uint64N(dependencyCount), dependencyBytes)},
		}
	case draw < 14:
		return []fileChange{{path: dependencyPath}}
	}
	changes := make([]fileChange, 1+a.random.IntN(3))
	for index := range changes {
		// Some of these paths are not in the trunk.
		changes[index].path = getTrunkPath(chooseSkewed(a.random, trunkFileCount+4))
		if a.choosePercent(88) {
			changes[index].content = generateContent(a.Seed, a.random.Uint64())
			changes[index].isReplaced = a.choosePercent(40)
		}
	}
	return changes
}

func (a *agent) chooseWithoutMount(ctx context.Context) *history.Operation {
	live := a.listLiveWorkspaces(ctx)
	idle := slices.DeleteFunc(slices.Clone(live), func(workspace *tinev1.Workspace) bool {
		return workspace.Holder != nil
	})
	id := client.NewRequestID()
	switch draw := a.random.IntN(100); {
	case a.takeoverWorkspace != "":
		return &history.Operation{
			ID: id, MountID: id, Kind: history.Mount, Workspace: a.takeoverWorkspace, IsForced: true,
		}
	case len(live) > 0 && draw < 12:
		// Most of these are mounted, so this is a takeover or is rejected.
		return &history.Operation{
			ID:        id,
			MountID:   id,
			Kind:      history.Mount,
			Workspace: a.chooseWorkspace(live).GetName(),
			IsForced:  draw < 10,
		}
	case len(idle) > 0 && draw < 85:
		workspace := a.chooseWorkspace(idle)
		if workspace.GetHead().GetSequence() < maxSequence {
			return &history.Operation{ID: id, MountID: id, Kind: history.Mount, Workspace: workspace.GetName()}
		}
		if a.choosePercent(25) {
			return &history.Operation{Kind: history.Delete, Workspace: workspace.GetName()}
		}
		a.retireWorkspace(ctx, workspace.GetName())
		return nil
	}
	fork := &history.Operation{
		ID:        id,
		MountID:   id,
		Kind:      history.Fork,
		Workspace: a.generateName(),
		Ref:       a.chooseRef(live),
	}
	if a.choosePercent(25) {
		fork.KeepLast = 1 + a.random.Uint64N(4)
	}
	return fork
}

// chooseWorkspace favours those with a staged head, whose packs a mount must copy from the servers.
func (a *agent) chooseWorkspace(workspaces []*tinev1.Workspace) *tinev1.Workspace {
	staged := slices.DeleteFunc(slices.Clone(workspaces), func(workspace *tinev1.Workspace) bool {
		return !workspace.GetHead().GetStaged()
	})
	if len(staged) > 0 && a.choosePercent(30) {
		workspaces = staged
	}
	return workspaces[chooseSkewed(a.random, len(workspaces))]
}

// chooseRef returns a checkpoint that retention or a deletion may be about to remove, or the trunk's.
func (a *agent) chooseRef(live []*tinev1.Workspace) string {
	if len(live) == 0 || a.choosePercent(15) {
		return history.FormatRef(a.getName("trunk"), 1)
	}
	head := a.chooseWorkspace(live).GetHead()
	return history.FormatRef(head.GetWorkspace(), head.GetSequence()-min(head.GetSequence(), a.random.Uint64N(3)))
}

func (a *agent) chooseLog(live []*tinev1.Workspace) *history.Operation {
	if len(live) == 0 {
		return nil
	}
	return &history.Operation{Kind: history.Log, Workspace: a.chooseWorkspace(live).GetName()}
}

// generateName returns a workspace name that is never used again. Its random prefix spreads the skew over the shards.
func (a *agent) generateName() string { return a.getName(fmt.Sprintf("%016x", a.random.Uint64())) }
