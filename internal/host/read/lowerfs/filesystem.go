// Package lowerfs serves snapshots as directories of one read-only FUSE mount, the lower layer of every overlay.
//
// The mount holds NAME/tree for each attached snapshot, and only root can enter it. Snapshots are immutable, so the
// kernel caches every reply without a timeout. All that is needed to serve a request is in the shared inode table:
// a new worker serves the overlays of a killed one before it knows which snapshots they show.
package lowerfs

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/restore/view"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const drainTimeout = 200 * time.Millisecond

// Config configures a Filesystem.
type Config struct {
	// Connection is a new or a resumed connection. The Filesystem does not close it.
	Connection *fusedev.Connection
	// Reader's retry timeout decides how long a job waits for an unreachable store before it gets EIO.
	Reader *snapshot.Reader
	// Observer and Filter may be nil.
	Observer Observer
	Filter   Filter
	// ObserveAccess may be nil. It has the contract of the methods of Observer.
	ObserveAccess func(Access)
	// Views has the grafts that restores put into mounts.
	Views view.Store
	// MaxIdleSnapshots is how many snapshots keep their kernel caches after their last Detach. The next fork of one
	// then starts warm, and so do the files that another snapshot shares with it.
	MaxIdleSnapshots int
	Logger           *slog.Logger
	Registerer       prometheus.Registerer
}

// Filesystem serves the requests of one connection. Its methods are safe for concurrent use.
//
// The serving process may use an overlay of the mount like any job. It must not pass a regular file of the mount itself
// to os.Open, nor map one: both can block on a request in a state where the Go runtime cannot run the handler.
type Filesystem struct {
	connection *fusedev.Connection
	reader     *snapshot.Reader
	observer   Observer
	filter     Filter
	logger     *slog.Logger
	metrics    *metrics

	observeAccess func(Access)

	inodes      *inode.Table
	generation  uint32
	attachments *attachments
	directories *lru.Cache[inode.ID, *Directory]
	viewStore   view.Store
	views       *lru.Cache[view.ID, *view.View]
	populator   *populator
	callers     callers
	meters      meters
	failedReads failedReads
	errorLog    rate.Sometimes
	sweepLimit  rate.Sometimes

	uncountedRoots chan tree.Ref
}

// New prepares to serve config.Connection, in constant time. Call Serve next.
func New(config Config) (*Filesystem, error) {
	directories, err := lru.New[inode.ID, *Directory](maxCachedDirectories)
	if err != nil {
		return nil, err
	}
	views, err := lru.New[view.ID, *view.View](maxCachedViews)
	if err != nil {
		return nil, err
	}
	inodes, err := inode.Open(config.Connection.InodeTable, inode.MaxCount)
	if err != nil {
		return nil, err
	}
	f := &Filesystem{
		connection:  config.Connection,
		reader:      config.Reader,
		observer:    cmp.Or[Observer](config.Observer, nopObserver{}),
		filter:      config.Filter,
		logger:      cmp.Or(config.Logger, slog.Default()),
		metrics:     newMetrics(config.Registerer),
		inodes:      inodes,
		generation:  inodes.GetGeneration(),
		attachments: newAttachments(config.MaxIdleSnapshots),
		directories: directories,
		viewStore:   config.Views,
		views:       views,
		callers:     callers{requests: map[*request]struct{}{}},
		errorLog:    rate.Sometimes{Interval: errorLogInterval},
		sweepLimit:  rate.Sometimes{Interval: sweepInterval},

		uncountedRoots: make(chan tree.Ref, maxQueuedRootCount),
	}
	f.observeAccess = config.ObserveAccess
	if f.observeAccess == nil {
		f.observeAccess = func(Access) {}
	}
	f.populator = newPopulator(f)
	inodes.Prefault()
	return f, nil
}

// Serve handles requests until ctx ends, which returns nil, or until the connection is aborted. Call it once.
// A request that has no reply when ctx ends stays pending for the next worker.
// Serve raises GOMAXPROCS, and the timer slack of the runtime's monitor thread.
func (f *Filesystem) Serve(ctx context.Context) error {
	processors.RaiseCount()
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	background.Go(func() { processors.RunSysmonSlack(serving) })
	background.Go(func() { f.countAttachedLinks(serving) })
	background.Go(func() {
		f.runMaintenance(ctx, serving.Done())
		f.populator.drain(drainTimeout)
		stopServing()
	})
	err := f.serveDevice(serving, func() bool { return ctx.Err() != nil })
	stopServing()
	background.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// Probe takes the locks that requests need, so it blocks if the Filesystem is deadlocked. It is for the heartbeat.
func (f *Filesystem) Probe() {
	f.attachments.find("")
	f.directories.Len()
	f.callers.count()
}
