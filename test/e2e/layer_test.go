package e2e

import (
	"errors"
	"os"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestMountsReturnAfterTheirJournalAborts(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "echo base > file")
	paths := map[string]string{}
	for _, name := range []string{"busy", "idle"} {
		paths[name] = h.runTine("fork", "main", "--name", name).Path
		h.runScript(paths[name], "echo saved > saved; tine checkpoint; echo synced > synced; sync synced")
	}
	limited := h.runTine("fork", "main", "--name", "limited", "--max-bytes", "8MiB").Path
	runInBusy, _ := h.startShell(paths["busy"])
	runInLimited, _ := h.startShell(limited)
	require.Equal(t, "0", runInBusy("exec 3>> log; echo $?"))

	worker := h.getWorkerPID()
	layers := h.openLayerVolume()
	require.NoError(t, fd.Reconfigure(layers.Root(), "abort"))
	layers.Close()
	for name, path := range paths {
		h.waitUntil("a writable mount",
			func() bool { return os.WriteFile(path+"/later", []byte("later\n"), 0o644) == nil })
		require.Equal(t, "base\nsaved\nsynced\nlater\n", h.runScript(path, "cat file saved synced later"))
		h.requireError("corrupt", rollbackMessage, "checkpoint", name)
		h.runTine("checkpoint", name)
		requireEqualTrees(t, path, h.runTine("fork", name).Path)
	}
	require.NotEqual(t, worker, h.getWorkerPID())
	require.Equal(t, "1", runInBusy("echo line >&3; echo $?"))
	require.Equal(t, "0", runInLimited("touch new; echo $?"))
}

func TestGraceDeadlineStopsWritesToUnlinkedAndMappedFiles(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", "touch copied; head -c 4096 /dev/zero > mapped")
	path := h.runTine("fork", "main", "--name", "job").Path
	run, _ := h.startShell(path)
	const write = "echo x >&3; a=$?; echo x >&4; b=$?; echo x >&5; c=$?; echo x >> mapped; echo $a $b $c $?"
	require.Equal(t, "0 0 0 0", run("exec 3>> copied 4>> created 5>> mapped; rm copied created; "+write))
	memory := mapFile(t, path+"/mapped")

	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitForState("job", "read_only")
	require.Equal(t, "1 1 1 1", run(write))
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	require.Panics(t, func() { memory[0] = 'x' })
	require.NoError(t, h.cluster.Start(t.Context(), "server0"))
	h.waitForState("job", "writable")
	require.Equal(t, "0 0 0 0", run(write))
	memory[0] = 'y'
	require.Equal(t, "y", h.runScript(path, "head -c 1 mapped"))
}

func mapFile(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	memory, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, errors.Join(err, file.Close()))
	t.Cleanup(func() { require.NoError(t, syscall.Munmap(memory)) })
	return memory
}

func TestTruncateSucceedsDuringCheckpoints(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	h.importScript("main", "touch file")
	path := h.runTine("fork", "main", "--name", "job").Path
	result := make(chan error, 1)
	checkpoints := h.newCommand(path, "sh", "-ec", "for n in $(seq 40); do tine checkpoint; done")
	go func() { result <- checkpoints.Run() }()
	// truncate(1) opens its file with O_NONBLOCK.
	for size := int64(0); len(result) == 0; size++ {
		file, err := syscall.Open(path+"/file", syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(syscall.Ftruncate(file, size%2), syscall.Close(file)))
	}
	require.NoError(t, <-result)
}
