package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// maxLagInElectionTimeouts is how long a leader's log write may continue after a majority has committed without it.
const maxLagInElectionTimeouts = 2.5

// diskLag compares a leader's disk with its followers'. A leader applies only what its own log holds, so its slow disk
// delays every call although a majority is fast. If all disks are slow, nothing commits without the leader's.
type diskLag struct {
	// startTime and isWriteSlow are for the running log write. A count of ticks would not do: a busy loop misses some.
	startTime   time.Time
	isWriteSlow bool
	// wasLastWriteSlow keeps a single slow write from causing an election.
	wasLastWriteSlow bool
}

func (d *diskLag) completeWrite(requests []*raftpb.Message) {
	if slices.ContainsFunc(requests, func(request *raftpb.Message) bool { return len(request.GetEntries()) > 0 }) {
		*d = diskLag{wasLastWriteSlow: d.isWriteSlow}
	}
}

// checkDiskLag runs at each tick.
func (l *loop) checkDiskLag() {
	_, last := l.node.directory.Log.GetDurableState()
	if l.leaderTerm == 0 || l.replica.GetStatus().GetCommit() <= last.Index {
		return
	}
	lag := &l.diskLag
	if lag.startTime.IsZero() {
		lag.startTime = time.Now()
	}
	maxLagSeconds := maxLagInElectionTimeouts * l.node.config.ElectionTimeout.Seconds()
	lag.isWriteSlow = time.Since(lag.startTime).Seconds() > maxLagSeconds
	if lag.wasLastWriteSlow && lag.isWriteSlow {
		l.resign("its disk is much slower than those of a majority")
	}
}

// Resign lets another server lead, if this one leads and a majority of the voters is reachable without it.
// It logs reason, and does not wait for the election.
func (n *Node) Resign(reason string) {
	n.post(func(l *loop) { l.resign(reason) })
}

func (l *loop) resign(reason string) (hasResigned bool) {
	status := l.replica.GetStatus()
	voters := l.replica.GetMembership().BuildConfState().GetVoters()
	isSuccessor := func(id replica.ID) bool { return id != status.ID && l.isReachable(id) }
	if status.RaftState != raft.StateLeader || !isMajority(voters, isSuccessor) {
		return false
	}
	l.node.config.Logger.Warn("giving up leadership", "reason", reason)
	l.replica.Resign()
	return true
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
