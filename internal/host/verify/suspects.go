package verify

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// getCorruptPack returns the pack that has made the read of object fail with err.
func getCorruptPack(object snapshot.Object, err error) pack.ID {
	if baseErr, hasBadBase := errors.AsType[*snapshot.DeltaBaseError](err); hasBadBase {
		return baseErr.Delta.Base.Locator.Pack
	}
	return object.Ref.Locator.Pack
}

// reportSuspects tells the control service the packs of the corrupt objects, so that no import reuses them unread.
func (v *verifier) reportSuspects(ctx context.Context) error {
	for ids := range slices.Chunk(slices.Collect(maps.Keys(v.suspectPacks)), limits.MaxSuspectPackCount) {
		request := &controlv1.ReportSuspectPacksRequest{}
		for _, id := range ids {
			request.Packs = append(request.Packs, contract.EncodePackID(id))
		}
		if _, err := call.Control(ctx, v.call, v.control.ReportSuspectPacks, request); err != nil {
			return err
		}
	}
	return nil
}

// CheckSuspects reads the objects that root has in packs in which the scrub or a verification has found a loss.
// While the cluster has no such pack, it costs one read of the catalog.
func (r *ReuseChecker) CheckSuspects(ctx context.Context, root tree.Entry) error {
	total, err := r.findSuspects(ctx, &controlv1.FindSuspectPacksRequest{})
	if err != nil || total.GetSuspectPackCount() == 0 {
		return err
	}
	extents, err := r.packLister.ListPacks(ctx, root)
	if err != nil {
		return err
	}
	isSuspect := map[pack.ID]bool{}
	for page := range slices.Chunk(extents, limits.MaxSuspectPackCount) {
		request := &controlv1.FindSuspectPacksRequest{}
		for _, extent := range page {
			request.Packs = append(request.Packs, contract.EncodePackID(extent.Pack))
		}
		found, err := r.findSuspects(ctx, request)
		if err != nil {
			return err
		}
		for _, id := range found.GetPacks() {
			isSuspect[contract.DecodePackID(id)] = true
		}
	}
	if len(isSuspect) == 0 {
		return nil
	}
	return r.checkObjectsIn(ctx, root, func(id pack.ID) bool { return isSuspect[id] }, nil)
}
