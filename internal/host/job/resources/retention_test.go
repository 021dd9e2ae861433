package resources

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewestJobsThatFitAreRetained(t *testing.T) {
	t.Parallel()
	now := time.Now()
	oldest := retainedJob{name: "oldest", endTime: now.Add(-2 * time.Hour), bytes: 60}
	older := retainedJob{name: "older", endTime: now.Add(-time.Hour), bytes: 60}
	large := retainedJob{name: "large", endTime: now, bytes: 200}
	kept, expired := splitExpired([]retainedJob{oldest, large, older}, 680, now)
	require.Equal(t, []retainedJob{older}, kept)
	require.Equal(t, []retainedJob{large, oldest}, expired)
}

func TestRetainedFilesAreDeletedAfterTheRetentionTime(t *testing.T) {
	t.Parallel()
	store := &stateStore{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	recent := filepath.Join(store.directory, retainedPrefix+"a")
	old := filepath.Join(store.directory, retainedPrefix+"b")
	require.NoError(t, os.Mkdir(recent, 0o700))
	require.NoError(t, os.Mkdir(old, 0o700))
	require.NoError(t, os.Chtimes(old, time.Time{}, time.Now().Add(-retentionTime-time.Minute)))
	store.prune(true)
	require.DirExists(t, recent)
	require.NoDirExists(t, old)
}
