package e2e

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

func TestKnownDifferencesFromExt4(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	first.importScript(
		"main", `for name in mapped unlinked plain changed; do echo old > $name; done; mkdir -p directory/sub`,
	)
	mount := first.runTine("fork", "main")
	evaluate := func(h host, path, code string) string {
		return h.runScript(
			path,
			scriptPrelude+"python <<'END'\nimport errno, mmap, os, stat\ntry: "+code+
				"\nexcept OSError as error: print(errno.errorcode[error.errno])\nEND",
		)
	}
	for code, expected := range map[string]string{
		`f = os.open("mapped", os.O_RDONLY); m = mmap.mmap(f, 0, prot=mmap.PROT_READ); ` +
			`os.write(os.open("mapped", os.O_WRONLY), b"new"); print(m[:3], os.read(f, 3))`: "b'old' b'new'",

		`f = os.open("unlinked", os.O_RDONLY); os.unlink("unlinked"); ` +
			`print(os.fstat(f).st_nlink); os.fchmod(f, 0o600)`: "1\nEEXIST",

		`print(os.stat("directory").st_nlink)`:                                         "1",
		`s = os.stat("plain"); print(s.st_atime_ns == s.st_ctime_ns == s.st_mtime_ns)`: "True",
		`os.getxattr("plain", "user.name")`:                                            "ENOTSUP",
		`os.mknod("whiteout", stat.S_IFCHR, 0)`:                                        "EPERM",
		`os.mknod("null", stat.S_IFCHR | 0o666, os.makedev(1, 3)); open("null")`:       "EACCES",

		`os.setxattr("changed", "user.name", b"x"); os.chown("changed", 7, 7); ` +
			`os.link("changed", "second"); print(os.listxattr("second"))`: "['user.name']",
	} {
		require.Equal(t, expected+"\n", evaluate(first, mount.Path, code), code)
	}
	first.runTine("checkpoint", mount.Workspace)
	require.Equal(t, "0 False []\n", evaluate(second, second.runTine("fork", mount.Workspace).Path,
		`s = os.stat("changed"); print(s.st_uid, os.path.exists("null"), os.listxattr("changed"))`))
}

func TestRenamingADirectoryWithALongPath(t *testing.T) {
	t.Parallel()
	first, second := startHosts(t, devcluster.Options{ServerCount: 1})
	parent := strings.Repeat("p", 200)
	name := strings.Repeat("n", 100)
	local := first.importScript(
		"main", fmt.Sprintf("mkdir -p %s/%s/sub; cd %[1]s/%[2]s; head -c 1M /dev/urandom > sub/file", parent, name),
	)
	mount := first.runTine("fork", "main")
	checkSaved := func() (uploadedBytes uint64) {
		uploadedBytes = first.runTine("checkpoint", mount.Workspace).UploadedBytes
		requireEqualContents(t, local, second.runTine("fork", mount.Workspace).Path)
		return uploadedBytes
	}
	for _, root := range []string{local, mount.Path} {
		require.NoError(t, os.Rename(root+"/"+parent+"/"+name, root+"/"+parent+"/renamed"))
	}
	require.Less(t, checkSaved(), uint64(10_000))

	// Another parent needs the whole original path in the redirect, whose limit is a setting of the machine.
	limit, err := strconv.Atoi(
		strings.TrimSpace(first.runScript("", "cat /sys/module/overlay/parameters/redirect_max")),
	)
	require.NoError(t, err)
	if err := os.Rename(mount.Path+"/"+parent+"/renamed", mount.Path+"/moved"); limit < len("/"+parent+"/"+name) {
		require.ErrorIs(t, err, syscall.EXDEV)
		first.runScript(mount.Path, "mv "+parent+"/renamed moved")
	} else {
		require.NoError(t, err)
	}
	first.runScript(local, "mv "+parent+"/renamed moved")
	checkSaved()
}
