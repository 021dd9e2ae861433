package patch_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/git/patch"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestLimitedPatchHasOnlyWholeFilesAndNamesTheRest(t *testing.T) {
	t.Parallel()
	reader, roots := buildSnapshots(t, files{}, files{
		"a": snapshottest.NewFile("first\n"), "b": snapshottest.NewFile(strings.Repeat("line\n", 100_000)),
		"c": snapshottest.NewFile(strings.Repeat("\x00", 2*patch.MaxTextSize)), "d": snapshottest.NewFile("last\n"),
		".git/config": snapshottest.NewFile("untracked\n"),
	})
	selection, err := snapshot.NewSelection([]string{"d", "a", ".git/config"})
	require.NoError(t, err)
	var expected, actual bytes.Buffer
	require.NoError(t, patch.Options{Selection: selection}.Write(t.Context(), &expected, reader, roots[0], roots[1]))
	require.Equal(t, 2, strings.Count(expected.String(), "diff --git"))

	options := patch.Options{MaxBytes: uint64(expected.Len())}
	err = options.Write(t.Context(), &actual, reader, roots[0], roots[1])
	require.ErrorIs(t, err, errcode.LimitExceeded)
	require.ErrorContains(t, err, `["b" "c"]:`)
	require.Equal(t, expected.String(), actual.String())

	options.Selection = selection
	require.NoError(t, options.Write(t.Context(), &actual, reader, roots[0], roots[1]))
	options.MaxBytes--
	require.ErrorContains(t, options.Write(t.Context(), &actual, reader, roots[0], roots[1]), `["d"]`)
}

func TestLimitedPatchStopsAfterSomeOmittedFiles(t *testing.T) {
	t.Parallel()
	added := files{}
	for index := range 100 {
		added[fmt.Sprintf("%03d", index)] = snapshottest.NewFile("text\n")
	}
	reader, roots := buildSnapshots(t, files{}, added)
	err := patch.Options{MaxBytes: 1}.Write(t.Context(), &bytes.Buffer{}, reader, roots[0], roots[1])
	require.ErrorContains(t, err, `"019"] and any file after those`)
}

func TestStatCountsTheLinesOfThePatch(t *testing.T) {
	t.Parallel()
	newFile := snapshottest.NewFile
	reader, roots := buildSnapshots(t, files{
		"edited": newFile("a\n-- b\nc\n"), "deleted": newFile("a\nb"), "mode": newFile("a\n"), "type": newFile("a"),
	}, files{
		"edited": newFile("a\n++ b\n@@ c\nc\n"), "mode": newExecutable("a\n"), "type": newSymlink("a"),
		"binary": newFile("\x00\n"), "large": newFile(strings.Repeat("a\n", patch.MaxTextSize)), "empty": newFile(""),
		".git/index": newFile("a\n"),
	})
	changes, _, err := reader.SummarizeChanges(t.Context(), roots[0], roots[1], 100)
	require.NoError(t, err)
	stats, count, err := patch.Measure(t.Context(), reader, roots[0], roots[1], changes)
	require.NoError(t, err)
	require.Len(t, changes, count)
	require.Equal(t, map[string]patch.Stat{
		"edited":  {AddedLineCount: 2, DeletedLineCount: 1, OldSize: 9, NewSize: 14},
		"deleted": {DeletedLineCount: 2, OldSize: 3},
		"mode":    {OldSize: 2, NewSize: 2},
		"type":    {AddedLineCount: 1, DeletedLineCount: 1, OldSize: 1, NewSize: 1},
		"binary":  {IsBinary: true, NewSize: 2},
		"large":   {IsBinary: true, NewSize: 2 * patch.MaxTextSize},
		"empty":   {},
	}, stats)
}
