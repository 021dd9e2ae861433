package dir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

func openStore(t *testing.T) *Store {
	s, err := Open(filepath.Join(t.TempDir(), "new", "store"))
	require.NoError(t, err)
	return s
}

func TestConformance(t *testing.T) {
	s := openStore(t)
	storetest.Run(t, s, func(key string) {
		file, err := s.createUpload(key)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	})
}

func TestOpenRemovesOnlyAbandonedUploads(t *testing.T) {
	s := openStore(t)
	abandoned, err := s.createUpload("a/abandoned")
	require.NoError(t, err)
	require.NoError(t, abandoned.Close())
	active, err := s.createUpload("a/active")
	require.NoError(t, err)
	defer func() { _ = active.Close() }()

	_, err = Open(s.root)
	require.NoError(t, err)
	require.NoFileExists(t, abandoned.Name())
	require.FileExists(t, active.Name())
}

func TestDeleteRemovesEmptyDirectories(t *testing.T) {
	s := openStore(t)
	require.NoError(t, s.Put(t.Context(), "a/b/c", []byte("x")))
	require.NoError(t, s.Delete(t.Context(), []string{"a/b/c"}))
	require.NoDirExists(t, s.getPath("a"))
}

func TestMissingRootIsNotAMissingObject(t *testing.T) {
	s := openStore(t)
	require.NoError(t, os.RemoveAll(s.root))
	_, err := s.Get(t.Context(), "a", 0, 1)
	require.Equal(t, errcode.FailedPrecondition, errcode.Classify(err))
	require.Equal(t, errcode.FailedPrecondition, errcode.Classify(s.Put(t.Context(), "a", nil)))
	require.Equal(t, errcode.FailedPrecondition, errcode.Classify(s.Delete(t.Context(), []string{"a"})))
}
