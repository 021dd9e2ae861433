package record

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

func openStore(t *testing.T, directory string) Store {
	store, _, err := Open(directory, "cluster")
	require.NoError(t, err)
	return store
}

func requireStages(t *testing.T, store Store, expected map[string]Stage) {
	t.Helper()
	actual, err := store.ListMounts()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRecordHasItsBaseOnlyIfItsSecondLineIsWhole(t *testing.T) {
	t.Parallel()
	store := openStore(t, t.TempDir())
	mount := &Mount{RequestID: "request"}
	_, err := store.CreateMount(mount)
	require.NoError(t, err)
	mount.Base.Checkpoint = &controlv1.Checkpoint{Workspace: "job"}
	err = store.OpenMount(mount)
	require.NoError(t, err)
	requireStages(t, store, map[string]Stage{mount.ID: Opening})

	path := store.getStagePath(mount.ID, Opening)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data[:len(data)-2], 0))
	requireStages(t, store, map[string]Stage{mount.ID: Requested})
	loaded, _, err := store.LoadMount(mount.ID)
	require.NoError(t, err)
	require.Equal(t, "request", loaded.RequestID)

	err = store.OpenMount(mount) // The next worker finishes the request.
	require.NoError(t, err)
	require.NoError(t, store.MarkMounted(mount.ID))
	requireStages(t, store, map[string]Stage{mount.ID: Mounted})
	loaded, _, err = store.LoadMount(mount.ID)
	require.NoError(t, err)
	require.Equal(t, "job", loaded.Base.GetWorkspace())
}

func TestLastMountIDsOutlastTheirRecordsAndAreBounded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openStore(t, directory)
	mounts := []*Mount{{}, {}, {}}
	for _, mount := range mounts {
		_, err := store.CreateMount(mount)
		require.NoError(t, err)
	}
	require.NoError(t, store.DeleteMount(mounts[1].ID))
	require.NoError(t, store.DeleteMount(mounts[0].ID))
	require.Equal(t, []string{mounts[1].ID}, openStore(t, directory).ListLastMountIDs())

	require.NoError(t, store.SetStage(mounts[2].ID, Discarded))
	require.Equal(t, []string{mounts[2].ID}, openStore(t, directory).ListLastMountIDs())

	for range limits.MaxMountSeriesCount {
		require.NoError(t, store.DeleteMount(naming.NewMountID(naming.NewMountSeries(), 1)))
	}
	require.Len(t, store.ListLastMountIDs(), limits.MaxMountSeriesCount)
	require.Len(t, openStore(t, directory).ListLastMountIDs(), limits.MaxMountSeriesCount/2)
}

func TestListMountsDropsOnlyIncompleteLegacyRecordsThatWereNeverFlushed(t *testing.T) {
	t.Parallel()
	store := openStore(t, t.TempDir())
	const format = `{"version":1,"value":{"id":%q}}`
	expected := map[string]Stage{"unflushed-complete": Mounted}
	for prefix, mode := range map[string]os.FileMode{"flushed-": 0o600, "unflushed-": unflushedMode} {
		for name, content := range map[string]string{
			"complete": fmt.Sprintf(format, prefix+"complete"), "empty": "", "zeros": string(make([]byte, 512)),
			"truncated": format[:20], "stale": fmt.Sprintf(format, "other"),
		} {
			require.NoError(t, os.WriteFile(store.getStagePath(prefix+name, Mounted), []byte(content), mode))
			expected["flushed-"+name] = Mounted
		}
	}
	requireStages(t, store, expected)

	// The recovered record is flushed now, so corruption no longer deletes it.
	require.NoError(t, os.Truncate(store.getStagePath("unflushed-complete", Mounted), 0))
	requireStages(t, store, expected)
}

func TestLegacyDeletionsAndTombstonesAreStages(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	store := openStore(t, directory)
	require.NoError(t, os.Mkdir(filepath.Join(directory, "tombstones"), 0o700))
	const workspace = `"workspace":"job","workspace_id":7,"epoch":1,"synced_attempt":9`
	for name, value := range map[string]string{
		"tombstones/removed.ended":  "",
		"mounts/deleting.delete":    `"mount_id":"deleting","process":null,` + workspace,
		"tombstones/deleting.ended": "",
		"mounts/discarded.delete":   `"mount_id":"discarded","process":{},` + workspace,
		"mounts/discarded.gone":     `"id":"discarded"`,
		"mounts/abandoned.delete":   `"mount_id":"abandoned","process":{},"fork_request_id":"fork"`,
		"mounts/uncommitted.delete": `"mount_id":"uncommitted","process":null,` + workspace,
		"mounts/uncommitted.json":   `"id":"uncommitted"`,
	} {
		content := []byte(`{"version":1,"value":{` + value + `}}`)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	requireStages(t, store, map[string]Stage{
		"removed": Removed, "deleting": Deleting, "discarded": Discarded, "abandoned": Abandoned,
		"uncommitted": Mounted,
	})
	discarded, head, err := store.LoadMount("discarded")
	require.NoError(t, err)
	require.EqualValues(t, 7, discarded.Base.GetWorkspaceId())
	require.EqualValues(t, 9, head.SyncedAttempt)
	require.NotNil(t, discarded.OwnerProcess)
	abandoned, _, err := store.LoadMount("abandoned")
	require.NoError(t, err)
	require.Equal(t, "fork", abandoned.RequestID)
	require.False(t, abandoned.HasBase())

	for _, id := range []string{"removed", "deleting", "discarded", "abandoned"} {
		require.NoError(t, store.DeleteMount(id))
	}
	require.NoError(t, store.SetStage("uncommitted", Removed))
	requireStages(t, store, map[string]Stage{"uncommitted": Removed})
}
