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
	"runtime"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// These files, in the runtime directory, hold the last usable certificates and key, and those for the store.
const (
	credentialsFileName      = "credentials"
	storeCredentialsFileName = "store-credentials"
)

// removeCredentialCopies leaves a file that it cannot remove to the next start.
func (c *Config) removeCredentialCopies() {
	_ = os.Remove(c.getRuntimePath(credentialsFileName))
	_ = os.Remove(c.getRuntimePath(storeCredentialsFileName))
}

// RunWorker is the process that RunSupervisor starts. The process must exit when it returns: until then it keeps
// serving the lower filesystem, whose pending requests pass to the next worker.
func RunWorker(ctx context.Context, config Config) error {
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.MaxLayerBytes = cmp.Or(config.MaxLayerBytes, DefaultMaxLayerBytes)
	config.MaxMountCount = cmp.Or(config.MaxMountCount, DefaultMaxMountCount)
	defer runtime.KeepAlive(allocateBallast())
	worker, err := supervisor.Inherit()
	if err != nil {
		return err
	}
	if worker.Generation == 1 {
		config.removeCredentialCopies() // A restart of the daemon may change the host's name.
	}
	config.Store.CredentialsCopyPath = config.getRuntimePath(storeCredentialsFileName)
	fallbackPath := config.getRuntimePath(credentialsFileName)
	credentials, err := pki.LoadWithFallback(config.CAPath, config.CertificatePath, fallbackPath, config.Logger)
	if err != nil {
		return err
	}
	lifetime, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	defer stop(nil)
	d := &daemon{
		config: config, logger: config.Logger, credentials: credentials, worker: worker, lifetime: lifetime,
		stop: stop, registry: prometheus.NewRegistry(), missingPacks: make(chan []*controlv1.Pack, 1),
	}
	if err := d.openDataPath(); err != nil {
		return err
	}
	untilExit := context.WithoutCancel(ctx)
	go func() { stop(worker.RunHeartbeat(untilExit, d.probe)) }()
	go func() { stop(d.data.Lower.Serve(untilExit)) }()
	var background sync.WaitGroup
	background.Go(func() { d.data.Run(lifetime) })

	failpoint.Pause("worker-before-recovery")
	if failpoint.Enabled("panic-before-recovery") {
		panic("failpoint panic-before-recovery")
	}
	if err := worker.WaitForPreviousWorkers(ctx); err != nil {
		return err
	}
	if err := d.openState(lifetime); err != nil {
		return err
	}
	d.control.SetState(d.records.LoadControlState(d.host.Get().ClusterID))
	background.Go(func() { d.keeper.Run(lifetime) })
	background.Go(func() { d.control.RunStateSaver(lifetime, d.saveControlState) })
	background.Go(func() { d.runPeerListSaver(lifetime) })
	background.Go(func() { d.data.ReplicateHints(lifetime, d.control.ListHintServers) })
	background.Go(func() { d.runHeadVerifier(lifetime) })
	background.Go(func() { d.runStoreVerifier(lifetime) })
	background.Go(func() { d.unconfirmed.Run(lifetime) })
	background.Go(func() { d.staging.Run(lifetime) })
	background.Go(func() { d.runMissingPackStaging(lifetime) })
	background.Go(func() { d.copier.Run(lifetime) })
	background.Go(func() { d.retainer.Run(lifetime) })
	background.Go(func() { d.hedger.Run(lifetime) })
	background.Go(func() { d.runEnforcementRecorder(lifetime) })
	err = d.serveAPI(ctx)
	d.service.ShutDown(untilExit)
	if _, statErr := os.Stat(config.getRuntimePath(stoppingFileName)); statErr == nil {
		err = errors.Join(err, d.service.Mounts.DetachAll(untilExit))
		config.removeCredentialCopies()
		failpoint.Pause("stop-after-detach")
	}
	stop(nil)
	background.Wait()
	d.service.Mounts.Wait()
	d.search.Wait()
	return errors.Join(err, d.layers.Close(), d.requests.Close(), d.jobRequests.Close())
}

func (d *daemon) saveControlState(state control.State) {
	if err := d.records.SaveControlState(d.host.Get().ClusterID, state); err != nil {
		d.logger.Debug("cannot save the state of the control client", "error", err)
	}
}

// probe takes the locks on which the lower filesystem and the grace deadline depend, so a deadlock stops the heartbeat.
// It returns whether the worker keeps that deadline.
func (d *daemon) probe() bool {
	failpoint.Pause("heartbeat")
	d.data.Lower.Probe()
	mounts := d.mounts.Load()
	return mounts != nil && mounts.IsKeepingDeadline()
}

// serveAPI returns when ctx ends, or a part of the worker fails. Its servers run until d.service is shut down.
func (d *daemon) serveAPI(ctx context.Context) error {
	operatorGID, err := lookupOperatorGroup(d.config.OperatorGroup)
	if err != nil {
		d.logger.Error("only root can use the socket", "error", err) // The group existed when the daemon started.
	}
	mux := d.newMonitoringMux()
	mux.Handle(d.service.NewOperatorHandler(operatorGID))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	d.serveJobResources(mux)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	servers := map[*http.ServeMux]net.Listener{mux: d.worker.Listeners[apiListenerName]}
	if listener := d.worker.Listeners[metricsListenerName]; listener != nil {
		servers[d.newMonitoringMux()] = listener
	}
	// The supervisor rejects an upgrade until it has this report, so the first request must come after it.
	if err := d.worker.ReportReady(); err != nil {
		return err
	}
	// An upgrade can no longer be rolled back, and no call has been served yet.
	if err := d.host.RaiseFormatVersion(); err != nil {
		d.logger.Error("an older release could still open the data directory, until the next start", "error", err)
	}
	failures := make(chan error, len(servers)+1)
	go func() { failures <- fmt.Errorf("serve gateways: %w", d.service.ServeGateways(d.data.Gateways)) }()
	for handler, listener := range servers {
		go func() { failures <- fmt.Errorf("serve %s: %w", listener.Addr(), d.service.Serve(handler, listener)) }()
	}
	d.logger.Info(
		"host is serving", "name", d.credentials.Identity().Name, "host_id", d.host.Get().ID,
		"generation", d.worker.Generation, "mount_count", d.service.Mounts.GetCount(),
	)
	select {
	case <-ctx.Done():
	case err = <-failures:
	case <-d.lifetime.Done():
		err = fmt.Errorf("the worker cannot continue: %w", context.Cause(d.lifetime))
	}
	return err
}

// getPeerAddress returns the address that other hosts dial to reach listener.
func getPeerAddress(config *Config, listener net.Listener) (string, error) {
	if config.PeerAddress != "" {
		return config.PeerAddress, nil
	}
	host, port, err := net.SplitHostPort(listener.Addr().String())
	if net.ParseIP(host).IsUnspecified() {
		var nameErr error
		host, nameErr = os.Hostname()
		err = errors.Join(err, nameErr)
	}
	return net.JoinHostPort(host, port), err
}
