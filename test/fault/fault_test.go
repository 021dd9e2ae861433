package fault

import (
	"flag"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/inject"
	"github.com/nuvola-labs/tine/test/fault/scenario"
	"github.com/nuvola-labs/tine/test/fault/validate"
)

// processorsPerCluster sets the default of -parallel. A cluster can keep over three processors busy, and a virtual
// machine may get only half of its processors' time. With about one, a cluster misses its deadlines under the race
// detector.
const processorsPerCluster = 5

func TestMain(m *testing.M) {
	scenario.EnterSandbox()
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.NumCPU()/processorsPerCluster))); err != nil {
		log.Fatal(err)
	}
	os.Exit(m.Run())
}

func requireNoViolation(t *testing.T, config scenario.Config) *validate.Report {
	report, err := scenario.Run(t.Context(), config)
	if report != nil {
		defer report.Print(t.Output()) // The cause of a failure precedes the statistics.
	}
	if err != nil {
		t.Fatal(err)
	}
	require.Positive(t, report.CheckpointCount)
	require.Positive(t, report.ReadBackCount)
	return report
}

// requireExercised is requireNoViolation with as many rounds of config.Schedule as isExercised needs.
func requireExercised(t *testing.T, config scenario.Config, isExercised func(counts *validate.Report) bool) {
	config.Schedule = scenario.RepeatUntil(config.Schedule, isExercised)
	require.True(t, isExercised(requireNoViolation(t, config)), "the run has not exercised the subject of the test")
}

// hasFaults returns the condition that each of the faults called names has been injected.
func hasFaults(names ...string) func(counts *validate.Report) bool {
	return func(counts *validate.Report) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return counts.FaultCounts[name] == 0 })
	}
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for index, store := range []string{devcluster.StoreDirectory, devcluster.StoreGarage} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			requireExercised(t, scenario.Config{
				Seed:       uint64(1 + index),
				Store:      store,
				AgentCount: 2,
				Schedule:   scenario.NewRandomSchedule(20 * time.Second),
			}, func(counts *validate.Report) bool { return len(counts.FaultCounts) > 0 && counts.CompactionCount > 0 })
		})
	}
}

func TestWritesStopAtGraceDeadline(t *testing.T) {
	t.Parallel()
	schedule := scenario.NewRandomSchedule(8*time.Second, "outage-past-grace", "host-partition-past-grace")
	requireExercised(t, scenario.Config{Seed: 3, AgentCount: 2, Schedule: schedule},
		func(counts *validate.Report) bool { return counts.RejectedLateWriteCount > 0 })
}

func TestWritesStopAtGraceDeadlineWhileTheWorkerHangs(t *testing.T) {
	t.Parallel()
	requireExercised(t, scenario.Config{
		Seed:       4,
		AgentCount: 2,
		Schedule:   scenario.NewRandomSchedule(8*time.Second, "worker-hang-past-grace"),
	}, func(counts *validate.Report) bool {
		return len(counts.FaultCounts) > 0 && counts.RejectedLateWriteCount+counts.RejectedIsolatedWriteCount > 0
	})
}

func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for index, crash := range []inject.Crash{inject.CrashWorker, inject.CrashHost, inject.CrashPower} {
		t.Run(string(crash), func(t *testing.T) {
			t.Parallel()
			var faults []inject.Fault
			for _, step := range inject.HostSteps {
				faults = append(faults, inject.NewCrashAtStep(crash, step))
			}
			report := requireNoViolation(t, scenario.Config{
				Seed:       uint64(10 + index),
				AgentCount: 3,
				Schedule:   scenario.NewHostSchedule(faults),
			})
			require.Len(t, report.FaultCounts, len(inject.HostSteps))
		})
	}
}

func TestHostStepsAreComplete(t *testing.T) {
	var paths []string
	for _, pattern := range []string{"host/*.go", "host/*/*.go", "host/*/*/*.go", "snapshot/localdir/*.go"} {
		matches, err := filepath.Glob("../../internal/" + pattern)
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	// The layer package has crash tests of its own.
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.Contains(path, "/host/layer/") })
	stepPattern := regexp.MustCompile(`failpoint\.Reach\("(.*)"\)`)
	var steps []string
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range stepPattern.FindAllStringSubmatch(string(source), -1) {
			steps = append(steps, match[1])
		}
	}
	require.NotEmpty(t, steps)
	require.Subset(t, inject.HostSteps, steps)
}

func TestStalledDisks(t *testing.T) {
	t.Parallel()
	names := []string{"host-stalled-disk", "server-stalled-disk", "store-stalled-disk"}
	schedule := scenario.NewRandomSchedule(12*time.Second, names...)
	requireExercised(t, scenario.Config{Seed: 5, AgentCount: 2, Schedule: schedule}, hasFaults("host-stalled-disk"))
}
