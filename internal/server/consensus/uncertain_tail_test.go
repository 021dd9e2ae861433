package consensus

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

func TestTailIsOnAMajorityOnlyWithTheLeaderOfItsTerm(t *testing.T) {
	cases := map[string]struct {
		voterCount       int
		term             uint64
		self, vote       string
		entryType        raftpb.EntryType
		expectedMajority bool
	}{
		"the only voter":         {voterCount: 1, term: 5, self: "s0", vote: "s0", expectedMajority: true},
		"a follower among three": {voterCount: 3, term: 5, self: "s0", vote: "s1", expectedMajority: true},
		"a leader among three":   {voterCount: 3, term: 5, self: "s0", vote: "s0"},
		"a deposed leader":       {voterCount: 3, term: 6, self: "s0", vote: "s1"},
		"a follower among five":  {voterCount: 5, term: 5, self: "s0", vote: "s1"},
		"a learner":              {voterCount: 3, term: 5, self: "learner", vote: "s1"},
		"a change of membership": {voterCount: 3, term: 5, self: "s0", vote: "s1", entryType: raftpb.EntryConfChange},
	}
	for name, testCase := range cases {
		membership := replica.Membership{Servers: []replica.Server{{Name: "learner", IsLearner: true}}}
		for index := range testCase.voterCount {
			membership.Servers = append(membership.Servers, replica.Server{Name: fmt.Sprint("s", index)})
		}
		tail := []*raftpb.Entry{{Term: new(uint64(5)), Type: &testCase.entryType}}
		hardState := &raftpb.HardState{Term: &testCase.term, Vote: new(replica.DeriveID(testCase.vote))}
		if actual := isOnMajority(tail, hardState, membership, testCase.self); actual != testCase.expectedMajority {
			t.Errorf("%s: the result is %t", name, actual)
		}
	}
}
