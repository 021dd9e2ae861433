// Package mount is the lifecycle of a host's mounts: it ties each layer to its lease and its record.
// Package lifecycle explains the stages, their invariants and the lock order.
package mount

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// The values of Info.State.
const (
	stateWritable = lifecycle.StateWritable
	stateReadOnly = lifecycle.StateReadOnly
	stateFenced   = lifecycle.StateFenced
	// stateUnrecovered appears only in a local listing.
	stateUnrecovered = "unrecovered"
)

// Config holds what a Manager uses.
type Config struct {
	HostName string
	// MountDirectory holds the mounts whose path the caller did not choose.
	MountDirectory string
	// SealedPath is a file that exists once no overlay of an earlier supervisor is mounted.
	SealedPath    string
	MaxLayerBytes int64
	MaxMountCount int

	Records   Records
	Notes     Notes
	Leases    *lease.Keeper
	Catalog   *checkpoint.Catalog
	Publisher checkpoint.Publisher
	Importer  *importer.Importer
	Layers    Layers
	Lower     Lower
	Reader    *snapshot.Reader
	// LossChecker tests the store before a call removes saved files from a layer.
	LossChecker *verify.LossChecker
	// ProbeStore returns nil if it can read the store's marker now.
	ProbeStore func(context.Context) error
	// ObserveMount gets the root of each new mount before its job runs. It must not block.
	ObserveMount func(root tree.Entry, isFork bool)
	// StartJob is that of a profile.Service.
	StartJob func(job profile.Job, unmounted <-chan struct{})
	Worker   *supervisor.Worker

	// IsDraining reports whether the host rejects new mounts.
	IsDraining func() bool
	// CheckStore returns why the host rejects its object store, and so new mounts, whose changes it could not save.
	CheckStore func() error
	// ServeJob serves the API for one mount on its control socket, until stop is called.
	ServeJob   func(scope Scope, listener net.Listener) (stop func())
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Manager holds the mounts of one host. It is safe for concurrent use.
type Manager struct {
	Config
	mounts     mountTable
	attachGate attachGate
	// openingCount rises before a new mount consults IsDraining.
	openingCount atomic.Int64
	// unrecovered maps a mount id to its *unrecoveredMount.
	unrecovered sync.Map
	// reopenMutex keeps two unrecovered mounts from taking one path.
	reopenMutex sync.Mutex
	// reconcilers maps the id of each record to its *reconciler.
	reconcilers sync.Map
	// sweepSignal wakes the loop that starts the reconcilers.
	sweepSignal chan struct{}
	// recordDeletions has one element for each running step lifecycle.DeleteRecord.
	recordDeletions chan struct{}
	// repeatedChecks has one element for each running repetition of the step lifecycle.Verify.
	repeatedChecks chan struct{}
	// maxUnmountedLayerCount is the number of layers without a path at which the host takes no new mount.
	maxUnmountedLayerCount int
	// releasedPaths maps the path of an earlier mount to the digest of its last files, or to "" after a discard.
	releasedPaths *lru.Cache[string, string]
	// recentUploads holds the checkpoints that other mounts may share data with.
	recentUploads  recentUploads
	previews       *checkpoint.Budget
	gitInterceptor *gitmount.Interceptor
	databaseGate   gate.Gate
	// enforceSignal wakes the loop that keeps each mount's access in line with its lease.
	enforceSignal chan struct{}
	// headSignal wakes the loop that records the heads.
	headSignal chan struct{}
	grace      graceWindow

	autosaveFailures prometheus.Counter
	unrecoveredGauge prometheus.Gauge
	stepSeconds      *prometheus.HistogramVec

	lifetime   context.Context // It scopes the goroutines that outlive the call that starts them.
	background sync.WaitGroup
}

// NewManager returns a Manager with no mounts. Call Recover before any other method, and Wait once lifetime has ended.
func NewManager(lifetime context.Context, config Config) *Manager {
	g := &Manager{
		Config: config, lifetime: lifetime,
		mounts:     mountTable{byID: map[string]*Mount{}, byPath: map[string]*Mount{}},
		headSignal: make(chan struct{}, 1), recordDeletions: make(chan struct{}, maxRecordDeletionCount),
		previews: checkpoint.NewPreviewBudget(), enforceSignal: make(chan struct{}, 1),
		sweepSignal: make(chan struct{}, 1), repeatedChecks: make(chan struct{}, maxRepeatedCheckCount),
		maxUnmountedLayerCount: limits.MaxClaimCount / 2, // Each has a claim, and a reconciliation must hold them all.
	}
	g.releasedPaths, _ = lru.New[string, string](maxReleasedPathCount) // It fails only for a size below 1.
	g.mounts.jobPaths = g.newJobPathRegistry()
	g.registerMetrics()
	g.gitInterceptor = gitmount.NewInterceptor(g.Logger, g.Records.GetWorktreeDirectory())
	return g
}

// Wait returns when the manager's goroutines have ended.
func (g *Manager) Wait() { g.background.Wait() }

// GetCount returns the number of mounts, without the unrecovered ones.
func (g *Manager) GetCount() int { return len(g.mounts.listVisible()) }

// List describes every mount, in the order of names and paths. It needs no control service.
func (g *Manager) List() []Info {
	var infos []Info
	for _, value := range g.reconcilers.Range { // These come first, because each becomes one of the others.
		if info, isUnbuilt := value.(*reconciler).describeUnbuilt(); isUnbuilt {
			infos = append(infos, info)
		}
	}
	for _, value := range g.unrecovered.Range {
		u := value.(*unrecoveredMount)
		infos = append(infos, Info{
			Name: u.getName(), Path: u.getTarget().Path, State: stateUnrecovered, Origin: newOrigin(u.record),
		})
	}
	for _, m := range g.mounts.listVisible() {
		infos = append(infos, m.describe())
	}
	slices.SortFunc(infos, func(a, b Info) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Path, b.Path))
	})
	return infos
}

func (g *Manager) registerMetrics() {
	factory := promauto.With(g.Registerer)
	for _, state := range []string{stateWritable, stateReadOnly, stateFenced} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tine_host_mounts", Help: "Mounts that have or had a lease, by state.",
			ConstLabels: prometheus.Labels{"state": state},
		}, func() float64 {
			return float64(len(g.mounts.filter(func(m *Mount) bool {
				return !m.record.IsReadOnly &&
					m.getState() == state
			})))
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tine_host_unmounted_layers",
		Help: "Unmounted layers that wait for their last check, or for the release of their pins after it.",
	}, func() float64 { return float64(g.countUnmountedLayers()) })
	g.stepSeconds = newStepHistogram(factory)
	g.autosaveFailures = factory.NewCounter(prometheus.CounterOpts{
		Name: "tine_host_autosave_failures_total", Help: "Autosaves that failed.",
	})
	g.unrecoveredGauge = factory.NewGauge(prometheus.GaugeOpts{
		Name: "tine_host_unrecovered_mounts", Help: "Mounts whose record or layer could not be opened at start-up.",
	})
}
