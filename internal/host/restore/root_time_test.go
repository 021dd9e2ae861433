//go:build failpoint

package restore

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A restore empties a directory called unmovableName in place, and removes it after the commit.
var unmovableName = strings.Repeat("d", maxMovedPathLength+1)

// restoreUntilReadOnly runs a restore whose mount is read-only from just after the creation of the restore's directory,
// or the first removal of a directory if isCommitted is set, until Apply returns.
func (f *fixture) restoreUntilReadOnly(isCommitted bool) {
	require.NoError(f, unix.Mount(f.path, f.path, "", unix.MS_BIND, ""))
	f.Cleanup(func() { assert.NoError(f, unix.Unmount(f.path, unix.MNT_DETACH)) })
	closeFile(f.config.Root)
	var err error
	f.config.Root, err = os.Open(f.path)
	require.NoError(f, err)
	f.config.NotBefore = time.Now()

	failpoints := f.TempDir()
	f.Setenv("TINE_FAILPOINT_DIR", failpoints)
	step := failpoints + "/restore-directory-mtime"
	pauseStep := func() error { return os.WriteFile(step+".pause", nil, 0o600) }
	if !isCommitted {
		require.NoError(f, pauseStep())
	}
	result := make(chan error, 1)
	go func() {
		_, err := Apply(f.Context(), f.config, pauseStep)
		result <- err
	}()
	require.Eventually(f, func() bool { return os.Remove(step+".reached") == nil }, 5*time.Minute, time.Millisecond)
	require.NoError(f, unix.Mount("", f.path, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	require.NoError(f, os.Remove(step+".pause"))
	require.ErrorIs(f, <-result, unix.EROFS)
	require.NoError(f, unix.Mount("", f.path, "", unix.MS_BIND|unix.MS_REMOUNT, ""))
}

func (f *fixture) requireRootModTime() time.Time {
	modTime, err := readModTime(f.config.Root)
	require.NoError(f, err)
	return f.config.Views.GetStoredTime(modTime).Time()
}

func TestReadOnlySwitchLeavesNoMtimeOfTheRestoreOnTheRoot(t *testing.T) {
	from, to := files{"a": newFile("old")}, files{"a": newFile("new")}
	t.Run("creation", func(t *testing.T) {
		f := newFixture(t, from, to)
		f.restoreUntilReadOnly(false)
		require.NoError(t, RollBack(t.Context(), f.config))
		require.Equal(t, f.config.From.ModTime.Time(), f.requireRootModTime())
	})
	t.Run("removal", func(t *testing.T) {
		f := newFixture(t, from, to)
		f.restoreUntilReadOnly(true)
		require.NoError(t, CleanUp(t.Context(), f.config))
		require.Equal(t, f.config.To.ModTime.Time(), f.requireRootModTime())
	})
	t.Run("removal of a directory that the target lacks", func(t *testing.T) {
		f := newFixture(t, files{unmovableName + "/a": newFile("old")}, to)
		f.restoreUntilReadOnly(true)
		require.NoError(t, CleanUp(t.Context(), f.config))
		require.Equal(t, f.config.To.ModTime.Time(), f.requireRootModTime())
	})
	t.Run("a job's later mtime stays", func(t *testing.T) {
		f := newFixture(t, from, to)
		f.restoreUntilReadOnly(true)
		expected := time.Unix(1234, 0)
		require.NoError(t, os.Chtimes(f.path, expected, expected))
		require.NoError(t, CleanUp(t.Context(), f.config))
		require.WithinDuration(t, expected, f.requireRootModTime(), 0)
	})
}

func TestInterruptedCleanUpLeavesNoMtimeOnTheParentOfARemovedDirectory(t *testing.T) {
	setModTime := func(modTime time.Time) func(string) error {
		return func(parent string) error { return os.Chtimes(parent, modTime, modTime) }
	}
	for name, runJob := range map[string]func(parent string) error{
		"no job":       nil,
		"new name":     func(parent string) error { return os.Mkdir(parent+"/new", 0o755) },
		"past mtime":   setModTime(time.Unix(1234, 0)),
		"future mtime": setModTime(time.Now().AddDate(1, 0, 0)),
	} {
		t.Run(name, func(t *testing.T) {
			from := files{"parent/kept": newFile("data"), "parent/" + unmovableName + "/a": newFile("data")}
			f := newFixture(t, from, files{"parent/kept": newFile("data")})
			readParentTime := func() time.Time {
				status, err := readStatus(f.config.Root, "parent")
				require.NoError(t, err)
				return f.config.Views.GetStoredTime(getModTime(status)).Time()
			}
			f.restoreUntilReadOnly(true)
			target, err := f.config.Reader.ResolvePath(t.Context(), f.config.To, "parent")
			require.NoError(t, err)
			expected := target.ModTime.Time()
			if runJob != nil {
				require.NoError(t, runJob(f.path+"/parent"))
				expected = readParentTime()
			}
			require.NoError(t, CleanUp(t.Context(), f.config))
			require.Equal(t, expected, readParentTime())
		})
	}
}
