package record

import (
	"encoding/base64"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// Mount is all that is needed to rebuild a mount with no control service. In the stage Requested it has only what the
// call has given, and the rest follows from the mount's lease.
type Mount struct {
	// ID names the record, the layer and the lease.
	ID        string `json:"id"`
	RequestID string `json:"request_id"`
	// RequestSubject holds the arguments that a repetition of the request must share. The first is the quoted ref.
	RequestSubject string `json:"request_subject"`
	// RequestedName is the workspace that the call has named, if any. Only the stage Requested has it.
	RequestedName string `json:"requested_name,omitempty"`
	// Options are the call's tinev1.MountOptions, in protobuf's binary form. Only the stage Requested has them.
	Options []byte `json:"options,omitempty"`
	Path    string `json:"path"`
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
	// CopyUpPatterns select the files that are copied up before their first open.
	CopyUpPatterns []string `json:"copy_up_patterns,omitempty"`
	// ExcludePatterns are fixed for the life of the mount.
	ExcludePatterns []string `json:"exclude_patterns"`
	// Epoch is the one in which the mount took its lease. A restarted daemon reports it until the lease is confirmed.
	Epoch uint64 `json:"epoch,omitempty"`
	// Base is the checkpoint that the overlay's lower layer shows.
	Base Checkpoint `json:"base,omitzero"`
	// LayerIntent tells whether a missing layer ever had a durable write. Release 0.1.0 stored none.
	LayerIntent *layer.CreationIntent `json:"layer_intent,omitempty"`
	Restore     *Restore              `json:"restore,omitempty"`
	// OwnNameTarget is the NAME@SEQUENCE that the last restore to the workspace's bare name has resolved.
	OwnNameTarget string `json:"own_name_target,omitempty"`
	// EndedRestore is the last intent that was dropped. Its slots may still be in the layer: in a fenced mount, or
	// on an old disk after a success.
	EndedRestore *Restore `json:"ended_restore,omitempty"`
	// UnusedRetention is a head for which a restore has asked an exemption from keep_last, and stored no intent.
	UnusedRetention *Checkpoint `json:"unused_retention,omitempty"`
}

// HasBase is false for a nil record, and for that of a mount which got no further than the stage Requested.
func (m *Mount) HasBase() bool { return m != nil && m.Base.Checkpoint != nil }

// IsByDigest reports whether the fork or the mount was requested with a digest as its ref. The workspace that the
// digest has resolved to is then an arbitrary one.
func (m *Mount) IsByDigest() bool {
	_, arguments, _ := strings.Cut(m.RequestSubject, " ")
	return strings.HasPrefix(arguments, `"sha256:`)
}

// GetWorkspaceName returns "" for a nil record, and for a request that names no workspace.
func (m *Mount) GetWorkspaceName() string {
	switch {
	case m == nil:
		return ""
	case m.HasBase():
		return m.Base.GetWorkspace()
	default:
		return m.RequestedName
	}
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
	// TimeMode is a restore.TimeMode. It is empty for an advance and for replays.
	TimeMode string `json:"mtimes,omitempty"`
	// DiscardsExcluded is that of restore.Config.
	DiscardsExcluded bool `json:"discard_excluded,omitempty"`
	// Replays is set in the intent of a new mount, in which From and To are both the head.
	Replays []Replay `json:"replays,omitempty"`
	// HasFailed is true in Mount.EndedRestore if the intent was dropped after an error.
	HasFailed bool `json:"failed,omitempty"`
}

// HasReplays is false for a nil intent.
func (r *Restore) HasReplays() bool { return r != nil && len(r.Replays) > 0 }

// Replay is a restore of an earlier mount of the workspace.
type Replay struct {
	Abandoned Checkpoint `json:"abandoned"`
	Restored  Checkpoint `json:"restored"`
	StartTime time.Time  `json:"start_time"`
	// IsUnordered is that of controlv1.Restore.
	IsUnordered bool `json:"unordered,omitempty"`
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
	// SyncedAttempt is that of the layer of a discarded mount, with which a restarted daemon claims the lease.
	SyncedAttempt uint64 `json:"synced_attempt,omitempty"`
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
