package profile

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// maxStartingJobCount bounds the jobs that wait for Run to start their reporters. Further ones get no profile.
	maxStartingJobCount = 1024
	// At most maxPreloadTaskCount tasks are inside the lower filesystem at once.
	maxPreloadTaskCount = 8
)

// Lower is the part of a lowerfs.Filesystem that a Service uses.
type Lower interface {
	Attach(root tree.Entry, uid, gid uint32) (path string, err error)
	Detach(path string) error
	Preload(snapshotPath string, accesses iter.Seq[lowerfs.PathAccess])
	HasPendingRequests() bool
}

// Config configures a Service.
type Config struct {
	Reader *snapshot.Reader
	// Fetch returns once the cache behind Reader has the extents. FetchShared is the same for extents that all hosts
	// fetch at once, and that no job waits for.
	Fetch, FetchShared func(context.Context, ...pack.Extent) error
	Lower              Lower
	Hints              *hint.Board
	// JobLoads is empty, and the Service fills it.
	JobLoads *JobLoads
	// CacheBytes is the size of that cache.
	CacheBytes int64
	// Call passes payload to the HandleCall of the Coordinator for a workspace.
	Call func(ctx context.Context, workspace uint64, payload []byte) ([]byte, error)
	// IsMachineBusy is processors.IsMachineBusy, except in tests.
	IsMachineBusy func() bool
	Registerer    prometheus.Registerer
}

// Job describes a new mount.
type Job struct {
	Root  tree.Entry
	Owner inode.Owner
	// SourceName is the workspace that was forked or mounted, or "".
	SourceName string
	// Tag is that of the lowerfs.Access values of the mount.
	Tag         uint32
	WorkspaceID uint64
	// PrefetchPaths have passed CheckPrefetchPaths.
	PrefetchPaths []string
	// UseRoot is that of the mount's layer.Layer. It may be nil.
	UseRoot func(use func(root int))
}

// Service is a host's side of the profiles. Its methods are safe for concurrent use, and StartJob never blocks.
type Service struct {
	config   Config
	metrics  metrics
	starting chan *reporter
	// reporters maps a Job.Tag to its *reporter.
	reporters    sync.Map
	loaded       recentSet
	preloadSlots chan struct{}
	// largeLoadSlots has an element for each large load of requested paths.
	largeLoadSlots chan struct{}
	pacer          pacer
	// canSeeLookups is set once a check of populations has found a dentry.
	canSeeLookups atomic.Bool
	warmer        *warmer
}

// NewService returns a Service. Call Run.
func NewService(config Config) *Service {
	config.Reader = config.Reader.WithRetryTimeout(0)
	s := &Service{
		config: config, metrics: newMetrics(config.Registerer),
		starting:       make(chan *reporter, maxStartingJobCount),
		preloadSlots:   make(chan struct{}, maxPreloadTaskCount),
		largeLoadSlots: make(chan struct{}, maxLargeLoadCount),
		pacer:          pacer{turn: make(chan struct{}, 1)},
	}
	s.pacer.isBusy = func() bool { return !config.JobLoads.isEmpty() || config.IsMachineBusy() }
	s.warmer = newWarmer(s)
	return s
}

// StartJob records and predicts the accesses of job until the channel unmounted is closed.
func (s *Service) StartJob(job Job, unmounted <-chan struct{}) {
	started := s.newReporter(job, unmounted)
	s.reporters.Store(job.Tag, started)
	select {
	case s.starting <- started:
	default:
		s.reporters.CompareAndDelete(job.Tag, started)
	}
}

// ObserveAccess is for lowerfs.Config.ObserveAccess.
func (s *Service) ObserveAccess(miss lowerfs.Access) {
	if found, isJob := s.reporters.Load(miss.Tag); isJob {
		s.pacer.lastMissAt.Store(time.Now().UnixNano())
		found.(*reporter).addMiss(miss)
	}
}

// Run serves the jobs and loads the hot sets, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { s.warmer.run(ctx) })
	for {
		select {
		case started := <-s.starting:
			group.Go(func() { started.run(ctx) })
		case <-ctx.Done():
			return
		}
	}
}
