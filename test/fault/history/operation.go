// Package history stores what the fault suite's clients sent and received, and which faults were injected meanwhile.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/client"
)

// Kind is the type of an Operation.
type Kind string

// Calls of a host daemon that change something. Their ID is the request id,
// and the message of a checkpoint that they save.
const (
	Import  Kind = "import"
	Fork    Kind = "fork"
	Mount   Kind = "mount"
	Save    Kind = "checkpoint"
	Restore Kind = "restore"
	Unmount Kind = "unmount"
	Discard Kind = "discard"
	Rescue  Kind = "rescue"
	Delete  Kind = "delete"
)

// Reads, and file operations in a mount.
const (
	Log    Kind = "log"
	Status Kind = "status"
	// ForeignLog asks a mount's control socket for the log of another workspace.
	ForeignLog Kind = "foreign-log"
	Edit       Kind = "edit"
	// Scan reads every file of a mount.
	Scan Kind = "scan"
	// ColdRead reads files that are not in the page cache.
	ColdRead Kind = "cold-read"
	// Probe is a write that watches the grace deadline.
	Probe Kind = "probe"
)

// Operations of the suite itself.
const (
	// Start is the first operation of each recorder process. Any but a shard's first may follow a power loss.
	Start Kind = "start"
	// Finish says that an agent has saved and removed its mount, or that the read-back is complete.
	Finish Kind = "finish"
	Fault  Kind = "fault"
	// FinalLog, ReadBack and Verify run after all traffic has ended.
	FinalLog Kind = "final-log"
	ReadBack Kind = "read-back"
	Verify   Kind = "verify"
	// Flush fails if a staged pack does not reach the store by itself, once every host is gone.
	Flush Kind = "flush"
	// Leftovers fails if it finds a pin or a pack that nothing needs.
	Leftovers Kind = "leftovers"
	// DeleteCorrupt removes a workspace in which the audit of a restored catalog found a corrupt checkpoint.
	DeleteCorrupt Kind = "delete-corrupt"
)

// The values of Operation.Disk, for a host that did not return on its current disk.
const (
	OldDisk   = "old"
	EmptyDisk = "empty"
)

// FileError is the Result.Code of a failed file operation.
const FileError client.Code = "file_error"

// Files maps each path of a tree to the HashContent of its file.
type Files map[string]string

const (
	// MovedPrefix and a path are an edit's value for whatever that path held before the edit.
	MovedPrefix = "moved:"
	// LinkPrefix precedes the hash of a file that is a hard link to an earlier path of the tree.
	LinkPrefix = "link:"
	// MinRestoredSequence is below the sequences that follow a restore of the catalog, and above all others.
	MinRestoredSequence = 1 << 40
)

// HasContent is false for an edit that may have written nothing, because it only removes or moves files.
func (f Files) HasContent() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(f)), func(content string) bool {
		return content != "" && !strings.HasPrefix(content, MovedPrefix)
	})
}

// HashContent returns a short digest of a file's bytes.
func HashContent(content []byte) string {
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:8])
}

// Operation is one request, with its retries, and its outcome. Each kind uses only some of the fields.
type Operation struct {
	ID    string  `json:"id"`
	Kind  Kind    `json:"kind"`
	Shard int     `json:"shard"`
	Agent int     `json:"agent"`
	Time  Instant `json:"time"`

	// Workspace is the one that the operation reads, changes or creates.
	Workspace string `json:"workspace,omitempty"`
	// MountID is the ID of the fork or mount that made the mount.
	MountID  string `json:"mount_id,omitempty"`
	Ref      string `json:"ref,omitempty"`
	KeepLast uint64 `json:"keep_last,omitempty"`
	IsForced bool   `json:"is_forced,omitempty"`
	// Paths limits a restore to these files and directories.
	Paths []string `json:"paths,omitempty"`
	// IsSaving selects `unmount --checkpoint --discard-excluded`.
	IsSaving bool `json:"is_saving,omitempty"`
	// UsesControlSocket sends the call to the mount's control socket, unless that may be missing.
	UsesControlSocket bool `json:"uses_control_socket,omitempty"`
	// Files is what an import or edit writes. An empty value removes the path.
	Files Files `json:"files,omitempty"`
	// IsSynced is true for an edit that calls fsync on each file and its directory.
	IsSynced bool `json:"is_synced,omitempty"`
	// SaveID names the agent's next operation, a checkpoint, if an edit runs beside that.
	// Such an edit writes OrderedPaths in turn.
	SaveID       string   `json:"save_id,omitempty"`
	OrderedPaths []string `json:"ordered_paths,omitempty"`

	Seed uint64 `json:"seed,omitempty"`
	Disk string `json:"disk,omitempty"`
	// WallClock is the Unix time of a Start in nanoseconds.
	WallClock int64 `json:"wall_clock,omitempty"`

	Fault *FaultDetails `json:"fault,omitempty"`

	// Result is nil if the outcome was never learned.
	Result *Result `json:"result,omitempty"`
}

// FaultDetails describes a fault that is in force for at least the interval of its Operation.
type FaultDetails struct {
	Name  string   `json:"name"`
	Nodes []string `json:"nodes"`
	// IsolatedShards reach no control server, so their writes must stop within Grace.
	IsolatedShards []int         `json:"isolated_shards,omitempty"`
	Grace          time.Duration `json:"grace,omitempty"`
	// StoppedShards are powered off, or run with the wrong store, so they cannot serve their reads.
	StoppedShards []int `json:"stopped_shards,omitempty"`
	// CutsOffStore is true if no node reaches the store, for as long as other nodes take to recover.
	CutsOffStore bool `json:"cuts_off_store,omitempty"`
	// RestoresCatalog is true if the interval covers a backup of the catalog and its restore.
	// A history has at most one.
	RestoresCatalog bool `json:"restores_catalog,omitempty"`
	// IsNewestBackup is true if no other backup followed the restored one, which has therefore kept its packs.
	IsNewestBackup bool `json:"is_newest_backup,omitempty"`
}

// Result is the final reply to an Operation.
type Result struct {
	Time Instant `json:"time"`
	// Code is empty after a success.
	Code    client.Code `json:"code,omitempty"`
	Message string      `json:"message,omitempty"`
	// WasUnknown is true if an earlier try had an unknown outcome.
	WasUnknown bool `json:"was_unknown,omitempty"`

	// IsStaged is true if the store may have lacked a pack of one of the checkpoints.
	IsStaged bool `json:"is_staged,omitempty"`
	// Checkpoints are newest first.
	Checkpoints []Checkpoint `json:"checkpoints,omitempty"`
	Files       Files        `json:"files,omitempty"`
	State       string       `json:"state,omitempty"`
	// IsForgotten is true if State is "fenced" for a reason that satisfies IsRestoreReason.
	IsForgotten bool `json:"is_forgotten,omitempty"`
	// KillTime is the Instant.SinceBoot at which a restore of the catalog began to kill the servers.
	KillTime time.Duration `json:"kill_time,omitempty"`
	// WrongPaths are the files of a cold read whose bytes differed or that were reported absent,
	// or the errors of a verify.
	WrongPaths []string `json:"wrong_paths,omitempty"`
	// IsPastDeadline is true if a running daemon reported no remaining grace both before and after a probe.
	IsPastDeadline bool `json:"is_past_deadline,omitempty"`
}

// Checkpoint is a checkpoint as a daemon described it.
type Checkpoint struct {
	Workspace string `json:"workspace"`
	Sequence  uint64 `json:"sequence"`
	Epoch     uint64 `json:"epoch"`
	Digest    string `json:"digest"`
	Message   string `json:"message,omitempty"`
}

// FormatRef returns NAME@SEQUENCE.
func FormatRef(workspace string, sequence uint64) string {
	return fmt.Sprintf("%s@%d", workspace, sequence)
}

// GetRef returns the checkpoint's NAME@SEQUENCE.
func (c Checkpoint) GetRef() string { return FormatRef(c.Workspace, c.Sequence) }

// IsAcknowledged reports whether the operation is known to have succeeded.
func (o *Operation) IsAcknowledged() bool { return o.Result != nil && o.Result.Code == "" }

// HasFailedWith reports whether the final reply was the error code.
func (o *Operation) HasFailedWith(code client.Code) bool {
	return o.Result != nil && o.Result.Code == code
}

// GetCheckpoint returns the newest checkpoint of a successful operation.
func (o *Operation) GetCheckpoint() (checkpoint Checkpoint, exists bool) {
	if !o.IsAcknowledged() || len(o.Result.Checkpoints) == 0 {
		return Checkpoint{}, false
	}
	return o.Result.Checkpoints[0], true
}

// HasPublished reports whether the operation was acknowledged with a checkpoint of its own, not with an earlier head.
func (o *Operation) HasPublished() bool {
	checkpoint, exists := o.GetCheckpoint()
	return exists && checkpoint.Message == o.ID
}

func (o *Operation) String() string {
	return fmt.Sprintf("%s %s of workspace %q (shard %d, agent %d)", o.Kind, o.ID, o.Workspace, o.Shard, o.Agent)
}
