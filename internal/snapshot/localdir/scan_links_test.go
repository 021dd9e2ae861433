package localdir

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/linux/caller"
)

func TestSearchForHardLinksReportsProgressAndCanBeEnded(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a"), nil, 0o600))
	require.NoError(t, os.Link(filepath.Join(directory, "a"), filepath.Join(directory, "b")))
	scan, err := NewScan(directory, caller.Identity{}, excludeNothing)
	require.NoError(t, err)
	defer scan.Close()
	scan.ReportSearch = func() error { return context.Canceled }
	_, err = scan.Root.List()
	require.ErrorIs(t, err, context.Canceled)
}
