package mount

import (
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/protocol/access"
)

// Workspaces on one host often install the same dependencies.
const (
	// minSharedBytes selects the checkpoints that are worth sharing from, and those that look for data to share.
	minSharedBytes       = 1 << 20
	recentUploadCount    = 64
	maxSharedSourceCount = 3
)

// recentUploads holds this host's latest large checkpoints. They are not pinned: Publish rejects one that is gone.
type recentUploads struct {
	mutex   sync.Mutex
	uploads []recentUpload
}

type recentUpload struct {
	owner      uploadOwner
	checkpoint *controlv1.Checkpoint
}

// uploadOwner is who may learn, from uploaded_bytes, what an upload holds. Tokens of different teams can share a uid.
type uploadOwner struct {
	uid     uint32
	tokenID string
}

func getUploadOwner(saved *record.Mount) uploadOwner {
	return uploadOwner{saved.Owner.UID, access.ParseTokenID(saved.RequestID)}
}

func (r *recentUploads) add(m *Mount, result checkpoint.Outcome) {
	if result.UploadedBytes < minSharedBytes/4 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.uploads = slices.Insert(r.uploads[:min(len(r.uploads), recentUploadCount-1)], 0,
		recentUpload{getUploadOwner(m.record), result.Checkpoint})
}

func (r *recentUploads) clear() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.uploads = nil
}

// listReferences returns the newest uploads of other workspaces with m's owner, if contentBytes justifies the lookups.
// A mount with a control socket gets none: its job could tell from uploaded_bytes what another workspace holds.
func (r *recentUploads) listReferences(m *Mount, contentBytes int64) []*controlv1.Checkpoint {
	if contentBytes < minSharedBytes || m.record.ControlSocket != "" {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var references []*controlv1.Checkpoint
	for _, upload := range r.uploads {
		if m.record.NoStaging && upload.checkpoint.GetIncomplete() {
			continue // A checkpoint that shares a staged pack is staged too.
		}
		if upload.owner == getUploadOwner(m.record) &&
			upload.checkpoint.GetWorkspaceId() != m.record.Base.GetWorkspaceId() &&
			len(references) < maxSharedSourceCount {
			references = append(references, upload.checkpoint)
		}
	}
	return references
}
