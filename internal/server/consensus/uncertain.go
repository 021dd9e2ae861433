package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// applyOwnLog applies the entries of directory's log that are known to be committed, and returns the commands of the
// others. Each of those may have been acknowledged, or may have been overwritten on a majority and then rejected.
// None of them depends on the reply to another, because an entry is saved with the commit index of its time.
func applyOwnLog(config Config, directory *storage.Directory, state *storage.State) (uncertain [][]byte, err error) {
	log := directory.Log
	_, last := log.GetDurableState()
	commitIndex := min(directory.ReadCommitIndex(), last.Index)
	for state.GetApplied().Position.Index < commitIndex {
		entries, err := log.Entries(state.GetApplied().Position.Index+1, commitIndex+1, replayBytes)
		if err != nil {
			return nil, err
		}
		if _, err := applyEntries(config.StateMachine, state, entries); err != nil {
			return nil, err
		}
	}
	var tail []*raftpb.Entry
	for nextIndex := state.GetApplied().Position.Index + 1; nextIndex <= last.Index; {
		entries, err := log.Entries(nextIndex, last.Index+1, replayBytes)
		if err != nil {
			return nil, err
		}
		tail = append(tail, entries...)
		nextIndex += uint64(len(entries))
	}
	if len(tail) == 0 {
		return nil, nil
	}
	membership := state.GetApplied().Cluster.Membership
	if config.ResolveUncertain == nil || isOnMajority(tail, log.GetHardState(), membership, config.Name) {
		_, err := applyEntries(config.StateMachine, state, tail)
		return nil, err
	}
	for _, entry := range tail {
		commands, err := ListCommands(entry)
		if err != nil {
			return nil, err
		}
		uncertain = append(uncertain, commands...)
	}
	return uncertain, nil
}

// isOnMajority reports whether no later leader can lack tail, the end of the log of the server name. That holds if the
// server is the only voter. It also holds if the server and the leader that sent the last entry are a majority, and the
// entry is of that leader's term.
func isOnMajority(tail []*raftpb.Entry, hardState *raftpb.HardState, membership replica.Membership, name string) bool {
	self := replica.DeriveID(name)
	voters := membership.BuildConfState().GetVoters()
	changesMembership := func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }
	if !slices.Contains(voters, self) || slices.ContainsFunc(tail, changesMembership) {
		return false
	}
	isFromOtherLeader := tail[len(tail)-1].GetTerm() == hardState.GetTerm() && hardState.GetVote() != self
	return len(voters) == 1 || (isFromOtherLeader && len(voters) <= 3)
}
