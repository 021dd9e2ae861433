package bench

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// Restore measures best-of-N and rollback. In each round a fork edits a few files, and a long-lived mount, on another
// host if there is one, compares that fork with the base, adopts it, and rolls back.
type Restore struct {
	RoundCount int
}

func (s *Restore) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	adopter, err := r.fork(ctx, source.coldHosts[0], source.ref, nil)
	if err != nil {
		return err
	}
	selector := r.newSelector(source, WorkingSetConfig{FileCount: 100})
	r.DeclarePrimarySeries("diff", "adopt", "roll_back")
	r.announcePhase("comparing, adopting and rolling back %d attempts", s.RoundCount)
	for round := 0; round < s.RoundCount && err == nil; round++ {
		err = r.runRestoreRound(ctx, adopter, source.ref, selector.DrawWorkingSet(round), r.Seed+uint64(round))
	}
	return err
}

func (r *run) runRestoreRound(
	ctx context.Context, adopter *mount, base string, original workload.FileSet, seed uint64,
) error {
	attempt, err := r.fork(ctx, chooseOtherHost(r.hosts, adopter.host), base, nil)
	if err != nil {
		return err
	}
	edited, err := workload.NewEditor(original).Edit(ctx, attempt.path, seed, maxEditCount)
	if err != nil {
		return err
	}
	saved, err := attempt.createCheckpoint(ctx)
	err = errors.Join(err, r.unmount(ctx, attempt))
	if err != nil {
		return err
	}
	err = r.recordCall(ctx, "diff", func(ctx context.Context) error {
		difference, err := adopter.host.Diff(ctx, &tinev1.DiffRequest{OldRef: base, NewRef: attempt.reference})
		if count := len(difference.GetChanges()); err == nil && (count < 1 || count > maxEditCount) {
			return newWrongResultError(
				"diff of %s lists %d changes, expected 1 to %d", attempt.reference, count, maxEditCount,
			)
		}
		return err
	})
	if err != nil {
		return err
	}
	savedRef := formatRef(saved.GetCheckpoint())
	if err := r.restoreAndCheck(ctx, "adopt", adopter, savedRef, workload.FileSet{edited}); err != nil {
		return err
	}
	return r.restoreAndCheck(ctx, "roll_back", adopter, base, original)
}

func (r *run) restoreAndCheck(
	ctx context.Context, series string, m *mount, ref string, expected workload.FileSet,
) error {
	err := r.recordCall(ctx, series, func(ctx context.Context) error {
		// In a large generated tree, the default would have to copy every file that is newer than an edited one.
		_, err := m.host.Restore(ctx, &tinev1.RestoreRequest{Mount: m.reference, Ref: ref, Mtimes: "now"})
		return err
	})
	if err != nil {
		return err
	}
	return r.recordCall(ctx, "check", func(ctx context.Context) error { return expected.ReadSerially(ctx, m.path) })
}
