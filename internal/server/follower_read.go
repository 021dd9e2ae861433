package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

// A follower's listing is linearizable, because of this order:
//
//  1. The listing arrives. It never shares a GetReadIndex call that began earlier.
//  2. The leader confirms its term with a majority, and returns the index of the last command that it has applied.
//     Every command that was acknowledged, or that any read has returned, before step 1 was committed before that
//     confirmation, so the index covers it.
//  3. The follower waits until it has applied that command in the same generation, and then opens its view.
//
// No step trusts a clock. If one fails, the follower rejects the listing, and the client sends it to the leader.

const (
	// followerReadTimeout is below the client's timeout for a follower, so a lagging one reports that itself.
	followerReadTimeout = 300 * time.Millisecond
	applyPollInterval   = 250 * time.Microsecond
)

// followerRead is one listing's wait for steps 2 and 3.
type followerRead struct {
	done       chan struct{}
	steadyTime time.Time
	err        error
}

func isServedByFollowers(request connect.AnyRequest) bool {
	switch request.Any().(type) {
	case *controlv1.ListWorkspacesRequest, *controlv1.ListCheckpointsRequest, *controlv1.ListRetainedRequest:
		return true
	default:
		return false
	}
}

func (s *server) GetReadIndex(
	ctx context.Context, _ *connect.Request[controlv1.GetReadIndexRequest],
) (*connect.Response[controlv1.GetReadIndexResponse], error) {
	now, err := s.readSteadyTime(ctx)
	if err != nil {
		return nil, err
	}
	version, err := s.node.GetVersion()
	return connect.NewResponse(&controlv1.GetReadIndexResponse{
		Generation: version.Generation, CommandIndex: version.CommandIndex, SteadyTime: now.UnixNano(),
	}), err
}

// readSteadyTime includes a read barrier, so it fails on a follower.
func (s *server) readSteadyTime(ctx context.Context) (time.Time, error) {
	return readLatest(ctx, s, func(reader *catalog.Reader) (time.Time, error) {
		return reader.GetSteadyTime(s.readClock()), nil
	})
}

// waitForLatest returns the steady time, once this replica has every command that was acknowledged before the call.
func (s *server) waitForLatest(ctx context.Context) (time.Time, error) {
	if leadership, _ := s.node.GetLeadership(); leadership.IsLeader {
		return s.readSteadyTime(ctx)
	}
	read := &followerRead{done: make(chan struct{})}
	select {
	case s.listings.followerReads <- read:
	default:
		return time.Time{}, errOverloaded
	}
	select {
	case <-read.done:
		return read.steadyTime, read.err
	case <-ctx.Done():
		return time.Time{}, errOverloaded
	}
}

// runFollowerReads makes one GetReadIndex call at a time, for all listings that arrived before it.
func (s *server) runFollowerReads(ctx context.Context) {
	transport := control.NewTransport(s.config.getDialer(), s.config.Credentials.NewClientConfig(pki.RoleServer))
	defer transport.CloseIdleConnections()
	var client controlv1connect.ControlServiceClient
	var leader consensus.Member
	for {
		var reads []*followerRead
		select {
		case first := <-s.listings.followerReads:
			reads = append(reads, first)
		case <-ctx.Done():
			return
		}
		for range len(s.listings.followerReads) {
			reads = append(reads, <-s.listings.followerReads)
		}
		if leadership, _ := s.node.GetLeadership(); client == nil || leadership.Leader != leader {
			leader = leadership.Leader
			client = controlv1connect.NewControlServiceClient(
				&http.Client{Transport: transport}, "https://"+leader.Address,
			)
		}
		steadyTime, err := s.catchUpWithLeader(ctx, leader, client)
		for _, read := range reads {
			read.steadyTime = steadyTime
			read.err = err
			close(read.done)
		}
	}
}

func (s *server) catchUpWithLeader(
	ctx context.Context, leader consensus.Member, client controlv1connect.ControlServiceClient,
) (steadyTime time.Time, err error) {
	rejection := &consensus.NotLeaderError{Leader: leader}
	if leader.Address == "" {
		return steadyTime, rejection
	}
	ctx, cancel := context.WithTimeout(ctx, followerReadTimeout)
	defer cancel()
	response, err := client.GetReadIndex(ctx, connect.NewRequest(&controlv1.GetReadIndexRequest{}))
	if err != nil {
		return steadyTime, errcode.Unavailable.Errorf("%w; its read index is unknown: %s", rejection, err.Error())
	}
	required := response.Msg
	for {
		own, err := s.node.GetVersion()
		if err != nil || own.Generation != required.GetGeneration() {
			return steadyTime, rejection
		}
		if own.CommandIndex >= required.GetCommandIndex() {
			return time.Unix(0, required.GetSteadyTime()), nil
		}
		if !tick.Sleep(ctx, applyPollInterval) {
			return steadyTime, rejection
		}
	}
}
