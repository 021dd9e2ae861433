package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
)

// holderFileName has a fusedev.Holder. A test host has a Keeper only if that file exists.
const holderFileName = "holder"

// sleepingKeeper is a Keeper whose process is sleep(1). Its value is the path of holderFileName.
type sleepingKeeper string

func (k sleepingKeeper) readHolder() (holder fusedev.Holder) {
	data, _ := os.ReadFile(string(k)) // Adopt rejects the zero holder.
	_ = json.Unmarshal(data, &holder)
	return holder
}

func (k sleepingKeeper) killHolder() {
	if pid := k.readHolder().PID; pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGKILL) // It may have exited.
	}
}

func (k sleepingKeeper) Adopt(_ context.Context, mountPoint string) *fusedev.Connection {
	connection, _ := fusedev.Adopt(mountPoint, k.readHolder()) // It is nil after an error.
	return connection
}

func (k sleepingKeeper) Start(connection *fusedev.Connection, _ bool) (stop func(), err error) {
	k.killHolder()
	files, holder, err := connection.DuplicateFiles()
	command := exec.Command("sleep", "infinity")
	command.ExtraFiles = files
	if err := errors.Join(err, command.Start(), files[0].Close(), files[1].Close()); err != nil {
		return func() {}, err
	}
	holder.PID = command.Process.Pid
	data, err := json.Marshal(holder)
	return k.killHolder, errors.Join(err, os.WriteFile(string(k), data, 0o600))
}

func getKeeper(directory string) Keeper {
	if path := filepath.Join(directory, holderFileName); isPresent(path) {
		return sleepingKeeper(path)
	}
	return nil
}

func startHostWithKeeper(t *testing.T) *host {
	h := createHost(t)
	h.writeFile(holderFileName, nil)
	h.start()
	return h
}

// killSupervisor returns once its worker has been killed too.
func (h *host) killSupervisor(workerPID int) {
	require.NoError(h.t, h.supervisor.Process.Kill())
	require.Error(h.t, h.supervisor.Wait())
	waitUntil(h.t, "the worker dies with the supervisor", func() bool {
		return isDying(workerPID) || syscall.Kill(workerPID, 0) != nil
	})
}

func TestAdoptionReleasesAWorkerBlockedInItsOwnMount(t *testing.T) {
	h := startHostWithKeeper(t)
	fork := h.fork()
	require.NoError(t, h.checkFiles(fork, h.paths[:1])) // The snapshot's root is now in the kernel's caches.
	pid := h.waitForWorker(0).pid
	h.blockWorkerInMount(fork)
	result := make(chan error)
	go func() { result <- h.checkFiles(fork, h.paths) }()
	h.killSupervisor(pid)
	require.NoError(t, os.Remove(h.getPath(stallFileName)))

	h.start()
	require.False(t, h.waitForWorker(pid).isResumed)
	require.NoError(t, <-result)
}

func TestAbortedConnectionIsNotAdopted(t *testing.T) {
	h := startHostWithKeeper(t)
	oldFork := h.fork()
	root, err := unix.Open(h.getPath("lower"), unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	h.killSupervisor(h.waitForWorker(0).pid)
	// The descriptor keeps the mount in place, and the connection is aborted nevertheless.
	require.ErrorIs(t, unix.Unmount(h.getPath("lower"), unix.MNT_FORCE), unix.EBUSY)
	require.NoError(t, unix.Close(root))

	h.start()
	require.ErrorIs(t, h.checkFiles(oldFork, h.paths), unix.ENOTCONN)
	require.NoError(t, h.checkFiles(h.fork(), h.paths[:5]))
}

func TestInodeTableOfAnotherFormatIsReplaced(t *testing.T) {
	h := startHostWithKeeper(t)
	h.killSupervisor(h.waitForWorker(0).pid)
	connection := getKeeper(h.directory).Adopt(t.Context(), h.getPath("lower"))
	require.NotNil(t, connection)
	_, err := connection.InodeTable.WriteAt([]byte{0xff}, 0)
	require.NoError(t, errors.Join(err, connection.CloseFiles()))

	h.start()
	require.Contains(t, h.readLog(), "every mount is replaced")
	require.NoError(t, h.checkFiles(h.fork(), h.paths[:5]))
}
