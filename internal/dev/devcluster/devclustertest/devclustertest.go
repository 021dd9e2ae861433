// Package devclustertest runs a local cluster of real processes for the duration of a test.
package devclustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
)

const (
	startTimeout      = 2 * time.Minute
	namespaceVariable = "TINE_TEST_CLUSTER_NAMESPACE"
)

// BinaryVariable names an executable that RunTests uses instead of building one, for a machine with no Go toolchain.
const BinaryVariable = "TINE_TEST_BINARY"

// binary is set by RunTests.
var binary string

// RunTests builds tine with the failpoint tag, runs the package's tests in a private mount namespace, and exits.
// Call it first in TestMain.
func RunTests(m interface{ Run() int }) {
	if err := enterMountNamespace(); err != nil {
		fmt.Fprintln(os.Stderr, "enter a private mount namespace:", err)
		os.Exit(1)
	}
	binary = os.Getenv(BinaryVariable)
	if binary != "" {
		os.Exit(m.Run())
	}
	directory, err := os.MkdirTemp("", "tine-binary")
	if err == nil {
		binary = filepath.Join(directory, "tine")
		err = errors.Join(os.Chmod(directory, 0o755), BuildPrograms(directory, "github.com/nuvola-labs/tine/cmd/tine"))
	}
	if err == nil {
		err = os.Setenv(BinaryVariable, binary) // For the child processes of knownbug.ExpectFailure.
	}
	status := 1
	if err != nil {
		fmt.Fprintln(os.Stderr, "build tine:", err)
	} else {
		status = m.Run()
	}
	_ = os.RemoveAll(directory) // The status is that of the tests.
	os.Exit(status)
}

// enterMountNamespace executes this program again with private mounts, unless it has done so. Otherwise a namespace
// that another package's test creates would get a copy of this one's mounts, and keep them busy.
func enterMountNamespace() error {
	if os.Getenv(namespaceVariable) != "" {
		return nil
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	arguments := append([]string{"unshare", "--mount", "--propagation", "private"}, os.Args...)
	return syscall.Exec(unshare, arguments, append(os.Environ(), namespaceVariable+"=1"))
}

// GetBinary returns the path of the executable that RunTests built.
func GetBinary() string { return binary }

// Cluster is a running cluster, and a scratch directory that is removed after the cluster's mounts are.
type Cluster struct {
	*devcluster.Cluster
	// ScratchDirectory is for sources and mount points. Other users can enter it.
	ScratchDirectory string
}

// Start returns a ready cluster on a disk of its own. When the test ends it is deleted, except for a failed
// test's logs. A data race in one of its nodes fails the test. It first waits in ReserveHosts.
func Start(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	if options.Binary == "" {
		require.NotEmpty(t, binary, "TestMain must call devclustertest.RunTests")
		options.Binary = binary
	}
	reservation, err := ReserveHosts(cmp.Or(options.HostCount, devcluster.DefaultHostCount))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	directory, err := os.MkdirTemp("", "tine") // Unlike t.TempDir, this is short enough for sockets.
	require.NoError(t, err)
	require.NoError(t, mountDisk(directory))
	t.Cleanup(func() {
		logPaths, _ := filepath.Glob(filepath.Join(directory, "cluster/nodes/*/log")) // The pattern is valid.
		assert.NoError(t, FindRaces(logPaths...))
		if t.Failed() && !knownbug.IsFailureExpected() {
			t.Logf("the nodes' logs are in %s/cluster/nodes/*/log", directory)
		} else {
			logPaths = nil
		}
		require.NoError(t, unmountDisk(directory, logPaths))
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Up(ctx, filepath.Join(directory, "cluster"), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		// A test may have added hosts through another handle.
		current, err := devcluster.Open(cluster.Directory())
		require.NoError(t, err)
		require.NoError(t, current.Down(context.Background()))
	})
	return &Cluster{Cluster: cluster, ScratchDirectory: directory}
}

// NewClient returns a client of the host with that index.
func (c *Cluster) NewClient(hostIndex int) *client.Client {
	return client.New(client.Config{Socket: c.ListNodes(devcluster.RoleHost)[hostIndex].Socket})
}
