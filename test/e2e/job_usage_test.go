package e2e

import (
	"encoding/json"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestEndedJobReportsItsUsage(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	const job = `sh -c 'cat large > /dev/null; echo edit >> file'`
	for _, script := range []string{
		"tine run main --json -- " + job,
		"tine run main --json --rm -- " + job,
		`(cd "$(tine fork main --name job --json | jq -r .path)"; ` + job + `)
		tine unmount job --checkpoint --request-id end > /dev/null
		tine unmount job --checkpoint --request-id end --json`,
	} {
		first.importScript("main", "head -c 3000000 /dev/urandom > large; echo text > file")
		var result struct {
			Usage struct {
				MountSeconds float64 `json:"mount_seconds"`
				Reads        []struct{ Bytes int }
				CopyUpCount  int `json:"copy_up_count"`
				CopyUpBytes  int `json:"copy_up_bytes"`
			}
		}
		require.NoError(t, json.Unmarshal([]byte(second.runScript("", script)), &result))
		usage := result.Usage
		require.Positive(t, usage.MountSeconds, script)
		require.Equal(t, []int{1, 10}, []int{usage.CopyUpCount, usage.CopyUpBytes}, script)
		require.GreaterOrEqual(t, usage.Reads[0].Bytes+usage.Reads[1].Bytes+usage.Reads[2].Bytes, 2_000_000, script)
	}
}

func TestSlowCallLogsItsSteps(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "echo text > file")
	server := h.cluster.ListNodes(devcluster.RoleServer)[0].Name
	require.NoError(t, h.cluster.Pause(t.Context(), server))
	waitForReply := h.startTine("checkpoint", "job", "--request-id", "slow")
	api := h.cluster.NewClient(0)
	defer api.Close()
	h.waitUntil("the start of the call", func() bool {
		_, err := api.GetProgress(t.Context(), &tinev1.GetProgressRequest{RequestId: "slow"})
		return err == nil
	})
	time.Sleep(time.Second) // This is the duration that makes a call slow.
	require.NoError(t, h.cluster.Resume(server))
	require.Zero(t, waitForReply().exitStatus)
	log, err := os.ReadFile(h.node.Directory + "/log")
	require.NoError(t, err)
	line := regexp.MustCompile(`"slow call" method=CreateCheckpoint subject=job request_id=slow code=ok .*`).Find(log)
	require.Regexp(t, `capture=.* build=.* publish=`, string(line))
}
