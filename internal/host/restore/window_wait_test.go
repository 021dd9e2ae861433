package restore

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// newLongWindowFixture returns a restore whose window has 500 ms, and ends with the file "output".
func newLongWindowFixture(t *testing.T) *fixture {
	from := files{"input": newFileAt(1, "first")}
	to := files{"input": newFileAt(1, "first"), "output": newFileAt(900, "first")}
	for index := range int64(499) {
		to[fmt.Sprint("generated/", index)] = newFileAt(2+index, "")
	}
	f := newFixture(t, from, to)
	f.config.TimeMode = OrderedTimes
	return f
}

func TestEditDuringTheWaitForAWindowIsNewerThanARestoredOutput(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"saved", "excluded", "changing"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newLongWindowFixture(t)
			// The edit falls in the wait. If the plan has outlasted the window, a later call makes it.
			isEdited := false
			editInput := sync.OnceFunc(func() {
				isEdited = true
				require.NoError(t, os.Chtimes(filepath.Join(f.path, "input"), time.Time{}, time.Now()))
			})
			f.config.ReportProgress = func(fileCount, _ int64) {
				if fileCount == 0 {
					editInput()
				}
			}
			f.config.ListChanges = func(context.Context, []string) ([]string, error) {
				editInput()
				switch kind {
				case "saved":
					return []string{"input"}, nil
				case "changing":
					return nil, snapshot.ErrChanged
				}
				return nil, nil
			}
			f.config.ListExcluded = func(context.Context, bool) ([]string, error) {
				if isEdited && kind == "excluded" {
					return []string{"input"}, nil
				}
				return nil, nil
			}
			f.onCall = func(method string) error {
				if method == "WithExtraSpace" {
					editInput()
				}
				return nil
			}
			result, err := Apply(t.Context(), f.config, func() error { return nil })
			require.NoError(t, err)
			f.requireOlder("output", "input")
			f.requireOlder("generated/498", "output")
			require.Len(t, result.Warnings, 1)
			require.Contains(t, result.Warnings[0], "during the restore")
		})
	}
}

func TestWaitForAWindowReportsProgressAndEndsWithItsContext(t *testing.T) {
	t.Parallel()
	f := newLongWindowFixture(t)
	f.config.NotBefore = time.Now().Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var reportCount atomic.Int64
	f.config.ReportProgress = func(fileCount, _ int64) {
		if fileCount == 0 && reportCount.Add(1) == 3 {
			cancel()
		}
	}
	_, err := Apply(ctx, f.config, func() error { return nil })
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, f.config.Views.IsEmpty(), "the next restore would have to wait for this window")
	f.requireContents(f.config.From)
}

func TestUnorderedReplayAfterALongWindowKeepsAnOutputOlderThanALaterEdit(t *testing.T) {
	t.Parallel()
	startTime := time.Now().Add(-time.Hour)
	edited := newFile("edited")
	edited.ModTime = tree.NewTimestamp(startTime.Add(50 * time.Millisecond))
	restored := files{"notes": newFileAt(1, "target"), "output": newFileAt(900, "target")}
	for index := range int64(100) {
		restored[fmt.Sprint("generated", index)] = newFileAt(2+index, "")
	}
	first := newFixture(t, files{"notes": newFileAt(901, "abandoned")}, files{"notes": restored["notes"]})
	head := maps.Clone(restored)
	head["input"] = edited
	next, err := first.applyReplay(head, startTime, 1<<30)
	require.NoError(t, err)
	next.config.TimeMode = CurrentTimes
	next.config.Replay = &Replay{
		Abandoned: next.config.Replay.Restored, Restored: next.build(restored.GetChange()),
		StartTime: startTime.Add(20 * time.Millisecond),
	}
	require.NoError(t, next.restore())
	next.requireOlder("output", "input")
	next.requireContents(next.config.To)
}
