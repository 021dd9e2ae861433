package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

const (
	// hostPollInterval also keeps a connection to each host open, so that no call waits for a handshake.
	hostPollInterval = time.Second
	hostPollTimeout  = 3 * time.Second
	// outageAge is below the 5 s after which a host's call reports an outage of the control service.
	outageAge = 4 * time.Second
	// maxFleetAge is the time without contact after which calls are rejected at once, and paused streams end.
	maxFleetAge = 2 * time.Minute
)

// host is a host that the catalog lists. fleet.mutex guards the fields after stopPolling.
type host struct {
	name, address string
	// nameHash is the host's part of the hash that spreads the calls which any host can run.
	nameHash    uint64
	stopPolling context.CancelFunc

	// isLive is false once its leases have expired.
	isLive bool
	// status is nil unless the host has responded to the last poll, and to every call since.
	status *tinev1.GetHostStatusResponse
	// avoidedUntil is zero, or the end of avoidDuration. A poll clears it afterwards.
	avoidedUntil time.Time
	// startingCount is the number of this gateway's mounts that are being made there. startedCount is the number that
	// have been made, of which status counts the first reportedCount.
	startingCount, startedCount, reportedCount uint64
}

// fleet follows the hosts and the revoked tokens.
type fleet struct {
	getFleet  func(context.Context, *controlv1.GetFleetRequest) (*controlv1.GetFleetResponse, error)
	getStatus func(context.Context, *host) (*tinev1.GetHostStatusResponse, error)
	logger    *slog.Logger
	// revokedIDs only grows, so a catalog that lacks a revocation does not bring its token back while the gateway runs.
	revokedIDs sync.Map
	// updateTime is when the last successful GetFleet began, or nil.
	updateTime atomic.Pointer[time.Time]
	// updated and revoked announce a change of updateTime and of revokedIDs.
	updated, revoked broadcast
	pollers          sync.WaitGroup

	mutex  sync.Mutex
	byName map[string]*host
	// hosts has the values of byName.
	hosts []*host
	// warmHosts has the hosts whose status lists each workspace as warm.
	warmHosts map[string]map[*host]bool
}

func newFleet(
	getFleet func(context.Context, *controlv1.GetFleetRequest) (*controlv1.GetFleetResponse, error),
	getStatus func(context.Context, *host) (*tinev1.GetHostStatusResponse, error), logger *slog.Logger,
) *fleet {
	return &fleet{getFleet: getFleet, getStatus: getStatus, logger: logger, warmHosts: map[string]map[*host]bool{}}
}

// run polls the servers and the hosts until ctx ends.
func (f *fleet) run(ctx context.Context) {
	defer f.pollers.Wait()
	request := &controlv1.GetFleetRequest{}
	hasFailed := false
	for isRunning := true; isRunning; isRunning = tick.Sleep(ctx, control.FleetPollInterval) {
		startTime := time.Now()
		response, err := f.getFleet(ctx, request)
		if err != nil && !hasFailed && ctx.Err() == nil {
			f.logger.Warn("cannot read the hosts and the revoked tokens", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			continue
		}
		for _, id := range response.GetRevokedTokenIds() {
			f.revokedIDs.Store(id, struct{}{})
		}
		if len(response.GetRevokedTokenIds()) > 0 {
			f.revoked.notifyAll()
		}
		if response.GetHostVersion() != request.GetHostVersion() {
			f.setHosts(ctx, response.GetHosts())
		}
		request = &controlv1.GetFleetRequest{
			HostVersion: response.GetHostVersion(), RevocationVersion: response.GetRevocationVersion(),
		}
		f.updateTime.Store(&startTime)
		f.updated.notifyAll()
	}
}

// setHosts keeps the state of each host whose address is unchanged.
func (f *fleet) setHosts(ctx context.Context, listed []*controlv1.FleetHost) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byName := map[string]*host{}
	for _, entry := range listed {
		h := f.byName[entry.GetName()]
		if h == nil || h.address != entry.GetAddress() {
			h = f.startHost(ctx, entry)
		}
		h.isLive = entry.GetIsLive()
		byName[h.name] = h
	}
	for name, h := range f.byName {
		if byName[name] != h {
			h.stopPolling()
		}
	}
	f.byName = byName
	f.hosts = slices.Collect(maps.Values(byName))
}

func (f *fleet) startHost(ctx context.Context, entry *controlv1.FleetHost) *host {
	h := &host{name: entry.GetName(), address: entry.GetAddress(), nameHash: hashText(entry.GetName())}
	ctx, h.stopPolling = context.WithCancel(ctx)
	f.pollers.Go(func() {
		defer f.markUnreachable(h)
		for isRunning := true; isRunning; isRunning = tick.Sleep(ctx, hostPollInterval/2+rand.N(hostPollInterval)) {
			f.pollHost(ctx, h)
		}
	})
	return h
}

// pollHost updates the status of h, and reports whether h can take a mount.
func (f *fleet) pollHost(parent context.Context, h *host) bool {
	f.mutex.Lock()
	startedCount := h.startedCount
	f.mutex.Unlock()
	ctx, cancel := context.WithTimeout(parent, hostPollTimeout)
	defer cancel()
	status, _ := f.getStatus(ctx, h) // An error leaves no status.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if parent.Err() == nil {
		f.setStatus(h, status)
		h.reportedCount = startedCount
	}
	if time.Now().After(h.avoidedUntil) {
		h.avoidedUntil = time.Time{}
	}
	return h.getCondition() == accepting
}

// setStatus needs the mutex.
func (f *fleet) setStatus(h *host, status *tinev1.GetHostStatusResponse) {
	for _, name := range h.status.GetPlacement().GetWarmWorkspaces() {
		delete(f.warmHosts[name], h)
		if len(f.warmHosts[name]) == 0 {
			delete(f.warmHosts, name)
		}
	}
	h.status = status
	for _, name := range status.GetPlacement().GetWarmWorkspaces() {
		if f.warmHosts[name] == nil {
			f.warmHosts[name] = map[*host]bool{}
		}
		f.warmHosts[name][h] = true
	}
}

// markUnreachable makes h the last choice until it responds to a poll.
func (f *fleet) markUnreachable(h *host) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.setStatus(h, nil)
}

// findHost gives a host that has just joined the time to appear.
func (f *fleet) findHost(ctx context.Context, name string) (*host, error) {
	for tryCount := 1; ; tryCount++ {
		f.mutex.Lock()
		h := f.byName[name]
		f.mutex.Unlock()
		if h != nil {
			return h, nil
		}
		if tryCount == 3 || !tick.Sleep(ctx, control.FleetPollInterval) {
			return nil, errcode.NotFound.Errorf("the cluster has no host %.100q", name)
		}
	}
}

func (f *fleet) isRevoked(tokenID string) bool {
	_, isRevoked := f.revokedIDs.Load(tokenID)
	return isRevoked
}

func (f *fleet) checkCurrent() error {
	if updateTime := f.updateTime.Load(); updateTime == nil || time.Since(*updateTime) > maxFleetAge {
		return errNoContact
	}
	return nil
}

// isInOutage reports whether the servers have lately failed to respond to this gateway.
func (f *fleet) isInOutage() bool {
	updateTime := f.updateTime.Load()
	return updateTime == nil || time.Since(*updateTime) > outageAge
}

func (f *fleet) waitUntilCurrent(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for f.checkCurrent() != nil {
		if !tick.Sleep(ctx, control.FleetPollInterval/10) {
			return
		}
	}
}

func (f *fleet) registerMetrics(registerer prometheus.Registerer) {
	startTime := time.Now()
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tine_gateway_control_contact_age_seconds",
		Help: "Time since this gateway last read the hosts and the revoked tokens, or else since its start.",
	}, func() float64 { return time.Since(*cmp.Or(f.updateTime.Load(), &startTime)).Seconds() })
	names := [...]string{accepting: "accepting", rejecting: "rejecting", unreachable: "unreachable"}
	for condition, name := range names {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tine_gateway_hosts", Help: "Hosts by whether this gateway can place a mount there.",
			ConstLabels: prometheus.Labels{"state": name},
		}, func() (count float64) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			for _, h := range f.hosts {
				if int(h.getCondition()) == condition {
					count++
				}
			}
			return count
		})
	}
}
