package catalog

import (
	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	maxClaimedCheckpointCount = 2
	// maxEqualDigestCount bounds a search among the checkpoints with one digest, which starts at the oldest workspace.
	maxEqualDigestCount = 64
)

// pinClaimed gives a claimed mount that has no row the pins that it needs for reads and a rescue.
func (t *transaction) pinClaimed(host *catalogv1.Host, claim *controlv1.Claim) {
	for _, claimed := range claim.GetCheckpoints() {
		if id := t.findClaimed(claimed); id != nil {
			mount := t.getOrCreateMount(host, claim.GetMountId())
			mount.IsFromClaim = true
			t.addPin(mount, id)
		}
	}
}

// findClaimed returns a checkpoint that the collector cannot have found dead, or nil. It compares the roots, because
// checkpoints with one digest may have different packs.
func (r *Reader) findClaimed(claimed *controlv1.ClaimedCheckpoint) *controlv1.CheckpointID {
	isMatch := func(id *controlv1.CheckpointID) bool {
		return contract.HashRoot(r.getCheckpointByID(id)) == claimed.GetRootHash() && r.isRetainedOrPinned(id)
	}
	if isMatch(claimed.GetId()) {
		return claimed.GetId()
	}
	return r.findByDigest(claimed.GetDigest(), isMatch)
}

// findByDigest returns the first checkpoint with digest that isMatch accepts, or nil.
func (r *Reader) findByDigest(digest []byte, isMatch func(*controlv1.CheckpointID) bool) *controlv1.CheckpointID {
	count := 0
	for suffix := range r.scan(newKey(digestTable).addBytes(digest)) {
		id := &controlv1.CheckpointID{WorkspaceId: suffix.getNumber(0), Sequence: suffix.getNumber(1)}
		if isMatch(id) {
			return id
		}
		count++
		if count == maxEqualDigestCount {
			break
		}
	}
	return nil
}
