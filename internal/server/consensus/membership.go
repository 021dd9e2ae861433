package consensus

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const membershipPollInterval = 10 * time.Millisecond

// AddServer adds member as a learner, and waits until it has caught up and become a voter. The new server runs Open on
// an empty directory, before or after the call. The call is idempotent, and if it ends early the leader still promotes
// the learner. It rejects the name of a removed server.
func (n *Node) AddServer(ctx context.Context, member Member) error {
	if err := member.check(); err != nil {
		return err
	}
	return n.changeMembership(ctx, func(l *loop, servers []replica.Server) (bool, error) {
		for _, server := range servers {
			switch {
			case server.Name == member.Name && server.Address == member.Address:
				return !server.IsLearner, nil
			case server.Name == member.Name || server.Address == member.Address:
				return false, errcode.AlreadyExists.Errorf(
					"server %q at %s is a member; remove it first", server.Name, server.Address,
				)
			}
		}
		if slices.Contains(l.replica.GetMembership().RemovedNames, member.Name) {
			return false, errcode.AlreadyExists.Errorf(
				"server %q was removed, and a name is used only once; issue a certificate with a new name", member.Name,
			)
		}
		if len(servers) >= MaxMemberCount {
			return false, errcode.LimitExceeded.Errorf(
				"the cluster has %d servers, which is the limit; remove one first", len(servers),
			)
		}
		added := replica.Server{Name: member.Name, Address: member.Address, IsLearner: true}
		return false, l.proposeChange(raftpb.ConfChangeAddLearnerNode, member.Name, append(servers, added))
	})
}

// RemoveServer removes a voter or a learner, which may be the leader. It is idempotent.
// It fails unless a majority of the remaining voters acknowledges an entry that the call has proposed. Any other
// message may be the late one of a server that has died.
func (n *Node) RemoveServer(ctx context.Context, name string) error {
	wasMember := false
	startTick := 0
	var probeIndex uint64
	return n.changeMembership(ctx, func(l *loop, servers []replica.Server) (bool, error) {
		if _, isMember := l.replica.GetMembership().Find(replica.DeriveID(name)); !isMember {
			if !wasMember && !slices.Contains(l.replica.GetMembership().RemovedNames, name) {
				return false, errcode.NotFound.Errorf("server %q is not a member", name)
			}
			return true, nil
		}
		if !wasMember {
			position, err := l.replica.Propose(nil)
			if err != nil {
				return false, n.newNotLeaderError()
			}
			wasMember = true
			startTick = l.tickCount
			probeIndex = position.Index
		}
		servers = slices.DeleteFunc(servers, func(server replica.Server) bool { return server.Name == name })
		voters := replica.Membership{Servers: servers}.BuildConfState().GetVoters()
		progress := l.replica.GetProgress()
		waitedTicks := l.tickCount - startTick
		switch {
		case isMajority(voters, func(id replica.ID) bool { return progress[id].Match >= probeIndex }):
			return false, l.proposeChange(raftpb.ConfChangeRemoveNode, name, servers)
		case waitedTicks <= reachabilityTicks || (waitedTicks <= maxStalledTicks && isMajority(voters, l.isReachable)):
			return false, nil
		default:
			return false, errcode.FailedPrecondition.Errorf(
				"without server %q no majority of the %d voters would be reachable; start or add a server first",
				name, len(voters),
			)
		}
	})
}

// changeMembership calls step on the loop, whenever no other change is pending, until it is done or fails.
// step owns its copy of the servers.
func (n *Node) changeMembership(
	ctx context.Context, step func(l *loop, servers []replica.Server) (isDone bool, err error),
) error {
	// The barrier makes the first result linearizable.
	term, err := n.ReadBarrier(ctx)
	if err != nil {
		return err
	}
	for {
		var isDone bool
		var err error
		stepped := make(chan struct{})
		event := func(l *loop) {
			defer close(stepped)
			_, isMember := l.replica.GetMembership().Find(l.replica.GetStatus().ID)
			switch {
			case l.leaderTerm != term && isMember:
				err = errcode.OutcomeUnknown.Errorf(
					"server %q lost the leadership during the membership change; repeat it", n.config.Name,
				)
			case l.canChangeMembership() || !isMember:
				isDone, err = step(l, slices.Clone(l.replica.GetMembership().Servers))
			}
		}
		if !submit(ctx, n, n.events, event, stepped) {
			return n.newUnfinishedChangeError(ctx)
		}
		if isDone || err != nil {
			return err
		}
		select {
		case <-time.After(membershipPollInterval):
		case <-ctx.Done():
			return n.newUnfinishedChangeError(ctx)
		}
	}
}

func (n *Node) newUnfinishedChangeError(ctx context.Context) error {
	if ctx.Err() == nil {
		return n.newStoppedError(errcode.OutcomeUnknown)
	}
	return errcode.OutcomeUnknown.Errorf(
		"the membership change has not finished; check that every server is running, and repeat it: %w", ctx.Err(),
	)
}

// canChangeMembership holds on a leader whose log has no unapplied change, from its own term or an earlier one.
func (l *loop) canChangeMembership() bool {
	return l.leaderTerm != 0 && l.applied.Term == l.leaderTerm && l.applied.Index >= l.pendingChangeIndex
}

func (l *loop) proposeChange(kind raftpb.ConfChangeType, name string, servers []replica.Server) error {
	encoded, err := json.Marshal(servers)
	if err != nil {
		return err
	}
	position, err := l.replica.ProposeConfChange(&raftpb.ConfChange{
		Type:    kind.Enum(),
		NodeId:  new(replica.DeriveID(name)),
		Context: encoded,
	})
	if err != nil {
		return l.node.newNotLeaderError()
	}
	l.pendingChangeIndex = position.Index
	return nil
}

// promoteLearner makes a voter of one learner that is at most one maintenance period behind.
func (l *loop) promoteLearner() {
	requiredIndex := l.promotionIndex
	l.promotionIndex = l.replica.GetStatus().GetCommit()
	if !l.canChangeMembership() {
		return
	}
	servers := slices.Clone(l.replica.GetMembership().Servers)
	allProgress := l.replica.GetProgress()
	for i, server := range servers {
		id := replica.DeriveID(server.Name)
		progress := allProgress[id]
		if server.IsLearner && l.isReachable(id) && progress.State == tracker.StateReplicate &&
			progress.Match >= requiredIndex {
			servers[i].IsLearner = false
			if err := l.proposeChange(raftpb.ConfChangeAddNode, server.Name, servers); err != nil {
				l.node.config.Logger.Warn("cannot promote a learner", "peer", server.Name, "error", err)
			}
			return
		}
	}
}
