package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

func TestCopiesOfSparseFilesExceedTheLargestFileOfExt4(t *testing.T) {
	const fileBytes, fileCount = 1 << 40, 17
	f := newFixture(t, nil)
	f.config.Directory = filepath.Join(createHostDisk(t, "1G").path, "layers")
	f.start(CreateOptions{})
	for index := range fileCount {
		name := fmt.Sprintf("%02d", index)
		file := f.openFile(name, os.O_WRONLY|os.O_CREATE)
		_, err := file.WriteAt([]byte(name), fileBytes-2)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	captured := f.takeCapture(CaptureOptions{CopyAll: true})
	f.runShell("rm *")

	changes, err := captured.Change.List()
	require.NoError(t, err)
	require.Len(t, changes, fileCount)
	for _, change := range changes {
		content, err := change.Open()
		require.NoError(t, err)
		offset, err := content.(snapshot.SparseContent).FindData(0)
		require.NoError(t, err)
		require.Greater(t, offset, int64(fileBytes-1<<30))
		var actual [2]byte
		_, err = content.ReadAt(actual[:], fileBytes-2)
		require.NoError(t, errors.Join(err, content.Close()))
		require.Equal(t, change.Name, string(actual[:]))
	}
}
