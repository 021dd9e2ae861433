package server

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const maxConcurrentLapses = 64

// getLapseTimeout adds a margin to the grace window, for clock drift and for the host's switch to read-only.
func getLapseTimeout(grace time.Duration) time.Duration {
	return grace + grace/8 + 500*time.Millisecond
}

func (s *server) Renew(
	ctx context.Context, request *connect.Request[controlv1.RenewRequest],
) (*connect.Response[controlv1.RenewResponse], error) {
	// A host whose renewals time out behind slow disks is not idle.
	s.leases.recordContact(request.Msg.GetHostId(), getHostName(ctx), time.Now())
	// A later leader starts its clocks after this confirmation, which is after the host sent the request.
	if _, err := s.node.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	// The view is opened after this, so it has every lapse that the clocks no longer show.
	lapsingSession := s.leases.recordContact(request.Msg.GetHostId(), getHostName(ctx), time.Now())
	response, err := readLocal(ctx, s, func(reader *catalog.Reader) (*controlv1.RenewResponse, error) {
		return s.buildRenewal(reader, request.Msg, getHostName(ctx), lapsingSession)
	})
	return connect.NewResponse(response), err
}

func (s *server) buildRenewal(
	reader *catalog.Reader, request *controlv1.RenewRequest, hostName string, lapsingSession uint64,
) (*controlv1.RenewResponse, error) {
	host, lostMountIDs, err := reader.GetHost(request.GetHostId(), hostName)
	if err != nil {
		return nil, err
	}
	lostReasons, err := reader.GetLostReasons(request.GetHostId(), lostMountIDs)
	if err != nil {
		return nil, err
	}
	cluster, err := reader.GetCluster()
	if err != nil {
		return nil, err
	}
	response := &controlv1.RenewResponse{
		Session: host.GetSession(), SessionToken: host.GetSessionToken(),
		MustReconcile:    !host.IsLive || host.GetSession() == lapsingSession,
		GraceNanoseconds: int64(s.config.Grace), LostMountIds: lostMountIDs, LostReasons: lostReasons,
		PeerListVersion: request.GetPeerListVersion(), StoreId: cluster.GetStoreId(),
		MustConfirmPacks: s.confirmer.IsStrict(), MissingPacks: s.staging.ListMissingPacks(request, hostName),
	}
	list, err := s.peerLists.getList(reader)
	// A host that must reconcile needs the servers too: its checkpoints start as soon as it has a session.
	if err == nil {
		response.StagingServers, err = s.staging.ListServers(reader)
	}
	if err != nil {
		return nil, err
	}
	// After an outage each reconciliation changes the list,
	// and every host that waits for its own would fetch each version.
	if response.MustReconcile {
		return response, nil
	}
	response.OtherInstance = s.findOtherInstance(host, request)
	if list.version != response.PeerListVersion {
		response.PeerListVersion = list.version
		response.Peers = list.peers
		response.RemovedNames = list.removedNames
	}
	return response, nil
}

// findOtherInstance records request if its instance holds the session of host, which is live.
// Otherwise it describes the holder, unless that has stopped renewing.
func (s *server) findOtherInstance(host catalog.HostState, request *controlv1.RenewRequest) *controlv1.SessionHolder {
	if host.GetInstanceId() == "" || host.GetInstanceId() == request.GetInstanceId() {
		backoff := min(max(time.Duration(request.GetBackoffNanoseconds()), 0), s.config.Grace/8)
		s.leases.recordHolderRenewal(host.GetId(), host.GetName(), request.GetReplyNumber(), time.Now().Add(backoff))
		return nil
	}
	renewalCount, idleTime := s.leases.getHolderActivity(host.GetId(), time.Now())
	if idleTime > min(s.config.TakeoverDelay, s.config.Grace*3/4) {
		return nil
	}
	return &controlv1.SessionHolder{PeerAddress: host.GetPeerAddress(), RenewalCount: renewalCount}
}

func (s *server) Reconcile(
	ctx context.Context, request *connect.Request[controlv1.ReconcileRequest],
) (*connect.Response[controlv1.ReconcileResponse], error) {
	// Before the commit, or the new session could be lapsed for the old one's idle time.
	s.leases.recordContact(request.Msg.GetHostId(), getHostName(ctx), time.Now())
	s.leases.recordHolderRenewal(request.Msg.GetHostId(), getHostName(ctx), 0, time.Now())
	request.Msg.ReadsBundles = control.CanReadBundles(request.Header())
	command := &catalogv1.Command{Operation: &catalogv1.Command_Reconcile{Reconcile: request.Msg}}
	response, err := executeCall[controlv1.ReconcileResponse](ctx, s, request.Header(), command)
	if err != nil || request.Msg.GetIsPinOnly() {
		return response, err
	}
	response.Msg.GraceNanoseconds = int64(s.config.Grace)
	response.Msg.Results, err = readLocal(ctx, s, func(reader *catalog.Reader) ([]*controlv1.ClaimResult, error) {
		return reader.DescribeClaims(request.Msg, response.Msg.GetSession(), getHostName(ctx))
	})
	if errors.Is(err, errcode.Unavailable) {
		err = errcode.OutcomeUnknown.Errorf("the session has started, but its claims are unreadable: %s", err.Error())
	}
	return response, err
}

// runLeaseClocks logs the lapse of each host that stops renewing during term.
func (s *server) runLeaseClocks(ctx context.Context, term uint64) {
	s.leases.resetAll()
	interval := min(s.config.Grace/8, time.Second)
	checkedAt := time.Now()
	s.repeatTask(ctx, "check the lease clocks", interval, func() error {
		hosts, err := readLatest(ctx, s, (*catalog.Reader).ListHosts)
		if err != nil {
			return err
		}
		// A late check means that this process or its quorum was stalled, and no host could renew.
		now := time.Now()
		s.leases.leaderClock.ConfirmLeadership(now)
		downtime := max(now.Sub(checkedAt)-2*interval, 0)
		checkedAt = now
		var group errgroup.Group
		group.SetLimit(maxConcurrentLapses)
		for _, host := range s.leases.findLapses(hosts, now, getLapseTimeout(s.config.Grace), downtime) {
			group.Go(func() error { return s.lapseHost(ctx, term, host) })
		}
		return group.Wait()
	})
}

func (s *server) lapseHost(ctx context.Context, term uint64, host catalog.HostState) error {
	failpoint.Reach("server-before-lapse")
	lapse := &catalogv1.Lapse{HostId: host.GetId(), Session: host.GetSession()}
	_, err := s.proposeCommand(ctx, term, &catalogv1.Command{Operation: &catalogv1.Command_Lapse{Lapse: lapse}})
	if err != nil {
		return err
	}
	s.metrics.lapseCount.Inc()
	s.config.Logger.Warn(
		"a host's leases lapsed", "host", host.GetName(), "host_id", host.GetId(), "mount_count", host.GetMountCount(),
	)
	return nil
}
