package record

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// Releases up to 0.3.0 kept parts of a mount's state in other files. They are read in place, so an upgrade needs no
// free space, and one that fails can return to its release. They end with their mount.
const (
	// legacyDeletionSuffix names a legacyDeletion.
	legacyDeletionSuffix = ".delete"
	// A tombstone is an empty file for a removed mount whose release is not confirmed.
	tombstoneDirectory = "tombstones"
	tombstoneSuffix    = ".ended"
	// unflushedMode is the mode of a record in the stage Mounted until it was durable.
	unflushedMode = 0o400
)

// legacyDeletion is the intent to delete the workspace of a discarded mount, or of a fork that has no record.
type legacyDeletion struct {
	MountID string `json:"mount_id"`
	// Workspace and WorkspaceID are zero for a fork whose lease was in doubt.
	Workspace     string `json:"workspace"`
	WorkspaceID   uint64 `json:"workspace_id"`
	SyncedAttempt uint64 `json:"synced_attempt"`
	// Process, if not nil, delays the deletion until it has exited.
	Process       *caller.Process `json:"process"`
	ForkRequestID string          `json:"fork_request_id"`
}

func (d *legacyDeletion) getStage() Stage {
	switch {
	case d.ForkRequestID != "":
		return Abandoned
	case d.Process != nil:
		return Discarded
	default:
		return Deleting
	}
}

func (d *legacyDeletion) convert() *Mount {
	mount := &Mount{ID: d.MountID, RequestID: d.ForkRequestID, OwnerProcess: d.Process}
	if d.WorkspaceID != 0 {
		mount.Base.Checkpoint = &controlv1.Checkpoint{Workspace: d.Workspace, WorkspaceId: d.WorkspaceID}
	}
	return mount
}

// loadLegacyDeletion returns nil if id has none that can be read.
func (s Store) loadLegacyDeletion(id string) *legacyDeletion {
	var deletion legacyDeletion
	if data, err := s.mounts.Read(id + legacyDeletionSuffix); err != nil || decode(id, data, &deletion) != nil {
		return nil
	}
	return &deletion
}

// addLegacyStages adds the tombstones, and the deletions among names, to mounts. The deletion of a mount that has not
// ended belongs to a discard that did not commit, or to a fork that went on, and is removed.
func (s Store) addLegacyStages(mounts map[string]Stage, names []string) {
	tombstones, _ := os.ReadDir(filepath.Join(s.directory, tombstoneDirectory)) // Few hosts have it.
	for _, tombstone := range tombstones {
		if id, isTombstone := strings.CutSuffix(tombstone.Name(), tombstoneSuffix); isTombstone && mounts[id] == "" {
			mounts[id] = Removed
		}
	}
	for _, name := range names {
		id, isDeletion := strings.CutSuffix(name, legacyDeletionSuffix)
		if !isDeletion {
			continue
		}
		if deletion := s.loadLegacyDeletion(id); deletion != nil && (mounts[id] == "" || mounts[id] == Removed) {
			mounts[id] = deletion.getStage()
		} else {
			_ = s.mounts.Remove(name) // The next start tries again.
		}
	}
}

func (s Store) deleteLegacyFiles(id string) error {
	return errors.Join(ignoreMissing(s.mounts.Remove(id+legacyDeletionSuffix)),
		ignoreMissing(os.Remove(filepath.Join(s.directory, tombstoneDirectory, id+tombstoneSuffix))))
}

// recoverLegacyCreation flushes a record that has unflushedMode, or removes it if it is incomplete, and reports whether
// the record remains.
func (s Store) recoverLegacyCreation(id string) (exists bool) {
	path := s.getStagePath(id, Mounted)
	if info, err := os.Stat(path); err != nil || info.Mode() != unflushedMode {
		return true
	}
	if _, err := s.readMount(id, Mounted); errors.Is(err, errcode.Corrupt) {
		return os.Remove(path) != nil
	}
	if s.mounts.Flush(getName(id, Mounted)) == nil {
		_ = os.Chmod(path, 0o600) // The next start tries again.
	}
	return true
}
