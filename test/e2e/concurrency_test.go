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

	"github.com/nuvola-labs/tine/internal/devcluster"
)

func TestRacingCommandsFailClearlyAndLeakNothing(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "mkdir sub; seq 50 | split -l 1 - sub/")
	h.importScript("other", "mkdir sub; seq 2 60 | split -l 1 - sub/")
	sockets := h.newDirectory()
	commands := [][]string{
		{"checkpoint", "job"}, {"status", "job"}, {"restore", "job", "other"}, {"restore", "job", "main"}, {"diff", "job", "main"}, {"unmount", "job"},
		{"unmount", "job", "--checkpoint"}, {"discard", "job"}, {"rescue", "job", "--name", "rescued"}, {"delete", "rescued"}, {"gc"},
		{"mount", "job", "--autosave", "100ms", "--control-socket", sockets + "/socket"}, {"mount", "job"}, {"mount", "job", "--force"},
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
					assert.NotContains(t, []string{"internal", "corrupt"}, result.Error.Code, "tine %q: %s", arguments, result.Error.Message)
					assert.NotContains(t, result.Error.Message, "the daemon finishes it", "no restore outlives a discard or a takeover")
					if result.Path != "" {
						_ = os.WriteFile(result.Path+"/sub/aa", fmt.Append(nil, random.Int()), 0o644) // The mount may be gone or fenced.
					}
				}
			})
		}
		group.Wait()
		h.runTine("verify", "--all")
		for _, mount := range h.runTine("list", "--local").Workspaces {
			h.runTine("discard", mount.Path)
		}
		h.runTine("delete", "job")
	}
	runRound(1)
	descriptorCount, goroutineCount := h.sumMetric("process_open_fds"), h.sumMetric("go_goroutines")
	runRound(2)
	runRound(3)

	// The slack covers connections and the pool of ready volumes.
	const slack = 12
	h.waitUntil("the release of descriptors and goroutines", func() bool {
		return h.sumMetric("process_open_fds") <= descriptorCount+slack && h.sumMetric("go_goroutines") <= goroutineCount+slack
	})
	for _, workspace := range h.runTine("list").Workspaces {
		h.runTine("delete", workspace.Name)
	}
	storeDirectory := h.cluster.ListNodes(devcluster.RoleStore)[0].DataDirectory
	h.waitUntil("an empty store, which shows that no pin is left", func() bool {
		h.runTine("gc")
		return h.runScript(storeDirectory, "find . -type f -path '*/packs/*'") == ""
	})
	require.Empty(t, h.runScript(h.node.DataDirectory, "find mounts layers/used "+sockets+" -mindepth 1"))
}

func TestGraceDeadlineHoldsWhileNoWorkerCanStart(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: 4 * time.Second})
	h.importScript("main", "true")
	log, err := os.Create(h.runTine("fork", "main", "--name", "job").Path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()

	h.runScript(h.node.Directory, fmt.Sprint("mv host.pem moved.pem; kill -KILL ", h.getWorkerPID()))
	h.waitUntil("a refused write", func() bool {
		_, err := log.WriteString("line\n")
		return err != nil
	})
	h.runScript(h.node.Directory, "mv moved.pem host.pem")
	h.waitForState("job", "writable")
	_, err = log.WriteString("line\n")
	require.NoError(t, err)
	h.runTine("checkpoint", "job")
}
