package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestRacingCommandsFailClearlyAndLeakNothing(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir sub; seq 50 | split -l 1 - sub/")
	h.importScript("other", "mkdir sub; seq 2 60 | split -l 1 - sub/")
	sockets := h.newDirectory()
	commands := [][]string{
		{"checkpoint", "job"}, {"status", "job"}, {"restore", "job", "other"}, {"restore", "job", "main"},
		{"diff", "job", "main"}, {"unmount", "job"},
		{"unmount", "job", "--checkpoint"}, {"discard", "job"}, {"rescue", "job", "--name", "rescued"},
		{"delete", "rescued"}, {"gc"},
		{"mount", "job", "--autosave", "100ms", "--control-socket", sockets + "/socket"}, {"mount", "job"},
		{"mount", "job", "--force"},
	}
	runRound := func(seed uint64) {
		h.runTine("fork", "main", "--name", "job")
		var group sync.WaitGroup
		for stream := range uint64(6) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, stream))
				for range 40 {
					arguments := commands[random.IntN(len(commands))]
					result := h.tryTine(arguments...)
					assert.NotContains(
						t, []string{"internal", "corrupt"}, result.Error.Code, "tine %q: %s",
						arguments, result.Error.Message,
					)
					assert.NotContains(
						t, result.Error.Message, "the daemon finishes it",
						"no restore outlives a discard or a takeover",
					)
					if result.Path != "" {
						// The mount may be gone or fenced.
						_ = os.WriteFile(result.Path+"/sub/aa", fmt.Append(nil, random.Int()), 0o644)
					}
				}
			})
		}
		group.Wait()
		h.runTine("verify", "--all")
		for _, mount := range h.runTine("list", "--local").Workspaces {
			if mount.Path == "" {
				t.Fatal(h.runScript("", "grep 'an unmounted layer has unsaved changes' "+h.node.LogPath))
			}
			h.runTine("discard", mount.Path)
		}
		h.runTine("delete", "job")
	}
	runRound(1)
	descriptorCount := h.sumMetric("process_open_fds")
	goroutineCount := h.sumMetric("go_goroutines")
	runRound(2)
	runRound(3)

	// The slack covers connections and the pool of ready volumes.
	const slack = 12
	h.waitUntil("the release of descriptors and goroutines", func() bool {
		return h.sumMetric("process_open_fds") <= descriptorCount+slack &&
			h.sumMetric("go_goroutines") <= goroutineCount+slack
	})
	for _, workspace := range h.runTine("list").Workspaces {
		h.runTine("delete", workspace.Name)
	}
	storeDirectory := h.cluster.ListNodes(devcluster.RoleStore)[0].DataDirectory
	h.waitUntil("an empty store, which shows that no pin is left", func() bool {
		h.runTine("gc")
		return h.runScript(storeDirectory, "find . -type f -path '*/packs/*'") == ""
	})
	h.waitUntil("the deletion of every record", func() bool {
		return h.runScript(h.node.DataDirectory, "ls -A mounts") == ""
	})
	require.Empty(t, h.runScript(sockets, "ls -A"))
	require.Empty(t, h.runAmongLayers("ls $LAYERS"))
}

func TestBulkImportsShareAMemoryBudgetAndDelayNoSmallCheckpoint(t *testing.T) {
	t.Parallel()
	const importCount = 16
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.newDirectory()
	h.runScript(source, "head -c 72M /dev/urandom > large")
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "touch small")
	upload := h.pauseAt("bulk-pack-before-upload")

	var waits []func() reply
	for index := range importCount {
		waits = append(
			waits, h.startTine("import", source, fmt.Sprint("import", index), "--request-id", fmt.Sprint(index)),
		)
	}
	h.waitUntil("every import to read its file or wait", func() bool {
		settledCount := int(h.sumMetric("tine_host_waiting_builds"))
		for index := range importCount {
			if h.getProgress(fmt.Sprint(index), "byte_count") >= 64<<20 {
				settledCount++
			}
		}
		return settledCount >= importCount
	})
	peakKibibytes := h.getWorkerStatus("VmHWM")
	t.Logf("peak resident memory: %d MiB", peakKibibytes>>10)
	require.Less(t, peakKibibytes, 1280<<10)
	require.EqualValues(t, 1, h.runTine("checkpoint", "job").Sequence)

	upload.resume()
	for _, waitForReply := range waits {
		require.Zero(t, waitForReply().Error)
	}
}

func TestCheckpointReportsItsTotalSize(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "head -c 5000 /dev/urandom > file")
	step := h.pauseAt("checkpoint-before-publish")
	startTime := time.Now()
	waitForReply := h.startTine("checkpoint", "job", "--request-id", "checkpoint")
	step.waitUntilReached()
	totalByteCount := h.getProgress("checkpoint", "total_byte_count")
	assert.GreaterOrEqual(t, totalByteCount, uint64(5000))
	// A capture reports its activity as one byte for each 10 ms, and the total includes those.
	assert.LessOrEqual(t, totalByteCount, 5000+uint64(time.Since(startTime)/(10*time.Millisecond)))
	step.resume()
	require.Zero(t, waitForReply().Error)
}

// getProgress returns a field of GetProgress, or 0 for a call that is not running.
func (h host) getProgress(requestID, field string) (value uint64) {
	const script = `curl -s --unix-socket %s --json '{"request_id": "%s"}' ` +
		`http://tine/tine.v1.HostService/GetProgress | jq -r '.%s // 0'`
	_, err := fmt.Sscan(h.runScript("", fmt.Sprintf(script, h.node.Socket, requestID, field)), &value)
	require.NoError(h, err)
	return value
}

func TestWaitingImportsLeaveCheckpointsTheirOwnCapacity(t *testing.T) {
	t.Parallel()
	// The first 4 hold the memory for bulk builds, and the next 64 every slot of an import.
	const runningCount, importCount = 4, 70
	h := startHost(t, devcluster.Options{ServerCount: 1})
	source := h.newDirectory()
	h.runScript(source, "head -c 2M /dev/urandom > random; truncate -s 5M sparse")
	h.importScript("main", "true")
	h.runScript(h.runTine("fork", "main", "--name", "job").Path, "echo small > small")
	upload := h.pauseAt("bulk-pack-before-upload")

	var waits []func() reply
	for index := range importCount {
		waits = append(waits, h.startTine("import", source, fmt.Sprint("import", index), "--timeout", "3m"))
	}
	h.waitUntil("every other import to wait", func() bool {
		return h.sumMetric("tine_host_waiting_builds") == importCount-runningCount
	})
	require.EqualValues(t, 1, h.runTine("checkpoint", "job", "--timeout", "20s").Sequence)

	upload.resume()
	for _, waitForReply := range waits {
		require.Zero(t, waitForReply().Error)
	}
}
