package mount

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// maxUnreadableDuration is for how long data may be unreadable in a store that serves other requests, before it counts
// as lost. Garage keeps an object whose block is gone, and only cuts its GET short.
const maxUnreadableDuration = 10 * time.Minute

// storeState is what a mount knows of the store's copy of its layer. It needs the operation lock, or in the phase
// lifecycle.Unmounted belongs to runCleanup.
type storeState struct {
	// needsRepair is true from a check that found a loss until a checkpoint has stored the whole layer again.
	needsRepair bool
	// repair is the last such checkpoint.
	repair publishedAttempt
	// checkedHead is the head of which the last check of an unmount has read all that it needed, or nil.
	checkedHead *controlv1.Checkpoint
	// isAwaitingStore is true from an incomplete check of an unmount until a complete one. It needs no lock.
	isAwaitingStore atomic.Bool
	// isUnmountVerified is true if this worker's unmount has found the layer saved, and no later scan disagrees.
	// It needs no lock.
	isUnmountVerified atomic.Bool
	// unreadableSince is when the checks of an unmounted layer began to fail in a store that serves other requests, or
	// zero. nextCheckAt delays the next one.
	unreadableSince, nextCheckAt time.Time
	// uploads are the publications of uploadingCall, which has confirmed their packs.
	uploadingCall *call.Call
	uploads       []publishedAttempt
}

type publishedAttempt struct {
	checkpoint *controlv1.Checkpoint
	number     uint64
}

func (a publishedAttempt) hasPack(id pack.ID) bool {
	return id.Workspace == a.checkpoint.GetWorkspaceId() && id.Epoch == a.checkpoint.GetEpoch() &&
		id.Attempt == a.number
}

func (s *storeState) recordPublication(p *checkpoint.Publication, published *controlv1.Checkpoint) {
	if s.uploadingCall != p.Call {
		s.uploadingCall = p.Call
		s.uploads = nil
	}
	attempt := publishedAttempt{published, p.Attempt.Number}
	s.uploads = append(s.uploads, attempt)
	if p.StoresAllChanges {
		s.needsRepair = false
		s.repair = attempt
		p.Call.AddWarnings(fmt.Sprintf("Checkpoint %s stored all of the mount's changed files again, because the "+
			"store has lost data of earlier ones. Use it in their place; `tine verify --all` lists them.",
			checkpoint.FormatRef(published)))
	}
}

// recordIncompleteCheck reports whether the data counts as lost. Each check reads the whole layer, so the delay grows.
func (s *storeState) recordIncompleteCheck(now time.Time, isStoreServing bool) (isLost bool) {
	if !isStoreServing {
		s.unreadableSince = time.Time{}
		return false
	}
	if s.unreadableSince.IsZero() {
		s.unreadableSince = now
	}
	elapsed := now.Sub(s.unreadableSince)
	s.nextCheckAt = now.Add(elapsed / 2)
	return elapsed >= maxUnreadableDuration
}

// needsCheck reports whether c must read the pack id of head before it removes files from the layer.
func (s *storeState) needsCheck(c *call.Call, head *controlv1.Checkpoint, id pack.ID) bool {
	for _, upload := range s.uploads {
		if s.uploadingCall == c && upload.hasPack(id) {
			return false
		}
	}
	// The layer has no copy of what a repair has left in other packs.
	return !checkpoint.IsSame(head, s.repair.checkpoint) || s.repair.hasPack(id)
}

// checkNoPackLost returns errcode.UnsavedChanges if the store has lost data of head whose last copy may be in the
// layer. The next checkpoint then stores the layer again. target is nil for an unmount, and for a restore has the
// files that stay in the mount. Each pack was confirmed when it was saved, so an outage of the store is no error.
func (m *Mount) checkNoPackLost(ctx context.Context, c *call.Call, head, target *controlv1.Checkpoint) error {
	root, rootErr := checkpoint.DecodeRoot(head)
	kept, keptErr := checkpoint.DecodeRoot(target)
	if err := errors.Join(rootErr, keptErr); err != nil || root == nil || m.record.IsReadOnly {
		return err
	}
	selectObject := func(ctx context.Context, object snapshot.Object) (isChecked, descends bool) {
		isChecked, descends = m.selectLayerObject(ctx, head, object)
		if descends && kept != nil {
			if entry := m.findEntry(ctx, kept, object.Path); entry != nil && entry.Ref.Digest == object.Ref.Digest {
				return false, false
			}
		}
		return isChecked && m.storeState.needsCheck(c, head, object.Ref.Locator.Pack), descends
	}
	isComplete, err := m.manager.LossChecker.CheckSelected(ctx, c, head.GetWorkspaceId(), root.Ref, selectObject)
	m.storeState.checkedHead = nil
	m.storeState.isAwaitingStore.Store(!isComplete && target == nil)
	if isComplete && target == nil {
		m.storeState.checkedHead = head
	}
	if !errors.Is(err, errcode.Corrupt) {
		return err
	}
	m.storeState.needsRepair = true
	remediation := "store the files again with `tine checkpoint`, and repeat this call"
	if m.lease.GetState().Phase == lease.Lost {
		remediation = "keep the files with `tine rescue`, and remove the mount with `tine discard`"
	}
	return errcode.UnsavedChanges.Errorf(
		"the store has lost data of checkpoint %s (%s), so this mount may hold its last copy: %s",
		checkpoint.FormatRef(head), err.Error(), remediation)
}

// finishPackCheck repeats the check of an unmount that an outage or a restart has left open. It returns
// errcode.Unavailable while the layer must stay for another try.
func (m *Mount) finishPackCheck(c *call.Call, head *controlv1.Checkpoint) error {
	if head == nil || m.record.IsReadOnly || checkpoint.IsSame(head, m.storeState.checkedHead) {
		return nil
	}
	m.storeState.isAwaitingStore.Store(true)
	if !time.Now().Before(m.storeState.nextCheckAt) {
		progressCount := m.manager.LossChecker.GetStoreProgress()
		if err := m.checkNoPackLost(m.lifetime, c, head, nil); err != nil || m.storeState.checkedHead != nil {
			return err
		}
		if m.storeState.recordIncompleteCheck(time.Now(), m.manager.isStoreServing(m.lifetime, progressCount)) {
			m.storeState.needsRepair = true
			return errcode.UnsavedChanges.Errorf("the store serves requests, but for %s not all data of checkpoint %s",
				maxUnreadableDuration, checkpoint.FormatRef(head))
		}
	}
	return errcode.Unavailable.Errorf("the store does not return all data of checkpoint %s", checkpoint.FormatRef(head))
}

// isStoreServing reports whether the store has served this host since GetStoreProgress returned progressCount, or
// serves a probe. A drained host sends no other request.
func (g *Manager) isStoreServing(ctx context.Context, progressCount uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, verify.LossCheckTimeout)
	defer cancel()
	return g.LossChecker.GetStoreProgress() != progressCount || g.ProbeStore(ctx) == nil
}

// selectLayerObject selects the objects of head that the layer has, and those of the base that a checkpoint has moved
// to its own packs. A file that was copied up counts even if it has the content, and so the packs, of the base.
func (m *Mount) selectLayerObject(
	ctx context.Context, head *controlv1.Checkpoint, object snapshot.Object,
) (isChecked, descends bool) {
	isInLayer, err := m.layer.HasUpperEntry(object.Path)
	isInLayer = isInLayer || err != nil
	isOwn := object.Ref.Locator.Pack.Workspace == head.GetWorkspaceId()
	switch {
	case isInLayer && object.Type != tree.Directory:
		return true, true
	case !isInLayer && (!isOwn || m.precedesBase(object.Ref.Locator.Pack)):
		return false, false
	}
	entry := m.findEntry(ctx, m.base, object.Path)
	isNew := entry == nil || isOwn && entry.Ref.Locator != object.Ref.Locator
	return isNew, isNew || isInLayer
}

// precedesBase reports whether an earlier mount or an import of the base's workspace wrote the pack id.
// The first mount of a fork may have the epoch of its base.
func (m *Mount) precedesBase(id pack.ID) bool {
	base := m.record.Base
	return id.Workspace == base.GetWorkspaceId() && id.Epoch <= base.GetEpoch() && base.GetForkedFrom() == ""
}

// findEntry returns nil if root has no entry at path, or cannot be read.
func (m *Mount) findEntry(ctx context.Context, root *tree.Entry, path string) *tree.Entry {
	entry, _ := m.manager.Reader.WithRetryTimeout(0).ResolvePath(ctx, *root, path)
	return entry
}
