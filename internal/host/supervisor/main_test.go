package supervisor

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/linux/namespacetest"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Files in a test host's directory that the supervisor and worker processes read.
const (
	rootFileName   = "root"
	socketFileName = "socket"
	// While stallFileName exists, the store does not respond.
	stallFileName = "stall"
	// While failFileName exists, a worker exits during start-up.
	failFileName = "fail"
)

// TestMain makes the test binary a supervisor or a worker when its arguments are that role and a directory.
func TestMain(m *testing.M) {
	roles := map[string]func(context.Context, string) error{"supervisor": runSupervisor, "worker": runWorker}
	if len(os.Args) != 3 || roles[os.Args[1]] == nil {
		os.Exit(namespacetest.RunInMountNamespace(m))
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := roles[os.Args[1]](ctx, os.Args[2])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runSupervisor(ctx context.Context, directory string) error {
	return Run(ctx, Config{
		DataDirectory: directory,
		MountPoint:    filepath.Join(directory, "lower"),
		WorkerCommand: []string{os.Args[0], "worker", directory},
		Listen: func() (map[string]net.Listener, error) {
			path := filepath.Join(directory, socketFileName)
			_ = os.Remove(path) // It exists only after a crash.
			listener, err := net.Listen("unix", path)
			return map[string]net.Listener{"test": listener}, err
		},
		Keeper:         getKeeper(directory),
		Logger:         slog.Default(),
		UpgradeTimeout: 5 * time.Second,
	})
}

// directorySource reads packs from the files of a directory.
type directorySource string

func (s directorySource) getPath(id pack.ID) string {
	return filepath.Join(string(s), fmt.Sprintf("pack-%x", id.Nonce))
}

func (s directorySource) Read(_ context.Context, extent pack.Extent) ([]byte, error) {
	for isPresent(filepath.Join(string(s), stallFileName)) {
		_ = os.WriteFile(filepath.Join(string(s), stallFileName+".reached"), nil, 0o600) // The test waits for it.
		time.Sleep(time.Millisecond)
	}
	file, err := os.Open(s.getPath(extent.Pack))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.NewSectionReader(file, int64(extent.Offset), int64(extent.Length)))
}

func (s directorySource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Read(ctx, extent)
}

func (directorySource) Prefetch(...pack.Extent) {}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// runWorker serves one snapshot, and a fixed set of fault injections on the inherited socket.
func runWorker(ctx context.Context, directory string) error {
	w, err := Inherit()
	if err != nil {
		return err
	}
	if isPresent(filepath.Join(directory, failFileName)) {
		return fmt.Errorf("injected start-up failure")
	}
	filesystem, err := lowerfs.New(lowerfs.Config{
		Connection: w.Connection, Reader: snapshot.NewReader(directorySource(directory), snapshot.ReaderConfig{}),
	})
	if err != nil {
		return err
	}
	var deadlock sync.Mutex
	failures := make(chan error, 2)
	go func() {
		failures <- w.RunHeartbeat(context.WithoutCancel(ctx), func() bool {
			deadlock.Lock()
			defer deadlock.Unlock()
			filesystem.Probe()
			return true
		})
	}()
	go func() { failures <- filesystem.Serve(context.WithoutCancel(ctx)) }()
	if err := w.WaitForPreviousWorkers(ctx); err != nil {
		return err
	}
	if err := w.ReportReady(); err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		result, err := performAction(
			w, filesystem, &deadlock, strings.TrimPrefix(request.URL.Path, "/"), request.FormValue("path"),
		)
		if err != nil {
			result = "error: " + err.Error()
		}
		fmt.Fprint(response, result)
	})}
	go func() { _ = server.Serve(w.Listeners["test"]) }() // It ends with Shutdown.
	select {
	case err := <-failures:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.Background())
	}
}

func performAction(
	w *Worker, filesystem *lowerfs.Filesystem, deadlock *sync.Mutex, action, path string,
) (string, error) {
	switch action {
	case "describe":
		binary, err := os.Executable()
		return fmt.Sprintf("%d|%v|%s|%s", os.Getpid(), w.Generation > 1, filepath.Base(binary), w.UpgradeError), err
	case "attach":
		stored, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		root, err := tree.DecodeRoot(stored)
		if err != nil {
			return "", err
		}
		// Snapshots of different owners share no inode, so the kernel has nothing cached for this one.
		return filesystem.Attach(root, uint32(time.Now().UnixMicro())>>1, 0)
	case "stat":
		go isPresent(path)
	case "deadlock":
		deadlock.Lock()
	case "upgrade":
		return "", w.RequestUpgrade(path)
	}
	return "", nil
}
