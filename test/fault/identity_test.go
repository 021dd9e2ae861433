package fault

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

func TestWrongStoresAndClonedHosts(t *testing.T) {
	t.Parallel()
	hostFaults := scenario.NewHostSchedule(slices.Repeat(inject.ListHostIdentityFaults(), 3))
	schedule := func(ctx context.Context, cluster *inject.Cluster, seed uint64) error {
		var group errgroup.Group
		group.Go(func() error { return hostFaults(ctx, cluster, seed) })
		group.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0))
			for _, server := range cluster.Servers {
				if err := cluster.Inject(inject.NewServerWrongStore(), server, random); err != nil {
					return err
				}
			}
			return nil
		})
		return group.Wait()
	}
	report := requireNoViolation(t, scenario.Config{Seed: 20, AgentCount: 2, Schedule: schedule})
	require.Len(t, report.FaultCounts, 3)
}

func TestCatalogRestoreUnderLoad(t *testing.T) {
	t.Parallel()
	schedule := scenario.NewRandomSchedule(6*time.Second, "worker-kill", "catalog-restore")
	report := requireNoViolation(t, scenario.Config{Seed: 30, Schedule: schedule})
	require.Equal(t, 1, report.FaultCounts["catalog-restore"])
	require.Positive(t, report.OutcomeCounts["rescue ok"])
}

func TestRestoreOfTheNewestBackupCorruptsNoCheckpoint(t *testing.T) {
	t.Parallel()
	schedule := scenario.NewRandomSchedule(6*time.Second, "worker-kill", "newest-backup-restore")
	report := requireNoViolation(t, scenario.Config{Seed: 40, HostCount: 2, Schedule: schedule})
	require.Equal(t, 1, report.FaultCounts["newest-backup-restore"])
}

func TestRestoreOfTheLogKeepsEveryEarlierCheckpoint(t *testing.T) {
	t.Parallel()
	schedule := scenario.NewRandomSchedule(6*time.Second, "server-kill", "log-restore")
	report := requireNoViolation(t, scenario.Config{Seed: 42, HostCount: 2, Schedule: schedule})
	require.Equal(t, 1, report.FaultCounts["log-restore"])
}
