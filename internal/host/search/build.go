package search

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxShardRowCount keeps a row's position within 16 bits.
	maxShardRowCount = 1 << 14
	// maxShardKeyCount bounds a worker's memory, at 6 bytes for each key. Most text has a fifth as many keys as bytes.
	maxShardKeyCount = 32 << 20
)

var errEndOfContent = errors.New("the rest of the file is not indexed")

// contentReader is not safe for concurrent use.
type contentReader struct {
	reader  *snapshot.Reader
	scanner *snapshot.BlobScanner
	buffer  []byte
	keys    keySet
}

func newContentReader(reader *snapshot.Reader) *contentReader {
	return &contentReader{reader: reader, scanner: reader.NewBlobScanner()}
}

// scanFile replaces r.keys with those of the content of file, whose path is path, and returns the content's flags.
func (r *contentReader) scanFile(ctx context.Context, path string, file tree.Ref) (flags, error) {
	r.keys.reset()
	content, err := r.readContent(ctx, file)
	if err != nil {
		return 0, fmt.Errorf("read %q: %w", path, err)
	}
	text, result := classifyContent(content)
	if result&flagBinary == 0 && uint64(len(content)) < file.Size {
		text = nil
		result = flagUnindexed
	}
	if isIgnoreFile(path) {
		result |= classifyIgnoreFile(content)
	}
	r.keys.addTrigrams(text, contentSalt)
	return result, nil
}

// readContent stops after binaryPrefixBytes or more if file is binary, or larger than maxContentBytes.
func (r *contentReader) readContent(ctx context.Context, file tree.Ref) ([]byte, error) {
	if file.Size == 0 {
		return nil, nil
	}
	if file.Level == 0 {
		return r.scanner.ReadBlob(ctx, file)
	}
	r.buffer = r.buffer[:0]
	err := r.reader.ReadChunks(ctx, file, func(data []byte, _ bool) error {
		r.buffer = append(r.buffer, data...)
		if len(r.buffer) >= binaryPrefixBytes &&
			(file.Size > maxContentBytes || slices.Contains(r.buffer[:binaryPrefixBytes], 0)) {
			return errEndOfContent
		}
		return nil
	})
	if errors.Is(err, errEndOfContent) {
		err = nil
	}
	return r.buffer, err
}

// pendingEntry is an entry whose content has not been read.
type pendingEntry struct {
	path      string
	entryType tree.Type
	flags     flags
	content   tree.Ref
}

// batch has the entries of one shard.
type batch struct {
	firstID uint32
	entries []pendingEntry
	// maxKeyCount is what the entries can have at most.
	maxKeyCount uint64
}

// builder writes an index. One goroutine walks the tree and writes its pages, and workers write the shards.
type builder struct {
	reader *snapshot.Reader
	writer *fileWriter
	// newPacer returns what one goroutine calls after each piece of work. The result may block.
	newPacer       func() func(context.Context) error
	reportProgress func(fileCount, byteCount int64)

	nextID  uint32
	pending batch
	batches chan batch
	// shardMutex guards manifest.Shards. The other fields of manifest belong to the walk.
	shardMutex sync.Mutex
	manifest   manifest
}

func (b *builder) build(ctx context.Context, root tree.Entry, workerCount int) error {
	b.batches = make(chan batch)
	group, ctx := errgroup.WithContext(ctx)
	for range workerCount {
		group.Go(func() error { return b.writeShards(ctx) })
	}
	group.Go(func() (err error) {
		defer close(b.batches)
		b.manifest.Root, err = b.writeDirectory(ctx, "", root.Ref, b.newPacer())
		if err != nil || len(b.pending.entries) == 0 {
			return err
		}
		return b.submitBatch(ctx)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	slices.SortFunc(b.manifest.Shards, func(left, right shard) int { return cmp.Compare(left.FirstID, right.FirstID) })
	return b.writer.finish(&b.manifest)
}

// writeDirectory does not enter a directory with flagDiagnostic, which is a candidate as a whole.
func (b *builder) writeDirectory(
	ctx context.Context, directory string, content tree.Ref, pace func(context.Context) error,
) (subtree, error) {
	ids := subtree{Start: b.nextID}
	var rows []row
	var entries []pendingEntry
	for entry, err := range b.reader.ListEntries(ctx, content) {
		if err != nil {
			return ids, fmt.Errorf("list %q: %w", directory, err)
		}
		path := snapshot.JoinPath(directory, entry.Name)
		current := newRow(path, entry)
		if current.isEntered() {
			if current.below, err = b.writeDirectory(ctx, path, entry.Ref, pace); err != nil {
				return ids, err
			}
		}
		rows = append(rows, current)
		entries = append(entries, pendingEntry{path, entry.Type, current.flags, entry.Ref})
	}
	if uint64(b.nextID)+uint64(len(rows)) > math.MaxInt32 {
		return ids, fmt.Errorf("the snapshot has more than %d entries", math.MaxInt32)
	}
	ids.OwnStart = b.nextID
	for pageRows := range slices.Chunk(rows, maxPageRowCount) {
		offset, ends, err := b.writer.appendRecords(encodePage(directory, pageRows))
		if err != nil {
			return ids, err
		}
		b.manifest.Pages = append(b.manifest.Pages, page{FirstID: b.nextID, Length: ends[0], Offset: offset})
		b.nextID += uint32(len(pageRows))
	}
	ids.End = b.nextID
	for _, entry := range entries {
		if err := b.addEntry(ctx, entry); err != nil {
			return ids, err
		}
	}
	return ids, pace(ctx)
}

func newRow(path string, entry *tree.Entry) row {
	return row{
		name: entry.Name, entryType: entry.Type, flags: classifyEntry(path, entry),
		digest: shortenDigest(entry.Ref.Digest),
	}
}

func (r *row) isEntered() bool { return r.entryType == tree.Directory && r.flags&flagDiagnostic == 0 }

func (b *builder) addEntry(ctx context.Context, entry pendingEntry) error {
	b.pending.entries = append(b.pending.entries, entry)
	if entry.entryType == tree.File {
		b.manifest.FileCount++
		b.pending.maxKeyCount += min(entry.content.Size, hashCount) + uint64(len(entry.path))
	}
	if len(b.pending.entries) < maxShardRowCount && b.pending.maxKeyCount < maxShardKeyCount {
		return nil
	}
	return b.submitBatch(ctx)
}

func (b *builder) submitBatch(ctx context.Context) error {
	select {
	case b.batches <- b.pending:
		b.pending = batch{firstID: b.pending.firstID + uint32(len(b.pending.entries))}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *builder) writeShards(ctx context.Context) error {
	contents := newContentReader(b.reader)
	defer contents.scanner.Close()
	encoder := new(shardEncoder)
	for current := range b.batches {
		pace := b.newPacer()
		for _, entry := range current.entries {
			if entry.entryType == tree.File {
				contentFlags, err := contents.scanFile(ctx, entry.path, entry.content)
				if err != nil {
					return err
				}
				entry.flags |= contentFlags
				contents.keys.addTrigrams([]byte(getPathText(entry.path)), pathSalt)
				encoder.keys = append(encoder.keys, contents.keys.keys...)
				b.reportProgress(1, int64(entry.content.Size))
			}
			encoder.keys = entry.flags.appendKeys(encoder.keys)
			encoder.rowEnds = append(encoder.rowEnds, uint32(len(encoder.keys)))
			if err := pace(ctx); err != nil {
				return err
			}
		}
		offset, ends, err := b.writer.appendRecords(encoder.encodeBlocks()...)
		if err = cmp.Or(err, pace(ctx)); err != nil {
			return err
		}
		b.shardMutex.Lock()
		b.manifest.Shards = append(b.manifest.Shards,
			shard{FirstID: current.firstID, RowCount: uint32(len(current.entries)), Offset: offset, BlockEnds: ends})
		b.shardMutex.Unlock()
	}
	return nil
}
