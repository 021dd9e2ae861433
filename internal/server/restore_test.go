package server_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// restorer takes a cluster of one server back to its backups.
type restorer struct {
	t       *testing.T
	cluster *servertest.Cluster
	host    *servertest.Host
}

func (r restorer) createBackup() string {
	response, err := r.host.Backup(r.t.Context(), &controlv1.BackupRequest{})
	require.NoError(r.t, err)
	return response.GetName()
}

// restoreBackup returns the id of a workspace that is created afterwards.
func (r restorer) restoreBackup(name string) uint64 {
	r.cluster.Stop(0)
	r.cluster.Directories[0] = r.t.TempDir()
	require.NoError(r.t, server.Restore(r.t.Context(), r.cluster.BuildConfig(0), name, r.cluster.Members))
	r.cluster.Restart(0)
	_, err := r.host.StartSession(r.t.Context())
	require.NoError(r.t, err)
	mount, err := r.host.StartImport(r.t.Context(), "new")
	require.NoError(r.t, err)
	return mount.Workspace.GetId()
}

func (r restorer) listRestoreRecords() (keys []string) {
	for object, err := range r.cluster.Store.List(r.t.Context(), r.cluster.ClusterID+"/backups/restores/", "") {
		require.NoError(r.t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

// countRecordedRestores counts a restore once, although concurrent tasks may each write a record of it.
func (r restorer) countRecordedRestores() int {
	prefixes := map[string]bool{}
	for _, key := range r.listRestoreRecords() {
		prefixes[key[:strings.LastIndexByte(key, '-')]] = true
	}
	return len(prefixes)
}

// The indexes in a backup that follows a restore are ahead of the clock.
func TestRestoringOneBackupTwiceRepeatsNoID(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	r := restorer{t, cluster, host}
	r.restoreBackup(r.createBackup())
	name := r.createBackup()
	firstID := r.restoreBackup(name)
	// A listing may omit the records of earlier restores.
	cluster.Stop(0)
	require.NoError(t, cluster.Store.Delete(t.Context(), r.listRestoreRecords()))
	require.Greater(t, r.restoreBackup(name), firstID+100)
}

func TestIDsGrowWhicheverBackupIsRestored(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	r := restorer{t, cluster, host}
	oldest := r.createBackup()
	r.restoreBackup(oldest)
	require.Eventually(t, func() bool { return r.countRecordedRestores() == 1 }, waitTimeout, pollInterval)
	secondID := r.restoreBackup(r.createBackup())
	require.Eventually(t, func() bool { return r.countRecordedRestores() == 2 }, waitTimeout, pollInterval)
	require.Greater(t, r.restoreBackup(oldest), secondID)
}
