package backup

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

// failPuts returns r with a store whose PUTs give failure for the keys that end in suffix.
func failPuts(r Repository, suffix string, failure error) Repository {
	r.Store = store.WithInterceptor(r.Store, func(
		_ context.Context, operation store.Operation, key string, proceed func() error,
	) error {
		if operation == store.OperationPut && strings.HasSuffix(key, suffix) {
			return failure
		}
		return proceed()
	})
	return r
}

func TestFailedBackupDeletesItsParts(t *testing.T) {
	objects := memory.New()
	backups := Repository{Store: objects, ClusterID: "cluster"}
	data := make([]byte, partBytes+1)
	for _, r := range []Repository{backups, backups.GetBases()} {
		for _, failing := range []Repository{
			failPuts(r, "-000001", errcode.Unavailable), failPuts(r, "-000001", errcode.NoSpace),
			failPuts(r, manifestSuffix, errcode.NoSpace),
		} {
			_, err := createBackup(t, failing, data, nil)
			require.Error(t, err)
			require.Empty(t, objects.GetKeys())
		}
	}
}

func TestBackupKeepsItsPartsWhileItsManifestMayAppear(t *testing.T) {
	objects := memory.New()
	r := failPuts(Repository{Store: objects, ClusterID: "cluster"}, manifestSuffix, errcode.ErrWriteInDoubt)
	_, err := createBackup(t, r, []byte("catalog"), nil)
	require.ErrorIs(t, err, errcode.ErrWriteInDoubt)
	require.Len(t, objects.GetKeys(), maxAttemptCount)
}

func TestFullStoreLosesOnlyThePartsThatNoManifestNeeds(t *testing.T) {
	objects := memory.New()
	backups := Repository{Store: objects, ClusterID: "cluster"}
	bases := backups.GetBases()
	create := func(r Repository, keepsManifest bool) *Manifest {
		manifest, err := createBackup(t, r, []byte("catalog"), nil)
		require.NoError(t, err)
		if !keepsManifest {
			require.NoError(t, r.deleteManifests(t.Context(), []string{manifest.Name}))
		}
		return manifest
	}
	create(backups, true)
	create(bases, true)
	neededBase := create(bases, false)
	_, err := backups.Create(t.Context(), func(_ context.Context, manifest *Manifest, _ io.Writer) error {
		manifest.Log = &LogRange{BaseName: neededBase.Name}
		return nil
	})
	require.NoError(t, err)
	neededKeys := objects.GetKeys()
	for _, r := range []Repository{backups, bases} {
		require.NoError(t, objects.Put(t.Context(), r.getPartKey("20000101T000000.000Z-CRASHED0", 0), []byte("part")))
		create(backups, true)
	}
	const unneededCount, laterCount = 2, 4
	require.Len(t, objects.GetKeys(), len(neededKeys)+unneededCount+laterCount)

	for _, r := range []Repository{backups, bases} {
		_, err := createBackup(t, failPuts(r, "", errcode.NoSpace), []byte("catalog"), nil)
		require.ErrorIs(t, err, errcode.NoSpace)
	}
	require.Subset(t, objects.GetKeys(), neededKeys)
	require.Len(t, objects.GetKeys(), len(neededKeys)+laterCount)
}
