// Package contract has the encodings, values and errors that a host and the catalog must interpret alike.
package contract

import (
	"errors"
	"hash/fnv"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// ErrHostRemoved is in the rejection of a host whose id or certificate name an operator has removed.
var ErrHostRemoved = errors.New("was removed from the cluster")

// UnmountedReason is why a mount that keeps only its pins has no lease.
const UnmountedReason = "it was unmounted"

// UnmountKind is LookupRequestResponse.kind for a ReleaseRequest.unmount.
const UnmountKind = "unmount"

// DecodePackID converts the API's form of a pack id.
func DecodePackID(id *controlv1.PackID) pack.ID {
	return pack.ID{Workspace: id.GetWorkspaceId(), Epoch: id.GetEpoch(), Attempt: id.GetAttempt(), Nonce: id.GetNonce()}
}

// EncodePackID is the inverse of DecodePackID.
func EncodePackID(id pack.ID) *controlv1.PackID {
	return &controlv1.PackID{WorkspaceId: id.Workspace, Epoch: id.Epoch, Attempt: id.Attempt, Nonce: id.Nonce}
}

// DecodeBundleID converts the API's form of a bundle id.
func DecodeBundleID(id *controlv1.BundleID) pack.BundleID {
	return pack.BundleID{Slot: id.GetSlot(), Lane: id.GetLane()}
}

// EncodeBundleID is the inverse of DecodeBundleID.
func EncodeBundleID(id pack.BundleID) *controlv1.BundleID {
	return &controlv1.BundleID{Slot: id.Slot, Lane: id.Lane}
}

// GetCheckpointID returns the id of checkpoint, without its epoch.
func GetCheckpointID(checkpoint *controlv1.Checkpoint) *controlv1.CheckpointID {
	return &controlv1.CheckpointID{WorkspaceId: checkpoint.GetWorkspaceId(), Sequence: checkpoint.GetSequence()}
}

// NewClaimedCheckpoint describes checkpoint for a claim.
func NewClaimedCheckpoint(checkpoint *controlv1.Checkpoint) *controlv1.ClaimedCheckpoint {
	return &controlv1.ClaimedCheckpoint{
		Id: GetCheckpointID(checkpoint), Digest: checkpoint.GetDigest(), RootHash: HashRoot(checkpoint),
	}
}

// HashRoot returns ClaimedCheckpoint.root_hash.
func HashRoot(checkpoint *controlv1.Checkpoint) uint64 { return HashText(string(checkpoint.GetRoot())) }

// HashText returns the FNV-1a hash of text, which the catalog stores.
func HashText(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text)) // A hash.Hash never returns an error.
	return hash.Sum64()
}

// IsFingerprintReused reports whether a request id that was recorded with one fingerprint is repeated with another.
func IsFingerprintReused(recorded, repeated uint64) bool {
	return recorded != 0 && repeated != 0 && recorded != repeated
}

// NewRunStartedError rejects the repetition of a run.
func NewRunStartedError(runID, workspaceName string) error {
	return errcode.AlreadyExists.Errorf(
		"an earlier run with request id %q has started the command: see `tine log %s`, or use a new request id",
		runID, workspaceName)
}

// AutosaveMessage is the message of an autosave, by which a retention policy recognizes one.
const AutosaveMessage = "autosave"
