package record

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/restore/view"
)

const headSuffix = ".head"

// Stage is how far a mount's removal has come. It is the suffix of the record's file, so that a rename commits a step,
// on a full disk too.
type Stage string

const (
	// Mounted is the stage of a mount that is in use.
	Mounted Stage = ".json"
	// Unmounted keeps the layer until nothing can write to it, and a last scan finds nothing unsaved.
	Unmounted Stage = ".done"
	// Removed is the only permission to delete a layer.
	Removed Stage = ".gone"
)

// stages is in order. If a mount has several files, the latest stage counts.
var stages = []Stage{Mounted, Unmounted, Removed}

// Mount is all that is needed to rebuild a mount with no control service.
type Mount struct {
	// ID names the record, the layer and the lease.
	ID        string `json:"id"`
	RequestID string `json:"request_id"`
	// RequestSubject holds the arguments that a repetition of the request must share.
	RequestSubject string `json:"request_subject"`
	Path           string `json:"path"`
	// JobPath is where the job sees the mount, if that is not Path. IsJobPathHeld says that it is a directory of the
	// host.
	JobPath       string `json:"job_path,omitempty"`
	IsJobPathHeld bool   `json:"job_path_held,omitempty"`
	// IsPathCreated is true if the directory at Path was made for this mount.
	IsPathCreated bool `json:"path_created"`
	// IsPathGenerated is true if the daemon chose Path.
	IsPathGenerated bool            `json:"path_generated"`
	Creator         caller.Identity `json:"creator"`
	Owner           caller.Identity `json:"owner"`
	// OwnerProcess, if not nil, takes the mount and its workspace with it when it exits.
	OwnerProcess *caller.Process `json:"owner_process,omitempty"`
	// Runner, if not nil, is the process that runs the mount's job. While it lives, no other may unmount.
	Runner *caller.Process `json:"runner,omitempty"`
	// CreatorJobIDs has the mount ids of the jobs that the creator belongs to. The mount is not hidden from those.
	CreatorJobIDs []string `json:"creator_job_ids,omitempty"`
	// CreatedAt is zero in a record of release 0.1.0.
	CreatedAt     time.Time     `json:"created_at,omitzero"`
	IsReadOnly    bool          `json:"read_only"`
	MaxBytes      int64         `json:"max_bytes"`
	Autosave      time.Duration `json:"autosave"`
	ControlSocket string        `json:"control_socket"`
	// NoStaging makes every checkpoint wait for the object store.
	NoStaging bool `json:"no_staging,omitempty"`
	// ExcludePatterns are fixed for the life of the mount.
	ExcludePatterns []string `json:"exclude_patterns"`
	// Epoch is the one in which the mount took its lease. A restarted daemon reports it until the lease is confirmed.
	Epoch uint64 `json:"epoch,omitempty"`
	// Base is the checkpoint that the overlay's lower layer shows.
	Base Checkpoint `json:"base"`
	// LayerIntent tells whether a missing layer ever had a durable write. Release 0.1.0 stored none.
	LayerIntent *layer.CreationIntent `json:"layer_intent,omitempty"`
	Restore     *Restore              `json:"restore,omitempty"`
	// OwnNameTarget is the NAME@SEQUENCE that the last restore to the workspace's bare name has resolved.
	OwnNameTarget string `json:"own_name_target,omitempty"`
	// EndedRestore is the last intent that was dropped. Its slots may still be in the layer: in a fenced mount, or
	// on an old disk after a success.
	EndedRestore *Restore `json:"ended_restore,omitempty"`
}

// Restore is the intent to set a mount from its head to another checkpoint.
type Restore struct {
	RequestID string     `json:"request_id"`
	Message   string     `json:"message"`
	From      Checkpoint `json:"from"`
	To        Checkpoint `json:"to"`
	// IsApplied is true once the mount's files are the target's. Until then the restore can be rolled back.
	IsApplied bool `json:"applied,omitempty"`
	// StartTime is when the restore was requested. It is zero in a new process.
	StartTime time.Time `json:"-"`
	// HasOldTimes is false for an advance, whose changed files have new mtimes in To, so that no mount replays it.
	HasOldTimes bool `json:"-"`
	// Replays is set in the intent of a new mount, in which From and To are both the head.
	Replays []Replay `json:"replays,omitempty"`
}

// HasReplays is false for a nil intent.
func (r *Restore) HasReplays() bool { return r != nil && len(r.Replays) > 0 }

// Replay is a restore of an earlier mount of the workspace.
type Replay struct {
	Abandoned Checkpoint `json:"abandoned"`
	Restored  Checkpoint `json:"restored"`
	StartTime time.Time  `json:"start_time"`
}

// Head is the last that is known of a mount's lease. It is a hint: a reconciliation corrects it.
type Head struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// Epoch is later than Mount.Epoch if the lease has expired and resumed.
	Epoch uint64 `json:"epoch,omitempty"`
	// LostReason is set once the lease is lost.
	LostReason string `json:"lost_reason"`
	// IsLayerDurable is set once no power loss can take the layer. It exposes an older copy of the shared volume.
	IsLayerDurable bool `json:"layer_durable,omitempty"`
}

// Checkpoint is stored in protobuf's binary form.
type Checkpoint struct{ *controlv1.Checkpoint }

// MarshalText implements encoding.TextMarshaler.
func (c Checkpoint) MarshalText() ([]byte, error) {
	data, err := proto.Marshal(c.Checkpoint)
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Checkpoint) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	c.Checkpoint = &controlv1.Checkpoint{}
	return proto.Unmarshal(data, c.Checkpoint)
}

func (s Store) getMountDirectory() string { return filepath.Join(s.directory, "mounts") }

func (s Store) getMountPath(id, suffix string) string {
	return filepath.Join(s.getMountDirectory(), id+suffix)
}

func (s Store) getStagePath(id string, stage Stage) string { return s.getMountPath(id, string(stage)) }

// SaveMount replaces a mount's record durably.
func (s Store) SaveMount(mount *Mount) error {
	return writeDurably(s.getStagePath(mount.ID, Mounted), mount)
}

// SaveHead replaces a mount's Head, with no flush.
func (s Store) SaveHead(id string, head Head) error {
	return writeHint(s.getMountPath(id, headSuffix), head)
}

// LoadMount returns a mount's record and its Head, which is its base if no later one can be read.
func (s Store) LoadMount(id string) (*Mount, Head, error) {
	mount := &Mount{}
	err := readFile(s.getStagePath(id, Mounted), mount)
	if errors.Is(err, fs.ErrNotExist) {
		err = readFile(s.getStagePath(id, Unmounted), mount)
	}
	if err != nil {
		return nil, Head{}, err
	}
	var head Head
	if readFile(s.getMountPath(id, headSuffix), &head) != nil {
		head = Head{Checkpoint: mount.Base}
	}
	return mount, head, nil
}

// SetStage advances a mount durably, or fails and leaves its stage. A layer with no record can become Removed.
func (s Store) SetStage(id string, stage Stage) error {
	path := s.getStagePath(id, stage)
	for _, earlier := range stages[:slices.Index(stages, stage)] {
		earlierPath := s.getStagePath(id, earlier)
		err := s.renameWithReserve(earlierPath, path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case errors.Is(err, syscall.ENOSPC) && stage == Removed:
			// A crash before the layer is deleted then leaves it listed as unknown.
			return errors.Join(os.Remove(earlierPath), fd.SyncDirectory(s.getMountDirectory()))
		case errors.Is(err, syscall.ENOSPC):
			return setOverride(earlierPath, true)
		case err != nil:
			return err
		}
		if err := fd.SyncDirectory(s.getMountDirectory()); err != nil {
			return errors.Join(err, os.Rename(path, earlierPath))
		}
		return nil
	}
	if stage != Removed {
		return fmt.Errorf("the record of mount %s: %w", id, fs.ErrNotExist)
	}
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return fd.SyncDirectory(s.getMountDirectory())
}

// GetViews returns the store of the mounts' views. DeleteMount deletes those of its mount.
func (s Store) GetViews() view.Store {
	return view.Store{Directory: filepath.Join(s.directory, "views")}
}

// GetWorktreeDirectory returns the directory for what the host knows of git's linked worktrees.
func (s Store) GetWorktreeDirectory() string { return filepath.Join(s.directory, "worktrees") }

// DeleteMount deletes the files of a Removed mount whose layer is gone. If a crash undoes that, recovery repeats it.
func (s Store) DeleteMount(id string) error {
	if err := s.GetViews().DeleteSet(id); err != nil {
		return err
	}
	for _, suffix := range []string{headSuffix, string(Mounted), string(Unmounted), string(Removed)} {
		if err := os.Remove(s.getMountPath(id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// ListMounts returns the stage of each mount, and removes the incomplete files of a crash.
// Call it before any CreateMount or SaveMount.
func (s Store) ListMounts() (map[string]Stage, error) {
	entries, err := os.ReadDir(s.getMountDirectory())
	mounts := map[string]Stage{}
	for _, entry := range entries {
		suffix := filepath.Ext(entry.Name())
		id := strings.TrimSuffix(entry.Name(), suffix)
		if Stage(suffix) == Mounted && !s.recoverCreation(id) {
			continue
		} else if Stage(suffix) == Mounted && hasOverride(s.getStagePath(id, Mounted)) {
			suffix = string(Unmounted)
		}
		if slices.Index(stages, Stage(suffix)) > slices.Index(stages, mounts[id]) {
			mounts[id] = Stage(suffix)
		} else if suffix == fd.TemporarySuffix {
			err = errors.Join(err, os.Remove(filepath.Join(s.getMountDirectory(), entry.Name())))
		}
	}
	return mounts, err
}
