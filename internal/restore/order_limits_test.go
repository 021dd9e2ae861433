package restore

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/restore/view"
)

func TestStaleOutputStaysStaleBeyondTheSearchLimit(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "restore-stale-in-large-mount", "the output looks fresh") {
		return
	}
	from := files{"Makefile": newFileAt(0, ""), "input": newFileAt(2, "")}
	for index := range int64(maxSearchCount) {
		from[fmt.Sprint("newer/", index)] = newFileAt(3+index, "")
	}
	to := maps.Clone(from)
	from["output"] = newFileAt(9001, "abandoned")
	to["output"] = newFileAt(1, "stale")
	f := newFixture(t, from, to)
	f.config.Layer = emptyLayer{f, 1 << 30}
	f.config.HasOldTimes = true
	require.NoError(t, f.restore())
	live := f.readLive()
	require.Negative(t, view.CompareTimes(live["output"].ModTime, live["input"].ModTime), "the output looks fresh")
}
