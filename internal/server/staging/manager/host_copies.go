package manager

import (
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	// maxNeededPackCount keeps a reply under 1 MiB.
	maxNeededPackCount = 1 << 14
	// These bound NeededPacks.recent.
	maxRecentPackCount = 256
	maxRecentBytes     = 64 << 20
)

// ListNeededPacks returns nil for a complete checkpoint. This replica must have applied the command that returned
// checkpoint. That command has committed, so an error only makes the host wait for the store.
func (m *Manager) ListNeededPacks(checkpoint *controlv1.Checkpoint) *controlv1.NeededPacks {
	if !checkpoint.GetIncomplete() {
		return nil
	}
	needed := &controlv1.NeededPacks{}
	var hasInheritedPack bool // It may be lost, so the host must wait for the leader's search.
	err := m.readCatalog(func(reader *catalog.Reader, _ uint64) error {
		rows, err := reader.ListNeededPacks(checkpoint, maxNeededPackCount+1)
		hasInheritedPack = slices.ContainsFunc(rows, m.isInherited)
		for _, row := range rows {
			needed.Staged = append(needed.Staged,
				&controlv1.Pack{Id: row.GetId(), Size: row.GetSize(), Crc32C: new(row.GetCrc32C())})
		}
		if oldest := m.state.Load().oldest; err == nil && oldest != nil && getAge(oldest) > overdueAge {
			needed.Recent, err = listRecentPacks(reader, checkpoint)
		}
		return err
	})
	if err != nil || hasInheritedPack || len(needed.GetStaged()) > maxNeededPackCount {
		return &controlv1.NeededPacks{IsOverLimit: true}
	}
	return needed
}

func listRecentPacks(reader *catalog.Reader, checkpoint *controlv1.Checkpoint) (recent []*controlv1.Pack, err error) {
	var byteCount uint64
	for _, workspaceID := range append([]uint64{checkpoint.GetWorkspaceId()}, checkpoint.GetStagedSourceIds()...) {
		packs, err := reader.ListLastStoredPacks(workspaceID, maxRecentPackCount-len(recent))
		if err != nil {
			return nil, err
		}
		for _, stored := range packs {
			if stored.GetSize() <= staging.MaxPackBytes && byteCount+stored.GetSize() <= maxRecentBytes {
				byteCount += stored.GetSize()
				recent = append(recent, stored)
			}
		}
	}
	return recent, nil
}

// CheckCopies serves the call of that name from reader, which has every acknowledged command.
func (m *Manager) CheckCopies(
	reader *catalog.Reader, request *controlv1.CheckCopiesRequest,
) (*controlv1.CheckCopiesResponse, error) {
	if count := len(request.GetPacks()); count > limits.MaxCheckedCopyCount {
		return nil, errcode.LimitExceeded.Errorf("the request has %d packs, and the limit is %d",
			count, limits.MaxCheckedCopyCount)
	}
	response := &controlv1.CheckCopiesResponse{}
	for _, id := range request.GetPacks() {
		switch unstored, isRegistered, err := reader.FindUnstoredPack(contract.DecodePackID(id)); {
		case err != nil:
			return nil, err
		case !isRegistered:
			response.Unregistered = append(response.Unregistered, id)
		case unstored == nil:
			response.Stored = append(response.Stored, id)
		case m.missing.recordCopy(unstored) && !m.hasCopy(unstored):
			response.Missing = append(response.Missing, &controlv1.Pack{Id: id, Size: unstored.GetSize()})
		}
	}
	return response, nil
}
