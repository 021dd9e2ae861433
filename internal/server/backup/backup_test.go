package backup

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func createBackup(t *testing.T, r Repository, data []byte, failure error) (*Manifest, error) {
	return r.Create(t.Context(), func(_ context.Context, _ *Manifest, writer io.Writer) error {
		_, err := writer.Write(data)
		return errors.Join(err, failure)
	})
}

func readBackup(t *testing.T, r Repository, name string) ([]byte, error) {
	manifest, err := r.ReadManifest(t.Context(), name)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r.OpenParts(t.Context(), manifest))
}

func TestBackupOfSeveralPartsIsVerified(t *testing.T) {
	objects := memory.New()
	r := Repository{Store: objects, ClusterID: "cluster"}
	_, err := readBackup(t, r, "")
	require.ErrorIs(t, err, errcode.NotFound)
	data := bytes.Repeat([]byte("catalog"), partBytes/3)
	manifest, err := createBackup(t, r, data, nil)
	require.NoError(t, err)
	require.Len(t, manifest.PartDigests, 3)
	restored, err := readBackup(t, r, manifest.Name)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, restored))

	objects.FlipByte(r.getPartKey(manifest.Name, 1), 5)
	_, err = readBackup(t, r, manifest.Name)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestPruneKeepsTheNewestCompleteBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		r := Repository{Store: objects, ClusterID: "cluster"}
		for _, text := range []string{"first", "second", "third"} {
			_, err := createBackup(t, r, make([]byte, partBytes), io.ErrUnexpectedEOF)
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			time.Sleep(time.Second)
			_, err = createBackup(t, r, []byte(text), nil)
			require.NoError(t, err)
			time.Sleep(time.Second)
		}
		require.NoError(t, r.Prune(t.Context(), 2))
		require.Len(t, objects.GetKeys(), 4)
		names, err := r.ListNames(t.Context())
		require.NoError(t, err)
		for name, expected := range map[string]string{names[0]: "second", "": "third"} {
			restored, err := readBackup(t, r, name)
			require.NoError(t, err)
			require.Equal(t, expected, string(restored))
		}
	})
}

func TestBackupStartsAgainAfterAWriteInDoubt(t *testing.T) {
	var keys []string
	r := Repository{ClusterID: "cluster"}
	r.Store = store.WithInterceptor(memory.New(), func(
		_ context.Context, operation store.Operation, key string, proceed func() error,
	) error {
		if operation != store.OperationPut {
			return proceed()
		}
		keys = append(keys, key)
		if len(keys) == 1 {
			return errcode.ErrWriteInDoubt
		}
		return proceed()
	})
	manifest, err := createBackup(t, r, []byte("catalog"), nil)
	require.NoError(t, err)
	restored, err := readBackup(t, r, manifest.Name)
	require.NoError(t, err)
	require.Equal(t, "catalog", string(restored))
	require.NotContains(t, keys[1:], keys[0])
}

func TestBackupFromAFastClockDoesNotStayTheNewest(t *testing.T) {
	r := Repository{Store: memory.New(), ClusterID: "cluster"}
	// The clock of each bubble starts at the same time.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		_, err := createBackup(t, r, []byte("older"), nil)
		require.NoError(t, err)
	})
	synctest.Test(t, func(t *testing.T) {
		_, err := createBackup(t, r, []byte("newer"), nil)
		require.NoError(t, err)
		require.NoError(t, r.Prune(t.Context(), 1))
		restored, err := readBackup(t, r, "")
		require.NoError(t, err)
		require.Equal(t, "newer", string(restored))
	})
}
