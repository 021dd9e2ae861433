package localdir

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestNoLinkOfProcIsFollowed(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	root := f.store(snapshottest.Files{"file": newFile("x")})
	shared := newSharedDirectory(t)
	private := shared + "/home/project"
	require.NoError(t, os.MkdirAll(private, 0o700))
	require.NoError(t, os.Chmod(private, 0o777))
	opened, err := os.Open(private)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	other := exec.CommandContext(t.Context(), "sleep", "600")
	other.Dir = private
	require.NoError(t, other.Start())
	t.Cleanup(func() { _ = other.Wait() }) // The end of the test kills it.
	require.NoError(t, os.Symlink(GetDescriptorPath(opened), shared+"/link"))

	for _, path := range []string{
		fmt.Sprintf("/proc/%d/cwd", other.Process.Pid), GetDescriptorPath(opened), shared + "/link", "/proc/self/fd",
		fmt.Sprintf("/proc/%d/root%s", other.Process.Pid, shared),
	} {
		t.Run(path, func(t *testing.T) {
			_, err := NewScan(path, nobody, excludeNothing)
			require.Error(t, err)
			require.Equal(t, errcode.PermissionDenied, errcode.Classify(err))
			err = Export(t.Context(), f.reader, root, path+"/new", Retry{}, nobody, ignoreProgress)
			require.Equal(t, errcode.PermissionDenied, errcode.Classify(err))
			_, err = ResolvePath(path, caller.Identity{})
			require.Equal(t, errcode.PermissionDenied, errcode.Classify(err))
		})
	}
	requireNames(t, private)
}

func TestResolverFollowsSymlinksInsideItsRoot(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(root+"/old/logs", 0o755))
	require.NoError(t, os.WriteFile(root+"/file", nil, 0o600))
	for name, target := range map[string]string{
		"relative": "old/logs", "absolute": "/old", "dangling": "/old/missing", "up": "../../old", "loop": "loop",
	} {
		require.NoError(t, os.Symlink(target, root+"/"+name))
	}
	for path, expected := range map[string][2]string{
		"/relative/../job": {"/old", "job"}, "/absolute//logs/.": {"/old/logs", ""}, "/up/../..": {"/", ""},
		"/dangling/child": {"/old", "missing/child"}, "/file": {"/", "file"},
	} {
		resolution, err := Resolver{Root: root}.Resolve(path)
		require.NoError(t, err)
		require.Equal(t, expected, [2]string{resolution.Directory, resolution.Rest}, path)
		id, err := FindDirectoryID(root+resolution.Directory, caller.Identity{})
		require.NoError(t, err)
		require.Equal(t, id, resolution.ID, path)
	}
	for path, expected := range map[string]errcode.Code{
		"/missing/../old": errcode.NotFound, "/file/../old": errcode.InvalidArgument, "/loop": errcode.InvalidArgument,
	} {
		_, err := Resolver{Root: root}.Resolve(path)
		require.Equal(t, expected, errcode.Classify(err), path)
	}
}
