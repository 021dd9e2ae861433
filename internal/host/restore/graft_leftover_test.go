package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/restore/view"
)

// A rename that fails after its copy-up leaves the graft in the staging directory.
func TestRollBackDeletesAGraftThatWasNotRenamed(t *testing.T) {
	f := newFixture(t, files{"a": newFile("old")}, files{"a": newFile("new")})
	staged := filepath.Join(view.ID{}.GetDirectoryName(), view.GetGraftName(12))
	require.NoError(t, os.MkdirAll(filepath.Join(f.path, staged), 0o700))
	f.writeFile(filepath.Join(staged, "file"), "base")

	conflicts, err := FindConflicts(t.Context(), f.config)
	require.NoError(t, err)
	defer conflicts.Close()
	require.True(t, conflicts.IsEmpty(), "a rescue would save the graft")
	require.NoError(t, RollBack(t.Context(), f.config))
	require.Equal(t, map[string]string{"a": "old"}, f.readContents())
}
