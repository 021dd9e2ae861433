package snapshot

import (
	"cmp"
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	newestTimeCacheBytes = 32 << 20
	// minCachedEntryCount is the size of the smallest subtree whose newest mtime is cached.
	minCachedEntryCount = 64
	// timeWalkerCount bounds the goroutines that one FindNewestTime adds.
	timeWalkerCount = 32
)

// subtreeTime describes everything below a directory.
type subtreeTime struct {
	newest     tree.Timestamp
	entryCount int64
}

// FindNewestTime returns the newest mtime of the regular files and directories at any depth below directory, or the
// minimum timestamp if there is none. Results are cached by digest, so it reads only what no earlier call has read.
// reportProgress is called, concurrently, for each directory that it lists.
func (r *Reader) FindNewestTime(
	ctx context.Context, directory *tree.Entry, reportProgress func(),
) (tree.Timestamp, error) {
	walk := timeWalk{reader: r, slots: make(chan struct{}, timeWalkerCount), reportProgress: reportProgress}
	found, err := walk.visitDirectory(ctx, directory)
	return found.newest, err
}

type timeWalk struct {
	reader         *Reader
	slots          chan struct{}
	reportProgress func()
}

func (w timeWalk) visitDirectory(ctx context.Context, directory *tree.Entry) (subtreeTime, error) {
	if cached, isCached := w.reader.newestTimes.get(directory.Ref.Digest); isCached {
		return cached, nil
	}
	w.reportProgress()
	if directory.Layout != nil {
		w.reader.Prefetch(directory.Layout.Trees...)
	}
	total := subtreeTime{newest: tree.Timestamp{Seconds: math.MinInt64}, entryCount: int64(directory.Ref.Size)}
	var mutex sync.Mutex
	addTime := func(added subtreeTime) {
		mutex.Lock()
		defer mutex.Unlock()
		total.entryCount += added.entryCount
		if added.newest.Seconds > total.newest.Seconds ||
			added.newest.Seconds == total.newest.Seconds && added.newest.Nanoseconds > total.newest.Nanoseconds {
			total.newest = added.newest
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	err := w.visitChildren(ctx, directory, group, addTime)
	// A failure on another goroutine cancels ctx, so that failure is the cause of err.
	if err := cmp.Or(group.Wait(), err); err != nil {
		return subtreeTime{}, err
	}
	if total.entryCount >= minCachedEntryCount {
		w.reader.newestTimes.put(directory.Ref.Digest, total, 0)
	}
	return total, nil
}

func (w timeWalk) visitChildren(
	ctx context.Context, directory *tree.Entry, group *errgroup.Group, addTime func(subtreeTime),
) error {
	for entry, err := range w.reader.ListEntries(ctx, directory.Ref) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if entry.Type != tree.Symlink {
			addTime(subtreeTime{newest: entry.ModTime})
		}
		if entry.Type != tree.Directory {
			continue
		}
		visit := func() error {
			below, err := w.visitDirectory(ctx, entry)
			addTime(below)
			return err
		}
		select {
		case w.slots <- struct{}{}:
			group.Go(func() error {
				defer func() { <-w.slots }()
				return visit()
			})
		default:
			if err := visit(); err != nil {
				return err
			}
		}
	}
	return nil
}
