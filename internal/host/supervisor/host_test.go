package supervisor

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/lowerfstest"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// host is a data directory with one snapshot, and the supervisor process that runs on it.
type host struct {
	t         testing.TB
	directory string
	binary    string
	// prefix goes before the supervisor's command line.
	prefix     []string
	files      snapshottest.Files
	paths      []string
	supervisor *exec.Cmd
}

type workerInfo struct {
	pid                  int
	isResumed            bool
	binary, upgradeError string
}

func createHost(t testing.TB) *host {
	directory, err := os.MkdirTemp("", "host") // Shorter than t.TempDir, for the socket's path.
	require.NoError(t, err)
	h := &host{t: t, directory: directory, files: snapshottest.Files{}}
	t.Cleanup(func() {
		require.NoError(t, fusedev.Abort(h.getPath("lower")))
		require.NoError(t, os.RemoveAll(directory))
	})
	h.binary, err = os.Executable()
	require.NoError(t, err)
	for index := range 600 {
		path := fmt.Sprintf("p%d/d%d/f%d", index/100, index/10, index)
		h.files[path] = snapshottest.NewFile(strings.Repeat(path, 1+index*index%3000))
	}
	h.files["large"] = snapshottest.NewFile(strings.Repeat("0123456789abcde", 200_000))
	h.paths = slices.Sorted(maps.Keys(h.files))
	source := directorySource(directory)
	upload := func(_ context.Context, id pack.ID, data []byte) error {
		return os.WriteFile(source.getPath(id), data, 0o600)
	}
	result, err := snapshot.Build(t.Context(), snapshot.NewReader(source, snapshot.ReaderConfig{}), h.files.GetChange(),
		snapshot.BuildConfig{Packs: pack.WriterConfig{Upload: upload}})
	require.NoError(t, err)
	h.writeFile(rootFileName, tree.EncodeRoot(result.Root))
	return h
}

func startHost(t testing.TB) *host {
	h := createHost(t)
	h.start()
	return h
}

func (h *host) getPath(name string) string { return filepath.Join(h.directory, name) }

func (h *host) writeFile(name string, data []byte) {
	require.NoError(h.t, os.WriteFile(h.getPath(name), data, 0o700))
}

func (h *host) buildCommand() *exec.Cmd {
	arguments := slices.Concat(h.prefix, []string{h.binary, "supervisor", h.directory})
	return exec.Command(arguments[0], arguments[1:]...)
}

func (h *host) start(environment ...string) {
	command := h.buildCommand()
	command.Env = append(os.Environ(), environment...)
	log, err := os.Create(h.getPath("log"))
	require.NoError(h.t, err)
	command.Stderr = log
	require.NoError(h.t, command.Start())
	h.supervisor = command
	h.t.Cleanup(func() {
		if command.ProcessState == nil {
			h.stop()
		}
		require.NoError(h.t, log.Close())
		if h.t.Failed() {
			h.t.Logf("supervisor log:\n%s", h.readLog())
		}
	})
	h.waitForWorker(0)
}

func (h *host) readLog() string {
	text, err := os.ReadFile(h.getPath("log"))
	require.NoError(h.t, err)
	return string(text)
}

func (h *host) stop() {
	require.NoError(h.t, h.supervisor.Process.Signal(syscall.SIGTERM))
	require.NoError(h.t, h.supervisor.Wait())
}

func (h *host) sendAction(action, path string) (string, error) {
	dial := func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", h.getPath(socketFileName))
	}
	client := http.Client{
		Timeout:   30 * time.Second,
		Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true},
	}
	response, err := client.Get("http://worker/" + action + "?path=" + url.QueryEscape(path))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

func (h *host) perform(action, path string) string {
	result, err := h.sendAction(action, path)
	require.NoError(h.t, err)
	require.NotContains(h.t, result, "error: ")
	return result
}

// waitForWorker waits until a worker other than previousPID responds, and the pid file names it.
func (h *host) waitForWorker(previousPID int) (info workerInfo) {
	waitUntil(h.t, "a new worker responds", func() bool {
		text, _ := h.sendAction("describe", "") // It fails while there is no supervisor.
		fields := strings.Split(text+"|||", "|")
		info = workerInfo{isResumed: fields[1] == "true", binary: fields[2], upgradeError: fields[3]}
		info.pid, _ = strconv.Atoi(fields[0])
		recordedPID, err := ReadWorkerPID(h.directory)
		return err == nil && info.pid == recordedPID && info.pid != previousPID
	})
	return info
}

func (h *host) replaceWorker(signal syscall.Signal) workerInfo {
	pid := h.waitForWorker(0).pid
	require.NoError(h.t, syscall.Kill(pid, signal))
	return h.waitForWorker(pid)
}

// fork returns an overlay for which the kernel has nothing cached.
func (h *host) fork() string {
	path, _ := lowerfstest.MountOverlay(h.t, h.perform("attach", h.getPath(rootFileName)))
	return path
}

func (h *host) checkFiles(fork string, paths []string) error {
	for _, path := range paths {
		data, err := os.ReadFile(filepath.Join(fork, path))
		if err != nil {
			return err
		}
		if string(data) != h.files[path].Data {
			return fmt.Errorf("%s has %d bytes that differ from the snapshot's", path, len(data))
		}
	}
	return nil
}

// blockWorkerInMount leaves a thread of the worker waiting for a FUSE request that the worker has read.
func (h *host) blockWorkerInMount(fork string) {
	h.writeFile(stallFileName, nil)
	h.perform("stat", filepath.Join(fork, h.paths[1]))
	waitUntil(h.t, "the request reaches the store", func() bool {
		return isPresent(h.getPath(stallFileName + ".reached"))
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond, description)
}
