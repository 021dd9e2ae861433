package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// ID is a server's Raft id.
type ID = uint64

// placeholderID is the id of no server. DeriveID never returns it.
const placeholderID ID = 1

// DeriveID returns the id of the server called name, so a server with an empty disk knows its own id.
func DeriveID(name string) ID {
	sum := sha256.Sum256([]byte(name))
	// Raft reserves zero and the largest values.
	return binary.BigEndian.Uint64(sum[:])>>2 | 1<<62
}

// Server is one entry of a Membership.
type Server struct {
	Name      string `json:"name"`
	Address   string `json:"address"`
	IsLearner bool   `json:"is_learner,omitempty"`
}

// Membership is the list of servers that the log entry at Index established. Values are immutable.
type Membership struct {
	Index   uint64   `json:"index"`
	Servers []Server `json:"servers"`
	// RemovedNames must never join again. Raft requires that of an id, and the removed process may still be running.
	RemovedNames []string `json:"removed_names,omitempty"`
}

// Replace returns the membership after the log entry at index has set the list of servers.
func (m Membership) Replace(index uint64, servers []Server) Membership {
	next := Membership{Index: index, Servers: servers, RemovedNames: slices.Clone(m.RemovedNames)}
	for _, server := range m.Servers {
		if _, isMember := next.Find(DeriveID(server.Name)); !isMember {
			next.RemovedNames = append(next.RemovedNames, server.Name)
		}
	}
	return next
}

// Find returns the server with the given id.
func (m Membership) Find(id ID) (Server, bool) {
	for _, server := range m.Servers {
		if DeriveID(server.Name) == id {
			return server, true
		}
	}
	return Server{}, false
}

// BuildConfState returns m in the form that Raft takes.
func (m Membership) BuildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, server := range m.Servers {
		if server.IsLearner {
			state.Learners = append(state.Learners, DeriveID(server.Name))
		} else {
			state.Voters = append(state.Voters, DeriveID(server.Name))
		}
	}
	return state
}

// listWitnesses returns the servers whose reports self may use in a recovery without a leader, and how many it needs:
// a majority of the voters that excludes self, which makes a majority plus one. isVoter is false if self has no vote.
func (m Membership) listWitnesses(self ID) (witnesses []ID, requiredCount int, isVoter bool) {
	state := m.BuildConfState()
	voterCount := len(state.Voters)
	witnesses = slices.DeleteFunc(state.Voters, func(id ID) bool { return id == self })
	isVoter = len(witnesses) < voterCount
	switch voterCount {
	case 1:
		return nil, 0, isVoter
	case 2:
		// One other voter is no majority of three, and a learner may have been promoted without its knowledge.
		witnesses = append(witnesses, state.Learners...)
		return witnesses, len(witnesses), isVoter
	default:
		return witnesses, voterCount/2 + 1, isVoter
	}
}
