package restore

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// limitedLayer is an emptyLayer with a limit on inodes.
type limitedLayer struct {
	Layer
	free space
}

func (l limitedLayer) GetFreeSpace() (byteCount, inodeCount int64, err error) {
	return l.free.byteCount, l.free.inodeCount, nil
}

func TestCopiesForNewTimesLeaveHalfOfTheFreeSpace(t *testing.T) {
	t.Parallel()
	// Each newer file has three directories of its own, so its copy takes four blocks and four inodes.
	const newerCount = 20
	for name, test := range map[string]struct {
		free                        space
		restoredBytes, touchedCount int
		oldCounts                   []int
	}{
		"enough space":        {space{1 << 30, 1 << 20}, 1, newerCount, []int{0}},
		"few inodes":          {space{1 << 30, 81}, 1, 10, []int{0, maxSearchCount}},
		"no inode":            {space{1 << 30, 0}, 1, 0, []int{0}},
		"few blocks":          {space{80 * blockBytes, 1 << 20}, 1, 10, []int{0, maxSearchCount}},
		"large restored file": {space{1 << 20, 1 << 20}, 2 << 20, 0, []int{0}},
	} {
		for _, oldCount := range test.oldCounts {
			t.Run(fmt.Sprintf("%s and %d old files", name, oldCount), func(t *testing.T) {
				from := files{"Makefile": newFileAt(0, "")}
				for index := range oldCount {
					from[fmt.Sprint("a/", index)] = newFileAt(0, "")
				}
				for index := range int64(newerCount) {
					from[fmt.Sprintf("p%d/b/c/newer", index)] = newFileAt(10+index, "")
				}
				to := maps.Clone(from)
				to["output"] = newFileAt(1, strings.Repeat("x", test.restoredBytes))
				f := newFixture(t, from, to)
				f.config.Layer = limitedLayer{emptyLayer{Layer: f}, test.free}
				f.config.TimeMode = OrderedTimes
				f.config.ListUntracked = listNoPaths
				p, err := newPlan(t.Context(), f.config)
				require.NoError(t, err)
				touchedCount := 0
				for _, current := range p.nodes {
					if current.action == editFile {
						touchedCount++
					}
				}
				require.LessOrEqual(t, touchedCount, test.touchedCount)
				require.Equal(t, test.touchedCount < newerCount, len(p.warnings) == 1, p.warnings)
			})
		}
	}
}

func TestHolesOfARestoredFileTakeNoSpace(t *testing.T) {
	t.Parallel()
	const holeBlockCount = 1 << 20
	p := &plan{}
	p.addStagedEntry("sparse", &tree.Entry{Type: tree.File, Ref: tree.Ref{
		Size: holeBlockCount*tree.BlockSize + 100, Summary: tree.Summary{HoleBlockCount: holeBlockCount},
	}})
	require.EqualValues(t, blockBytes+100, p.staged.byteCount)
}

func TestRestoreFarBeyondTheFreeInodesIsRejectedInItsPlan(t *testing.T) {
	t.Parallel()
	const excessCount = 100
	to := files{"added": newFile("")}
	for index := range fixedInodeCount + maxLentInodeCount + excessCount - 2 {
		to[fmt.Sprint("new/", index)] = newFile("")
	}
	f := newFixture(t, files{}, to)
	f.config.Layer = limitedLayer{f, space{1 << 30, excessCount}}
	_, err := newPlan(t.Context(), f.config)
	require.NoError(t, err)

	f.config.Layer = limitedLayer{f, space{1 << 30, excessCount - 1}}
	_, err = newPlan(t.Context(), f.config)
	require.ErrorIs(t, err, errcode.NoSpace)
	require.ErrorContains(t, err, `below "new"`)
}
