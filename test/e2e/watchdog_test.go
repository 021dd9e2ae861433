package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestWatchdogStopsWritesWhileTheDaemonIsPausedOrDead(t *testing.T) {
	t.Parallel()
	const grace = 8 * time.Second
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	writeLine := func() error {
		_, err := log.WriteString("line\n")
		return err
	}
	requireWritesStop := func(stopDaemon func(context.Context, string) error) {
		require.NoError(t, stopDaemon(t.Context(), h.node.Name))
		// A write could wait for the paused daemon's lower filesystem, so none comes before the deadline.
		time.Sleep(grace)
		require.ErrorIs(t, writeLine(), syscall.EPERM)
	}
	require.NoError(t, writeLine())
	requireWritesStop(h.cluster.Pause)
	require.NoError(t, h.cluster.Resume(h.node.Name))
	h.waitUntil("an accepted write", func() bool { return writeLine() == nil })
	h.waitForState("job", "writable")
	requireWritesStop(h.cluster.Kill)
	h.waitUntil("the end of the watchdog", func() bool {
		return h.runScript("", "pgrep -fc '^grace-watchdog "+h.node.DataDirectory+" ' || true") == "0\n"
	})
}

func TestDatabaseReaderOutlastsTheGraceWindow(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: shortGrace})
	h.importScript("main", `sqlite3 db "pragma journal_mode = wal; create table rows as select 7"`)
	run, _ := h.startShell(h.runTine("fork", "main", "--name", "job").Path)
	// No query reads a table after the commit, so the next one must store a new read mark in db-shm.
	require.Equal(t, "7", run("exec sqlite3 -cmd 'insert into rows values (1); select 7' db"))
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	h.waitForState("job", "read_only")
	require.Equal(t, "2", run("select count(*) from rows;"))
}

func TestStoresOfADatabaseReaderInAFencedMountChangeNoRescuedRow(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript("main", `sqlite3 db "pragma journal_mode = wal; create table rows as select 7"`)
	run, _ := first.startShell(first.runTine("fork", "main", "--name", "job").Path)
	require.Equal(t, "7", run("exec sqlite3 -cmd 'insert into rows values (1); select 7' db"))
	second.runTine("mount", "job", "--force")
	first.waitForState("job", "fenced")
	require.Equal(t, "2", run("select count(*) from rows;"))
	require.Equal(t, "2", run("insert into rows values (2);\nselect count(*) from rows;"))
	first.runTine("rescue", "job", "--name", "rescued")
	path := second.runTine("mount", "rescued").Path
	require.Equal(t, "ok\n7\n1\n", second.runScript(path, "sqlite3 db 'pragma integrity_check; select * from rows'"))
}

func TestWatchdogStopsWritesWhileACreationLocksTheRoot(t *testing.T) {
	t.Parallel()
	const grace = 8 * time.Second
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "touch file")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	creator := exec.CommandContext(t.Context(), "touch", path+"/new")
	require.NoError(t, creator.Start())
	time.Sleep(grace)
	_, err = log.WriteString("line\n")
	require.NoError(t, h.cluster.Resume(h.node.Name))
	_ = creator.Wait() // The mount may be writable again by then.
	require.ErrorIs(t, err, syscall.EPERM)
	h.waitUntil("an accepted write", func() bool { return os.WriteFile(path+"/later", nil, 0o644) == nil })
}

func TestWatchdogKeepsTheRunningWorkerOfAStoppedSupervisor(t *testing.T) {
	t.Parallel()
	const grace = 8 * time.Second
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: grace})
	h.importScript("main", "printf base > file")
	path := h.runTine("fork", "main", "--name", "job").Path
	worker, err := procfs.NewProc(h.getWorkerPID())
	require.NoError(t, err)
	before, err := worker.Stat()
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(before.PPID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(before.PPID, syscall.SIGCONT)) }()
	require.NoError(t, h.cluster.Kill(t.Context(), "server0"))
	time.Sleep(grace)
	after, err := worker.Stat()
	require.NoError(t, err)
	require.NotEqual(t, "Z", after.State, "the worker was killed")
	require.ErrorIs(t, os.WriteFile(path+"/new", nil, 0o644), syscall.EROFS)
	h.waitForFile(path+"/file", "base")
}

// On a full disk the supervisor cannot write the pid file.
func TestWatchdogReplacesAStoppedWorkerThatHasNoPIDFile(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: 8 * time.Second})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	worker, err := procfs.NewProc(h.getWorkerPID())
	require.NoError(t, err)
	h.runScript(h.node.DataDirectory, "rm worker.pid")
	require.NoError(t, h.cluster.Pause(t.Context(), h.node.Name))
	h.waitUntil("the death of the worker", func() bool {
		stat, err := worker.Stat()
		return err != nil || stat.State == "Z"
	})
	require.NoError(t, h.cluster.Resume(h.node.Name))
	h.waitForState("job", "writable")
	h.waitUntil("an accepted write", func() bool {
		_, err := log.WriteString("line\n")
		return err == nil
	})
}

func TestWatchdogStopsWritesToAnOverlayThatLeftItsPathBeforeTheCrash(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: 8 * time.Second})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH))
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	h.waitUntil("a rejected write", func() bool {
		_, err := log.WriteAt([]byte("line\n"), 0)
		return errors.Is(err, syscall.EPERM)
	})
	require.NoError(t, log.Close())
	require.NoError(t, h.startDaemon())
	h.waitUntil("an accepted write", func() bool { return os.Truncate(path+"/log", 0) == nil })
}

func TestWatchdogStopsWritesToAnOverlayThatHasLeftItsPath(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: 8 * time.Second})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	log, err := os.Create(path + "/log")
	require.NoError(t, err)
	step := h.pauseAt("watchdog-after-crash")
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	step.waitUntilReached()
	require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH))
	step.resume()
	h.waitUntil("a rejected write", func() bool {
		_, err := log.WriteString("line\n")
		return err != nil
	})
	require.NoError(t, log.Close())
	require.NoError(t, h.startDaemon())
	h.waitUntil("an accepted write", func() bool { return os.WriteFile(path+"/later", nil, 0o644) == nil })
}

func TestWritesResumeInASealedOverlayThatLeftItsPath(t *testing.T) {
	t.Parallel()
	h, _ := startHosts(t, devcluster.Options{ServerCount: 1, Grace: 8 * time.Second})
	h.importScript("main", "true")
	path := h.runTine("fork", "main", "--name", "job").Path
	var log *os.File
	h.waitUntil("a new file", func() bool {
		log, _ = os.Create(path + "/log") // A stall of the machine can make the mount read-only for a while.
		return log != nil
	})
	defer func() { require.NoError(t, log.Close()) }()
	writeLine := func() error {
		_, err := log.WriteAt([]byte("line\n"), 0)
		return err
	}
	require.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH))
	require.NoError(t, h.cluster.Kill(t.Context(), h.node.Name))
	h.waitUntil("a rejected write", func() bool { return errors.Is(writeLine(), syscall.EPERM) })
	require.NoError(t, h.startDaemon())
	var status reply
	h.waitUntil("the result of the recovery", func() bool {
		status = h.tryTine("status", "job")
		return status.State == "writable" || strings.Contains(status.Reason, "still uses the detached mount")
	})
	require.Equal(t, "writable", status.State, "writes did not resume: %s", status.Reason)
	h.waitUntil("an accepted write", func() bool { return writeLine() == nil })
}
