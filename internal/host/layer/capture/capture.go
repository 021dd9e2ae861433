package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// A change within both bounds is copied, so that a job that goes on editing cannot fail the checkpoint.
	smallChangeBytes     = 4 << 20
	smallChangeFileCount = 256
	// pausedCopyBytes bounds the copying of closed files in a pause, to about 10 ms, unless Options.CopyAll is set.
	pausedCopyBytes = 16 << 20
	// optimisticTimeout is how long a small capture looks for a gap in the writes.
	optimisticTimeout = 5 * time.Millisecond
	copierCount       = 4
)

// Options modify one capture.
type Options struct {
	// CopyAll copies every changed file, so that reading the capture never gives snapshot.ErrChanged.
	CopyAll bool
	// NeverFreeze neither pauses nor copies. The result has every change that completed before the call,
	// but is no point-in-time image, and Commit ignores it. Its files have the content of the moment they are read.
	NeverFreeze bool
	// FullScan examines the whole layer instead of relying on hints.
	FullScan bool
	// IsIndependent uses neither hints nor anything that earlier scans and captures have found. The result is relative
	// to the base, so it has the content of every file in the layer. Commit ignores it.
	IsIndependent bool
	// SkipsCorruptDirectories leaves out what a corrupt directory of the base hides, such as names of a hard link.
	// Such a capture must not be committed.
	SkipsCorruptDirectories bool
	// ListsAttributes makes ListExcludedChanges report the saved entries that have an extended attribute too.
	ListsAttributes bool
	// ReportProgress, if set, is called from another goroutine while the capture advances.
	ReportProgress func()
}

// Capture is an image of the changes in a layer. It must be closed, before the layer is.
type Capture struct {
	// Change is nil only if the layer equals the last committed capture. It may list files that did not change.
	Change *snapshot.Change
	// IsRelativeToBase is true if there was no committed capture. Change is then never nil, and may equal the head.
	IsRelativeToBase bool
	// ContentBytes is the total size of the changed files, holes included.
	ContentBytes int64
	// WasPaused is true if writers were paused.
	WasPaused bool

	tracker *Tracker
	options Options
	policy  *Policy
	root    *node
	files   []changedFile
	spool   spool
	// openFiles has the changed files that were open for writing. searchAccess is nil until inspectFiles has run.
	openFiles    openFiles
	searchAccess func() []Access
	// mustCopyOpenFiles is true once a large open file was overwritten before its copy.
	mustCopyOpenFiles bool
	// hasBusyLargeFile is true once a large open file has changed during a try.
	hasBusyLargeFile   bool
	isPaused, isFrozen bool
	// needsFreeze is true once excludePendingFaults has failed.
	needsFreeze bool
	// busyPaths are the files and directories that have changed during the capture, the latest first.
	busyPaths []string
	// hasExclusions is false if the policy excludes nothing in root.
	hasExclusions bool
	// previous is the committed version that Change applies to, and links the plan of root.
	previous      *node
	links         *linkPlan
	changedInodes []watch.Inode
	// moves is nil if the policy has no patterns, or the capture cannot be committed.
	moves moves
}

// Capture returns the changes since the last committed capture. It has every write that completed before the call,
// and is the state of the layer at one instant during the call. Listing its changes can read the base, under ctx.
func (t *Tracker) Capture(ctx context.Context, options Options) (*Capture, error) {
	if options.ReportProgress != nil {
		defer t.progress.startReports(options.ReportProgress)()
	}
	if err := t.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer t.releaseLock()
	if options.IsIndependent {
		t = t.newIndependentTracker()
	}
	if options.SkipsCorruptDirectories {
		defer t.skipCorruptDirectories()()
	}
	t.needsFullScan = t.needsFullScan || options.FullScan || t.committed.Load() == nil
	t.needsRenameCheck = true
	capture := &Capture{
		tracker: t, options: options, openFiles: openFiles{},
		spool: spool{
			directory: t.config.SpoolDirectory, budget: t.config.SpoolMemory, copies: map[watch.Inode]*spooledCopy{},
		},
	}
	err := capture.take(ctx)
	if err == nil {
		err = capture.addLinks(ctx)
	}
	if err != nil {
		capture.Close()
		return nil, err
	}
	capture.hasExclusions = len(t.index.excluded) > 0
	if t.policy.Rules != nil && !options.NeverFreeze && !options.IsIndependent {
		capture.moves = t.index.listMoves()
	}
	return capture, nil
}

// Commit makes later captures relative to this one. Call it once the head is the snapshot that was built from it.
func (c *Capture) Commit() {
	if !c.options.NeverFreeze {
		root := c.root
		frozen := map[signature]bool{}
		for _, file := range c.files {
			version := file.node.signature
			if known := c.openFiles[file.node.inode]; known != nil && !known.isSettled(version) {
				root = markUnsaved(root, file.path)
				frozen[version] = known.wasFrozenAt(version) || c.previous.wasFrozen(version)
			}
		}
		committed := *root
		committed.committedState = &committedState{links: c.links, moves: c.moves, frozen: frozen}
		c.tracker.committed.Store(&committed)
	}
}

// Close releases the copies.
func (c *Capture) Close() { c.spool.close() }

func (c *Capture) findChanges(ctx context.Context) error {
	if err := c.scan(ctx); err != nil {
		return err
	}
	defer c.tracker.progress.beginComputation()()
	committed := c.tracker.committed.Load()
	c.root = c.tracker.index.root
	c.policy = c.tracker.policy
	differ := differ{
		committed:           directoryVersion{node: committed, lower: lowerRoot},
		current:             directoryVersion{node: c.root, lower: lowerRoot},
		policy:              c.policy,
		openFile:            c.openFile,
		isLinked:            c.tracker.index.isLinked,
		isBaseCopy:          c.tracker.isBaseCopy,
		listHeadDirectories: c.tracker.listHeadDirectories,
		linkedFiles:         map[signature]changedFile{},
		listOmissions: func(directory directoryVersion) ([]snapshot.Change, error) {
			return c.policy.listOmissions(ctx, directory)
		},
	}
	c.Change = differ.diffRoots()
	c.IsRelativeToBase = committed == nil
	c.files = differ.files
	c.ContentBytes = 0
	c.previous = committed
	c.changedInodes = differ.changedInodes
	for _, file := range c.files {
		c.ContentBytes += file.node.size
	}
	return differ.err
}

func (c *Capture) openFile(file changedFile) (snapshot.Content, error) {
	if c.options.NeverFreeze && !c.options.IsIndependent {
		return c.tracker.openForPreview(file)
	}
	if open := c.spool.findCopy(file.node.signature); open != nil {
		return open()
	}
	return c.openInPlace(file)
}

func (c *Capture) isSmall() bool {
	return c.ContentBytes <= smallChangeBytes && len(c.files) <= smallChangeFileCount
}

// take repeats tryOnce until no writer interferes, first with the writers running and then with them paused.
func (c *Capture) take(ctx context.Context) error {
	deadline := time.Now().Add(optimisticTimeout)
	err := c.tryOnce(ctx, nil)
	for errors.Is(err, snapshot.ErrChanged) && c.isSmall() && !c.needsFreeze && time.Now().Before(deadline) {
		err = c.tryOnce(ctx, nil)
	}
	if errors.Is(err, snapshot.ErrChanged) {
		err = c.takePaused(ctx)
	}
	if err != nil || !c.options.CopyAll || c.options.NeverFreeze || c.mustCopyOpenFiles {
		return err
	}
	// Large open files are copied with the writers running, unless those overwrite them.
	if err := c.copyFiles(ctx, c.files); !errors.Is(err, snapshot.ErrChanged) {
		return err
	}
	c.mustCopyOpenFiles = true
	return c.take(ctx)
}

// tryOnce returns snapshot.ErrChanged if a writer interferes. Its copies then shorten the next try.
// In a pause, idle has the versions that existed before it.
//
// Signatures never repeat, so if a second scan equals the first, no closed file changed in between.
func (c *Capture) tryOnce(ctx context.Context, idle map[signature]bool) error {
	if c.tracker.hasRecentChange && !c.options.NeverFreeze {
		c.tracker.config.Clock.waitForTick()
	}
	if err := c.findChanges(ctx); err != nil || c.options.NeverFreeze {
		return err
	}
	var settled, open []changedFile
	for _, file := range c.files {
		if file.node.isOpen {
			open = append(open, file)
			continue
		}
		c.forgetClosedFile(file)
		if !file.node.isUnsettled {
			settled = append(settled, file)
		}
	}
	// With a coarse clock, the signature of what changed in this tick can repeat.
	err := snapshot.ErrChanged
	if !c.tracker.hasRecentChange || c.Change == nil {
		err = c.readOpenFiles(ctx, open)
	}
	if err == nil {
		err = c.scan(ctx)
	}
	if err == nil && c.tracker.index.root != c.root {
		err = snapshot.ErrChanged
	}
	if err != nil && !errors.Is(err, snapshot.ErrChanged) {
		return err
	}
	return cmp.Or(c.copyFiles(ctx, c.selectCopies(settled, idle)), err)
}

// selectCopies returns the files that must be copied, or that are likely to change again before they are read.
func (c *Capture) selectCopies(files []changedFile, idle map[signature]bool) (selected []changedFile) {
	if c.options.CopyAll || c.isSmall() {
		return files
	}
	remainingBytes := int64(pausedCopyBytes)
	for _, file := range files {
		if c.isPaused && !idle[file.node.signature] && file.node.size <= remainingBytes {
			selected = append(selected, file)
			remainingBytes -= file.node.size
		}
	}
	return selected
}

// copyFiles spools the files that have no copy yet. It goes on after one has changed, and returns snapshot.ErrChanged.
func (c *Capture) copyFiles(ctx context.Context, files []changedFile) error {
	var missing []changedFile
	var missingBytes int64
	for _, file := range files {
		if c.spool.findCopy(file.node.signature) == nil {
			missing = append(missing, file)
			missingBytes += c.tracker.getAllocatedBytes(file)
		}
	}
	if missingBytes > maxMemoryBytes {
		c.tracker.config.ReserveSpace(missingBytes)
	}
	var isChanged atomic.Bool
	var group errgroup.Group
	group.SetLimit(copierCount)
	for batch := range slices.Chunk(missing, len(missing)/(4*copierCount)+1) {
		copyBatch := func() error {
			for _, file := range batch {
				if err := c.copyFile(ctx, file); errors.Is(err, snapshot.ErrChanged) {
					isChanged.Store(true)
				} else if err != nil {
					return err
				}
			}
			return nil
		}
		if len(missing) > 1 {
			group.Go(copyBatch)
		} else if err := copyBatch(); err != nil {
			return err
		}
	}
	if err := group.Wait(); err != nil || !isChanged.Load() {
		return err
	}
	return snapshot.ErrChanged
}

func (c *Capture) copyFile(ctx context.Context, file changedFile) error {
	if err := ctx.Err(); err != nil || file.node.size == 0 {
		return err
	}
	source, err := c.openInPlace(file)
	if err != nil {
		return err
	}
	return c.spool.addCopy(ctx, file.node.signature, source)
}
