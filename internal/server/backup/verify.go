package backup

import (
	"context"
	"errors"
	"hash/crc32"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// shareCount calls of VerifyShare read a base and its log once, which takes a day of hourly backups.
	shareCount        = 24
	verifyConcurrency = 8
)

// VerifyShare reads the next share of the current base and its log. If an object is corrupt, it makes a new base
// due, and returns the reason. One bad segment would otherwise end every later restore for months.
func (s *Shipper) VerifyShare(ctx context.Context) error {
	log := s.getLog()
	if log == nil || log.base == nil {
		return nil
	}
	readCtx := store.WithClass(ctx, store.ClassCollection)
	err := s.config.GetRepository().verifyShare(readCtx, log.base, s.lastShare.Add(1))
	if !errors.Is(err, errcode.Corrupt) {
		return err
	}
	if err := s.acquireSlot(ctx); err != nil {
		return err
	}
	defer s.releaseSlot()
	if current := s.getLog(); current != nil && current.base == log.base {
		replaced := *current
		replaced.cost = math.MaxInt64 / 2 // Later segments add to it.
		s.setLog(&replaced)
	}
	return err
}

func (r Repository) verifyShare(ctx context.Context, base *Manifest, share uint32) error {
	isInShare := func(key string) bool { return crc32.ChecksumIEEE([]byte(key))%shareCount == share%shareCount }
	for index := range base.PartDigests {
		if !isInShare(r.GetBases().getPartKey(base.Name, index)) {
			continue
		}
		if _, err := r.readPart(ctx, base, index); err != nil {
			return err
		}
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(verifyConcurrency)
	for listed, err := range r.listSegments(readCtx, base.Log.ID, base.Log.Start.Index+1) {
		if err != nil {
			return errors.Join(reads.Wait(), err)
		}
		if isInShare(listed.Key) {
			reads.Go(func() error {
				_, err := r.readSegment(readCtx, listed)
				return err
			})
		}
	}
	return reads.Wait()
}
