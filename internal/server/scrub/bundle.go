package scrub

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

const (
	// maxPageBundleCount bundles have about maxPageBytes.
	maxPageBundleCount = 32
	// objectConcurrency bounds the memory of the objects that are being read.
	objectConcurrency = 4
)

// bundleObject is an object with a live pack.
type bundleObject struct {
	id           pack.BundleID
	number, size uint64
	members      []catalog.PackRow
}

// checkBundlePage checks the objects of the next bundles, and advances progress, at last to the end of the pass.
func (s *Scrubber) checkBundlePage(
	ctx context.Context, progress *catalogv1.ScrubProgress,
) ([]*catalogv1.PackCheck, error) {
	var ids []pack.BundleID
	objects, err := readCatalog(ctx, s, func(reader *catalog.Reader) (objects []bundleObject, err error) {
		ids, err = reader.ListBundlesAfter(contract.DecodeBundleID(progress.GetBundleCursor()), maxPageBundleCount)
		if err != nil {
			return nil, err
		}
		return listLiveObjects(reader, ids)
	})
	if err != nil {
		return nil, err
	}
	unverified := make([][]catalog.PackRow, len(objects))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(objectConcurrency)
	for index, object := range objects {
		progress.PackCount += uint64(len(object.members))
		group.Go(func() (err error) {
			unverified[index], err = s.checkObject(groupCtx, object)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	checks, err := s.checkPacks(ctx, slices.Concat(unverified...))
	if len(ids) == maxPageBundleCount {
		progress.BundleCursor = contract.EncodeBundleID(ids[len(ids)-1])
		return checks, err
	}
	progress.Cursor = nil
	progress.BundleCursor = nil
	progress.CompleteStartedAt = progress.GetStartedAt()
	progress.CompleteEndedAt = time.Now().UnixNano()
	return checks, err
}

func listLiveObjects(reader *catalog.Reader, ids []pack.BundleID) (objects []bundleObject, err error) {
	for _, id := range ids {
		row, err := reader.GetBundle(id)
		if err != nil {
			return nil, err
		}
		for _, object := range row.GetObjects() {
			members, err := reader.ListLiveMembers(id, object.GetNumber())
			if err != nil {
				return nil, err
			}
			// As with its own key, a deferred pack is not checked.
			members = slices.DeleteFunc(members, func(row catalog.PackRow) bool { return row.GetDeadIndex() != 0 })
			if len(members) > 0 {
				objects = append(objects, bundleObject{
					id: id, number: object.GetNumber(), size: object.GetSize(), members: members,
				})
			}
		}
	}
	return objects, nil
}

// checkObject reads object once, and returns the members that need a check of their own, which tells why they failed.
func (s *Scrubber) checkObject(ctx context.Context, object bundleObject) (unverified []catalog.PackRow, err error) {
	source := limitedStore{s.config.Store, s}
	key := object.id.GetKey(s.config.ClusterID, object.number)
	data, err := source.Get(ctx, key, 0, int64(object.size))
	if err != nil {
		return object.members, ctx.Err()
	}
	if _, err := bundle.DecodeIndex(data); err != nil {
		// The servers find a pack by its row, but a host needs the index.
		_, err := packstore.NewReader(source, s.config.ClusterID, nil).ReadIndex(ctx, object.id, object.number)
		if errors.Is(err, errcode.Corrupt) {
			s.config.Logger.Error("the index of a bundle is corrupt, so its packs are stored again", "key", key)
			err = s.config.RewriteObject(ctx, object.id, object.number)
		}
		if err != nil {
			s.config.Logger.Warn("cannot read or replace the index of a bundle", "key", key, "error", err)
		}
	}
	return slices.DeleteFunc(object.members, func(member catalog.PackRow) bool {
		return ExtractPack(data, int64(member.GetBundleOffset()), member.Pack) != nil
	}), ctx.Err()
}

// ExtractPack returns the pack that row describes, from offset of data, or nil unless it has the checksum of row.
func ExtractPack(data []byte, offset int64, row *catalogv1.Pack) []byte {
	end := offset + int64(row.GetSize())
	if row.Crc32C == nil || end > int64(len(data)) {
		return nil
	}
	if pack.ComputeChecksum(data[offset:end]) != row.GetCrc32C() {
		return nil
	}
	return data[offset:end]
}
