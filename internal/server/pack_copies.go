package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/scrub"
	"github.com/nuvola-labs/tine/internal/server/staging/manager"
	"github.com/nuvola-labs/tine/internal/store"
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
	for keys, err := range s.getBackups().ListDeletions(store.WithConfirmedListing(ctx)) {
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
	clusterID := s.config.Credentials.Identity().ClusterID
	isListed := map[pack.ID]bool{}
	for _, key := range keys {
		// Only the deletion of a lost catalog can name an object that has a live pack.
		if id, number, err := pack.ParseBundleKey(clusterID, key); err == nil {
			group.Go(func() error { return s.collector.RewriteObject(ctx, id, number) })
		}
		id, _, err := pack.ParseNumberedKey(clusterID, key)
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
	key := id.GetNumberedKey(clusterID, row.GetKeyNumber())
	data, err := scrub.ReadStoredPack(ctx, s.store, key, 0, row)
	if errors.Is(err, errcode.Corrupt) { // The pack's other objects are still worth keeping.
		data, err = store.GetConfirmed(ctx, s.store, key, 0, int64(row.GetSize()))
	}
	if errcode.Classify(err) == errcode.NotFound {
		return nil // The audit reports the checkpoints that need it.
	}
	if err != nil {
		return err
	}
	return s.storeCopy(ctx, id, data, false)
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
				return s.storeCopy(ctx, contract.DecodePackID(staged.GetId()), data, false)
			}
			return nil
		})
	}
	return errors.Join(err, group.Wait())
}

// storeBundledPacks implements gc.Config.StorePacks. The packs of a bundle that has no number left get their own keys.
func (s *server) storeBundledPacks(ctx context.Context, id pack.BundleID, packs []bundle.Pack) error {
	if err := s.staging.StoreBundle(ctx, id, packs); !errors.Is(err, manager.ErrNoBundleNumber) {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCopies)
	for _, member := range packs {
		group.Go(func() error { return s.storeCopy(ctx, member.ID, member.Data, true) })
	}
	return group.Wait()
}

// storeCopy writes data under a new key number of the pack id, and makes that the pack's key.
func (s *server) storeCopy(ctx context.Context, id pack.ID, data []byte, leavesBundle bool) error {
	begin := &catalogv1.Command_BeginCopy{
		BeginCopy: &catalogv1.BeginCopy{Id: contract.EncodePackID(id), LeavesBundle: leavesBundle},
	}
	result, err := s.proposeCommand(ctx, 0, &catalogv1.Command{Operation: begin})
	if err != nil {
		return err
	}
	keyNumber, _ := result.(uint64)
	if keyNumber == 0 {
		// A store that never accepts the copy must not keep every checkpoint from being forked.
		s.config.Logger.Warn("cannot copy a pack, which is garbage or has no key number left", "pack", id.String())
		return nil
	}
	key := id.GetNumberedKey(s.config.Credentials.Identity().ClusterID, keyNumber)
	err = s.putAndCompare(ctx, key, data)
	if err == nil && leavesBundle { // The bundle's object, which the cluster's store has, is deleted next.
		err = s.confirmKey(ctx, key)
	}
	if err != nil {
		return fmt.Errorf("copy pack %s: %w", id, err)
	}
	record := &catalogv1.Command_RecordCopy{RecordCopy: &catalogv1.RecordCopy{
		Pack: &catalogv1.StoredPack{Id: contract.EncodePackID(id), KeyNumber: keyNumber}, LeavesBundle: leavesBundle,
	}}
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
