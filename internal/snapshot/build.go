package snapshot

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

// singlePackBytes is how much a build on top of a head stores before it separates trees from file data.
const singlePackBytes = 4 << 20

// BuildConfig configures Build.
type BuildConfig struct {
	// Head is the snapshot that the changes apply to, and Base the one that FromBase names. Either may be nil.
	// The result may refer to objects of both.
	Head, Base *tree.Entry
	// References are further snapshots whose objects the result may reuse.
	References []tree.Entry
	Packs      pack.WriterConfig
	Rewrite    RewriteHint
	// SkipsRewrites keeps the build from storing unchanged objects again, whether for Rewrite or for a better layout.
	SkipsRewrites bool
	// IsRarelyForked says that few hosts will read the snapshot, so its own large directories are not merged, and
	// its scattered files are not stored together again.
	IsRarelyForked bool
	// AllowsDeltas lets a changed directory be stored as a tree.Delta, which release 0.3.0 cannot read.
	AllowsDeltas bool
	// StoresAllChanges stores every listed file and directory, even if a stored object or the whole head is equal.
	// Entries that no change lists keep their objects. It implies SkipsRewrites.
	StoresAllChanges bool
	// MatchesHead, if set, reports whether the head can stand for root, which differs from it. reader reads both.
	// It is called before the first upload, and not at all for a build that fills a pack.
	MatchesHead func(ctx context.Context, reader *Reader, head, root tree.Entry) bool
	// OnRewrite, if set, is called before each such rewrite.
	OnRewrite func()
	// OptionalReadTimeout, if not 0, replaces the time budgets of the reads that only improve the layout or save bytes.
	OptionalReadTimeout time.Duration
	// ReportProgress, if set, is called concurrently with the files and bytes read since its last call.
	ReportProgress func(fileCount, byteCount int64)
	// AdmitBytes, if set, is called from one goroutine before each batch of files is read, with the size of all files
	// up to the end of that batch. It may block, to bound the memory of concurrent builds.
	AdmitBytes func(ctx context.Context, totalBytes int64) error
}

// BuildResult is a snapshot whose objects are all durable.
type BuildResult struct {
	Root  tree.Entry
	Packs []pack.Info
	// UsedReferences holds the indexes of the References that Root may refer to.
	UsedReferences []int
}

// GetUploadedBytes returns the total size of the new packs.
func (r *BuildResult) GetUploadedBytes() int64 {
	var total int64
	for _, info := range r.Packs {
		total += info.Size
	}
	return total
}

// Build applies changes, uploads the objects that are new, and returns the resulting snapshot.
// It reads its own new packs through reader if an upload is left in doubt.
// If the snapshot equals or matches the head, it returns the head and no packs.
func Build(ctx context.Context, reader *Reader, changes Change, config BuildConfig) (*BuildResult, error) {
	sharedBytes := 0
	if config.Head != nil || config.Base != nil {
		sharedBytes = singlePackBytes
	}
	b := newBuilder(reader, config)
	b.writer = pack.NewWriter(ctx, config.Packs, sharedBytes)
	b.rewriter = newRewriter(reader, config)
	if len(b.listRootCandidates()) > 0 {
		b.search = &contentSearch{builder: b, sources: changes.Sources}
	}
	root, err := b.run(ctx, changes)
	if err != nil {
		b.writer.Abort()
		return nil, err
	}
	if config.Head != nil && !config.StoresAllChanges && (root.IsEquivalent(config.Head) || b.matchesHead(ctx, root)) {
		b.writer.Abort()
		return &BuildResult{Root: *config.Head}, nil
	}
	result, err := b.finishPacks(ctx, root)
	if err != nil {
		return nil, err
	}
	for index := range config.References {
		if b.isReferenceUsed[index].Load() {
			result.UsedReferences = append(result.UsedReferences, index)
		}
	}
	return result, nil
}

// matchesHead is BuildConfig.MatchesHead for the built root.
func (b *builder) matchesHead(ctx context.Context, root tree.Entry) bool {
	if b.config.MatchesHead == nil || b.writer.HasFullPack() {
		return false
	}
	reader := b.reader.WithRetryTimeout(0)
	reader.source = openPackSource{Source: reader.source, writer: b.writer}
	return b.config.MatchesHead(ctx, reader, *b.config.Head, root)
}

// openPackSource also reads the packs that writer has yet to upload.
type openPackSource struct {
	pack.Source
	writer *pack.Writer
}

func (s openPackSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if data, isOpen := s.writer.ReadOpen(extent); isOpen {
		return data, nil
	}
	return s.Source.Read(ctx, extent)
}

// Preview is Build without storage. The Reader that it returns reads the directories of the resulting snapshot,
// but not its new files, so it serves for comparing that snapshot with others.
func Preview(ctx context.Context, reader *Reader, changes Change, config BuildConfig) (tree.Entry, *Reader, error) {
	derived := *reader
	derived.unstoredNodes = map[object.Digest]*tree.Node{}
	b := newBuilder(reader, config)
	b.unstoredNodes = derived.unstoredNodes
	b.rewriter = &rewriter{}
	root, err := b.run(ctx, changes)
	return root, &derived, err
}

// builder is a pipeline of three stages, which keeps path order in the packs while it uses every core:
//
//   - One goroutine walks the changes depth first and groups consecutive files into batches.
//   - A goroutine per batch reads, hashes and compresses its files into one frame.
//   - One goroutine takes the batches in order, appends each frame to a pack, and then stores the directories whose
//     last file was in that batch. By then all of their children have locators.
type builder struct {
	reader   *Reader
	config   BuildConfig
	rewriter *rewriter
	// writer is nil in a preview, which collects its nodes in unstoredNodes.
	writer        *pack.Writer
	unstoredMutex sync.Mutex
	unstoredNodes map[object.Digest]*tree.Node

	// These find content under other paths. builtBlobs belongs to planFrame,
	// and linkedFiles to the walk.
	search      *contentSearch
	planQueue   planQueue
	builtBlobs  recentMap[object.Digest, builtBlob]
	builtParts  builtParts
	linkedFiles map[tree.LinkID]*linkedFile

	isReferenceUsed []atomic.Bool
	group           *errgroup.Group
	// submittedBytes is the size of the files that the walk has passed on for reading.
	submittedBytes atomic.Int64
	openBatch      *batch
	batches        chan *batch
	windowSlots    chan struct{}
}

func newBuilder(reader *Reader, config BuildConfig) *builder {
	if config.ReportProgress == nil {
		config.ReportProgress = func(int64, int64) {}
	}
	return &builder{
		reader:          reader,
		config:          config,
		isReferenceUsed: make([]atomic.Bool, len(config.References)),
		openBatch:       newBatch(0),
		planQueue:       planQueue{waiting: map[int]*batch{}},
		linkedFiles:     map[tree.LinkID]*linkedFile{},
		batches:         make(chan *batch, maxPendingBatchCount),
		windowSlots:     make(chan struct{}, maxWindowCount),
	}
}

func (b *builder) run(ctx context.Context, changes Change) (tree.Entry, error) {
	if changes.Type != tree.Directory || changes.Deleted {
		return tree.Entry{}, errcode.InvalidArgument.Errorf("the root of a snapshot must be a directory")
	}
	var root tree.Entry
	b.group, ctx = errgroup.WithContext(ctx)
	b.group.Go(func() error {
		defer close(b.batches)
		if err := b.walkRoot(ctx, &changes, &root); err != nil {
			return err
		}
		return b.submitBatch(ctx)
	})
	b.group.Go(func() error {
		for next := range b.batches {
			if err := b.storeBatch(ctx, next); err != nil {
				return err
			}
		}
		return nil
	})
	err := b.group.Wait()
	root.Ref.Summary = tree.Summary{} // A stored root has none.
	return root, err
}

// encodeFrame returns nil in a preview, for which appendFrame returns the zero Extent.
func (b *builder) encodeFrame(data []byte) []byte {
	if b.writer == nil || len(data) == 0 {
		return nil
	}
	return pack.EncodeFrame(data)
}

func (b *builder) appendFrame(stream pack.Stream, frame []byte) (pack.Extent, error) {
	if frame == nil {
		return pack.Extent{}, nil
	}
	return b.writer.Append(stream, frame)
}

// ignoreUnreadable drops the error of a read that could only have saved an upload.
func ignoreUnreadable(ctx context.Context, err error) error {
	if errors.Is(err, errcode.Corrupt) || errors.Is(err, errcode.Unavailable) {
		return ctx.Err()
	}
	return err
}
