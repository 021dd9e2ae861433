package layer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// writeScripts each change the layer of startReadOnlyFixture in another way, and can be run once in this order.
var writeScripts = []string{
	`echo x >> upper/file`, `echo x >> base/file`, `touch new`, `touch upper/new`, `mkdir base/new`, `ln -s x link`,
	`chmod 600 upper/file`, `touch -d 2001-01-01 upper`, `ln upper/file base/link`, `mv upper/file upper/renamed`,
	`rm base/other`, `mv base moved`, `rm -r upper`,
}

func startReadOnlyFixture(t *testing.T) *fixture {
	f := startMemoryFixture(t, map[string]string{"base/file": "data", "base/other": "data"})
	f.writeFile("upper/file", "data")
	return f
}

func (f *fixture) requireReadOnly(expected bool) {
	actual, err := f.layer.IsReadOnly()
	require.NoError(f, err)
	require.Equal(f, expected, actual)
}

func runWriteScripts(t *testing.T, shell *process, expectSuccess bool) {
	for _, script := range writeScripts {
		require.Equal(t, expectSuccess, shell.runScript(script), script)
	}
}

func TestReadOnlySwitchReachesContainer(t *testing.T) {
	for name, hasOpenWriter := range map[string]bool{"superblock": false, "flags": true} {
		t.Run(name, func(t *testing.T) {
			f := startReadOnlyFixture(t)
			container := f.startContainer("")
			if hasOpenWriter {
				require.True(t, container.runScript(`exec 3>>log`))
			}
			f.verifyCheckpoint()
			require.NoError(t, f.layer.SetReadOnly(context.Background()))
			require.Equal(t, hasOpenWriter, f.layer.getRecord().HasFlags)
			// The overlay must load its inodes again while they are flagged.
			require.NoError(t, f.layer.useMount(func() error { return f.layer.mount.SetReadOnly(!hasOpenWriter) }))
			runWriteScripts(t, container, false)
			require.False(t, container.runScript(`echo x >&3`))
			f.requireHeadEqualsMount()

			f.reopenLayer()
			f.requireReadOnly(true)
			runWriteScripts(t, container, false)
			require.NoError(t, f.layer.SetWritable(context.Background()))
			f.requireReadOnly(false)
			require.Equal(t, hasOpenWriter, container.runScript(`echo x >&3`))
			runWriteScripts(t, container, true)
			f.verifyCheckpoint()
		})
	}
}

func TestFlagsDoNotMakeFilesUnsaved(t *testing.T) {
	f := startReadOnlyFixture(t)
	file := f.openFile("unlinked", os.O_RDONLY|os.O_CREATE) // It keeps the superblock from becoming read-only.
	require.NoError(t, os.Remove(file.Name()))
	f.verifyCheckpoint()
	for _, setState := range []func(context.Context) error{
		f.layer.SetReadOnly, f.layer.SetWritable, f.layer.SetReadOnly,
	} {
		require.NoError(t, setState(context.Background()))
		isPreserved := f.takeCapture(CaptureOptions{FullScan: true}).Change == nil
		require.Equal(t, f.manager.features.clock.Resolution == 0, isPreserved)
	}
	require.True(t, f.layer.getRecord().HasFlags)
}

func TestMappedLockFileStaysWritable(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"copied-up-shm": walIndexHeader + "0"})
	f.writeFile("lock.mdb", lmdbLockHeader+"0")
	mappings := [][]byte{f.mapLockTable("copied-up-shm"), f.mapLockTable("lock.mdb")}
	unmapped := f.openFile("unmapped", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, f.layer.SetReadOnly(context.Background()))
	for _, memory := range mappings {
		memory[0] = '1' // SIGBUS would end the test binary.
	}
	_, err := unmapped.WriteString("rejected")
	require.ErrorIs(t, err, unix.EPERM)
	f.verifyCheckpoint()
	require.Equal(t, walIndexHeader+"1", f.readHead()["copied-up-shm"].Data)
}

func TestReadOnlyMountBecomesWritable(t *testing.T) {
	f := startReadOnlyFixture(t)
	file := f.openFile("log", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, errors.Join(f.layer.SetReadOnly(context.Background()), file.Close()))
	f.unmount()
	require.NoError(t, f.mount(true))
	shell := f.startContainer("")
	runWriteScripts(t, shell, false)
	require.NoError(t, f.layer.SetWritable(context.Background()))
	runWriteScripts(t, shell, true)
}

func TestInterruptedSwitchCanBeFinishedEitherWay(t *testing.T) {
	f := startReadOnlyFixture(t)
	f.createFiles("many", 50)
	f.openFile("log", os.O_WRONLY|os.O_CREATE)
	shell := f.startContainer("")
	interrupt := func(setState func(context.Context) error) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		require.ErrorIs(t, setState(&expiringContext{Context: ctx, cancel: cancel}), context.Canceled)
		f.reopenLayer()
		f.requireReadOnly(true)
	}
	interrupt(f.layer.SetReadOnly)
	require.NoError(t, f.layer.SetReadOnly(context.Background()))
	runWriteScripts(t, shell, false)
	interrupt(f.layer.SetWritable)
	require.NoError(t, f.layer.SetWritable(context.Background()))
	runWriteScripts(t, shell, true)
	f.runShell(`rm -r many`)
}

// expiringContext is canceled by its 20th check.
type expiringContext struct {
	context.Context
	cancel     context.CancelFunc
	checkCount atomic.Int32
}

func (c *expiringContext) Err() error {
	if c.checkCount.Add(1) == 20 {
		c.cancel()
	}
	return c.Context.Err()
}

func TestSwitchStopsBusyWriterCompletely(t *testing.T) {
	f, mutator := startModel(t, 0)
	f.openFile("log", os.O_WRONLY|os.O_CREATE)
	lastValue := startWriter(t, func(int64) error {
		for range 50 {
			mutator.mutate()
			mutator.closeFiles() // A mapping is allowed to stay writable.
		}
		return nil
	})
	for range 10 {
		waitForProgress(t, lastValue)
		require.NoError(t, f.layer.SetReadOnly(context.Background()))
		waitForProgress(t, lastValue) // An operation that passed its permission check before the switch may finish.
		f.saveCheckpoint()
		waitForProgress(t, lastValue)
		f.requireHeadEqualsMount()
		require.NoError(t, f.layer.SetWritable(context.Background()))
	}
}

func TestUnlinkedFilesTakeNoWrite(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"copied-up": "0"})
	files := []*os.File{f.openFile("copied-up", os.O_WRONLY), f.openFile("created", os.O_WRONLY|os.O_CREATE)}
	f.runShell(`rm copied-up created`)
	for _, expected := range []error{unix.EPERM, nil} {
		setState := f.layer.SetWritable
		if expected != nil {
			setState = f.layer.SetReadOnly
		}
		require.NoError(t, setState(t.Context()))
		for _, file := range files {
			_, err := file.WriteString("data")
			require.ErrorIs(t, err, expected, file.Name())
		}
	}
}

func TestMappedFileCannotBeOpenedOrTruncated(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"db-shm": walIndexHeader + "0"})
	memory := f.mapLockTable("db-shm")
	shell := f.startContainer("")
	scripts := []string{`echo x >> db-shm`, `truncate -s 2 db-shm`, `chmod 600 db-shm`, `mv db-shm moved`}
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	f.stopManager()
	for _, script := range scripts {
		require.False(t, shell.runScript(script), script)
	}
	memory[0] = '1'
	f.reopenLayer()
	require.NoError(t, f.layer.SetWritable(t.Context()))
	for _, script := range scripts {
		require.True(t, shell.runScript(script), script)
	}
}

func TestDescriptorsOfMappedFilesTakeNoWrite(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"copied-up-shm": walIndexHeader + "00"})
	f.writeFile("created-shm", walIndexHeader+"00")
	f.writeFile("unlinked", "data00")
	memories := map[*os.File][]byte{}
	for _, name := range []string{"copied-up-shm", "created-shm", "unlinked"} {
		memories[f.openFile(name, os.O_RDWR)] = f.mapLockTable(name)
	}
	f.runShell(`rm unlinked`)
	source := f.openFile("source", os.O_RDWR|os.O_CREATE)
	require.NoError(t, source.Truncate(1))
	writes := map[string]func(file int) error{
		"pwrite":    func(file int) error { return getError(unix.Pwrite(file, []byte("w"), 5)) },
		"ftruncate": func(file int) error { return unix.Ftruncate(file, 6) },
		"fallocate": func(file int) error { return unix.Fallocate(file, 0, 0, 2) },
		"fchmod":    func(file int) error { return unix.Fchmod(file, 0o600) },
		"sendfile":  func(file int) error { return getError(unix.Sendfile(file, int(source.Fd()), new(int64), 1)) },
	}
	for _, expected := range []error{unix.EPERM, nil} {
		setState := f.layer.SetWritable
		if expected != nil {
			setState = f.layer.SetReadOnly
		}
		require.NoError(t, setState(t.Context()))
		for file, memory := range memories {
			memory[0]++ // SIGBUS would end the test binary.
			require.NoError(t, file.Sync())
			for name, write := range writes {
				require.ErrorIs(t, write(int(file.Fd())), expected, "%s of %s", name, file.Name())
			}
		}
		f.verifyCheckpoint()
	}
}

func getError(_ int, err error) error { return err }

func TestBusyWritersOfAMappedFileAreStopped(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"db-shm": walIndexHeader + "00"})
	f.mapLockTable("db-shm")
	file := f.openFile("db-shm", os.O_RDWR)
	write := func() error { return getError(file.WriteAt([]byte("w"), 5)) }
	for range 3 {
		writer := newChildCommand("write-forever")
		writer.ExtraFiles = []*os.File{file}
		startProcess(t, writer).readLine()
	}
	for range 10 {
		require.NoError(t, f.layer.SetReadOnly(t.Context()))
		require.ErrorIs(t, write(), unix.EPERM)
		require.NoError(t, f.layer.SetWritable(t.Context()))
		require.NoError(t, write())
	}
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	require.NoError(t, f.layer.Destroy())
	require.Eventually(t, func() bool {
		entries, err := os.ReadDir(f.manager.shared.GetPath(scratchDirectory))
		return err == nil && len(entries) == 0
	}, conditionTimeout, time.Millisecond)
}

func init() {
	childPrograms["write-forever"] = func([]string) error {
		fmt.Println("started")
		for {
			_, _ = unix.Pwrite(3, []byte("w"), 5) // It fails while the layer is read-only.
		}
	}
}

// The flags of most files come later, and writes must stop all the same.
func TestLargeLayerStopsWritesBeforeItsFilesAreFlagged(t *testing.T) {
	f := startReadOnlyFixture(t)
	f.createFiles("many", maxAwaitedFileCount+1)
	shell := f.startContainer("")
	require.True(t, shell.runScript(`exec 3>>log`))
	// The flagging of a file waits for this test of its writers.
	held, err := fd.OpenBeneath(f.layer.root, "upper/many/7")
	require.NoError(t, err)
	defer fd.Close(held)
	isHeld := make(chan struct{})
	resume := make(chan struct{})
	go f.manager.gate.TestWriters(held, func(bool) error { //nolint:errcheck // It has no error.
		close(isHeld)
		<-resume
		return nil
	})
	<-isHeld
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	for _, script := range []string{`echo x >&3`, `echo x >> many/7`, `echo x > many/8`, `touch many/new`, `rm many/9`,
		`mkdir new`} {
		require.False(t, shell.runScript(script), script)
	}
	require.True(t, shell.runScript(`cat many/8 log base/file > /dev/null`))
	close(resume)
	<-f.layer.task.done
	f.stopManager()
	runWriteScripts(t, shell, false)
	f.reopenLayer()
	require.NoError(t, f.layer.SetWritable(t.Context()))
	runWriteScripts(t, shell, true)
}
