package layer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const concurrentCheckpointCount = 15

// startWriter calls write with 1, 2, ... until the test ends, and returns the last value that was written.
func startWriter(t testing.TB, write func(value int64) error) *atomic.Int64 {
	var lastValue atomic.Int64
	stop := make(chan struct{})
	done := make(chan error)
	go func() {
		var err error
		for err == nil && !isClosed(stop) {
			err = write(lastValue.Load() + 1)
			if err == nil {
				lastValue.Add(1)
			}
		}
		done <- err
	}()
	t.Cleanup(func() {
		close(stop)
		require.NoError(t, <-done)
	})
	return &lastValue
}

// waitForProgress returns a value of the writer that is newer than the call.
func waitForProgress(t testing.TB, lastValue *atomic.Int64) int64 {
	start := lastValue.Load()
	require.Eventually(t, func() bool { return lastValue.Load() > start }, conditionTimeout, time.Millisecond)
	return lastValue.Load()
}

func newChildCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command("/proc/self/exe", arguments...)
	command.Env = append(os.Environ(), childVariable+"="+name)
	return command
}

func TestSQLiteIsConsistentInEveryCheckpoint(t *testing.T) {
	f := startMemoryFixture(t, nil)
	database := startProcess(t, exec.Command("sqlite3", "-bail", f.getPath("db")))
	runQuery := func(query string) error {
		if _, err := io.WriteString(database.input, query+"\n"); err != nil || !database.output.Scan() {
			return errors.Join(errors.New("sqlite3 ended"), err)
		}
		return nil
	}
	require.NoError(t, runQuery(
		`pragma journal_mode=wal; pragma synchronous=off; `+
			`create table t(id integer primary key, data); create index i on t(data);`,
	))
	require.NoError(t, runQuery(`pragma wal_autocheckpoint=20;`))
	lastValue := startWriter(t, func(value int64) error {
		return runQuery(
			fmt.Sprintf(
				`begin; insert into t values(%d, randomblob(500)); `+
					`delete from t where id = %[1]d - 500; commit; select 1;`,
				value,
			),
		)
	})
	for range concurrentCheckpointCount {
		completed := waitForProgress(t, lastValue)
		f.saveCheckpoint()
		directory := t.TempDir()
		for name, file := range f.readHead() {
			if name != "" {
				writeFile(t, filepath.Join(directory, name), file.Data)
			}
		}
		output, err := exec.Command("sqlite3", filepath.Join(directory, "db"),
			fmt.Sprintf(
				`pragma integrity_check; select max(id) >= %d, count(*) = min(max(id), 500) from t;`, completed,
			)).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, "ok\n1|1\n", string(output))
	}
}

// stallingContext calls stall in each check for cancellation, which gives a test control inside a capture.
type stallingContext struct {
	context.Context
	stall func()
}

func (c stallingContext) Err() error {
	c.stall()
	return nil
}

func TestWritesBetweenTwoNamesOfOneScanAreSavedTogether(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell(`ln -s old first; ln -s old second`)
	// The scan checks its context after each name, so this runs when it has seen first and not second.
	writeBoth := sync.OnceFunc(func() { f.runShell(`ln -sfn new first; ln -sfn new second`) })
	captured, err := f.layer.Capture(stallingContext{context.Background(), writeBoth}, CaptureOptions{})
	require.NoError(t, err)
	require.NoError(t, f.publishCapture(captured))
	f.requireHeadEqualsMount()
}
