package validate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

func TestWorkspaceOfAForkOnAWrongStoreExistsOnlyDuringTheCall(t *testing.T) {
	const wrongStore = "the configured store is not this cluster's"
	getInstant := func(second int) history.Instant {
		return history.Instant{Boot: "boot", SinceBoot: time.Duration(second) * time.Second}
	}
	for name, test := range map[string]struct {
		message   string
		logSecond int
		logCode   client.Code
		isValid   bool
	}{
		"seen during the call":   {wrongStore, 12, "", true},
		"absent during the call": {wrongStore, 12, client.NotFound, true},
		"absent after the call":  {wrongStore, 30, client.NotFound, true},
		"seen after the call":    {wrongStore, 30, "", false},
		"another rejection":      {"another cause", 12, "", false},
	} {
		fork := &history.Operation{
			ID: "fork", Kind: history.Fork, Workspace: "job", Time: getInstant(10),
			Result: &history.Result{Time: getInstant(20), Code: client.FailedPrecondition, Message: test.message},
		}
		log := &history.Operation{
			ID: "log", Kind: history.Log, Workspace: "job", Time: getInstant(test.logSecond),
			Result: &history.Result{Time: getInstant(test.logSecond + 1), Code: test.logCode},
		}
		if test.logCode == "" {
			log.Result.Checkpoints = newHeadLog(0, 1, "")
		}
		violation := (&checker{}).searchWorkspace([]*history.Operation{fork, log}, time.Now().Add(time.Hour))
		require.Equal(t, test.isValid, violation == nil, name)
		if test.logCode == "" {
			log.Kind, log.MountID = history.Mount, "other"
			violation = (&checker{}).searchWorkspace([]*history.Operation{fork, log}, time.Now().Add(time.Hour))
			require.NotNil(t, violation, "%s: the fork has deleted a workspace that another mount holds", name)
		}
	}
}
