package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	formatVersion = 1
	// logFormatVersion is that of a manifest with a LogRange.
	logFormatVersion = 2
	partBytes        = 16 << 20
	manifestSuffix   = ".json"
	maxAttemptCount  = 3
	// A name is a time in this layout and a random suffix, so names sort by age and keys are never reused.
	timeLayout = "20060102T150405.000Z"
)

// Repository is the set of one cluster's backups.
type Repository struct {
	Store     store.Store
	ClusterID string
	// StoreID goes into new manifests.
	StoreID string

	// subdirectory is empty, or that of the bases.
	subdirectory string
}

// GetBases returns the full copies at which a replay of the log can start.
func (r Repository) GetBases() Repository {
	r.subdirectory = "log/"
	return r
}

func (r Repository) getBackups() Repository {
	r.subdirectory = ""
	return r
}

// Manifest describes a complete backup or base.
type Manifest struct {
	FormatVersion int       `json:"format_version"`
	Name          string    `json:"name"`
	CreatedAt     time.Time `json:"created_at"`
	// Size is that of the parts.
	Size int64 `json:"size"`
	// PartDigests are the SHA-256 hashes of the parts, in hexadecimal.
	PartDigests []string `json:"part_digests"`
	// StoreID names the store's marker that the catalog records. Release 0.1.0 wrote none.
	StoreID string `json:"store_id,omitempty"`
	// The state has at least the entries of Generation up to EntryIndex. Releases up to 0.3.0 wrote neither.
	Generation uint64 `json:"generation,omitempty"`
	EntryIndex uint64 `json:"entry_index,omitempty"`
	// Log is nil in a full backup.
	Log *LogRange `json:"log,omitempty"`
}

// LogRange has the entries that a restore replays after it has read the parts of the base BaseName.
type LogRange struct {
	ID       string `json:"id"`
	BaseName string `json:"base_name"`
	// The base has the entry Start, and may have later ones up to End.
	Start Position `json:"start"`
	End   Position `json:"end"`
}

func (r Repository) getManifestPrefix() string {
	return r.ClusterID + "/backups/" + r.subdirectory + "manifests/"
}

func (r Repository) getPartPrefix() string {
	return r.ClusterID + "/backups/" + r.subdirectory + "parts/"
}

// GetManifestKey returns the key of the manifest of the backup called name.
func (r Repository) GetManifestKey(name string) string {
	return r.getManifestPrefix() + name + manifestSuffix
}

func (r Repository) getPartKey(name string, index int) string {
	return fmt.Sprintf("%s%s-%06d", r.getPartPrefix(), name, index)
}

func hashPart(part []byte) string {
	digest := sha256.Sum256(part)
	return hex.EncodeToString(digest[:])
}

// partWriter uploads a part whenever its buffer is full.
type partWriter struct {
	buffer []byte
	upload func(part []byte) error
}

func (w *partWriter) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), partBytes-len(w.buffer))
		w.buffer = append(w.buffer, remaining[:count]...)
		remaining = remaining[count:]
		if len(w.buffer) == partBytes {
			if err := w.upload(w.buffer); err != nil {
				return 0, err
			}
			w.buffer = w.buffer[:0]
		}
	}
	return len(data), nil
}

// Producer writes the contents of a backup, and completes its manifest, which has a name.
type Producer func(ctx context.Context, manifest *Manifest, writer io.Writer) error

// Create stores what produce writes as a new backup. After a write in doubt it starts again under a new name.
// A failed try deletes its parts, unless its manifest may still appear. One process runs one Create at a time in r.
func (r Repository) Create(ctx context.Context, produce Producer) (*Manifest, error) {
	for count := 1; ; count++ {
		manifest, err := r.createOnce(ctx, produce)
		if !errors.Is(err, errcode.ErrWriteInDoubt) || count == maxAttemptCount {
			return manifest, err
		}
	}
}

func (r Repository) createOnce(ctx context.Context, produce Producer) (*Manifest, error) {
	name, err := r.generateName(ctx)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{FormatVersion: formatVersion, Name: name, CreatedAt: time.Now().UTC(), StoreID: r.StoreID}
	var partKeys []string
	writer := &partWriter{upload: func(part []byte) error {
		key := r.getPartKey(manifest.Name, len(manifest.PartDigests))
		partKeys = append(partKeys, key)
		manifest.Size += int64(len(part))
		manifest.PartDigests = append(manifest.PartDigests, hashPart(part))
		return r.Store.Put(ctx, key, part)
	}}
	err = produce(ctx, manifest, writer)
	if err == nil && len(writer.buffer) > 0 {
		err = writer.upload(writer.buffer)
	}
	if err != nil {
		r.deleteFailedBackup(ctx, name, partKeys, err)
		return nil, fmt.Errorf("write backup %s: %w", manifest.Name, err)
	}
	if manifest.Log != nil {
		manifest.FormatVersion = logFormatVersion
	}
	encoded, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	err = r.Store.Put(ctx, r.GetManifestKey(manifest.Name), encoded)
	if err != nil {
		r.deleteFailedBackup(ctx, name, nil, err)
	}
	return manifest, err
}

// generateName returns a name that sorts after every listed backup and base. By the clock alone, one from a clock that
// was ahead would remain the newest: a restore would choose it, and Prune would delete later backups first.
func (r Repository) generateName(ctx context.Context) (string, error) {
	nameTime := time.Now().UTC()
	for _, listed := range []Repository{r.getBackups(), r.GetBases()} {
		name, err := listed.findNewestName(ctx)
		if err != nil {
			return "", err
		}
		if earliest := parseNameTime(name).Add(time.Millisecond); earliest.After(nameTime) {
			nameTime = earliest
		}
	}
	return nameTime.Format(timeLayout) + "-" + rand.Text()[:8], nil
}

// findNewestName returns "" if there is no manifest.
func (r Repository) findNewestName(ctx context.Context) (string, error) {
	names, err := r.ListNames(ctx)
	if len(names) == 0 {
		return "", err
	}
	return names[len(names)-1], nil
}

// ListNames returns the names of the complete backups, oldest first.
func (r Repository) ListNames(ctx context.Context) ([]string, error) {
	var names []string
	for object, err := range r.Store.List(ctx, r.getManifestPrefix(), "") {
		if err != nil {
			return nil, err
		}
		name := strings.TrimSuffix(strings.TrimPrefix(object.Key, r.getManifestPrefix()), manifestSuffix)
		if !parseNameTime(name).IsZero() {
			names = append(names, name)
		}
	}
	return names, nil
}

// parseNameTime returns the time in a backup's name, or the zero time if name is not one.
func parseNameTime(name string) time.Time {
	text, _, _ := strings.Cut(name, "-")
	createdAt, _ := time.Parse(timeLayout, text) // An error comes with the zero time.
	return createdAt
}
