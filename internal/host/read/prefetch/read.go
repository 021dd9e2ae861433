package prefetch

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// A job that moves from one subdirectory to the next within sequentialPause is reading their parent in path order.
	sequentialPause = 500 * time.Millisecond
	// The read-ahead for such a job doubles with each step.
	minWindowBytes = 1 << 20
	maxWindowBytes = 8 << 20
	// Dense reads in a large directory predict reads of its first maxLargeFileCount chunked files.
	maxLargeFileCount = 16
	// After scatteredReadCount reads in a large directory, in any order, all of its own files are fetched.
	scatteredReadCount = 8
)

// ObserveRead fetches the files around one that a job reads, and selects those that go into the kernel's caches.
func (p *Prefetcher) ObserveRead(tag uint32, directory *lowerfs.Directory, file tree.Ref) lowerfs.Population {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	jobs := p.getSnapshotState(directory)
	p.fetchAround(directory, jobs)
	state := p.getDirectoryState(directory)
	order := getState(p.readOrders, tag)
	order.addRead(&state.missHistory, file)
	// The threads of a search share the files of a directory in no order.
	isSelective := order.isSelective() && !jobs.listings.isRecentlyListed(state)
	state.hasDenseReads = state.hasDenseReads || state.predictsRest(directory.Entry.Ref.Size, isSelective)
	switch {
	case directory.IsSmall():
	case state.readCount == denseReadCount:
		p.submit(func(ctx context.Context) { p.fetchDenseDirectory(ctx, directory.Entry.Ref) })
	case state.readCount == scatteredReadCount:
		p.submit(func(ctx context.Context) { p.fetchOwnFiles(ctx, directory.Entry.Ref, maxWindowBytes) })
	}
	scope := p.selectScope(directory, state, isSelective)
	if scope != nil {
		state.isPopulated = true
		jobs.listings.addDenseRead(directory, state)
	}
	// A job that has listed the directory will list the subdirectories itself.
	return lowerfs.Population{Scope: scope, IsFlat: state.wasListed}
}

// fetchDenseDirectory fetches the start of a large directory's subtree, and of its first chunked files.
func (p *Prefetcher) fetchDenseDirectory(ctx context.Context, directory tree.Ref) {
	entries, _ := p.reader.ReadEntries(ctx, directory, 0) // It is empty after an error.
	for index, count := 0, 0; index < len(entries) && count < maxLargeFileCount; index++ {
		if entries[index].Type == tree.File && entries[index].Ref.Level > 0 {
			p.prefetchIfChunked(&entries[index])
			count++
		}
	}
	w := &walker{reader: p.reader, remainingBytes: minWindowBytes, includesData: true, isRecursive: true}
	w.walkDirectory(ctx, directory)
	w.flush()
}

// fetchOwnFiles fetches up to byteBudget of the single-blob files directly in directory.
func (p *Prefetcher) fetchOwnFiles(ctx context.Context, directory tree.Ref, byteBudget int64) {
	for start := uint64(0); start < directory.Size && byteBudget > 0; {
		entries, err := p.reader.ReadEntries(ctx, directory, start)
		if err != nil {
			return
		}
		extents := limitExtents(snapshot.ListFileExtents(entries), uint32(byteBudget))
		p.reader.Prefetch(extents...)
		byteBudget -= pack.SumLengths(extents) + minEntryCost*int64(len(entries))
		start += uint64(len(entries))
	}
}

// fetchAround fetches the rest of the small subtree or the large directory in which a job reads, and what follows those
// in path order. It needs p.mutex.
func (p *Prefetcher) fetchAround(directory *lowerfs.Directory, jobs *snapshotState) {
	if directory.Entry.Layout == nil {
		return
	}
	for directory.Parent.IsSmall() {
		directory = directory.Parent
	}
	jobs.unreadCount = 0
	if state := p.getDirectoryState(directory); !state.hasFetchedFiles {
		state.hasFetchedFiles = true
		if directory.IsSmall() {
			p.reader.Prefetch(directory.Entry.Layout.Data...)
			p.submit(func(ctx context.Context) { p.prefetchLargeFiles(ctx, directory.Entry.Ref) })
			jobs.readBytes += pack.SumLengths(directory.Entry.Layout.Data)
		} else {
			p.submit(func(ctx context.Context) {
				if entries, err := p.reader.ReadEntries(ctx, directory.Entry.Ref, 0); err == nil {
					p.reader.Prefetch(limitExtents(snapshot.ListFileExtents(entries), minWindowBytes)...)
				}
			})
		}
		jobs.packageCount++
		if directory.IsRootInUse() {
			p.widen(&directory.GetRoot().Entry, jobs)
		}
	}
	now := time.Now()
	var firstRead []*lowerfs.Directory
	for reached := directory; reached.Parent != nil; reached = reached.Parent {
		state := getState(p.directories, reached.Entry.Ref)
		if state.lastReadAt.IsZero() {
			firstRead = append(firstRead, reached)
		}
		state.lastReadAt = now
	}
	if len(firstRead) > 0 && directory.IsRootInUse() {
		// One task, because waking a worker costs more than most of these calls.
		p.submit(func(ctx context.Context) {
			for _, reached := range firstRead {
				p.readAheadIfSequential(ctx, reached, now)
			}
		})
	}
}

// readAheadIfSequential runs after the first read below directory, which was at readAt.
func (p *Prefetcher) readAheadIfSequential(ctx context.Context, directory *lowerfs.Directory, readAt time.Time) {
	// Both are empty after an error.
	before, after, _ := p.reader.ReadSiblings(ctx, directory.Parent.Entry.Ref, directory.Entry.Name)
	previous := findLastDirectory(before)
	if previous == nil || !p.wasReadToEnd(ctx, previous, readAt) {
		return
	}
	p.mutex.Lock()
	window := min(max(2*getState(p.directories, previous.Ref).window, minWindowBytes), maxWindowBytes)
	getState(p.directories, directory.Entry.Ref).window = window
	p.mutex.Unlock()
	w := &walker{reader: p.reader, remainingBytes: window, includesData: true, isRecursive: true}
	w.walkEntries(ctx, []tree.Entry{directory.Entry})
	w.walkEntries(ctx, after)
	w.flush()
}

// wasReadToEnd reports whether the last small subtree of directory was read shortly before readAt. A read anywhere in a
// large directory is no evidence: some job has nearly always just read one of its packages.
func (p *Prefetcher) wasReadToEnd(ctx context.Context, directory *tree.Entry, readAt time.Time) bool {
	p.mutex.Lock()
	state, isTracked := p.directories.Peek(directory.Ref)
	isRecent := isTracked && readAt.Sub(state.lastReadAt) < sequentialPause
	p.mutex.Unlock()
	if !isRecent || directory.Layout.Complete {
		return isRecent
	}
	entries, _, _ := p.reader.ReadSiblings(ctx, directory.Ref, afterLastName)
	last := findLastDirectory(entries)
	return last == nil || p.wasReadToEnd(ctx, last, readAt)
}

// afterLastName sorts after every valid name.
var afterLastName = strings.Repeat("\xff", tree.MaxNameLength+1)

// findLastDirectory returns the last of entries that is a directory and not empty, or nil.
func findLastDirectory(entries []tree.Entry) *tree.Entry {
	for index := range slices.Backward(entries) {
		if entries[index].Layout != nil {
			return &entries[index]
		}
	}
	return nil
}

// prefetchLargeFiles fetches the start of each chunked file in a small subtree, which its layout does not cover.
func (p *Prefetcher) prefetchLargeFiles(ctx context.Context, directory tree.Ref) {
	for entry, err := range p.reader.ListEntries(ctx, directory) {
		switch {
		case err != nil:
		case entry.Type == tree.Directory:
			p.prefetchLargeFiles(ctx, entry.Ref)
		default:
			p.prefetchIfChunked(entry)
		}
	}
}

func (p *Prefetcher) prefetchIfChunked(entry *tree.Entry) {
	if entry.Type == tree.File && entry.Ref.Level > 0 && entry.Ref.Size <= maxLargeFileBytes {
		p.submit(func(ctx context.Context) { _ = p.reader.PrefetchFile(ctx, entry.Ref) })
	}
}

// maxLargeFileBytes leaves out archives and git packs,
// which a job that reads their neighbours seldom reads from the start.
const maxLargeFileBytes = 32 << 20
