package lifecycle_test

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// listObservations yields every value of lifecycle.Observed.
func listObservations() iter.Seq[lifecycle.Observed] {
	return func(yield func(lifecycle.Observed) bool) {
		const flagCount = 9
		for number := range 3 * 4 << flagCount {
			hasFlag := func(index int) bool { return number>>index&1 == 1 }
			if !yield(lifecycle.Observed{
				Claim: lease.Claim(number >> flagCount % 3), Lease: lease.Phase(number >> flagCount / 3),
				MayCallService: hasFlag(0), IsInCatalog: hasFlag(1), HasOwnerExited: hasFlag(2),
				IsUnmounting: hasFlag(3), IsUnopened: hasFlag(4), IsKept: hasFlag(5), IsClosed: hasFlag(6),
				HasLayer: hasFlag(7), IsWorkspaceSettled: hasFlag(8),
			}) {
				return
			}
		}
	}
}

func TestNoObservationBreaksAnInvariant(t *testing.T) {
	t.Parallel()
	seen := map[lifecycle.Step]bool{}
	for _, stage := range []record.Stage{
		"", record.Requested, record.Opening, record.Mounted, record.Unmounted,
		record.Removed, record.Abandoned, record.Discarded, record.Deleting,
	} {
		for o := range listObservations() {
			step := lifecycle.GetNextStep(stage, o)
			seen[step] = true
			isSettled := stage == record.Removed || o.IsWorkspaceSettled
			isAllowed := map[lifecycle.Step]bool{
				lifecycle.Wait:  true,
				lifecycle.Build: stage == record.Requested && o.IsInCatalog,
				lifecycle.Abandon: stage == record.Requested &&
					(o.HasOwnerExited || o.Lease != lease.Unconfirmed && !o.IsInCatalog),
				lifecycle.Reopen:      !stage.IsEnded() && o.IsUnopened,
				lifecycle.Discard:     stage.HasPath() && o.HasOwnerExited && o.MayCallService,
				lifecycle.Verify:      stage == record.Unmounted && !o.IsKept && !o.IsUnopened,
				lifecycle.Close:       stage.IsEnded(),
				lifecycle.Release:     stage.IsEnded() && o.IsClosed && isSettled,
				lifecycle.ReportEnd:   stage.IsEnded() && o.IsClosed && !isSettled,
				lifecycle.DeleteLayer: stage.IsEnded() && o.IsClosed,
				lifecycle.DeleteWorkspace: stage.IsEnded() && o.IsClosed && !isSettled &&
					(stage == record.Deleting || o.HasOwnerExited),
				lifecycle.DeleteRecord: stage.IsEnded() && o.IsClosed && isSettled && !o.HasLayer &&
					o.Claim == lease.Released,
			}[step]
			require.True(t, isAllowed, "%q in stage %q with %+v", step, stage, o)
		}
	}
	require.Len(t, seen, 12)
}
