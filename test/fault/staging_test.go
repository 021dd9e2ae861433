package fault

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/scenario"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

const everyDiskFault = "store-outage-with-every-server-empty-disk"

func TestRandomFaultsWithoutStaging(t *testing.T) {
	t.Parallel()
	report := requireNoViolation(t, scenario.Config{
		Seed: 32, Store: devcluster.StoreGarage, AgentCount: 2, DisablesStaging: true,
		Schedule: scenario.NewRandomSchedule(20 * time.Second),
	})
	require.Positive(t, report.FaultCounts["catalog-restore"])
}

func TestStagedCheckpointsSurviveLostDisksInAStoreOutage(t *testing.T) {
	t.Parallel()
	requireExercised(t, scenario.Config{
		Seed: 31, Store: devcluster.StoreGarage, AgentCount: 2,
		Schedule: scenario.NewStagingSchedule(
			"store-outage-with-server-empty-disk", "store-outage-with-server-old-disk",
			"store-outage-with-all-servers-power-loss",
		),
	}, func(counts *validate.Report) bool { return counts.StagedMountCount > 0 })
}

func TestStagedCheckpointsSurviveAReplacedServerAndEveryDisk(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, scenario.Config{
		Seed: 33, Store: devcluster.StoreGarage, HostCount: 2,
		Schedule: scenario.NewStagingSchedule("store-outage-with-server-replacement", everyDiskFault),
	})
}

func TestStagedCheckpointsSurviveAControlOutageAndARestoredBackup(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, scenario.Config{
		Seed: 34, Store: devcluster.StoreGarage, HostCount: 2,
		Schedule: scenario.NewStagingSchedule("store-and-control-outage-with-host-reboot", "catalog-restore"),
	})
}

// TestChecksCatchStagingBugs loses the only host in an outage,
// with builds that each break a rule on the servers' copies.
func TestChecksCatchStagingBugs(t *testing.T) {
	t.Parallel()
	for bug, fault := range map[string]string{
		"drop-before-stored": "store-outage-with-host-empty-disk", "skip-staging-repair": everyDiskFault,
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			// The traffic may delete the workspaces whose packs were lost.
			for seed := uint64(35); seed < 40; seed++ {
				report, err := scenario.Run(t.Context(), scenario.Config{
					Seed: seed, Store: devcluster.StoreGarage, HostCount: 1, Bugs: []string{bug},
					Schedule: scenario.NewStagingSchedule(fault), DrainTimeout: 10 * time.Second,
					OutputDirectory: t.TempDir(),
				})
				require.NotNil(t, report, "the run failed before its validation: %v", err)
				t.Logf("%s; error: %v", report.Summarize(), err)
				if errors.Is(err, scenario.ErrStagedPacksRemain) {
					require.True(t, report.HasViolation(validate.Durable))
					return
				}
			}
			t.Fatal("no run lost a staged pack")
		})
	}
}
