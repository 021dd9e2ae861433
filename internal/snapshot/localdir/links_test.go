package localdir

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/linux/caller"
)

func TestUserExportsLinksAcrossDirectoriesWithoutSearchPermission(t *testing.T) {
	f := newFixture(t)
	source := t.TempDir()
	script := exec.CommandContext(t.Context(), "bash", "-ec",
		"mkdir {1..40}; echo data > 1/file; for name in {2..40}; do ln 1/file $name; done; "+
			"ln 1/file 1/outside; chmod 0 *")
	script.Dir = source
	require.NoError(t, script.Run())
	require.NoError(t, os.Rename(filepath.Join(source, "1/outside"), filepath.Join(t.TempDir(), "outside")))
	root, err := f.scan(source, caller.Identity{})
	require.NoError(t, err)
	entry, err := f.reader.ResolvePath(t.Context(), root, "7/file")
	require.NoError(t, err)
	require.EqualValues(t, 40, entry.Link.Count)

	shared := t.TempDir()
	for _, path := range []string{filepath.Dir(shared), shared} {
		require.NoError(t, os.Chmod(path, 0o777))
	}
	require.NoError(t, Export(t.Context(), f.reader, root, shared+"/owned", Retry{}, nobody, ignoreProgress))
	f.requireContents(shared+"/owned", root)
}
