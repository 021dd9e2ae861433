package layer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startClone returns a stopped fixture on a copy of f's directory, whose layer has the same ID and is not mounted.
// As under a supervisor, the returned Enforcer keeps the copy's shared image mounted.
func (f *fixture) startClone(t *testing.T) (*fixture, *Enforcer) {
	f.writeFile("copied", "data")
	require.NoError(t, f.layer.Sync(1))
	f.runShell("sync -f .")
	clone := newFixture(t, nil)
	clone.id = f.id
	clone.base = f.base
	clone.head = f.head
	runCommand(t, "cp", "-a", "--sparse=always", f.config.Directory, clone.config.Directory)
	enforcer := &Enforcer{Directory: clone.config.Directory}
	t.Cleanup(enforcer.Close)
	require.NoError(t, enforcer.Prepare(t.Context()))
	return clone, enforcer
}

func TestCopyOfDirectoryUsesOnlyItsOwnOverlay(t *testing.T) {
	for name, options := range map[string]CreateOptions{"shared volume": {}, "own volume": {MaxBytes: 64 << 20}} {
		t.Run(name, func(t *testing.T) {
			original := newFixture(t, nil)
			original.start(options)
			clone, enforcer := original.startClone(t)

			require.NoError(t, enforcer.SetAllReadOnly(t.Context()))
			original.writeFile("original", "after the switch of the copy")

			clone.reopenLayer()
			require.False(t, clone.layer.IsMounted())
			require.NoError(t, clone.layer.SetReadOnly(t.Context()))
			original.writeFile("original", "after the switch of the copy")

			// Two overlays now have one source, and the original's is listed first.
			require.NoError(t, clone.mount(false))
			clone.reopenLayer()
			require.NoError(t, clone.layer.SetReadOnly(t.Context()))
			require.ErrorIs(t, os.WriteFile(clone.getPath("clone"), nil, 0o644), unix.EROFS)
			require.NoError(t, clone.layer.TryDetach(t.Context()))
			require.NoError(t, clone.layer.CheckCopiesUnused(clone.root))
			require.NoFileExists(t, clone.getPath("copied"))

			original.reopenLayer()
			require.True(t, original.layer.IsMounted())
			original.writeFile("original", "after the unmount of the copy")
			require.Equal(t, "data", original.readFile("copied"))
		})
	}
}

func TestOverlayIsAdoptedAfterRenameOfDirectory(t *testing.T) {
	f := startFixture(t, nil)
	f.stopManager()
	renamed := f.config.Directory + "-renamed"
	require.NoError(t, os.Rename(f.config.Directory, renamed))
	f.config.Directory = renamed
	f.reopenLayer()
	require.True(t, f.layer.IsMounted())
}
