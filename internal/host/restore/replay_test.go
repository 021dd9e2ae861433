package restore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
