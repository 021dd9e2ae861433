package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/consensus/replica"
)

// maxLaggingTicks is how long one log write of a leader may continue after a majority has committed without it.
const maxLaggingTicks = 5 * replica.ElectionTicks / 2

// diskLag compares a leader's disk with its followers'. A leader applies only what its own log holds, so its slow disk
// delays every call although a majority is fast. If all disks are slow, nothing commits without the leader's.
type diskLag struct {
	// tickCount is for the running log write.
	tickCount int
	// wasLastWriteSlow keeps a single slow write from causing an election.
	wasLastWriteSlow bool
}

func (d *diskLag) completeWrite(requests []*raftpb.Message) {
	if slices.ContainsFunc(requests, func(request *raftpb.Message) bool { return len(request.GetEntries()) > 0 }) {
		*d = diskLag{wasLastWriteSlow: d.tickCount > maxLaggingTicks}
	}
}

// checkDiskLag runs at each tick.
func (l *loop) checkDiskLag() {
	_, last := l.node.directory.Log.GetDurableState()
	if l.leaderTerm == 0 || l.replica.GetStatus().GetCommit() <= last.Index {
		return
	}
	l.diskLag.tickCount++
	if l.diskLag.wasLastWriteSlow && l.diskLag.tickCount > maxLaggingTicks {
		l.resign("its disk is much slower than those of a majority")
	}
}

// Resign lets another server lead, if this one leads and a majority of the voters is reachable without it.
// It logs reason, and does not wait for the election.
func (n *Node) Resign(reason string) {
	n.post(func(l *loop) { l.resign(reason) })
}

func (l *loop) resign(reason string) {
	status := l.replica.GetStatus()
	voters := l.replica.GetMembership().BuildConfState().GetVoters()
	isSuccessor := func(id replica.ID) bool { return id != status.ID && l.isReachable(id) }
	if status.RaftState == raft.StateLeader && isMajority(voters, isSuccessor) {
		l.node.config.Logger.Warn("giving up leadership", "reason", reason)
		l.replica.Resign()
	}
}

func isMajority(voters []replica.ID, matches func(replica.ID) bool) bool {
	matchCount := 0
	for _, id := range voters {
		if matches(id) {
			matchCount++
		}
	}
	return matchCount > len(voters)/2
}
