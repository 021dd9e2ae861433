package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// The tree of this test has the weight from which a restore exchanges whole directories.
func TestLargeRestoreKeepsTheInodesOfUnchangedFiles(t *testing.T) {
	t.Parallel()
	first := startHost(t, devcluster.Options{ServerCount: 1})
	source := first.importScript("main", `mkdir -p top/{data,logs,empty} links; echo 1 | tee top/{file,logs/log} linked
		ln linked links/name; truncate -s 70M top/data/large; touch -r top/file top/data/large`)
	for name, test := range map[string]struct{ keptPaths, change string }{
		"a file beside the changed directory": {"top top/file top/logs top/logs/log top/empty", ""},
		"a file whose mtime is restored":      {"top top/file top/logs/log", "touch top/file top/logs/log"},
		"a file that has gained a name":       {"top top/file", "ln top/file top/name; ln top/file name"},
		"a file that has lost a name":         {"linked", "rm links/name"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := first.withTest(t)
			mount := h.runTine("fork", "main")
			h.runScript(mount.Path, "rm top/data/large; "+test.change)
			listInodes := "stat -c '%n %i' " + test.keptPaths
			inodes := h.runScript(mount.Path, listInodes)
			h.requireRestore(mount, mount, source)
			require.Equal(t, inodes, h.runScript(mount.Path, listInodes))
		})
	}

	t.Run("a directory with an attribute", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		mount := h.runTine("fork", "main")
		require.NoError(t, unix.Setxattr(mount.Path+"/top/data", "user.origin", []byte("job"), 0))
		h.runScript(mount.Path, "rm top/data/large")
		h.requireRestore(mount, mount, source)
		_, err := unix.Getxattr(mount.Path+"/top/data", "user.origin", nil)
		require.NoError(t, err)
	})

	t.Run("a watched directory", func(t *testing.T) {
		t.Parallel()
		h := first.withTest(t)
		mount := h.runTine("fork", "main")
		h.runScript(mount.Path, "rm top/data/large")
		watcher, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Close(watcher)) }()
		_, err = unix.InotifyAddWatch(watcher, mount.Path+"/top/data", unix.IN_MOVED_TO)
		require.NoError(t, err)
		h.requireRestore(mount, mount, source)
		events := make([]byte, 4096)
		length, err := unix.Read(watcher, events)
		require.NoError(t, err)
		require.Contains(t, string(events[:length]), "large")
	})
}
