package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
)

const maxConcurrentCopies = 8

// ensurePendingDeletionsCopied returns nil once no DELETE of an earlier catalog can remove a pack that this one finds
// in the store. The restore must be recorded, so that no further DELETE begins.
func (s *server) ensurePendingDeletionsCopied(ctx context.Context) error {
	select {
	case s.audits.copySlot <- struct{}{}:
		defer func() { <-s.audits.copySlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.audits.areCopiesComplete {
		return nil
	}
	for keys, err := range s.getBackups().ListDeletions(ctx) {
		if err == nil {
			err = s.copyPacks(ctx, keys)
		}
		if err != nil {
			return err
		}
	}
	s.audits.areCopiesComplete = true
	return nil
}

func (s *server) copyPacks(ctx context.Context, keys []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopies)
	isListed := map[pack.ID]bool{}
	for _, key := range keys {
		id, _, err := pack.ParseNumberedKey(s.config.Credentials.Identity().ClusterID, key)
		if err == nil && !isListed[id] {
			isListed[id] = true
			group.Go(func() error { return s.copyPack(ctx, id) })
		}
	}
	return group.Wait()
}

// copyPack gives a pack a key that no earlier catalog knows, if this catalog has the pack and the store still does.
func (s *server) copyPack(ctx context.Context, id pack.ID) error {
	row, err := readLocal(ctx, s, func(reader *catalog.Reader) (*catalogv1.Pack, error) {
		return reader.GetInheritedPack(id)
	})
	if row == nil || err != nil {
		return err
	}
	clusterID := s.config.Credentials.Identity().ClusterID
	data, err := s.store.Get(ctx, id.GetNumberedKey(clusterID, row.GetKeyNumber()), 0, int64(row.GetSize()))
	if errcode.Classify(err) == errcode.NotFound {
		return nil // The audit reports the checkpoints that need it.
	}
	if err != nil {
		return err
	}
	return s.storeCopy(ctx, id, data)
}

// storeLostPacks stores each lost pack that has turned up again. One that is visible in the store is copied too, since
// its PUT may be in doubt.
func (s *server) storeLostPacks(ctx context.Context) error {
	lost, err := readLatest(ctx, s, (*catalog.Reader).ListLostPacks)
	var group errgroup.Group
	group.SetLimit(maxConcurrentCopies)
	for _, staged := range lost {
		group.Go(func() error {
			if data := s.staging.FindLostPack(ctx, staged); data != nil {
				return s.storeCopy(ctx, catalog.DecodePackID(staged.GetId()), data)
			}
			return nil
		})
	}
	return errors.Join(err, group.Wait())
}

// storeCopy writes data under a new key number of the pack id, and makes that the pack's key.
func (s *server) storeCopy(ctx context.Context, id pack.ID, data []byte) error {
	clusterID := s.config.Credentials.Identity().ClusterID
	begin := &catalogv1.Command_BeginCopy{BeginCopy: &catalogv1.BeginCopy{Id: catalog.EncodePackID(id)}}
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: begin})
	if err != nil {
		return err
	}
	keyNumber, _ := result.(uint64)
	if keyNumber == 0 {
		// A store that never accepts the copy must not keep every checkpoint from being forked.
		s.config.Logger.Error("cannot copy a pack, which has no key number left", "pack", id.String())
		return nil
	}
	if err := s.putAndCompare(ctx, id.GetNumberedKey(clusterID, keyNumber), data); err != nil {
		return fmt.Errorf("copy pack %s after the restore of the catalog: %w", id, err)
	}
	stored := &catalogv1.StoredPack{Id: catalog.EncodePackID(id), KeyNumber: keyNumber}
	record := &catalogv1.Command_RecordCopy{RecordCopy: &catalogv1.RecordCopy{Pack: stored}}
	_, err = s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: record})
	return err
}

func (s *server) putAndCompare(ctx context.Context, key string, data []byte) error {
	if err := s.store.Put(ctx, key, data); err != nil {
		return err
	}
	stored, err := s.store.Get(ctx, key, 0, int64(len(data)))
	if errcode.Classify(err) == errcode.NotFound || (err == nil && !bytes.Equal(stored, data)) {
		return errcode.Unavailable.Errorf("the store does not return the object %q that it has acknowledged", key)
	}
	return err
}
