package consensus_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/server/consensus/consensustest"
)

func (c testCluster) addServer(member consensus.Member) error {
	c.t.Helper()
	return c.callLeader(func(leader *consensus.Node) error { return leader.AddServer(c.t.Context(), member) })
}

func (c testCluster) removeServer(name string) error {
	c.t.Helper()
	mayBeRemoved := false
	return c.callLeader(func(leader *consensus.Node) error {
		err := leader.RemoveServer(c.t.Context(), name)
		if mayBeRemoved && errors.Is(err, errcode.NotFound) {
			return nil
		}
		mayBeRemoved = mayBeRemoved || errors.Is(err, errcode.OutcomeUnknown)
		return err
	})
}

func (c testCluster) waitForVoters(expected []consensus.Member) {
	c.t.Helper()
	c.WaitUntil("the leader has the expected voters and no learner", func() bool {
		_, leader := c.WaitForLeader()
		return slices.EqualFunc(leader.GetStatus().Members, expected, func(
			actual consensus.MemberStatus, member consensus.Member,
		) bool {
			return actual.Member == member && !actual.IsLearner
		})
	})
}

func TestEveryServerCanBeReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 3})
	members := cluster.ListMembers()
	cluster.set("key", "first")
	for index := 1; index <= 3; index++ {
		cluster.Start(index)
		requireNoError(t, cluster.addServer(members[index]))
	}
	requireNoError(t, cluster.addServer(members[1]))
	requireNoError(t, cluster.removeServer(members[0].Name))
	cluster.Stop(0)
	cluster.waitForVoters(members[1:])
	cluster.requireEverywhere("key", "first")
}

func TestRemovalSurvivesPowerLossOfAllServers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	cluster.Stop(2)
	requireNoError(t, cluster.removeServer(cluster.ListMembers()[2].Name))
	for index := range 2 {
		cluster.CutPower(index, newRandom(1))
	}
	cluster.Start(0)
	cluster.Start(1)
	cluster.waitForVoters(cluster.ListMembers()[:2])
}

func TestDiskFromBeforeMembershipChangeRejoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3, SpareCount: 2})
	members := cluster.ListMembers()
	oldDisk := cluster.CopyDisk(0, newRandom(1))
	for index := 1; index <= 2; index++ {
		cluster.Start(index + 2)
		requireNoError(t, cluster.addServer(members[index+2]))
		requireNoError(t, cluster.removeServer(members[index].Name))
		cluster.Stop(index)
	}
	cluster.set("key", "value")
	// Server 0 knows neither of the others, and there is no leader.
	cluster.ReplaceDisk(0, oldDisk)
	cluster.Stop(3)
	cluster.Stop(4)
	for _, index := range []int{0, 3, 4} {
		cluster.Start(index)
	}
	cluster.requireEverywhere("key", "value")
}

func TestAbsentLearnerDoesNotBlockCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 1, SpareCount: 1})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	added := make(chan error)
	go func() { added <- cluster.GetNode(0).AddServer(ctx, cluster.ListMembers()[1]) }()
	cluster.WaitUntil("the learner is a member", func() bool {
		return len(cluster.GetNode(0).GetStatus().Members) == 2
	})
	cancel()
	requireCode(t, <-added, errcode.OutcomeUnknown)
	cluster.set("key", "value")

	cluster.Start(1)
	cluster.waitForVoters(cluster.ListMembers())
	cluster.requireEverywhere("key", "value")
}

func TestInvalidMembershipChangesAreRejected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3, SpareCount: 1})
	members := cluster.ListMembers()
	requireCode(
		t, cluster.addServer(consensus.Member{Name: "no spaces", Address: members[3].Address}), errcode.InvalidArgument,
	)
	requireCode(t, cluster.addServer(consensus.Member{Name: "other", Address: "missing-port"}), errcode.InvalidArgument)
	requireCode(
		t, cluster.addServer(consensus.Member{Name: members[0].Name, Address: members[3].Address}),
		errcode.AlreadyExists,
	)
	requireCode(
		t, cluster.addServer(consensus.Member{Name: "other", Address: members[0].Address}), errcode.AlreadyExists,
	)
	requireCode(t, cluster.removeServer("other"), errcode.NotFound)

	cluster.Stop(2)
	requireCode(t, cluster.removeServer(members[1].Name), errcode.FailedPrecondition)

	single := startCluster(t, consensustest.Options{Size: 1})
	requireCode(t, single.removeServer(single.ListMembers()[0].Name), errcode.FailedPrecondition)
}

func TestDiskFromSingleServerAsksBeforeLeading(t *testing.T) {
	t.Parallel()
	// The wait for a message with a newer membership is a fraction of the election timeout.
	cluster := startCluster(t, consensustest.Options{
		Size:       1,
		SpareCount: 2,
		Configure:  func(_ int, config *consensus.Config) { config.ElectionTimeout *= 10 },
	})
	oldDisk := cluster.CopyDisk(0, newRandom(1))
	for index := 1; index <= 2; index++ {
		cluster.Start(index)
		requireNoError(t, cluster.addServer(cluster.ListMembers()[index]))
	}
	cluster.ReplaceDisk(0, oldDisk)
	cluster.set("key", "value")
	cluster.Start(0)
	cluster.requireEverywhere("key", "value")
}

// The removed process may still run. With the id of a new member it would vote without the entries that the member
// acknowledged.
func TestNameOfARemovedServerIsNeverReused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, consensustest.Options{Size: 3})
	removed := cluster.ListMembers()[2]
	requireNoError(t, cluster.removeServer(removed.Name))
	cluster.Stop(2)
	cluster.set("key", "value")
	cluster.requireEverywhere("key", "value")
	cluster.ReplaceDisk(2, nil)
	cluster.Stop(0)
	cluster.Stop(1)
	for index := range 3 {
		cluster.Start(index)
	}
	requireCode(t, cluster.addServer(removed), errcode.AlreadyExists)
}
