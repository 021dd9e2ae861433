package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/caller"
)

const deletionSuffix = ".delete"

// Deletion is the intent to delete the workspace of a discarded mount, or of a fork that never becomes a mount.
// That of a fork has no workspace until the catalog has said which one the mount id holds.
type Deletion struct {
	MountID     string `json:"mount_id"`
	Workspace   string `json:"workspace"`
	WorkspaceID uint64 `json:"workspace_id"`
	// Epoch is the mount's last. Release 0.2.0, to which a failed upgrade returns, needs it as a guard.
	Epoch uint64 `json:"epoch"`
	// SyncedAttempt is that of the mount's layer, with which a restarted daemon claims the lease.
	SyncedAttempt uint64 `json:"synced_attempt"`
	// Process, if not nil, delays the deletion until it has exited.
	Process *caller.Process `json:"process"`
	// ForkRequestID is set for a fork.
	ForkRequestID string `json:"fork_request_id,omitempty"`
}

// SaveDeletion creates or replaces the Deletion of a mount durably. DeleteMount leaves it.
func (s Store) SaveDeletion(deletion Deletion) error {
	return writeDurably(s.getMountPath(deletion.MountID, deletionSuffix), deletion)
}

// ListDeletions returns every Deletion that can be read.
func (s Store) ListDeletions() (deletions []Deletion) {
	entries, _ := os.ReadDir(s.getMountDirectory()) // ListMounts reports that failure.
	for _, entry := range entries {
		var deletion Deletion
		path := filepath.Join(s.getMountDirectory(), entry.Name())
		if filepath.Ext(path) == deletionSuffix && readFile(path, &deletion) == nil {
			deletions = append(deletions, deletion)
		}
	}
	return deletions
}

// DropDeletion undoes SaveDeletion.
func (s Store) DropDeletion(mountID string) error {
	if err := os.Remove(s.getMountPath(mountID, deletionSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
