package localdir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/exclude"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestSwapFilterKeepsOnlyWhatNoSnapshotHolds(t *testing.T) {
	for name, test := range map[string]struct {
		content                                   string
		isAfterCrash, areSnapshotsLost, isOmitted bool
	}{
		"old":                        {content: "old", isOmitted: true},
		"new":                        {content: "new", isOmitted: true},
		"write":                      {content: "job"},
		"write before a crash":       {content: "job", isAfterCrash: true},
		"content of a sibling":       {content: "sibling"},
		"partial copy after a crash": {content: "n\x00", isAfterCrash: true, isOmitted: true},
		"empty copy after a crash":   {content: "", isAfterCrash: true, isOmitted: true},
		"truncation":                 {content: "n"},
		"old with lost snapshots":    {content: "old", areSnapshotsLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			from := f.store(snapshottest.Files{"sub/file": newFile("old"), "sub/sibling": newFile("sibling")})
			to := f.store(snapshottest.Files{"sub/file": newFile("new")})
			filter := &SwapFilter{Reader: f.reader, From: &from, To: &to, IsAfterCrash: test.isAfterCrash}
			if test.areSnapshotsLost {
				filter.Reader = snapshot.NewReader(&snapshottest.Packs{}, snapshot.ReaderConfig{}).WithRetryTimeout(0)
			}
			suffix := getTemporarySuffix(getRestoreID(from, to), "file")
			mounted := snapshottest.Files{"sub/file": newFile("new"), "sub/" + exclude.SwapPrefix + suffix: newFile(test.content)}
			expected := snapshottest.Files{"sub/file": newFile("new")}
			if !test.isOmitted {
				expected["sub/tine-conflict-"+suffix] = newFile(test.content)
			}

			actual, err := f.build(filter.Apply(t.Context(), mounted.GetChange()))
			require.NoError(t, err)
			require.True(t, filter.HasMatch())
			changes, _, err := f.reader.SummarizeChanges(t.Context(), f.store(expected), actual, 10)
			require.NoError(t, err)
			require.Empty(t, changes)
		})
	}
}
