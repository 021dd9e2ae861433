package scrub

import (
	"cmp"
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// oldPack is a suspect whose writer gave no checksum.
type oldPack struct {
	check *catalogv1.PackCheck
	// checksum is that of the bytes in the store.
	checksum uint32
}

// verification is one trace, which reads all held objects of some packs of one workspace.
type verification struct {
	packs    map[pack.ID]*oldPack
	badPacks map[pack.ID]bool
	// isIncomplete says that the trace may have missed objects, as below a bad node.
	isIncomplete bool
}

// verifyOldPacks corrects those of checks that no checksum can decide. checks has the result of each of rows.
func (s *Scrubber) verifyOldPacks(ctx context.Context, rows []catalog.PackRow, checks []*catalogv1.PackCheck) error {
	byWorkspace := map[uint64]map[pack.ID]*oldPack{}
	for index, row := range rows {
		old, err := s.findOldPack(ctx, row, checks[index])
		if err != nil {
			return err
		} else if old == nil {
			continue
		}
		if checksum, isBad := s.badChecksums.Get(row.ID); isBad && checksum == old.checksum {
			old.check.Condition, old.check.Crc32C = catalogv1.PackCondition_PACK_CONDITION_DAMAGED, nil
			continue
		}
		if byWorkspace[row.ID.Workspace] == nil {
			byWorkspace[row.ID.Workspace] = map[pack.ID]*oldPack{}
		}
		byWorkspace[row.ID.Workspace][row.ID] = old
	}
	for workspaceID, packs := range byWorkspace {
		v := &verification{packs: packs, badPacks: map[pack.ID]bool{}}
		if err := s.runVerification(ctx, v, workspaceID); err != nil {
			if err := cmp.Or(ctx.Err(), s.config.Store.Verify(ctx)); err != nil {
				return err
			}
			s.config.Logger.Warn("the scrub cannot verify the objects of suspect packs", "error", err)
			v.isIncomplete = true
		}
		s.applyVerification(v)
	}
	return nil
}

// findOldPack returns nil unless row is suspect, and is whole in the store with no checksum that confirms it.
func (s *Scrubber) findOldPack(ctx context.Context, row catalog.PackRow, check *catalogv1.PackCheck) (*oldPack, error) {
	mayBeChanged := row.GetIsCrc32CDerived() && check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_DAMAGED
	if check.Crc32C == nil && !mayBeChanged {
		return nil, nil
	}
	suspects, err := readCatalog(ctx, s, func(reader *catalog.Reader) (*controlv1.FindSuspectPacksResponse, error) {
		request := &controlv1.FindSuspectPacksRequest{Packs: []*controlv1.PackID{contract.EncodePackID(row.ID)}}
		return reader.FindSuspectPacks(request)
	})
	if err != nil || len(suspects.GetPacks()) == 0 {
		return nil, err
	}
	if !mayBeChanged {
		return &oldPack{check: check, checksum: check.GetCrc32C()}, nil
	}
	key, offset := catalog.LocatePack(s.config.ClusterID, row.ID, row.Pack)
	data, err := ReadStoredPack(ctx, limitedStore{s.config.Store, s}, key, offset, &catalogv1.Pack{Size: row.GetSize()})
	if err != nil {
		return nil, ctx.Err()
	}
	return &oldPack{check: check, checksum: pack.ComputeChecksum(data)}, nil
}

// runVerification traces the held checkpoints of ownerID and of its dependents.
func (s *Scrubber) runVerification(ctx context.Context, v *verification, ownerID uint64) error {
	t, err := newTracer(s, &catalogv1.Cluster{SuspectPackCount: uint64(len(v.packs))})
	if err != nil {
		return err
	}
	t.verification = v
	isQueued := map[uint64]bool{ownerID: true}
	for queue := []uint64{ownerID}; len(queue) > 0; queue = queue[1:] {
		if err := t.traceWorkspace(ctx, queue[0]); err != nil {
			return err
		}
		err := s.visitDependents(ctx, queue[0], func(id uint64) error {
			if !isQueued[id] {
				isQueued[id] = true
				queue = append(queue, id)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *tracer) traceWorkspace(ctx context.Context, workspaceID uint64) error {
	for firstSequence := uint64(0); ; {
		page, err := readCatalog(ctx, t.scrubber, func(reader *catalog.Reader) ([]catalog.SearchedCheckpoint, error) {
			return reader.ListSearchedCheckpoints(workspaceID, firstSequence, searchPageSize)
		})
		for _, checkpoint := range page {
			if checkpoint.IsHeld && err == nil {
				_, err = t.needsLostData(ctx, checkpoint.Checkpoint)
			}
			firstSequence = checkpoint.GetSequence() + 1
		}
		if err != nil || len(page) < searchPageSize {
			return err
		}
	}
}

func (s *Scrubber) applyVerification(v *verification) {
	for id, old := range v.packs {
		old.check.Crc32C = nil
		switch {
		case v.badPacks[id]:
			s.badChecksums.Add(id, old.checksum)
			old.check.Condition = catalogv1.PackCondition_PACK_CONDITION_DAMAGED
		case !v.isIncomplete:
			old.check.Condition = catalogv1.PackCondition_PACK_CONDITION_INTACT
			old.check.Crc32C = &old.checksum
			old.check.AreObjectsVerified = true
		case old.check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_INTACT:
			old.check.Condition = catalogv1.PackCondition_PACK_CONDITION_UNREADABLE
		}
	}
}
