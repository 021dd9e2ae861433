package lastcopy

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxUnreadableDuration is for how long data may be unreadable in a store that serves other requests, before it counts
// as lost. Garage keeps an object whose block is gone, and only cuts its GET short.
const maxUnreadableDuration = 10 * time.Minute

// recordIncompleteCheck reports whether the data counts as lost. Each check reads the whole layer, so the delay grows.
func (g *Guard) recordIncompleteCheck(now time.Time, isStoreServing bool) (isLost bool) {
	if !isStoreServing {
		g.unreadableSince = time.Time{}
		return false
	}
	if g.unreadableSince.IsZero() {
		g.unreadableSince = now
	}
	elapsed := now.Sub(g.unreadableSince)
	g.nextCheckAt = now.Add(elapsed / 2)
	return elapsed >= maxUnreadableDuration
}

// needsCheck reports whether c must read the pack id of head before it removes files from the layer.
func (g *Guard) needsCheck(c *call.Call, head *controlv1.Checkpoint, id pack.ID) bool {
	isOwnUpload := g.uploadingCall == c || g.uploadingCall == g.unmountCall
	for _, upload := range g.uploads {
		if isOwnUpload && upload.hasPack(id) {
			return false
		}
	}
	// The layer has no copy of what a repair has left in other packs.
	return !checkpoint.IsSame(head, g.repair.checkpoint) || g.repair.hasPack(id)
}

// CheckPacks returns errcode.UnsavedChanges if the store has lost data of head whose last copy may be in the layer.
// The next checkpoint then stores the layer again. For a restore, target has the files that stay in the mount. It is
// nil for an unmount, which keeps its layer until a check is complete, so an outage of the store is no error.
// selects, unless it is nil, gets each object that the check is about to read, on any goroutine, and can leave it out.
func (g *Guard) CheckPacks(
	ctx context.Context, c *call.Call, head, target *controlv1.Checkpoint, selects func(snapshot.Object) bool,
) (isComplete bool, err error) {
	root, rootErr := checkpoint.DecodeRoot(head)
	kept, keptErr := checkpoint.DecodeRoot(target)
	if err := errors.Join(rootErr, keptErr); err != nil || root == nil || g.IsReadOnly {
		return err == nil, err
	}
	selectObject := func(ctx context.Context, object snapshot.Object) (isChecked, descends bool) {
		isChecked, descends = g.selectLayerObject(ctx, head, object)
		if descends && kept != nil {
			if entry := g.findEntry(ctx, kept, object.Path); entry != nil && entry.Ref.Digest == object.Ref.Digest {
				return false, false
			}
		}
		isChecked = isChecked && g.needsCheck(c, head, object.Ref.Locator.Pack)
		if isChecked && selects != nil {
			isChecked = selects(object)
		}
		return isChecked, descends
	}
	isComplete, err = g.Checker.CheckSelected(ctx, c, head.GetWorkspaceId(), root.Ref, selectObject)
	g.checkedHead = nil
	g.isAwaitingStore.Store(!isComplete && target == nil)
	if isComplete && target == nil {
		g.checkedHead = head
	}
	if !errors.Is(err, errcode.Corrupt) {
		return isComplete, err
	}
	g.needsRepair = true
	remediation := "store the files again with `tine checkpoint`, and repeat this call"
	if g.GetLeaseState().Phase == lease.Lost {
		remediation = "keep the files with `tine rescue`, and remove the mount with `tine discard`"
	}
	return false, errcode.UnsavedChanges.Errorf(
		"the store has lost data of checkpoint %s (%s), so this mount may hold its last copy: %s",
		checkpoint.FormatRef(head), err.Error(), remediation)
}

// ProbePacks is CheckPacks, except that a loss does not change the next checkpoint.
func (g *Guard) ProbePacks(
	ctx context.Context, c *call.Call, head, target *controlv1.Checkpoint, selects func(snapshot.Object) bool,
) (isComplete bool, err error) {
	defer func(needsRepair bool) { g.needsRepair = needsRepair }(g.needsRepair)
	return g.CheckPacks(ctx, c, head, target, selects)
}

// FinishCheck is CheckPacks for an unmounted layer, unless an earlier check was complete. It returns
// errcode.Unavailable while the layer must stay for another try.
func (g *Guard) FinishCheck(ctx context.Context, c *call.Call, head *controlv1.Checkpoint) error {
	if head == nil || g.IsReadOnly || checkpoint.IsSame(head, g.checkedHead) {
		return nil
	}
	if !time.Now().Before(g.nextCheckAt) {
		progressCount := g.Checker.GetStoreProgress()
		if isComplete, err := g.CheckPacks(ctx, c, head, nil, nil); err != nil || isComplete {
			return err
		}
		if g.recordIncompleteCheck(time.Now(), g.isStoreServing(ctx, progressCount)) {
			g.needsRepair = true
			return errcode.UnsavedChanges.Errorf("the store serves requests, but for %s not all data of checkpoint %s",
				maxUnreadableDuration, checkpoint.FormatRef(head))
		}
	}
	return errcode.Unavailable.Errorf("the store does not return all data of checkpoint %s", checkpoint.FormatRef(head))
}

// isStoreServing reports whether the store has served this host since GetStoreProgress returned progressCount, or
// serves a probe. A drained host sends no other request.
func (g *Guard) isStoreServing(ctx context.Context, progressCount uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, verify.LossCheckTimeout)
	defer cancel()
	return g.Checker.GetStoreProgress() != progressCount || g.ProbeStore(ctx) == nil
}

// selectLayerObject selects the objects of head that the layer has, and those of the base that a checkpoint has moved
// to its own packs. A file that was copied up counts even if it has the content, and so the packs, of the base.
func (g *Guard) selectLayerObject(
	ctx context.Context, head *controlv1.Checkpoint, object snapshot.Object,
) (isChecked, descends bool) {
	isInLayer, err := g.Layer.HasUpperEntry(object.Path)
	isInLayer = isInLayer || err != nil
	isOwn := object.Ref.Locator.Pack.Workspace == head.GetWorkspaceId()
	switch {
	case object.IsDeltaBase:
		return isOwn && !g.precedesBase(object.Ref.Locator.Pack), false
	case isInLayer && object.Type != tree.Directory:
		return true, true
	case !isInLayer && (!isOwn || g.precedesBase(object.Ref.Locator.Pack)):
		return false, false
	}
	entry := g.findEntry(ctx, g.BaseRoot, object.Path)
	isNew := entry == nil || isOwn && entry.Ref.Locator != object.Ref.Locator
	return isNew, isNew || isInLayer
}

// precedesBase reports whether an earlier mount or an import of the base's workspace wrote the pack id.
// The first mount of a fork may have the epoch of its base.
func (g *Guard) precedesBase(id pack.ID) bool {
	base := g.Base
	return id.Workspace == base.GetWorkspaceId() && id.Epoch <= base.GetEpoch() && base.GetForkedFrom() == ""
}

// findEntry returns nil if root has no entry at path, or cannot be read.
func (g *Guard) findEntry(ctx context.Context, root *tree.Entry, path string) *tree.Entry {
	entry, _ := g.Reader.WithRetryTimeout(0).ResolvePath(ctx, *root, path)
	return entry
}
