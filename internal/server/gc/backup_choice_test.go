package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server"
)

func (f *fixture) listBases() []string {
	names, err := f.getBackups().GetBases().ListNames(f.t.Context())
	require.NoError(f.t, err)
	return names
}

func (f *fixture) createFullBackup() (name string) {
	response, err := f.host.Backup(f.t.Context(), &controlv1.BackupRequest{})
	require.NoError(f.t, err)
	return response.GetName()
}

func TestBasesStayUntilCollectionResumesAfterRestores(t *testing.T) {
	f := newLogFixture(t, 10*time.Millisecond)
	f.importContents("main", generateContents(1, 20, 500))
	f.waitForLog()
	backupName := f.createFullBackup()
	f.importContents("later", generateContents(2, 20, 500))
	f.waitForLog()
	original := f.listBases()[0]
	for range 2 {
		f.restoreBackup(backupName)
		f.waitForLog()
		f.createFullBackup() // It prunes before it returns.
	}
	require.Contains(t, f.listBases(), original)

	f.restoreBackup(original)
	f.waitForLog()
	require.EqualValues(t, 2, f.getStatus().GetWorkspaceCount())
	f.resumeCollection()
	f.createFullBackup()
	require.Len(t, f.listBases(), 2)
}

func TestStopAtGapRestoresTheNewestIntactState(t *testing.T) {
	for name, isGapFirst := range map[string]bool{"gap before the backup": true, "gap after the backup": false} {
		t.Run(name, func(t *testing.T) {
			f := newLogFixture(t, 10*time.Millisecond)
			segmentPrefix := f.cluster.ClusterID + "/backups/log/segments/"
			var lostKeys []string
			importWorkspace := func(name string, isLost bool) {
				oldKeys, _ := f.listObjects(segmentPrefix)
				f.importContents(name, contents{"file": name})
				f.waitForLog()
				if keys, _ := f.listObjects(segmentPrefix); isLost {
					lostKeys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(oldKeys, key) })
				}
			}
			importWorkspace("main", false)
			importWorkspace("second", isGapFirst)
			f.createFullBackup()
			importWorkspace("third", false)
			importWorkspace("fourth", !isGapFirst)
			importWorkspace("fifth", false)
			f.cluster.Stop(0)
			require.NoError(t, f.store.Delete(t.Context(), lostKeys))

			f.cluster.Directories[0] = t.TempDir()
			config := f.cluster.BuildConfig(0)
			config.StopsAtGap = true
			var restored server.RestoredState
			config.ReportRestore = func(state server.RestoredState) { restored = state }
			require.NoError(t, server.Restore(t.Context(), config, "", f.cluster.Members))
			require.Len(t, restored.Warnings, 1)
			f.cluster.Restart(0)
			expectedCount := map[bool]uint64{true: 2, false: 3}[isGapFirst]
			require.Equal(t, expectedCount, f.waitForAudit().GetWorkspaceCount())
		})
	}
}
