package verify

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// stagedPacks reads and counts the packs that a verification finds on the servers.
type stagedPacks struct {
	client *staging.Client
	// workspaceIDs has the workspaces with an incomplete checkpoint, and packIDs the packCount packs that were read.
	workspaceIDs, packIDs sync.Map
	packCount             atomic.Uint64
}

// addCheckpoint makes the reads of the staged packs of checkpoint go to the servers.
func (s *stagedPacks) addCheckpoint(checkpoint *controlv1.Checkpoint) {
	if checkpoint.GetIncomplete() {
		s.workspaceIDs.Store(checkpoint.GetWorkspaceId(), nil)
	}
	for _, id := range checkpoint.GetStagedSourceIds() {
		s.workspaceIDs.Store(id, nil)
	}
}

func (s *stagedPacks) mayBeStaged(id pack.ID) bool {
	_, isIncomplete := s.workspaceIDs.Load(id.Workspace)
	return isIncomplete
}

func (s *stagedPacks) getExtent(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := s.client.GetStaged(ctx, extent)
	if err != nil {
		return nil, err
	}
	_, isCounted := s.packIDs.LoadOrStore(extent.Pack, nil)
	if !isCounted {
		s.packCount.Add(1)
	}
	return data, nil
}
