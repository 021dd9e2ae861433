package e2e

import (
	"strconv"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// evictInodes makes the kernel drop the unused inodes of the mount at path and of the host's lower filesystem,
// as memory pressure would. Reconfiguring a filesystem does that without touching any other.
func (h host) evictInodes(path string) {
	h.Helper()
	lowers, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		return mount.FSType != "fuse.tine" || !strings.HasPrefix(mount.Mountpoint, h.node.Directory+"/"), false
	})
	require.NoError(h, err)
	require.Len(h, lowers, 1)
	for _, mountPoint := range []string{path, lowers[0].Mountpoint} {
		filesystem, err := unix.Fspick(unix.AT_FDCWD, mountPoint, unix.FSPICK_CLOEXEC)
		require.NoError(h, err)
		require.NoError(h, unix.FsconfigReconfigure(filesystem))
		require.NoError(h, unix.Close(filesystem))
	}
}

func TestInodeNumbersAreSignedAndStable(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", `mkdir -p directory/sub; ln -s written symlink
		for name in read written renamed linked directory/sub/file; do echo $name > $name; done`)
	mount := first.runTine("fork", "main").Path
	const list = `stat -c %i read written linked symlink directory directory/sub/file re*ed`
	other := second.runTine("fork", "main", "--owner", jobOwner).Path
	require.Equal(t, first.runScript(mount, list), second.runScript(other, list))

	for _, root := range []string{local, mount} {
		before := first.runScript(root, list)
		for number := range strings.FieldsSeq(before) {
			_, err := strconv.ParseInt(number, 10, 64)
			require.NoError(t, err)
		}
		require.Equal(t, "integer\n", first.runScript(root, `sqlite3 :memory: "select typeof($(stat -c %i read))"`))
		first.runScript(root, `echo more | tee -a written directory/sub/file; mv renamed relocated
			ln linked link; touch -h symlink`)
		require.Equal(t, before, first.runScript(root, list), "after copy-up")
		if root == mount {
			first.evictInodes(mount)
			first.runTine("host", "upgrade")
			require.Equal(t, before, first.runScript(root, list), "after eviction and a new worker")
		}
	}
}

func TestSnapshotFilesListNoExtendedAttributes(t *testing.T) {
	t.Parallel()
	h := startHost(t, devcluster.Options{ServerCount: 1})
	local := h.importScript("main", `mkdir directory; echo data > directory/file; ln -s file directory/symlink`)
	for _, root := range []string{local, h.runTine("fork", "main").Path} {
		require.Equal(t, "[] [] []\n", h.runScript(root, scriptPrelude+`cd directory
			python <<< 'import os; print(*(os.listxattr(name, follow_symlinks=False)
				for name in (".", "file", "symlink")))'
			cp --preserve=xattr file copy`))
	}
}

func TestToolsFindTheHolesOfASnapshotFile(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	local := first.importScript("main", `truncate -s 1G empty sparse; head -c 3M /dev/urandom | tee dense |
		dd of=sparse bs=1M seek=500 conv=notrunc status=none`)
	for _, root := range []string{local, second.runTine("fork", "main").Path} {
		require.Equal(t, "0 3 3 3 3\n", second.runScript(root, `cp sparse copy; tar -cSf archive sparse
			echo $(du -k empty dense sparse copy archive | awk '{print int($1 / 1024)}')`))
	}
}
