package validate

import (
	"slices"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// A restore of the catalog loses what happened since the backup, so each rule applies to some of the operations.
//
//	before the backup   Every rule. A checkpoint may be corrupt only if a deletion or retention could free its packs,
//	                    which needs a newer backup.
//	until the restore   An acknowledged call may be lost. Its contents are still checked, and its ref is not reused.
//	after the restore   Every rule, but linearizable only for new workspaces: its model has no jump in the sequences.

// isBeforeBackup reports whether o ended before the backup of a catalog restore began. It is true if there was none.
func (c *checker) isBeforeBackup(o *history.Operation) bool {
	return c.catalogRestore == nil || o.Result != nil && o.Result.Time.SinceBoot < c.catalogRestore.Time.SinceBoot &&
		o.Shard >= 0
}

// isAfterCatalogRestore reports whether o began after the catalog was restored.
func (c *checker) isAfterCatalogRestore(o *history.Operation) bool {
	restore := c.catalogRestore
	return restore != nil && restore.Result != nil && o.Time.SinceBoot > restore.Result.Time.SinceBoot
}

// cutAtBackup returns the operations as they were known when the backup of a catalog restore began.
func (c *checker) cutAtBackup() (operations []*history.Operation) {
	for _, o := range c.operations {
		if c.isBeforeBackup(o) {
			operations = append(operations, o)
		} else if o.Shard >= 0 && o.Time.SinceBoot < c.catalogRestore.Time.SinceBoot {
			unresolved := *o
			unresolved.Result = nil
			operations = append(operations, &unresolved)
		}
	}
	return operations
}

// listNewWorkspaceOperations returns the operations of the workspaces that were created after a catalog restore.
func (c *checker) listNewWorkspaceOperations() []*history.Operation {
	isNew := map[string]bool{}
	for _, o := range c.operations {
		isCreation := o.Kind == history.Fork || o.Kind == history.Rescue
		// The reply to a repeated fork may describe a later head than the first.
		if isCreation && o.IsAcknowledged() && !o.Result.WasUnknown && c.isAfterCatalogRestore(o) {
			isNew[o.Workspace] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(c.operations), func(o *history.Operation) bool { return !isNew[o.Workspace] })
}

// mayLackPacks reports whether the catalog returned to a backup whose packs a newer backup had released.
func (c *checker) mayLackPacks() bool {
	return c.catalogRestore != nil && !c.catalogRestore.Fault.IsNewestBackup
}

// mustSurviveCatalogRestore reports whether the checkpoints that o saw are promised to be readable.
func (c *checker) mustSurviveCatalogRestore(o *history.Operation, mayBeCollected bool) bool {
	if !c.mayLackPacks() {
		// The status of a mount from before the restore may still name a lost checkpoint.
		return c.isBeforeBackup(o) || c.isAfterCatalogRestore(o) && o.Kind != history.Status
	}
	if c.isBeforeBackup(o) {
		return !mayBeCollected
	}
	// A log or a fenced mount may still name a corrupt or lost checkpoint.
	isBuiltOn := slices.Contains([]history.Kind{history.Fork, history.Mount, history.Save}, o.Kind)
	return c.isAfterCatalogRestore(o) && (isBuiltOn || o.HasPublished())
}

func (c *checker) checkFencedByCatalogRestore() {
	for _, o := range c.operations {
		opening := c.byID[o.MountID]
		isSaved := o.IsAcknowledged() && (o.Kind == history.Save || o.Kind == history.Restore)
		if isSaved && opening != nil && c.isAfterCatalogRestore(o) && !hasRestoredLease(opening) {
			c.fail(RestoredCatalog, "%v succeeded in a mount from before the restore of the catalog", o)
		}
	}
}

// isUndoneByCatalogRestore reports whether o lost its reply with the catalog that had published its checkpoint, and was
// then fenced by a restored catalog that is never seen to have that checkpoint.
func (c *checker) isUndoneByCatalogRestore(o *history.Operation, checkpoint history.Checkpoint) bool {
	isFencedByRestore := o.Result.Code == client.Fenced && history.IsRestoreReason(o.Result.Message)
	restore := c.catalogRestore
	if !isFencedByRestore || restore == nil || restore.Result == nil ||
		o.Result.Time.SinceBoot < restore.Result.KillTime || c.isAfterCatalogRestore(o) {
		return false
	}
	return !slices.ContainsFunc(c.operations, func(later *history.Operation) bool {
		return later.Result != nil && (later.Kind == history.FinalLog || c.isAfterCatalogRestore(later)) &&
			slices.ContainsFunc(later.Result.Checkpoints, func(seen history.Checkpoint) bool {
				return seen.GetRef() == checkpoint.GetRef()
			})
	})
}

// hasRestoredLease reports whether a restored catalog granted the lease of opening, which is a fork or a mount.
func hasRestoredLease(opening *history.Operation) bool {
	head, _ := opening.GetCheckpoint()
	return max(head.Epoch, head.Sequence) >= history.MinRestoredSequence
}

// isJumpOfRestore reports whether newer is the first checkpoint after a restore of the catalog to older.
func (c *checker) isJumpOfRestore(newer, older history.Checkpoint) bool {
	return c.catalogRestore != nil &&
		older.Sequence < history.MinRestoredSequence && newer.Sequence >= history.MinRestoredSequence
}

// isForkAfterRestore reports whether checkpoint stands for checkpoint 0, and only inherited the message of source.
func (c *checker) isForkAfterRestore(checkpoint history.Checkpoint, source *history.Operation) bool {
	return c.catalogRestore != nil && checkpoint.Sequence >= history.MinRestoredSequence &&
		checkpoint.Workspace != source.Workspace
}

// checkCorruptWorkspaces adds the workspaces that were deleted as corrupt to mayBeDeleted.
func (c *checker) checkCorruptWorkspaces(keepLast map[string]uint64, mayBeDeleted map[string]bool) {
	for _, o := range c.operations {
		if o.Kind != history.DeleteCorrupt {
			continue
		}
		// The suite does not record the deletions of service mounts' workspaces, nor their forks.
		keptCount, isForked := keepLast[o.Workspace]
		if !c.mayLackPacks() || isForked && keptCount == 0 && !mayBeDeleted[o.Workspace] {
			c.fail(RestoredCatalog, "workspace %q is corrupt, although nothing could free its packs", o.Workspace)
		}
		mayBeDeleted[o.Workspace] = true
	}
}
