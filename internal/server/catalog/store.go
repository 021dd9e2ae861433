package catalog

import (
	"cmp"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// sampledPacksPerWorkspace keeps one workspace, whose host may have had the wrong store, from deciding a sample.
const sampledPacksPerWorkspace = 4

// bindStore keeps the first id: hosts may have written to that store since.
func (t *transaction) bindStore(storeID string) {
	t.hasWrites = true
	t.cluster.StoreId = cmp.Or(t.cluster.GetStoreId(), storeID)
}

// SamplePacks returns up to limit packs that the cluster's store must have, from the oldest workspaces.
// It returns none only if no workspace depends on the store.
func (r *Reader) SamplePacks(limit int) ([]pack.ID, error) {
	var sample, ofDeleted []pack.ID
	for _, value := range r.scan(newKey(workspaceTable)) {
		workspace := &catalogv1.Workspace{}
		r.decode(value, workspace)
		if !workspace.GetIsDeleted() {
			sample = append(sample, r.listFirstPacks(workspace.GetId())...)
		} else if len(ofDeleted) < limit {
			ofDeleted = append(ofDeleted, r.listFirstPacks(workspace.GetId())...)
		}
		if len(sample) >= limit {
			break
		}
	}
	// Forks with no checkpoint of their own read the packs of their deleted source.
	if len(sample) == 0 && r.cluster.GetWorkspaceCount() > 0 {
		sample = ofDeleted
	}
	return sample[:min(len(sample), limit)], r.err
}

func (r *Reader) listFirstPacks(workspaceID uint64) []pack.ID {
	var ids []pack.ID
	for suffix := range r.scan(newKey(packTable, workspaceID)) {
		ids = append(ids, decodePackSuffix(workspaceID, suffix))
		if len(ids) == sampledPacksPerWorkspace {
			break
		}
	}
	return ids
}
