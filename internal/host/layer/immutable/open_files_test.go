package immutable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/handles"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

func TestFileIsVisitedAfterSomeOfItsHandlesAreClosed(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	device, inode := fd.GetIdentity(int(file.Fd()))
	for _, kind := range []handles.Kind{handles.Descriptor, handles.Mapping} {
		open := handles.Handle{Kind: kind, Inode: inode, Path: fd.GetPath(int(file.Fd()))}
		closed := handles.Handle{Kind: kind, Inode: inode, Path: file.Name() + ".missing"}
		find := func(uint64) ([]handles.Handle, error) { return []handles.Handle{closed, open, closed}, nil }
		var visited []openFile
		require.NoError(t, Layer{Device: device}.visitOpenFiles(find, func(file openFile) error {
			visited = append(visited, file)
			return nil
		}))
		require.Len(t, visited, 1)
		require.Equal(t, kind == handles.Mapping, visited[0].isMapped)
	}
}
