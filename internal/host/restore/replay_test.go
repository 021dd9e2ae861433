package restore

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// applyReplay repeats the restore of f on a new directory with the files of head.
func (f *fixture) applyReplay(head files, startTime time.Time, freeBytes int64) (*fixture, error) {
	next := newFixture(f.T, head, head)
	next.config.Layer = emptyLayer{next, freeBytes}
	next.config.TimeMode = OrderedTimes
	next.config.Replay = &Replay{
		Abandoned: next.build(f.readSnapshot(f.config.From).GetChange()),
		Restored:  next.build(f.readSnapshot(f.config.To).GetChange()),
		StartTime: startTime,
	}
	return next, next.restore()
}

func TestReplayKeepsAnOutputStaleBeyondTheCopyLimit(t *testing.T) {
	t.Parallel()
	const inputBytes = 1 << 20
	f := restoreStaleOutput(t, files{"input": newFileAt(2, strings.Repeat("x", inputBytes))})
	f.requireContents(f.config.To)
	next, err := f.applyReplay(f.readSnapshot(f.config.To), time.Now(), inputBytes)
	next.requireOlder("output", "input")
	require.ErrorIs(t, err, ErrReplayTooLarge)
}

func TestReplayKeepsAnOutputOlderThanAnEditInTheSecondOfItsRestore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now() // The clock of synctest starts at a whole second.
		head := files{"generated.py": newFileAt(1, "same"), "output": newFileAt(2, "target")}
		from := files{
			"generated.py": newFileAt(startTime.Unix(), "same"), "output": newFileAt(startTime.Unix(), "abandoned"),
		}
		f := newFixture(t, from, head)
		f.config.TimeMode = OrderedTimes
		f.config.NotBefore = startTime
		require.NoError(t, f.restore())
		edited := newFile("edited")
		edited.ModTime = tree.NewTimestamp(f.readLive()["output"].ModTime.Time().Add(2 * timeWindow))
		head["input"] = edited
		next, err := f.applyReplay(head, startTime, 1<<30)
		require.NoError(t, err)
		next.requireOlder("output", "input")
		require.Equal(t, edited.ModTime, next.readLive()["input"].ModTime)
	})
}

func TestReplayKeepsAnOutputOlderThanAnEditWithinItsWindow(t *testing.T) {
	t.Parallel()
	startTime := time.Now().Add(-time.Hour)
	newFileAfter := func(delay time.Duration) snapshottest.File {
		file := newFile("later")
		file.ModTime = tree.NewTimestamp(startTime.Add(delay))
		return file
	}
	head := files{"first": newFileAt(1, "target"), "output": newFileAt(900, "target")}
	f := newFixture(t, files{"first": newFileAt(901, "abandoned"), "output": newFileAt(902, "abandoned")}, head)
	for index := range int64(100) {
		head[fmt.Sprint("unpacked", index)] = newFileAt(2+index, "")
	}
	head["input"] = newFileAfter(5 * time.Millisecond)
	head["next"] = newFileAfter(6 * time.Millisecond)
	head["last"] = newFileAfter(time.Second)
	next, err := f.applyReplay(head, startTime, 1<<30)
	require.NoError(t, err)
	next.requireOlder("output", "input")
	next.requireOlder("input", "next")
	require.Equal(t, head["last"], next.readLive()["last"])
	next.requireContents(next.config.To)
}
