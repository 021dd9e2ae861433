package fault

import (
	"testing"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/scenario"
)

func TestCheckpointsSurviveTheWritersOfTheirBundles(t *testing.T) {
	t.Parallel()
	names := []string{"server-crash-at-bundle-step", "server-pause-at-bundle-step"}
	requireExercised(t, scenario.Config{
		Seed: 41, Store: devcluster.StoreGarage, HostCount: 2,
		Schedule: scenario.NewRandomSchedule(20*time.Second, names...),
	}, hasFaults(names...))
}
