package e2e

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestGraceDeadlineHoldsWhileNoWorkerCanStart(t *testing.T) {
	t.Parallel()
	for name, scripts := range map[string]struct{ inject, repair string }{
		"error":  {"mv host.pem moved.pem; rm run/credentials", "mv moved.pem host.pem"},
		"panic":  {"touch panic-before-recovery", "rm panic-before-recovery"},
		"signal": {"touch worker-before-recovery.pause", "rm worker-before-recovery.pause"},
		"hang":   {"touch worker-before-recovery.pause", "rm worker-before-recovery.pause"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1, Grace: 4 * time.Second})
			h.importScript("main", "true")
			path := h.runTine("fork", "main", "--name", "job").Path
			var log *os.File
			h.waitUntil("a new file", func() bool {
				log, _ = os.Create(path + "/log") // A stall of the machine can make the mount read-only for a while.
				return log != nil
			})
			defer func() { require.NoError(t, log.Close()) }()

			h.runScript(h.node.Directory, scripts.inject)
			h.killWorker()
			h.waitUntil("a rejected write", func() bool {
				if name == "signal" {
					_ = syscall.Kill(h.getWorkerPID(), syscall.SIGKILL) // The supervisor may have killed it.
				}
				_, err := log.WriteString("line\n")
				return err != nil
			})
			h.runScript(h.node.Directory, scripts.repair)
			h.waitForState("job", "writable")
			_, err := log.WriteString("line\n")
			require.NoError(t, err)
			h.runTine("checkpoint", "job")
		})
	}
}

func TestDaemonThatStopsWithNoWorkerLeavesNoWritableMount(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	log, err := os.Create(h.runTine("fork", "main").Path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	supervisorPID := h.getWorkerStatus("PPid")
	h.runScript(h.node.Directory, "touch panic-before-recovery")
	h.killWorker()

	require.NoError(t, syscall.Kill(supervisorPID, syscall.SIGTERM))
	h.waitUntil("a rejected write", func() bool {
		_, err := log.WriteString("line\n")
		return err != nil
	})
}

func TestSlowForkAttachesNothingAfterTheDaemonBeganToStop(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "true")
	path := h.newDirectory()
	fork := h.pauseAt("mount-after-record")
	stop := h.pauseAt("stop-after-detach")
	waitForReply := h.startTine("fork", "main", path, "--timeout", "3s")
	fork.waitUntilReached()
	require.NoError(t, syscall.Kill(h.getWorkerStatus("PPid"), syscall.SIGTERM))
	stop.waitUntilReached()

	fork.resume()
	isMounted := func() bool { return h.newCommand("", "mountpoint", "-q", path).Run() == nil }
	h.waitUntil("the end of the fork", func() bool {
		return isMounted() || h.runScript(h.node.DataDirectory, "ls mounts") == ""
	})
	assert.False(t, isMounted())
	stop.resume()
	require.NotZero(t, waitForReply().exitStatus)
}

func TestGraceDeadlineHoldsWhileAReadyWorkerHangs(t *testing.T) {
	t.Parallel()
	for name, stepNames := range map[string][]string{
		"without heartbeat": {"heartbeat"},
		"with heartbeat":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := startHost(t, devcluster.Options{ServerCount: 1, Grace: 12 * time.Second})
			h.importScript("main", "true")
			log, err := os.Create(h.runTine("fork", "main", "--name", "job").Path + "/log")
			require.NoError(t, err)
			defer func() { require.NoError(t, log.Close()) }()
			steps := []pausedStep{h.pauseAt("access-switch")}
			require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
			// The worker may be replaced near the deadline, and the next one serves no metrics while it is paused.
			var deadline time.Time
			h.waitUntil("a deadline that no renewal extends", func() bool {
				remaining := time.Duration(h.sumMetric("tine_host_grace_remaining_seconds") * float64(time.Second))
				deadline = time.Now().Add(remaining)
				return remaining < 10*time.Second
			})
			// The heartbeat stops too late for the supervisor's hang timeout of 2 s.
			time.Sleep(time.Until(deadline) - 2*time.Second)
			for _, stepName := range stepNames {
				steps = append(steps, h.pauseAt(stepName))
			}

			h.waitUntil("a rejected write", func() bool {
				remaining := time.Until(deadline)
				if _, err := log.WriteString("line\n"); err != nil {
					t.Logf("writes stopped %v before the deadline", remaining)
					return true
				}
				require.Positive(t, remaining, "a write succeeded after the deadline")
				return false
			})
			for _, step := range steps {
				step.resume()
			}
			require.NoError(t, h.cluster.Start(t.Context(), "server0"))
			h.waitForState("job", "writable")
			_, err = log.WriteString("line\n")
			require.NoError(t, err)
		})
	}
}

func TestWorkerThatKeepsTheGraceDeadlineIsNotReplaced(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: 20 * time.Second})
	h.importScript("main", "true")
	h.runTine("fork", "main", "--name", "job")
	pid := h.getWorkerPID()
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitUntil("the deadline", func() bool { return h.sumMetric("tine_host_grace_remaining_seconds") <= 0 })
	require.Equal(t, pid, h.getWorkerPID())
}
