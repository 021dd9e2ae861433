package scrub

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// One command records a page, so a change of leader repeats at most that much.
	maxPagePackCount = 1024
	maxPageBytes     = 256 << 20
	// A page skips up to maxScannedRowCount rows of bundled packs, each of which counts as rowBytes against the rate.
	maxScannedRowCount = 1 << 16
	rowBytes           = 64
	// readConcurrency reaches the default rate at a latency of 30 ms.
	readConcurrency = 8
)

// runDuePass continues the running pass, or starts one if that is due, and returns at its end.
func (s *Scrubber) runDuePass(ctx context.Context) error {
	progress, err := readCatalog(ctx, s, s.findDuePass)
	if progress == nil || err != nil {
		return err
	}
	for progress.GetCursor() != nil {
		checkPage := s.checkUnbundledPage
		if progress.GetBundleCursor() != nil {
			checkPage = s.checkBundlePage
		}
		checks, err := checkPage(ctx, progress)
		if err != nil {
			return err
		}
		// The intact packs that need a record are the suspects, which checkSuspects finds, and those with no checksum.
		checks = slices.DeleteFunc(checks, func(check *catalogv1.PackCheck) bool {
			return check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_INTACT && check.Crc32C == nil
		})
		if err := s.recordChecks(ctx, checks, progress); err != nil {
			return err
		}
	}
	return nil
}

// checkUnbundledPage checks the next packs that have their own keys, and advances progress.
func (s *Scrubber) checkUnbundledPage(
	ctx context.Context, progress *catalogv1.ScrubProgress,
) ([]*catalogv1.PackCheck, error) {
	var last *pack.ID
	page, err := readCatalog(ctx, s, func(reader *catalog.Reader) (page []catalog.PackRow, err error) {
		previous := contract.DecodePackID(progress.GetCursor())
		page, last, err = reader.ListUnbundledPacksAfter(previous, maxPagePackCount, maxScannedRowCount)
		return page, err
	})
	if err == nil && last != nil && len(page) < maxPagePackCount {
		err = s.waitForQuota(ctx, maxScannedRowCount*rowBytes)
	}
	if err != nil {
		return nil, err
	}
	checked := truncatePage(page)
	if len(checked) < len(page) {
		last = &checked[len(checked)-1].ID
	}
	// Packs are added while a pass runs, so it must not wait for an empty page.
	if last == nil {
		progress.BundleCursor = &controlv1.BundleID{} // No bundle has the slot 0.
	} else {
		progress.Cursor = contract.EncodePackID(*last)
	}
	progress.PackCount += uint64(len(checked))
	return s.checkPacks(ctx, checked)
}

// findDuePass returns the progress from which to read, or nil.
func (s *Scrubber) findDuePass(reader *catalog.Reader) (*catalogv1.ScrubProgress, error) {
	cluster, _ := reader.GetCluster() // GetScrubProgress returns the same error.
	progress, err := reader.GetScrubProgress()
	// A restored catalog has the rows of collected packs. Its audit decides about those.
	if cluster.GetAuditCursor() != nil {
		return nil, err
	}
	if progress.GetCursor() != nil {
		return progress, err
	}
	// An age below 0 follows a step of the clock.
	if age := time.Since(time.Unix(0, progress.GetStartedAt())); age >= 0 && age < s.config.Interval {
		return nil, err
	}
	return &catalogv1.ScrubProgress{
		Cursor: &controlv1.PackID{}, StartedAt: time.Now().UnixNano(),
		CompleteStartedAt: progress.GetCompleteStartedAt(), CompleteEndedAt: progress.GetCompleteEndedAt(),
	}, err
}

func truncatePage(page []catalog.PackRow) []catalog.PackRow {
	var byteCount uint64
	for index, row := range page {
		if byteCount >= maxPageBytes {
			return page[:index]
		}
		byteCount += row.GetSize()
	}
	return page
}

// checkSuspects reads every suspect pack again, and then pauses so that they take a small share of the rate.
func (s *Scrubber) checkSuspects(ctx context.Context) error {
	start := time.Now()
	for previous := (pack.ID{}); ; {
		page, err := readCatalog(ctx, s, func(reader *catalog.Reader) ([]catalog.PackRow, error) {
			return reader.ListSuspectPacksAfter(previous, maxPagePackCount)
		})
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return sleep(ctx, min(pauseFactor*time.Since(start), maxPause))
		}
		page = truncatePage(page)
		checks, err := s.checkPacks(ctx, page)
		if err != nil {
			return err
		}
		if err := s.recordChecks(ctx, checks, nil); err != nil {
			return err
		}
		previous = page[len(page)-1].ID
	}
}

// RecordReport makes the packs suspect in which a host has found a loss. It does not read them.
func (s *Scrubber) RecordReport(ctx context.Context, ids []*controlv1.PackID) error {
	checks, err := readCatalog(ctx, s, func(reader *catalog.Reader) (checks []*catalogv1.PackCheck, err error) {
		for _, id := range ids {
			row, err := reader.GetPack(contract.DecodePackID(id))
			if err != nil {
				return nil, err
			}
			checks = append(checks, &catalogv1.PackCheck{
				Id: id, KeyNumber: row.GetKeyNumber(), BundleNumber: row.GetBundleNumber(),
				Condition: catalogv1.PackCondition_PACK_CONDITION_REPORTED,
			})
		}
		return checks, nil
	})
	if err != nil {
		return err
	}
	return s.recordChecks(ctx, checks, nil)
}

func (s *Scrubber) recordChecks(
	ctx context.Context, checks []*catalogv1.PackCheck, progress *catalogv1.ScrubProgress,
) error {
	isDamaged := func(check *catalogv1.PackCheck) bool {
		return check.GetCondition() == catalogv1.PackCondition_PACK_CONDITION_DAMAGED
	}
	// This only saves the search that garbage would cause.
	if progress != nil && slices.ContainsFunc(checks, isDamaged) {
		if err := s.config.WaitForCollector(ctx); err != nil {
			return err
		}
	}
	record := &catalogv1.Command_RecordScrub{RecordScrub: &catalogv1.RecordScrub{Checks: checks, Progress: progress}}
	_, err := s.config.Execute(ctx, &catalogv1.Command{Operation: record})
	return err
}

// checkPacks returns a result for each of rows that the store should have. It fails in an outage.
func (s *Scrubber) checkPacks(ctx context.Context, rows []catalog.PackRow) ([]*catalogv1.PackCheck, error) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row catalog.PackRow) bool {
		return row.GetStagedIndex() != 0 || row.GetIsLost()
	})
	checks := make([]*catalogv1.PackCheck, len(rows))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index, row := range rows {
		group.Go(func() (err error) {
			checks[index], err = s.checkPack(groupCtx, row)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return checks, s.verifyOldPacks(ctx, rows, checks)
}

func (s *Scrubber) checkPack(ctx context.Context, row catalog.PackRow) (*catalogv1.PackCheck, error) {
	check := &catalogv1.PackCheck{
		Id: contract.EncodePackID(row.ID), KeyNumber: row.GetKeyNumber(), BundleNumber: row.GetBundleNumber(),
	}
	key, offset := catalog.LocatePack(s.config.ClusterID, row.ID, row.Pack)
	data, failure := ReadStoredPack(ctx, limitedStore{s.config.Store, s}, key, offset, row.Pack)
	if failure == nil {
		check.Condition = catalogv1.PackCondition_PACK_CONDITION_INTACT
		if row.Crc32C == nil {
			check.Crc32C = new(pack.ComputeChecksum(data))
		}
		return check, nil
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err := s.config.Store.Verify(ctx); err != nil {
		return nil, err
	}
	check.Condition = catalogv1.PackCondition_PACK_CONDITION_UNREADABLE
	isMissing := errcode.Classify(failure) == errcode.NotFound && !s.config.IsFoundByOtherServer(ctx, key)
	if isMissing || errors.Is(failure, errcode.Corrupt) {
		check.Condition = catalogv1.PackCondition_PACK_CONDITION_DAMAGED
	}
	s.config.Logger.Warn("the scrub suspects a pack, unless it is garbage", "key", key, "error", failure)
	return check, ctx.Err()
}

// ReadStoredPack returns the pack that row describes, from offset of key, or errcode.Corrupt if the store has other
// bytes. A pack of release 0.3.0 or earlier has no checksum until its first pass, so two reads of it must agree.
func ReadStoredPack(
	ctx context.Context, source store.Store, key string, offset int64, row *catalogv1.Pack,
) ([]byte, error) {
	verify := func(data []byte) error {
		if uint64(len(data)) != row.GetSize() {
			return errcode.Corrupt.Errorf("the pack in %q has %d bytes, expected %d", key, len(data), row.GetSize())
		}
		if row.Crc32C != nil && pack.ComputeChecksum(data) != row.GetCrc32C() {
			return errcode.Corrupt.Errorf("the pack in %q does not have the CRC-32C %08x", key, row.GetCrc32C())
		}
		return nil
	}
	length := max(int64(row.GetSize()), 1)
	if row.Crc32C != nil {
		return store.GetVerified(ctx, source, key, offset, length, verify)
	}
	data, err := store.GetConfirmed(ctx, source, key, offset, length)
	if err != nil {
		return nil, err
	}
	return data, verify(data)
}

// limitedStore counts each Get against the scrub's rate.
type limitedStore struct {
	store.Store
	scrubber *Scrubber
}

func (l limitedStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return l.scrubber.readLimited(ctx, length, func() ([]byte, error) { return l.Store.Get(ctx, key, offset, length) })
}

func (s *Scrubber) readLimited(ctx context.Context, length int64, read func() ([]byte, error)) ([]byte, error) {
	if err := s.waitForQuota(ctx, length); err != nil {
		return nil, err
	}
	data, err := read()
	s.readBytes.Add(float64(len(data)))
	return data, err
}
