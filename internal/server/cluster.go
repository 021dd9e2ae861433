package server

import (
	"context"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

// maxElectionWait is how long a server that knows of no leader holds GetLeader, before it reports that.
const maxElectionWait = time.Second

const maxListedCorruptCount = 100

// checkCaller rejects a removed host in a call that does not otherwise read the catalog.
func (s *server) checkCaller(ctx context.Context) error {
	_, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
	return err
}

func (s *server) GetLeader(
	ctx context.Context, request *connect.Request[controlv1.GetLeaderRequest],
) (*connect.Response[controlv1.GetLeaderResponse], error) {
	start := time.Now()
	name := s.config.Credentials.Identity().Name
	for {
		leadership, changed := s.node.GetLeadership()
		hasLeader := leadership.IsLeader || (leadership.Leader.Name != "" && leadership.Leader.Name != name)
		remaining := maxElectionWait - time.Since(start)
		if hasLeader {
			remaining = control.MaxLeaderWait - time.Since(start)
		}
		if !request.Msg.GetWait() || remaining <= 0 || ctx.Err() != nil ||
			(hasLeader && leadership.Term > request.Msg.GetKnownTerm()) {
			if err := s.checkLeaderReply(ctx, leadership, request.Header()); err != nil {
				return nil, errcode.ToConnect(err)
			}
			return connect.NewResponse(&controlv1.GetLeaderResponse{
				Name: name, Term: leadership.Term, IsLeader: leadership.IsLeader,
				LeaderName: leadership.Leader.Name, LeaderAddress: leadership.Leader.Address,
			}), nil
		}
		select {
		case <-changed:
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
}

// checkLeaderReply keeps a client from choosing a leader that would reject its calls.
func (s *server) checkLeaderReply(ctx context.Context, leadership consensus.Leadership, header http.Header) error {
	if leadership.IsLeader {
		return s.checkCatalogVersion(ctx, header)
	}
	return s.exclusivity.getRejection()
}

func (s *server) GetClusterStatus(
	ctx context.Context, request *connect.Request[controlv1.GetClusterStatusRequest],
) (*connect.Response[controlv1.GetClusterStatusResponse], error) {
	response, err := serveQuery(ctx, s, request, s.describeCluster)
	if err != nil {
		return nil, err
	}
	if err := s.store.checkHealth(ctx); err != nil {
		response.Msg.StoreError = strings.ToValidUTF8(err.Error(), "\uFFFD")
	}
	s.describeGrowth(response.Msg)
	response.Msg.Backup = s.describeBackups(ctx)
	return response, s.describeStaging(ctx, response.Msg)
}

func (s *server) describeCluster(
	reader *catalog.Reader, _ *controlv1.GetClusterStatusRequest,
) (*controlv1.GetClusterStatusResponse, error) {
	cluster, err := reader.GetCluster()
	if err != nil {
		return nil, err
	}
	status := s.node.GetStatus()
	response := &controlv1.GetClusterStatusResponse{
		ClusterId:              s.config.Credentials.Identity().ClusterID,
		LeaderName:             status.Name,
		Term:                   status.Term,
		GraceSeconds:           s.config.Grace.Seconds(),
		WorkspaceCount:         cluster.GetWorkspaceCount(),
		CheckpointCount:        cluster.GetCheckpointCount(),
		PackCount:              cluster.GetPackCount(),
		PackBytes:              cluster.GetPackBytes(),
		CollectionSuspended:    cluster.GetCollectionSuspended(),
		Auditing:               cluster.GetAuditCursor() != nil,
		CorruptCheckpointCount: cluster.GetCorruptCheckpointCount() + cluster.GetLossMarkCount(),
	}
	if response.GetAuditing() {
		response.UnreadableCheckpoints = s.audits.listUnreadableRefs()
	}
	if cluster.GetStoreId() != "" {
		response.StoreMarker = storeid.GetKey(response.GetClusterId(), cluster.GetStoreId())
	}
	response.CorruptCheckpoints, err = reader.ListCorruptRefs(maxListedCorruptCount)
	if err != nil {
		return nil, err
	}
	response.Scrub, err = s.describeScrub(reader)
	if err != nil {
		return nil, err
	}
	for _, member := range status.Members {
		response.Servers = append(response.Servers, &controlv1.ServerStatus{
			Name:       member.Name,
			Address:    member.Address,
			State:      describeMember(member, status.Name),
			MatchIndex: member.MatchIndex,
		})
	}
	hosts, err := reader.ListHosts()
	now := time.Now()
	for _, host := range hosts {
		idleTime := max(s.leases.getIdleTime(host.GetId(), now), getLapsedDuration(host, now))
		response.Hosts = append(response.Hosts, &controlv1.HostStatus{
			Id:          host.GetId(),
			Name:        host.GetName(),
			PeerAddress: host.GetPeerAddress(),
			Session:     host.GetSession(),
			Lapsed:      !host.IsLive,
			MountCount:  host.GetMountCount(),
			IdleSeconds: idleTime.Seconds(),
		})
	}
	return response, err
}

func describeMember(member consensus.MemberStatus, leaderName string) string {
	switch {
	case member.Name == leaderName:
		return "leader"
	case member.IsReceivingSnapshot, member.IsRejoining:
		return "rejoining"
	case !member.IsReachable:
		return "unreachable"
	case member.IsLearner:
		return "learner"
	default:
		return "follower"
	}
}

func (s *server) AddServer(
	ctx context.Context, request *connect.Request[controlv1.AddServerRequest],
) (*connect.Response[controlv1.AddServerResponse], error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	member := consensus.Member{Name: request.Msg.GetName(), Address: request.Msg.GetAddress()}
	return connect.NewResponse(&controlv1.AddServerResponse{}), s.node.AddServer(ctx, member)
}

func (s *server) RemoveServer(
	ctx context.Context, request *connect.Request[controlv1.RemoveServerRequest],
) (*connect.Response[controlv1.RemoveServerResponse], error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	// Two removals at once could each depend on the other's server for the staged packs.
	select {
	case s.removalSlot <- struct{}{}:
		defer func() { <-s.removalSlot }()
	case <-ctx.Done():
		return nil, errOverloaded
	}
	if err := s.staging.RetireServer(ctx, request.Msg.GetName()); err != nil {
		return nil, err
	}
	return connect.NewResponse(&controlv1.RemoveServerResponse{}), s.node.RemoveServer(ctx, request.Msg.GetName())
}

func (s *server) listMembers() (members []control.Member) {
	for _, member := range s.node.GetStatus().Members {
		members = append(members, control.Member(member.Member))
	}
	return members
}
