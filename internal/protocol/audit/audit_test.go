package audit

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestLogHasChangesAndDenialsWithoutContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), FileName)
	log := New(path, slog.Default())
	log.RecordIfAudited(Call{Method: "Diff", Request: &tinev1.DiffRequest{}})
	log.RecordIfAudited(Call{Method: "Diff", Request: &tinev1.DiffRequest{}, Err: errcode.PermissionDenied})
	log.RecordIfAudited(Call{
		Method: "WriteFile", Request: &tinev1.WriteFileRequest{FilePath: "two\nlines", Data: []byte("content")},
	})
	require.NoError(t, log.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	require.Len(t, lines, 2)
	require.Contains(t, lines[0], `"code":"permission_denied"`)
	require.Contains(t, lines[1], `"request":{"file_path":"two\nlines"}`)
}

func TestLogRotatesAndFallsBackToTheLogger(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	var fallback bytes.Buffer
	log := New(filepath.Join(directory, FileName), slog.New(slog.NewTextHandler(&fallback, nil)))
	log.maxFileBytes = 1
	log.Record(Call{Method: "Unwritten"})
	require.Contains(t, fallback.String(), "Unwritten")
	require.NoError(t, os.Mkdir(directory, 0o700))
	for range 2 * oldFileCount {
		log.Record(Call{Method: "Fork"})
	}
	require.NoError(t, log.Close())
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, oldFileCount+1)
}
