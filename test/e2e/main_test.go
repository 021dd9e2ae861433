// Package e2e tests the product as its users do: real processes and mounts, through the command line.
package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/dev/stall"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	// shortGrace is for a test that waits for the end of the grace window. With 4 s, a stall of 2 s in its set-up would
	// make the mounts read-only.
	shortGrace = 10 * time.Second
	// jobUser needs no entry in /etc/passwd.
	jobUser  = "4242"
	jobOwner = jobUser + ":" + jobUser
)

func TestMain(m *testing.M) { devclustertest.RunTests(m) }

// host runs commands against one host daemon, on behalf of one test.
type host struct {
	*testing.T
	cluster *devclustertest.Cluster
	node    devcluster.Node
	// prefix goes before every command line.
	prefix []string
}

// startHost starts a cluster, by default with one host, and returns its first.
func startHost(t *testing.T, options devcluster.Options) host {
	t.Helper()
	options.HostCount = max(options.HostCount, 1)
	return startCluster(t, options)[0]
}

// startHosts starts a cluster, by default with two hosts, and returns its first two.
func startHosts(t *testing.T, options devcluster.Options) (first, second host) {
	t.Helper()
	hosts := startCluster(t, options)
	return hosts[0], hosts[1]
}

// startCluster makes each node take failpoints from its own directory.
func startCluster(t *testing.T, options devcluster.Options) (hosts []host) {
	t.Helper()
	customize := options.CustomizeNode
	options.CustomizeNode = func(node *devcluster.Node) {
		node.Environment = append(node.Environment, "TINE_FAILPOINT_DIR="+node.Directory)
		if customize != nil {
			customize(node)
		}
	}
	cluster := devclustertest.Start(t, options)
	for _, node := range cluster.ListNodes(devcluster.RoleHost) {
		hosts = append(hosts, host{T: t, cluster: cluster, node: node})
	}
	return hosts
}

func (h host) withTest(t *testing.T) host {
	h.T = t
	return h
}

// asUser runs commands as uid, with the same primary group and the further groups.
func (h host) asUser(uid string, groups ...string) host {
	h.prefix = append(
		h.prefix[:len(h.prefix):len(h.prefix)], "setpriv", "--reuid", uid, "--regid", uid, "--groups",
		strings.Join(append(groups, uid), ","),
	)
	return h
}

func (h host) withSocket(path string) host {
	h.node.Socket = path
	return h
}

// newDirectory returns an empty directory that every user can enter.
func (h host) newDirectory() string {
	path, err := os.MkdirTemp(h.cluster.ScratchDirectory, "d")
	require.NoError(h, err)
	require.NoError(h, os.Chmod(path, 0o755))
	return path
}

func (h host) newCommand(directory string, arguments ...string) *exec.Cmd {
	arguments = append(h.prefix[:len(h.prefix):len(h.prefix)], arguments...)
	command := exec.CommandContext(h.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Env = append(os.Environ(), "TINE_SOCKET="+h.node.Socket, "LC_ALL=C", "HOME=/nonexistent",
		"PATH="+filepath.Dir(devclustertest.GetBinary())+":"+os.Getenv("PATH"))
	return command
}

// runScript runs a bash script that must succeed, and returns its output.
func (h host) runScript(directory, script string) string {
	h.Helper()
	output, err := h.newCommand(directory, "bash", "-euo", "pipefail", "-c", script).CombinedOutput()
	require.NoError(h, err, "script:\n%s\noutput:\n%s", script, output)
	return string(output)
}

// reply holds the JSON fields that scripts depend on.
type reply struct {
	Workspace, Name, Digest, Message, Path, State, Reason string
	Host, Token, ID                                       string
	MountID                                               string `json:"mount_id"`
	Sequence, Epoch                                       uint64
	ForkedFrom                                            string `json:"forked_from"`
	UploadedBytes                                         uint64 `json:"uploaded_bytes"`
	ObjectCount                                           uint64 `json:"object_count"`
	ErrorCount                                            uint64 `json:"error_count"`
	Staged, Corrupt                                       bool
	StagedPackCount                                       uint64 `json:"staged_pack_count"`
	Changes                                               []change
	ExcludedChanges                                       []change `json:"excluded_changes"`
	Checkpoints, Workspaces                               []reply
	Error                                                 replyError
	exitStatus                                            int
}

type replyError struct {
	Code, Message string
	RequestID     string `json:"request_id"`
}

type change struct{ Path, Kind string }

func (h host) startTine(arguments ...string) (waitForReply func() reply) {
	h.Helper()
	command := h.newCommand(
		h.cluster.ScratchDirectory, append([]string{devclustertest.GetBinary(), "--json"}, arguments...)...,
	)
	var output bytes.Buffer
	command.Stdout = &output
	require.NoError(h, command.Start())
	return func() reply {
		h.Helper()
		_ = command.Wait() // The exit status is part of the result.
		result := reply{exitStatus: command.ProcessState.ExitCode()}
		require.NoError(h, json.Unmarshal(output.Bytes(), &result), "tine %q printed %q", arguments, &output)
		return result
	}
}

func (h host) tryTine(arguments ...string) reply {
	h.Helper()
	return h.startTine(arguments...)()
}

func (h host) runTine(arguments ...string) reply {
	h.Helper()
	result := h.tryTine(arguments...)
	require.Zero(h, result.exitStatus, "tine %q: %+v", arguments, result.Error)
	return result
}

// tryTineUntilAnswered runs a command that must fail. The client waits for the daemon's error for only 0.5 s after
// --timeout, so the command is repeated if it got no response and the machine stalled meanwhile.
func (h host) tryTineUntilAnswered(arguments ...string) (result reply) {
	h.Helper()
	if !slices.Contains(arguments, "--timeout") {
		return h.tryTine(arguments...)
	}
	stall.RepeatIfLate(h, func() bool {
		// The late call would delay this try, so a repetition waits for its end.
		if id := result.Error.RequestID; id != "" {
			repeated := h.tryTine(append(slices.Clone(arguments), "--request-id", id)...)
			require.NotZero(h, repeated.exitStatus, "tine %q has succeeded", arguments)
		}
		result = h.tryTine(arguments...)
		return strings.Contains(result.Error.Message, "no response from the host daemon") &&
			strings.Contains(result.Error.Message, "no progress for")
	})
	return result
}

// requireError runs a command that must fail with code, the exit status that goes with it, and a message that has text.
func (h host) requireError(code, text string, arguments ...string) {
	h.Helper()
	exitStatus, isListed := map[string]int{
		"invalid_argument": 2,
		"unavailable":      3,
		"fenced":           4,
		"lease_held":       4,
		"outcome_unknown":  5,
		"unsaved_changes":  6,
		"busy":             6,
	}[code]
	if !isListed {
		exitStatus = 1
	}
	tryCommand := h.tryTineUntilAnswered
	if code == "outcome_unknown" {
		tryCommand = h.tryTine
	}
	result := tryCommand(arguments...)
	require.Equal(
		h, fmt.Sprint(code, " ", exitStatus), fmt.Sprint(result.Error.Code, " ", result.exitStatus), "tine %q: %s",
		arguments, result.Error.Message,
	)
	require.Contains(h, result.Error.Message, text)
}

// importScript imports the directory that script fills, and returns that directory.
func (h host) importScript(name, script string) string {
	h.Helper()
	source := h.newDirectory()
	h.runScript(source, script)
	h.runTine("import", source, name)
	return source
}

func (h host) waitForState(mount, state string) {
	h.Helper()
	h.waitUntil("state "+state, func() bool { return h.tryTine("status", mount).State == state })
}

func (h host) waitUntil(description string, isReached func() bool) {
	h.Helper()
	for deadline := time.Now().Add(waitTimeout); !isReached(); time.Sleep(pollInterval) {
		require.True(h, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

// sumMetric adds the samples of the host's metrics whose line starts with prefix.
func (h host) sumMetric(prefix string) (sum float64) {
	h.Helper()
	for line := range strings.Lines(h.runScript("", "curl -sf -m 60 http://"+h.node.MetricsAddress+"/metrics")) {
		var value float64
		if strings.HasPrefix(line, prefix) {
			_, err := fmt.Sscan(line[strings.LastIndexByte(line, ' '):], &value)
			require.NoError(h, err)
		}
		sum += value
	}
	return sum
}
