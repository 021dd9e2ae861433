package storage

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestCorruptTableIsNeitherArchivedNorExtracted(t *testing.T) {
	t.Parallel()
	directory := mustOpen(t, vfs.NewMem())
	installArchive(t, directory, buildArchive(t, 5, "value"), 1)
	stateName := directory.state.name
	names, err := directory.fs.List(directory.join(stateName))
	require.NoError(t, err)
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })]
	file, err := directory.fs.OpenReadWrite(directory.join(stateName, table), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 4)
	require.NoError(t, errors.Join(err, file.Close()))

	var archive bytes.Buffer
	require.ErrorIs(t, directory.state.WriteArchive(&archive), errcode.Corrupt)
	require.ErrorIs(t, context.Cause(directory.Health()), errcode.Corrupt)
	require.ErrorIs(t, directory.Close(), errcode.Corrupt)

	receiver := mustOpen(t, vfs.NewMem())
	require.NoError(t, tar.NewWriter(&archive).Close())
	_, err = receiver.ReadArchive(&archive)
	require.ErrorContains(t, err, "table "+table)
	requireOneState(t, receiver)
	require.NoError(t, receiver.Close())
}
