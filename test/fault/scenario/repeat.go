package scenario

import (
	"context"

	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

const (
	maxRoundCount = 6
	// roundSeedStep is a multiple of catalogRestoreSeed, so that no later round adds a restore of the catalog.
	roundSeedStep = 250 * catalogRestoreSeed
)

// RepeatUntil runs further rounds of schedule, with other seeds, until the counts of the run satisfy isExercised. How
// much a round exercises depends on the machine's speed. All rounds are in one history, so a violation in any of them
// fails the run. After maxRoundCount it returns nil too, and the caller's check of the final report fails.
// The schedule must not restore the catalog.
func RepeatUntil(schedule Schedule, isExercised func(counts *validate.Report) bool) Schedule {
	return func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		directory := cluster.GetHistoryDirectory()
		for round := range uint64(maxRoundCount) {
			if err := schedule(ctx, cluster, seed+round*roundSeedStep); err != nil {
				return err
			}
			operations, err := history.Load(listFiles(directory, "*.jsonl")...)
			if err != nil {
				return err
			}
			counts := validate.CountOperations(operations)
			counts.CompactionCount = countCompactions(listFiles(directory, logPatterns...))
			if isExercised(counts) {
				break
			}
		}
		return nil
	}
}
