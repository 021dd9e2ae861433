package manager

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
)

func TestOnlyACorruptCopyStartsARescan(t *testing.T) {
	path := filepath.Join(t.TempDir(), "staged-packs")
	log, err := packlog.Open(packlog.Config{
		Path: path, ClusterID: "cluster", SizeBytes: packlog.MinSizeBytes, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	id := pack.NewID(1, 1, 1)
	data := []byte("the content of a staged pack")
	require.NoError(t, log.Append(t.Context(), id, data))
	f := &fetcher{Manager: &Manager{log: log}}
	require.False(t, f.startRescan())

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[bytes.Index(content, data)] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = log.Read(id)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.True(t, f.startRescan())
	f.rescannedAt = time.Time{}
	require.False(t, f.startRescan())
}
