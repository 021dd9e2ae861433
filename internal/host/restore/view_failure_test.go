package restore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/restore/view"
)

// The views are on the host's disk, which can be full while the layer has room.
func TestRestoreThatCannotSaveItsViewLeavesNoConflictFile(t *testing.T) {
	f := newFixture(t, files{"a": newFile("old")}, files{"a": newFile("newer"), "b": newFile("added")})
	directory := t.TempDir()
	views, err := view.Store{Directory: directory}.OpenSet("mount")
	require.NoError(t, err)
	f.config.Views = views
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))

	require.ErrorContains(t, f.restore(), "nothing was restored")
	require.Equal(t, map[string]string{"a": "old"}, f.readContents())
}
