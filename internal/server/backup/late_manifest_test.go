package backup

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

// manifestDelayingStore answers the first PUT of a manifest with a write in doubt, and keeps it for a later call.
type manifestDelayingStore struct {
	store.Store
	key  string
	data []byte
}

func (s *manifestDelayingStore) Put(ctx context.Context, key string, data []byte) error {
	if s.key != "" || !strings.HasSuffix(key, manifestSuffix) {
		return s.Store.Put(ctx, key, data)
	}
	s.key = key
	s.data = data
	return errcode.ErrWriteInDoubt
}

// pruneFixture keeps keptBaseCount full backups, or that many bases.
type pruneFixture struct {
	*testing.T
	Repository
}

func runWithBackupsAndBases(t *testing.T, run func(f pruneFixture)) {
	for name, subdirectory := range map[string]string{"backups": "", "bases": "log/"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				run(pruneFixture{t, Repository{Store: memory.New(), ClusterID: "cluster", subdirectory: subdirectory}})
			})
		})
	}
}

func (f pruneFixture) createAndPrune() (name string) {
	manifest, err := f.Create(f.Context(), func(_ context.Context, manifest *Manifest, writer io.Writer) error {
		time.Sleep(time.Second)
		if f.subdirectory != "" {
			manifest.Log = &LogRange{ID: "log", BaseName: manifest.Name}
		}
		_, err := writer.Write([]byte("catalog"))
		return err
	})
	require.NoError(f, err)
	f.pruneAll()
	return manifest.Name
}

func (f pruneFixture) pruneAll() {
	require.NoError(f, f.getBackups().Prune(f.Context(), keptBaseCount))
	require.NoError(f, f.getBackups().PruneLog(f.Context()))
}

// createWithLateManifest returns the function that applies the PUT of the first try's manifest.
func (f pruneFixture) createWithLateManifest() (applyPut func()) {
	delaying := &manifestDelayingStore{Store: f.Store}
	f.Store = delaying
	f.createAndPrune()
	return func() { require.NoError(f, delaying.Store.Put(f.Context(), delaying.key, delaying.data)) }
}

func (f pruneFixture) countBackups() (readableCount, listedCount int) {
	names, err := f.ListNames(f.Context())
	require.NoError(f, err)
	for _, name := range names {
		if _, err := readBackup(f.T, f.Repository, name); err == nil {
			readableCount++
		}
	}
	return readableCount, len(names)
}

func TestLateManifestKeepsItsParts(t *testing.T) {
	runWithBackupsAndBases(t, func(f pruneFixture) {
		f.createAndPrune()
		f.createWithLateManifest()()
		readableCount, listedCount := f.countBackups()
		require.Equal(f, keptBaseCount+1, listedCount)
		require.Equal(f, listedCount, readableCount)
	})
}

func TestManifestWithoutPartsDisplacesNoBackup(t *testing.T) {
	runWithBackupsAndBases(t, func(f pruneFixture) {
		f.createAndPrune()
		applyPut := f.createWithLateManifest()
		for object, err := range f.Store.List(f.Context(), f.getPartPrefix(), "") {
			require.NoError(f, err)
			if _, err := f.ReadManifest(f.Context(), f.parsePartName(object.Key)); err != nil {
				require.NoError(f, f.Store.Delete(f.Context(), []string{object.Key}))
			}
		}
		applyPut()
		f.pruneAll()
		readableCount, _ := f.countBackups()
		require.Equal(f, keptBaseCount, readableCount)

		f.createAndPrune()
		_, listedCount := f.countBackups()
		require.Equal(f, keptBaseCount, listedCount)
	})
}

func TestPartsOfAManifestThatNeverAppearsAreDeleted(t *testing.T) {
	runWithBackupsAndBases(t, func(f pruneFixture) {
		f.createWithLateManifest()
		f.createAndPrune()
		var partCount int
		for range f.Store.List(f.Context(), f.getPartPrefix(), "") {
			partCount++
		}
		require.Equal(f, keptBaseCount, partCount)
	})
}
