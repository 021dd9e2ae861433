package snapshot

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	defaultCacheBytes = 64 << 20
	minRetryDelay     = 20 * time.Millisecond
	maxRetryDelay     = time.Second
)

// ReaderConfig configures a Reader. The zero value is valid.
type ReaderConfig struct {
	// NodeCacheBytes and FrameCacheBytes bound the decoded nodes and file data in memory. Each defaults to 64 MiB.
	NodeCacheBytes, FrameCacheBytes int64
	// RetryTimeout is how long one read retries an unavailable source. With 0 it does not retry.
	RetryTimeout time.Duration
}

// Reader reads snapshots, and verifies every object before it returns any of its bytes. It is safe for concurrent use.
// Its results are shared, so callers must not modify them.
//
// Its methods fail with errcode.Corrupt if the store has no good copy of an object, and with errcode.Unavailable if
// the source cannot be reached. A missing pack is never errcode.NotFound, and no error wraps io.EOF.
type Reader struct {
	source       pack.Source
	retryTimeout time.Duration
	nodes        *sizedCache[nodeKey, *tree.Node]
	frames       *sizedCache[pack.Extent, []byte]
	linkCounters *sizedCache[nodeKey, *linkCounter]
	newestTimes  *sizedCache[object.Digest, subtreeTime]
	// skipsCorruptDirectories is set by WithoutCorruptDirectories.
	skipsCorruptDirectories bool
	// unstoredNodes holds the nodes of a preview, which have no locator.
	unstoredNodes map[object.Digest]*tree.Node
}

// nodeKey includes the locator: two copies of a node have the same digest, but may point into different packs.
type nodeKey struct {
	ref       tree.Ref
	entryType tree.Type
}

func newNodeKey(ref tree.Ref, entryType tree.Type) nodeKey {
	ref.Summary = tree.Summary{} // Not every reference to a node has it.
	return nodeKey{ref, entryType}
}

// NewReader returns a Reader of the packs in source.
func NewReader(source pack.Source, config ReaderConfig) *Reader {
	return &Reader{
		source:       source,
		retryTimeout: config.RetryTimeout,
		nodes:        newSizedCache[nodeKey, *tree.Node](cmp.Or(config.NodeCacheBytes, defaultCacheBytes)),
		frames:       newSizedCache[pack.Extent, []byte](cmp.Or(config.FrameCacheBytes, defaultCacheBytes)),
		linkCounters: newSizedCache[nodeKey, *linkCounter](linkCacheBytes),
		newestTimes:  newSizedCache[object.Digest, subtreeTime](newestTimeCacheBytes),
	}
}

// WithRetryTimeout returns a Reader that shares r's caches and has another ReaderConfig.RetryTimeout.
func (r *Reader) WithRetryTimeout(timeout time.Duration) *Reader {
	derived := *r
	derived.retryTimeout = timeout
	return &derived
}

// WithoutCorruptDirectories returns a Reader that shares r's caches. Its Lookup, ResolvePath, ListEntries and searches
// of hard links leave out the entries that they cannot read because a directory is corrupt.
func (r *Reader) WithoutCorruptDirectories() *Reader {
	derived := *r
	derived.skipsCorruptDirectories = true
	return &derived
}

// filterDirectoryError returns err, from the read of a directory, unless r skips that directory.
func (r *Reader) filterDirectoryError(err error) error {
	if r.skipsCorruptDirectories && errors.Is(err, errcode.Corrupt) {
		return nil
	}
	return err
}

// Prefetch hints that the extents will be read soon. It never blocks.
func (r *Reader) Prefetch(extents ...pack.Extent) { r.source.Prefetch(extents...) }

// ReadNode returns the node ref, which is the content of an entry of type entryType or a part of it.
func (r *Reader) ReadNode(ctx context.Context, ref tree.Ref, entryType tree.Type) (*tree.Node, error) {
	return r.readNode(ctx, ref, entryType, func(*tree.Delta) bool { return true })
}

// readNode is ReadNode, except that it returns nil for an uncached delta for which needsBase is false.
func (r *Reader) readNode(
	ctx context.Context, ref tree.Ref, entryType tree.Type, needsBase func(*tree.Delta) bool,
) (*tree.Node, error) {
	if !ref.Locator.IsStored() {
		if ref == tree.EmptyDirectory {
			return &tree.Node{}, nil
		}
		if node := r.unstoredNodes[ref.Digest]; node != nil {
			return node, nil
		}
		return nil, errcode.Corrupt.Errorf("node %s has no locator", ref.Digest)
	}
	if node, isCached := r.nodes.get(newNodeKey(ref, entryType)); isCached {
		return node, nil
	}
	stored, err := r.fetchNode(ctx, ref, entryType)
	node := stored.full
	if err == nil && stored.delta != nil {
		if !needsBase(stored.delta) {
			return nil, nil
		}
		node, err = r.applyDelta(ctx, ref, stored.delta, stored.annotation)
	}
	if err != nil {
		return nil, err
	}
	r.cacheNode(ref, entryType, node, stored.size)
	return node, nil
}

// CheckNode verifies the frame of the node ref. It reads neither the cache of nodes, nor the base of a delta.
func (r *Reader) CheckNode(ctx context.Context, ref tree.Ref, entryType tree.Type) error {
	_, err := r.fetchNode(ctx, ref, entryType)
	return err
}

// storedNode is a verified frame, which has either a full node or a delta.
type storedNode struct {
	full       *tree.Node
	delta      *tree.Delta
	annotation []byte
	// size is that of the decoded frame and of a delta's base.
	size int
}

func (r *Reader) fetchNode(ctx context.Context, ref tree.Ref, entryType tree.Type) (stored storedNode, err error) {
	buffer := decodeBuffers.Get().(*decodeBuffer) // A node shares no memory with its stored form.
	defer decodeBuffers.Put(buffer)
	err = r.fetchFrame(ctx, ref, buffer[:], func(data, annotation []byte) (err error) {
		stored = storedNode{annotation: annotation, size: len(data)}
		if entryType == tree.Directory && tree.IsDelta(data) {
			if stored.delta, err = tree.DecodeDelta(data, ref); err != nil {
				return err
			}
			stored.size += int(stored.delta.Base.Size)
			return stored.delta.DecodeSummaries(annotation)
		}
		if stored.full, err = tree.DecodeNode(data, ref, entryType); err != nil {
			return err
		}
		return stored.full.DecodeSummaries(annotation)
	})
	return stored, err
}

func (r *Reader) cacheNode(ref tree.Ref, entryType tree.Type, node *tree.Node, storedSize int) {
	size := storedSize + (cap(node.Entries)+cap(node.Children))*int(unsafe.Sizeof(tree.Entry{}))
	r.nodes.put(newNodeKey(ref, entryType), node, int64(size))
}

func decodeFrame(frame, buffer []byte, verify func(frame, annotation []byte) error) error {
	annotation, err := pack.GetAnnotation(frame)
	if err != nil {
		return err
	}
	data, err := pack.DecodeFrameInto(buffer, frame)
	if err != nil {
		return err
	}
	return verify(data, annotation)
}

// readFrame passes the nearest copy of extent to verify, or with isReread the copy of each endpoint of the store.
func (r *Reader) readFrame(
	ctx context.Context, extent pack.Extent, isReread bool, buffer []byte, verify func(frame, annotation []byte) error,
) error {
	readFrom := func(ctx context.Context, read func(context.Context, pack.Extent) ([]byte, error)) error {
		frame, err := read(ctx, extent)
		if errors.Is(err, errcode.NotFound) {
			return errcode.Corrupt.Errorf("%s", err.Error())
		} else if err != nil {
			return err
		}
		return decodeFrame(frame, buffer, verify)
	}
	if !isReread {
		return readFrom(ctx, r.source.Read)
	}
	return store.FindGoodCopy(ctx, func(ctx context.Context) error { return readFrom(ctx, r.source.Reread) })
}

// fetchFrame passes the decoded frame that holds ref to verify, and fetches other copies until verify accepts one.
// The frame may be in buffer, which may be nil.
func (r *Reader) fetchFrame(
	ctx context.Context, ref tree.Ref, buffer []byte, verify func(frame, annotation []byte) error,
) error {
	isReread := false
	deadline := time.Now().Add(r.retryTimeout)
	delay := minRetryDelay
	for {
		attemptStart := time.Now()
		err := r.readFrame(ctx, ref.Locator.Extent, isReread, buffer, verify)
		switch {
		case err == nil, errors.Is(err, errcode.Unsupported):
			return err
		case errors.Is(err, errcode.Corrupt):
			if isReread {
				return errcode.Corrupt.Errorf(
					"the store has no good copy of object %s in %s: %s; "+
						"restore that pack, or use a checkpoint that `tine verify` accepts",
					ref.Digest, ref.Locator.Extent, err.Error(),
				)
			}
			isReread = true
		case ctx.Err() != nil, time.Now().Add(delay + time.Since(attemptStart)).After(deadline):
			// Another attempt would take as long as this one, and so end after the deadline.
			return newSourceError(ref.Locator.Extent, err)
		default:
			select {
			case <-time.After(delay/2 + rand.N(delay/2)):
			case <-ctx.Done():
			}
			delay = min(2*delay, maxRetryDelay)
		}
	}
}

// newSourceError does not wrap the io.EOF of a closed connection, which a parser would take for the end of the file.
func newSourceError(extent pack.Extent, err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errcode.Unavailable.Errorf("read %s: %s", extent, err.Error())
	}
	return errcode.Unavailable.Errorf("read %s: %w", extent, err)
}
