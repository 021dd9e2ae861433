package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/requestlog"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

// RunWorker is the process that RunSupervisor starts. The process must exit when it returns: until then it keeps
// answering the lower filesystem, whose unanswered requests pass to the next worker.
func RunWorker(ctx context.Context, config Config) error {
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.MaxLayerBytes = cmp.Or(config.MaxLayerBytes, DefaultMaxLayerBytes)
	config.MaxMountCount = cmp.Or(config.MaxMountCount, DefaultMaxMountCount)
	worker, err := supervisor.Inherit()
	if err != nil {
		return err
	}
	credentials, err := pki.Load(config.CAPath, config.CertificatePath, config.Logger)
	if err != nil {
		return err
	}
	lifetime, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	d := &daemon{
		config: config, logger: config.Logger, identity: credentials.Identity(), worker: worker, lifetime: lifetime,
		mounts: mountTable{byPath: map[string]*mount{}}, enforceSignal: make(chan struct{}, 1),
		servers:        serverGroup{servers: map[*http.Server]struct{}{}},
		gitImportSlots: semaphore.NewWeighted(maxGitImportCount),
		builds:         newBuildBudget(bulkBuildBudgetBytes), previews: newBuildBudget(bulkPreviewBudgetBytes),
	}
	if d.records, d.host, err = record.Open(config.DataDirectory, d.identity.ClusterID); err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), credentials.NewExpiryCollector())
	if d.dataPath, err = openDataPath(&config, worker, d.host.ID, credentials, registry); err != nil {
		return err
	}
	untilExit := context.WithoutCancel(ctx)
	go func() { stop(worker.RunHeartbeat(untilExit, d.probe)) }()
	go func() { stop(d.lower.Serve(untilExit)) }()
	d.background.Go(func() { d.prefetcher.Run(lifetime) })

	failpoint.Pause("worker-before-recovery")
	if failpoint.Enabled("panic-before-recovery") {
		panic("failpoint panic-before-recovery")
	}
	if err := worker.WaitForPreviousWorkers(ctx); err != nil {
		return err
	}
	if err := d.openState(lifetime, credentials, registry); err != nil {
		return err
	}
	d.grace.isEnforced.Store(true)
	d.background.Go(func() { d.keeper.Run(lifetime) })
	d.background.Go(func() { d.runEnforcer(lifetime) })
	d.background.Go(func() { d.runSwitchEstimator(lifetime) })
	err = d.serveAPI(ctx, registry)
	d.servers.shutDown(untilExit)
	if _, statErr := os.Stat(config.getRuntimePath(stoppingFileName)); statErr == nil {
		err = errors.Join(err, d.detachAll(untilExit))
		failpoint.Pause("stop-after-detach")
	}
	stop(nil)
	d.background.Wait()
	return errors.Join(err, d.layers.Close())
}

// probe takes the locks on which the lower filesystem and the grace deadline depend, so a deadlock stops the heartbeat.
// It returns whether the worker keeps that deadline.
func (d *daemon) probe() bool {
	failpoint.Pause("heartbeat")
	d.lower.Probe()
	return d.isKeepingDeadline(d.mounts.list())
}

// openState opens what only one worker may have open at a time.
func (d *daemon) openState(ctx context.Context, credentials *pki.Credentials, registerer prometheus.Registerer) (err error) {
	if d.requests, err = requestlog.Open(filepath.Join(d.config.DataDirectory, "requests")); err != nil {
		return err
	}
	d.control, err = control.NewClient(control.Config{Servers: d.config.Servers, TLS: credentials.NewClientConfig(pki.RoleServer), Logger: d.logger, Registerer: registerer})
	if err != nil {
		return err
	}
	peerAddress, err := getPeerAddress(&d.config, d.worker.Listeners[peerListenerName])
	if err != nil {
		return err
	}
	deadlinePath := d.config.getRuntimePath(deadlineFileName)
	saved := record.LoadDeadline(deadlinePath)
	d.keeper = lease.NewKeeper(lease.Config{
		Service: d.control, HostID: d.host.ID, PeerAddress: peerAddress, Deadline: lease.Instant(saved.SinceBoot), Grace: saved.Grace,
		CallTimeout: controlTimeout, OnChange: d.signalEnforcer, OnPeers: d.setPeers, Logger: d.logger,
		OnRenewal: func(deadline lease.Instant, grace time.Duration) {
			// If this fails, the next worker only turns mounts read-only sooner than it must.
			_ = record.SaveDeadline(deadlinePath, record.Deadline{SinceBoot: time.Duration(deadline), Grace: grace})
		},
	})
	d.metrics = newMetrics(d, registerer)
	d.layers, err = layer.NewManager(ctx, layer.Config{
		Directory: d.config.getLayerDirectory(), CapacityBytes: d.config.MaxLayerBytes, MaxHeadroomBytes: d.config.MaxLayerHeadroomBytes,
		MaxReserveBytes: d.config.MaxLayerReserveBytes, InodeCount: d.config.MaxLayerInodeCount,
		ReclaimSpace: func(byteCount int64) { d.disk.Free(byteCount) }, ReportFreeze: d.worker.ReportFrozen, Logger: d.logger, Registerer: registerer,
	})
	if err != nil {
		return err
	}
	d.openGitRelocator()
	d.removeGitScratch()
	defer d.worker.ReleaseUntakenListeners()
	return d.recoverMounts(ctx)
}

// serveAPI returns when ctx ends, or a part of the worker fails. Its servers run until d.servers is shut down.
func (d *daemon) serveAPI(ctx context.Context, gatherer prometheus.Gatherer) error {
	operatorGID, err := lookupOperatorGroup(d.config.OperatorGroup)
	if err != nil {
		return err
	}
	mux := d.newMonitoringMux(gatherer)
	mux.Handle(d.newAPIHandler(authorizeOperators(operatorGID)))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	servers := map[*http.Server]net.Listener{newSocketServer(mux): d.worker.Listeners[apiListenerName]}
	if listener := d.worker.Listeners[metricsListenerName]; listener != nil {
		servers[newSocketServer(d.newMonitoringMux(gatherer))] = listener
	}
	// The supervisor refuses an upgrade until it has this report, so the first request must come after it.
	if err := d.worker.ReportReady(); err != nil {
		return err
	}
	failures := make(chan error, len(servers))
	for server, listener := range servers {
		go func() { failures <- fmt.Errorf("serve %s: %w", listener.Addr(), d.servers.serve(server, listener)) }()
	}
	d.logger.Info("host is serving", "name", d.identity.Name, "host_id", d.getHost().ID, "generation", d.worker.Generation, "mount_count", len(d.mounts.list()))
	select {
	case <-ctx.Done():
	case err = <-failures:
	case <-d.lifetime.Done():
		err = fmt.Errorf("the connection to the kernel or the supervisor ended: %w", context.Cause(d.lifetime))
	}
	return err
}
