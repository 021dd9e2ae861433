package patch

import (
	"bytes"
	"context"

	"github.com/rogpeppe/go-internal/diff"
	"golang.org/x/sync/semaphore"
)

// MaxLineCount bounds the lines of all files that this process compares at a time, at about 170 bytes of memory each.
// A file that has more in its two versions together is streamed whole.
const MaxLineCount = 1 << 20

var lineBudget = semaphore.NewWeighted(MaxLineCount)

func countLines(oldText, newText []byte) int64 {
	return int64(bytes.Count(oldText, []byte("\n")) + bytes.Count(newText, []byte("\n")))
}

// compareLines returns a unified diff. It does no I/O, so a slow client holds no part of lineBudget.
func compareLines(ctx context.Context, oldText, newText []byte) ([]byte, error) {
	lineCount := countLines(oldText, newText)
	if err := lineBudget.Acquire(ctx, lineCount); err != nil {
		return nil, err
	}
	defer lineBudget.Release(lineCount)
	return diff.Diff("", oldText, "", newText), nil
}
