package record

import (
	"encoding/base64"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/layer/fd"
)

const (
	mountSuffix = ".json"
	headSuffix  = ".head"
)

// Mount is all that is needed to rebuild a mount with no control service. While it exists, the mount's layer is kept.
type Mount struct {
	// ID names the record, the layer and the lease.
	ID        string `json:"id"`
	RequestID string `json:"request_id"`
	// RequestSubject holds the arguments that a repetition of the request must share.
	RequestSubject string `json:"request_subject"`
	Path           string `json:"path"`
	// IsPathCreated is true if the directory at Path was made for this mount.
	IsPathCreated bool `json:"path_created"`
	// IsPathGenerated is true if the daemon chose Path.
	IsPathGenerated bool            `json:"path_generated"`
	Creator         caller.Identity `json:"creator"`
	Owner           caller.Identity `json:"owner"`
	IsReadOnly      bool            `json:"read_only"`
	MaxBytes        int64           `json:"max_bytes"`
	Autosave        time.Duration   `json:"autosave"`
	ControlSocket   string          `json:"control_socket"`
	// ExcludePatterns are fixed for the life of the mount.
	ExcludePatterns []string `json:"exclude_patterns"`
	// Epoch is the one in which the mount took its lease. A restarted daemon reports it until the lease is confirmed.
	Epoch uint64 `json:"epoch,omitempty"`
	// Base is the checkpoint that the overlay's lower layer shows.
	Base    Checkpoint `json:"base"`
	Restore *Restore   `json:"restore,omitempty"`
	// EndedRestore is the last intent that was dropped. Its swap files may still be in the layer: after a failure, or
	// on an old disk after a success.
	EndedRestore *Restore `json:"ended_restore,omitempty"`
}

// Restore is the intent to set a mount from its head to another checkpoint.
type Restore struct {
	RequestID string     `json:"request_id"`
	Message   string     `json:"message"`
	From      Checkpoint `json:"from"`
	To        Checkpoint `json:"to"`
	// IsRecovered is true if an earlier process began the restore.
	IsRecovered bool `json:"-"`
}

// Head is the last that is known of a mount's lease. It is a hint: a reconciliation corrects it.
type Head struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	// LostReason is set once the lease is lost.
	LostReason string `json:"lost_reason"`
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

// SaveMount creates or replaces a mount's record durably.
func (s Store) SaveMount(mount *Mount) error {
	return writeDurably(s.getMountPath(mount.ID, mountSuffix), mount)
}

// SaveHead replaces a mount's Head, with no flush.
func (s Store) SaveHead(id string, head Head) error {
	return writeHint(s.getMountPath(id, headSuffix), head)
}

// LoadMount returns a mount's record and its Head, which is its base if no later one can be read.
func (s Store) LoadMount(id string) (*Mount, Head, error) {
	mount := &Mount{}
	if err := readFile(s.getMountPath(id, mountSuffix), mount); err != nil {
		return nil, Head{}, err
	}
	for _, intent := range []*Restore{mount.Restore, mount.EndedRestore} {
		if intent != nil {
			intent.IsRecovered = true
		}
	}
	var head Head
	if readFile(s.getMountPath(id, headSuffix), &head) != nil {
		head = Head{Checkpoint: mount.Base}
	}
	return mount, head, nil
}

// DeleteMount removes a mount's record durably.
func (s Store) DeleteMount(id string) error {
	for _, suffix := range []string{headSuffix, mountSuffix} {
		if err := os.Remove(s.getMountPath(id, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fd.SyncDirectory(s.getMountDirectory())
}

// ListMounts returns the ids of all mounts, and removes the temporary files of a crash. Call it before any SaveMount.
func (s Store) ListMounts() ([]string, error) {
	entries, err := os.ReadDir(s.getMountDirectory())
	var ids []string
	for _, entry := range entries {
		if id, isMount := strings.CutSuffix(entry.Name(), mountSuffix); isMount {
			ids = append(ids, id)
		} else if strings.HasSuffix(entry.Name(), temporarySuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(s.getMountDirectory(), entry.Name())))
		}
	}
	return ids, err
}
