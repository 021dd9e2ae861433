package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
	"unsafe"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	defaultCacheBytes = 64 << 20
	// maxRereadCount lets a corrupt object be asked of each replica of a store.
	maxRereadCount = 3
	minRetryDelay  = 20 * time.Millisecond
	maxRetryDelay  = time.Second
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
// the source cannot be reached. A missing pack is never errcode.NotFound.
type Reader struct {
	source       pack.Source
	retryTimeout time.Duration
	nodes        *sizedCache[nodeKey, *tree.Node]
	frames       *sizedCache[pack.Extent, []byte]
	linkCounters *sizedCache[nodeKey, *linkCounter]
	newestTimes  *sizedCache[object.Digest, subtreeTime]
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

// Prefetch hints that the extents will be read soon. It never blocks.
func (r *Reader) Prefetch(extents ...pack.Extent) { r.source.Prefetch(extents...) }

// ReadNode returns the node ref, which is the content of an entry of type entryType or a part of it.
func (r *Reader) ReadNode(ctx context.Context, ref tree.Ref, entryType tree.Type) (*tree.Node, error) {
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
	var node *tree.Node
	err := r.fetchFrame(ctx, ref, func(data, annotation []byte) (err error) {
		node, err = tree.DecodeNode(data, ref, entryType)
		if err != nil {
			return err
		}
		if err := node.DecodeSummaries(annotation); err != nil {
			return err
		}
		r.cacheNode(ref, entryType, node, len(data))
		return nil
	})
	return node, err
}

func (r *Reader) cacheNode(ref tree.Ref, entryType tree.Type, node *tree.Node, storedSize int) {
	size := storedSize + (cap(node.Entries)+cap(node.Children))*int(unsafe.Sizeof(tree.Entry{}))
	r.nodes.put(newNodeKey(ref, entryType), node, int64(size))
}

// ReadBlob returns a chunk, a symlink's target, or a file whose Ref has level 0.
func (r *Reader) ReadBlob(ctx context.Context, ref tree.Ref) ([]byte, error) {
	if ref.Level > 0 {
		return nil, fmt.Errorf("object %s is an index node, not a blob", ref.Digest)
	}
	if !ref.Locator.IsStored() {
		zeros := object.GetZeros(int(ref.Size))
		if ref.Size == object.MaxChunkSize && ref.Digest == object.ZeroChunkDigest {
			return zeros, nil
		}
		return extractBlob(zeros, ref)
	}
	if frame, isCached := r.frames.get(ref.Locator.Extent); isCached {
		if blob, err := extractBlob(frame, ref); err == nil {
			return blob, nil
		}
	}
	var blob []byte
	err := r.fetchFrame(ctx, ref, func(frame, _ []byte) (err error) {
		blob, err = extractBlob(frame, ref)
		if err == nil {
			r.frames.put(ref.Locator.Extent, frame, int64(cap(frame)))
		}
		return err
	})
	return blob, err
}

func extractBlob(frame []byte, ref tree.Ref) ([]byte, error) {
	start := uint64(ref.Locator.Start)
	end := start + ref.Size
	if end > uint64(len(frame)) {
		return nil, errcode.Corrupt.Errorf("blob ends at byte %d of a frame of %d bytes", end, len(frame))
	}
	blob := frame[start:end:end]
	if digest := object.Hash(blob); digest != ref.Digest {
		return nil, errcode.Corrupt.Errorf("blob has digest %s, expected %s", digest, ref.Digest)
	}
	return blob, nil
}

func decodeFrame(frame []byte, verify func(frame, annotation []byte) error) error {
	annotation, err := pack.GetAnnotation(frame)
	if err != nil {
		return err
	}
	data, err := pack.DecodeFrame(frame)
	if err != nil {
		return err
	}
	return verify(data, annotation)
}

// fetchFrame passes the decoded frame that holds ref to verify, and fetches other copies until verify accepts one.
func (r *Reader) fetchFrame(ctx context.Context, ref tree.Ref, verify func(frame, annotation []byte) error) error {
	read := r.source.Read
	rereadCount := 0
	deadline := time.Now().Add(r.retryTimeout)
	delay := minRetryDelay
	for {
		attemptStart := time.Now()
		frame, err := read(ctx, ref.Locator.Extent)
		if err == nil {
			err = decodeFrame(frame, verify)
		}
		switch {
		case err == nil, errors.Is(err, errcode.Unsupported):
			return err
		case errors.Is(err, errcode.Corrupt), errors.Is(err, errcode.NotFound):
			rereadCount++
			if rereadCount > maxRereadCount {
				return errcode.Corrupt.Errorf(
					"the store has no good copy of object %s in %s: %s; "+
						"restore that pack, or use a checkpoint that `tine verify` accepts",
					ref.Digest, ref.Locator.Extent, err.Error(),
				)
			}
			read = r.source.Reread
		case ctx.Err() != nil, time.Now().Add(delay + time.Since(attemptStart)).After(deadline):
			// Another attempt would take as long as this one, and so end after the deadline.
			return errcode.Unavailable.Errorf("read %s: %w", ref.Locator.Extent, err)
		default:
			select {
			case <-time.After(delay/2 + rand.N(delay/2)):
			case <-ctx.Done():
			}
			delay = min(2*delay, maxRetryDelay)
		}
	}
}
