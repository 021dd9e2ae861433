// Package manager is a server's part in staging. On every server it keeps the staging file equal to the catalog's
// list of staged packs. On the leader it also flushes to the store the packs that their hosts have not reported.
package manager

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/packstore"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	pollInterval  = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// unusedPollInterval replaces pollInterval until some server has a staging file.
	unusedPollInterval = 10 * time.Second
	// overdueAge is how long a pack is left to its host's PUT. After it, every server fetches the pack and the leader
	// flushes it.
	overdueAge = 2 * time.Second
	// bundledOverdueAge replaces it for a pack of a bundle, and covers a slot and its write.
	bundledOverdueAge = 4 * time.Second
	// pageSize bounds the packs of one command.
	pageSize              = 128
	maxConcurrentRequests = 64
	// requestTimeout keeps one stalled store request from delaying the packs behind it.
	requestTimeout = 20 * time.Second
)

// Config configures a Manager. Only Dial may be nil.
type Config struct {
	ClusterID, ServerName string
	// Path is the staging file. If SizeBytes is 0 the server accepts no new pack, and opens only an existing file.
	Path      string
	SizeBytes int64
	// MaxSizeBytes is that of packlog.Config.
	MaxSizeBytes int64
	// Grace is how long the search for a missing pack waits for a silent host.
	Grace time.Duration
	Node  *consensus.Node
	Store *storeid.Verifier
	// IsStoreSuspect reports a sign that this server may not reach the cluster's store. It must not block.
	IsStoreSuspect func() bool
	// IsBackupLate reports whether a change of the catalog should have been backed up by now. It must not block.
	IsBackupLate func() bool
	// GetConfirmedCount returns a number that grows while this server finds the hosts' packs in its store, or
	// writes backups to it.
	GetConfirmedCount func() uint64
	// Execute commits a command, and returns its response or rejection. It fails on a server that is not the leader.
	Execute func(context.Context, *catalogv1.Command) (any, error)
	TLS     *tls.Config
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	Logger  *slog.Logger
}

// Manager is safe for concurrent use. A server's process passes through these states:
//
//	unregistered  It accepts no pack and serves none. Receipts of its predecessor still count.
//	repairing     It has an incarnation, and fetches the packs that were published before that.
//	repaired      completeIndex has reached the incarnation. Only now may another server lose its disk.
type Manager struct {
	config Config
	// log is nil if the server has no staging file.
	log      *packlog.Log
	service  *staging.Service
	peers    *staging.Client
	packs    *packstore.Reader
	failures chan error
	waiters  *waiters
	missing  missingPacks
	voters   *voterHistory
	// flushSlots has flushSlotCount slots.
	flushSlots *semaphore.Weighted
	// inUse is closed by markInUse, once this server has a staging file or knows of another's.
	inUse     chan struct{}
	markInUse func()
	// peerMutex guards peerList, which is that of peers.
	peerMutex sync.Mutex
	peerList  *controlv1.StagingServers

	incarnation atomic.Uint64
	// completeIndex is GetStateResponse.complete_index.
	completeIndex atomic.Uint64
	missingCount  atomic.Uint64
	flushedCount  atomic.Uint64
	rejectedCount atomic.Uint64
	// rejectedAt is when this server last rejected a pack for lack of space, or nil.
	rejectedAt  atomic.Pointer[time.Time]
	bundleCount atomic.Uint64
	// ownWriteCount grows when this server, and not another on its behalf, has written packs to the store.
	ownWriteCount atomic.Uint64
	bundleWrites  writeCounts
	// recentReadFailedAt is nil until ReadRecentPack has met a server that does not reply.
	recentReadFailedAt atomic.Pointer[time.Time]
	// abandonedBundleCount counts the times that the bundler has left packs to the flusher.
	abandonedBundleCount atomic.Uint64
	// bundlePlan is nil unless a bundler runs. It has no time.
	bundlePlan atomic.Pointer[controlv1.BundlePlan]
	state      atomic.Pointer[catalogState]
	stuckRefs  atomic.Pointer[[]string]
	// backlogReportedAt is when pollBacklog last found a backlog, or nil.
	backlogReportedAt atomic.Pointer[time.Time]
}

// Open reads the staging file. The caller must call Run, and Close after that has returned.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config: config, peers: staging.NewClient(staging.ClientConfig{TLS: config.TLS, Dial: config.Dial}),
		packs: config.Store.NewPackReader(), failures: make(chan error, 1), waiters: newWaiters(),
		inUse: make(chan struct{}), voters: newVoterHistory(), flushSlots: semaphore.NewWeighted(flushSlotCount),
	}
	m.markInUse = sync.OnceFunc(func() { close(m.inUse) })
	m.state.Store(&catalogState{})
	m.stuckRefs.Store(new([]string))
	var log staging.Log
	if _, err := os.Stat(config.Path); config.SizeBytes > 0 || !errors.Is(err, os.ErrNotExist) {
		m.log, err = packlog.Open(packlog.Config{
			Path: config.Path, ClusterID: config.ClusterID, SizeBytes: max(config.SizeBytes, packlog.MinSizeBytes),
			MaxSizeBytes: config.MaxSizeBytes, ReportFailure: m.reportFailure, Logger: config.Logger,
		})
		if err != nil {
			return nil, err
		}
		log = m.log
		m.markInUse()
	}
	m.service = staging.NewService(log, m)
	return m, nil
}

func (m *Manager) reportFailure(err error) {
	select {
	case m.failures <- err:
	default:
	}
}

// GetFailures returns a channel with the first failed write of the staging file, after which the server must stop.
func (m *Manager) GetFailures() <-chan error { return m.failures }

// NewHandler returns the arguments of http.ServeMux.Handle for StagingService.
func (m *Manager) NewHandler() (string, http.Handler) { return m.service.NewHandler() }

// Close closes the staging file.
func (m *Manager) Close() error {
	if m.log == nil {
		return nil
	}
	return m.log.Close()
}

// Run does the work of every server until ctx ends.
func (m *Manager) Run(ctx context.Context) {
	m.waitUntilInUse(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.peers.Run(ctx) })
	tasks.Go(func() { m.repeatTask(ctx, "read the catalog", m.refreshState) })
	tasks.Go(func() { m.repeatTask(ctx, "register the staging file", m.registerOnce) })
	tasks.Go(func() { m.repeatTask(ctx, "fetch staged packs", (&fetcher{Manager: m}).fetchMissing) })
	if m.log != nil {
		drops := &dropper{Manager: m, staged: stagedSet{}, partialSince: map[pack.ID]time.Time{}}
		tasks.Go(func() { m.repeatTask(ctx, "drop stored packs", drops.dropUnneeded) })
	}
}

// waitUntilInUse also returns when ctx ends.
func (m *Manager) waitUntilInUse(ctx context.Context) {
	for {
		_, _ = m.readState() // It calls markInUse. A replica that fails stops the server.
		select {
		case <-m.inUse:
			return
		case <-ctx.Done():
			return
		case <-time.After(unusedPollInterval):
		}
	}
}

// repeatTask calls task until ctx ends, with backoff after a failure. It logs the first failure of each series.
func (m *Manager) repeatTask(ctx context.Context, description string, task func(context.Context) error) {
	for delay := pollInterval; ctx.Err() == nil; tick.Sleep(ctx, delay) {
		err := task(ctx)
		if err == nil {
			delay = pollInterval
			continue
		}
		if delay == pollInterval && ctx.Err() == nil {
			m.config.Logger.Warn("a task of staging failed, and will be retried", "task", description, "error", err)
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// readCatalog runs query on what this replica has applied, which is every command up to viewIndex.
func (m *Manager) readCatalog(query func(reader *catalog.Reader, viewIndex uint64) error) error {
	view, err := m.config.Node.OpenView()
	if err != nil {
		return errcode.Unavailable.Errorf("open the catalog: %w", err)
	}
	return errors.Join(query(catalog.NewReader(view), view.Index), view.Close())
}

// listPage returns the oldest staged packs from firstIndex on, and an index up to which there are no others.
func (m *Manager) listPage(firstIndex uint64) (rows []*catalogv1.StagedPack, lastIndex uint64, err error) {
	firstIndex = max(firstIndex, m.state.Load().firstIndex)
	err = m.readCatalog(func(reader *catalog.Reader, viewIndex uint64) (err error) {
		lastIndex = viewIndex
		rows, err = reader.ListStagedPacks(firstIndex, pageSize)
		return err
	})
	if len(rows) >= pageSize {
		lastIndex = rows[pageSize-1].GetIndex()
	}
	return rows, lastIndex, err
}

// getAge is absolute, so that a leader whose clock was ahead does not delay the pack.
func getAge(staged *catalogv1.StagedPack) time.Duration {
	return time.Since(time.Unix(0, staged.GetStagedAt())).Abs()
}
