// Package garagetest runs three Garage nodes for the duration of a test.
package garagetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/garage"
)

// NodeCount is the number of nodes, and of replicas of each object.
const NodeCount = 3

const initializeTimeout = 2 * time.Minute

// Cluster is a running Garage cluster. Its methods fail the test on an error.
type Cluster struct {
	*garage.Cluster
	t               testing.TB
	log             *os.File
	dataDirectories []string
	processes       [NodeCount]*exec.Cmd
}

// Start returns an initialized cluster, which stops when the test ends.
func Start(t testing.TB) *Cluster { return StartWithRPCTimeout(t, garage.DefaultRPCTimeout) }

// StartWithRPCTimeout is Start with the given garage.Cluster.RPCTimeout.
func StartWithRPCTimeout(t testing.TB, rpcTimeout time.Duration) *Cluster {
	root := t.TempDir()
	c := &Cluster{t: t}
	for index := range NodeCount {
		c.dataDirectories = append(c.dataDirectories, filepath.Join(root, fmt.Sprint("node", index)))
	}
	var err error
	c.log, err = os.Create(filepath.Join(root, "log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, c.log.Close())
		if output, err := os.ReadFile(c.log.Name()); err == nil && t.Failed() {
			t.Logf("Garage's log:\n%s", output)
		}
	})
	c.Cluster, err = garage.Open(filepath.Join(root, "config"), c.dataDirectories, func(count int) ([]string, error) {
		return reserveAddresses(t, count)
	})
	require.NoError(t, err)
	c.RPCTimeout = rpcTimeout
	for index := range NodeCount {
		c.StartNode(index)
		t.Cleanup(func() { c.KillNode(index) })
	}
	c.WaitUntilReady()
	return c
}

// WaitUntilReady returns when every node serves the bucket.
func (c *Cluster) WaitUntilReady() {
	ctx, cancel := context.WithTimeout(c.t.Context(), initializeTimeout)
	defer cancel()
	require.NoError(c.t, c.Initialize(ctx))
}

// StartNode starts a killed node, and does not wait for it.
func (c *Cluster) StartNode(index int) {
	arguments, err := c.PrepareNode(index)
	require.NoError(c.t, err)
	process := exec.CommandContext(context.WithoutCancel(c.t.Context()), arguments[0], arguments[1:]...)
	process.Env = append(process.Environ(), garage.GetNodeEnvironment()...)
	process.Stderr = c.log
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, process.Start())
	c.processes[index] = process
}

// KillNode sends SIGKILL to a node, if it runs, and waits for it to exit.
func (c *Cluster) KillNode(index int) {
	if process := c.processes[index]; process != nil {
		c.SignalNode(index, syscall.SIGKILL)
		_ = process.Wait() // Reports the signal.
		c.processes[index] = nil
	}
}

// SignalNode sends a signal, such as SIGSTOP or SIGCONT, to a running node. After SIGSTOP it waits for the stop:
// the node's other threads go on serving until the one that takes the signal is scheduled.
func (c *Cluster) SignalNode(index int, signal syscall.Signal) {
	process := c.processes[index].Process
	require.NoError(c.t, process.Signal(signal))
	if signal == syscall.SIGSTOP {
		require.NoError(c.t, unix.Waitid(unix.P_PID, process.Pid, &unix.Siginfo{}, unix.WSTOPPED, nil))
	}
}

// WipeNode kills a node and removes its data directory.
func (c *Cluster) WipeNode(index int) {
	c.KillNode(index)
	require.NoError(c.t, os.RemoveAll(c.dataDirectories[index]))
}
