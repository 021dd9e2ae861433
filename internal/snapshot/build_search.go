package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// A search may cost a small share of the upload that it could save, so each kind of work has a price in bytes of the
// build's input.
const (
	// minSearchBytes is the input below which a build does not search for small files. Files that replace others are
	// rarely copies, and need minEditSearchBytes.
	minSearchBytes     = 32 << 10
	minEditSearchBytes = 1 << 20
	// bytesPerScannedEntry pays for one entry of a node in memory, and bytesPerIndexedEntry for its digest in a map.
	bytesPerScannedEntry = 2
	bytesPerIndexedEntry = 32
	// freeEntryCount is added to both budgets, and maxEntryCount bounds both.
	freeEntryCount = 4096
	maxEntryCount  = 1 << 19
	// bytesPerFetchedNode pays for a node that is not in memory. Only files with new names count towards it.
	bytesPerFetchedNode = 1 << 20
	maxFetchedNodeCount = 256
	fetchConcurrency    = 32
	fetchTimeBudget     = time.Second
	// maxSimilarCount bounds the files whose chunks a new large file is compared with.
	maxSimilarCount = 2
)

// contentSearch finds stored files by content, wherever they are in the head, the base or the references.
//
// Snapshots have no index by digest, so it scans directory nodes: those below Change.Sources, then those that the
// Reader has in memory, then some others. A job that copies a file has just made the Reader load the nodes above it.
// The scan starts at the first query, and resumes at later ones as the input grows. A miss costs only an upload.
// A nil contentSearch finds nothing.
type contentSearch struct {
	builder *builder
	sources []Origin

	// mutex guards the fields below. It is held while nodes are fetched.
	mutex     sync.Mutex
	isStarted bool
	// pending holds the directory nodes that are yet to be scanned, and uncached those of them that need a fetch.
	pending, uncached []searchedNode
	isQueued          map[object.Digest]bool
	// unindexed holds the scanned entries whose small files are not yet in blobs.
	unindexed []*scannedEntries
	// blobs is keyed by the first bytes of a digest, and largeFiles by size.
	blobs      map[uint64]indexedBlob
	largeFiles map[uint64][]candidate
	// largeSources holds the large files among sources.
	largeSources                             []candidate
	scannedCount, indexedCount, fetchedCount int64
	fetchTime                                time.Duration
	// newBytes is the size of the files with new names that were searched for.
	newBytes int64
}

type searchedNode struct {
	ref            tree.Ref
	referenceIndex int
}

type scannedEntries struct {
	entries        []tree.Entry
	referenceIndex int
}

func (l *scannedEntries) getPosition(entry *tree.Entry) blobPosition {
	return blobPosition{
		source: frameSource{existing: entry.Ref.Locator.Extent},
		start:  entry.Ref.Locator.Start,
		leaf:   l,
	}
}

type indexedBlob struct {
	entry      *tree.Entry
	leaf       *scannedEntries
	isRepeated bool
}

// findBlob returns the position of a stored file of one blob with the content of ref.
// It fetches nodes only if isNewName is true.
func (s *contentSearch) findBlob(ctx context.Context, ref tree.Ref, isNewName bool) blobPosition {
	if s == nil {
		return blobPosition{}
	}
	if input := s.builder.submittedBytes.Load(); input < minSearchBytes || (!isNewName && input < minEditSearchBytes) {
		return blobPosition{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNewName {
		s.newBytes += int64(ref.Size)
	}
	for {
		found, isFound := s.blobs[binary.LittleEndian.Uint64(ref.Digest[:])]
		if isFound && found.entry.Ref.Digest == ref.Digest {
			position := found.leaf.getPosition(found.entry)
			position.isRepeated = found.isRepeated
			return position
		}
		switch {
		case s.indexedCount >= s.getBudget(bytesPerIndexedEntry):
			return blobPosition{}
		case len(s.unindexed) > 0:
			s.indexNext()
		case s.scanNext(ctx):
		case !isNewName || !s.fetchNodes(ctx):
			return blobPosition{}
		}
	}
}

// findLargeFiles returns the stored files that have the given size, and those among sources that are closest to it.
// It fetches nodes only if isNewName is true, because another file is more likely an edit than a copy.
func (s *contentSearch) findLargeFiles(
	ctx context.Context, size uint64, isNewName bool,
) (sameSize, similar []candidate) {
	if s == nil {
		return nil, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNewName {
		s.newBytes += int64(size)
	}
	for isScanning := true; isScanning; {
		isScanning = s.scanNext(ctx) || (isNewName && len(s.largeFiles[size]) == 0 && s.fetchNodes(ctx))
	}
	getDistance := func(c candidate) uint64 { return max(c.entry.Ref.Size, size) - min(c.entry.Ref.Size, size) }
	slices.SortFunc(s.largeSources, func(a, b candidate) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return slices.Clip(s.largeFiles[size]), slices.Clone(s.largeSources[:min(len(s.largeSources), maxSimilarCount)])
}

func (s *contentSearch) getBudget(bytesPerEntry int64) int64 {
	return min(freeEntryCount+s.builder.submittedBytes.Load()/bytesPerEntry, maxEntryCount)
}

// scanNext takes one step that needs no fetch, and reports false if there is none or the budget allows none.
func (s *contentSearch) scanNext(ctx context.Context) bool {
	switch {
	case !s.isStarted:
		s.start(ctx)
	case s.scannedCount >= s.getBudget(bytesPerScannedEntry):
		return false
	case len(s.pending) > 0:
		next := s.pending[0]
		s.pending = s.pending[1:]
		if node, isCached := s.builder.reader.nodes.peek(newNodeKey(next.ref, tree.Directory)); isCached {
			s.scanNode(node, next.referenceIndex)
		} else {
			s.uncached = append(s.uncached, next)
		}
	default:
		return false
	}
	return true
}

func (s *contentSearch) start(ctx context.Context) {
	s.isStarted = true
	s.isQueued = map[object.Digest]bool{}
	s.blobs = map[uint64]indexedBlob{}
	s.largeFiles = map[uint64][]candidate{}
	for _, source := range s.sources {
		// The build reads these paths in any case, and reports an error there.
		if entry, _ := s.builder.resolveOrigin(ctx, source); entry != nil {
			s.scanNode(&tree.Node{Entries: []tree.Entry{*entry}}, noReference)
			if entry.Type == tree.File && entry.Ref.Size > object.MaxChunkSize {
				s.largeSources = append(s.largeSources, candidate{entry, noReference})
			}
		}
	}
	for _, root := range s.builder.listRootCandidates() {
		s.enqueue(root.entry.Ref, root.referenceIndex)
	}
}

func (s *contentSearch) enqueue(ref tree.Ref, referenceIndex int) {
	if ref.Size > 0 && !s.isQueued[ref.Digest] {
		s.isQueued[ref.Digest] = true
		s.pending = append(s.pending, searchedNode{ref, referenceIndex})
		s.scannedCount += 16 // A map insertion and a cache lookup.
	}
}

func (s *contentSearch) scanNode(node *tree.Node, referenceIndex int) {
	for index := range node.Children {
		s.enqueue(node.Children[index].Ref, referenceIndex)
	}
	for index := range node.Entries {
		switch entry := &node.Entries[index]; {
		case entry.Type == tree.Directory:
			s.enqueue(entry.Ref, referenceIndex)
		case entry.Ref.Size > object.MaxChunkSize:
			s.largeFiles[entry.Ref.Size] = append(s.largeFiles[entry.Ref.Size], candidate{entry, referenceIndex})
		}
	}
	s.scannedCount += int64(len(node.Entries))
	s.unindexed = append(s.unindexed, &scannedEntries{node.Entries, referenceIndex})
}

func (s *contentSearch) indexNext() {
	next := s.unindexed[0]
	s.unindexed = s.unindexed[1:]
	s.indexedCount += int64(len(next.entries))
	for index := range next.entries {
		entry := &next.entries[index]
		if !s.builder.isSharedBlob(entry) {
			continue
		}
		prefix := binary.LittleEndian.Uint64(entry.Ref.Digest[:])
		known, isKnown := s.blobs[prefix]
		if !isKnown {
			known = indexedBlob{entry: entry, leaf: next}
		}
		known.isRepeated = known.isRepeated || known.entry.Ref.Locator != entry.Ref.Locator
		s.blobs[prefix] = known
	}
}

// fetchNodes scans some of the uncached nodes, which it reads concurrently, and reports false if it may read none.
func (s *contentSearch) fetchNodes(ctx context.Context) bool {
	budget := min(s.newBytes/bytesPerFetchedNode, maxFetchedNodeCount) - s.fetchedCount
	wave := s.uncached[:min(int64(len(s.uncached)), budget, fetchConcurrency)]
	timeBudget := cmp.Or(s.builder.config.OptionalReadTimeout, fetchTimeBudget)
	if len(wave) == 0 || s.fetchTime >= timeBudget || s.scannedCount >= s.getBudget(bytesPerScannedEntry) {
		return false
	}
	s.uncached = s.uncached[len(wave):]
	s.fetchedCount += int64(len(wave))
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, timeBudget-s.fetchTime)
	defer cancel()
	nodes := make([]*tree.Node, len(wave))
	var group sync.WaitGroup
	for index, next := range wave {
		group.Go(func() {
			nodes[index], _ = s.builder.reader.WithRetryTimeout(0).ReadNode(ctx, next.ref, tree.Directory)
		})
	}
	group.Wait()
	s.fetchTime += time.Since(start)
	for index, node := range nodes {
		if node != nil {
			s.scanNode(node, wave[index].referenceIndex)
		}
	}
	return true
}
