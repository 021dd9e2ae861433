package fault

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/test/fault/deletion"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

func TestDeletions(t *testing.T) {
	t.Parallel()
	for index, faults := range [][]string{
		{"host-partition-past-grace", "host-delayed-requests", "host-dropped-replies", "server-pause"},
		{"worker-kill", "host-kill", "host-pause", "server-kill"},
		{"host-old-disk"},
	} {
		t.Run(faults[0], func(t *testing.T) {
			t.Parallel()
			round := scenario.NewRandomSchedule(15*time.Second, faults...)
			schedule := deletion.NewSchedule(deletion.Config{
				Faults: scenario.RepeatUntil(round, hasFaults(faults[0])), Directory: t.TempDir(),
				LosesDisks: slices.Contains(faults, "host-old-disk"),
			})
			config := scenario.Config{Seed: uint64(50 + index), AgentCount: 1, Schedule: schedule}
			require.Positive(t, requireNoViolation(t, config).FaultCounts[faults[0]])
		})
	}
}
