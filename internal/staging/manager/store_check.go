package manager

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// spareVoterDelay is when the voters are asked that a majority does not need.
	spareVoterDelay = 250 * time.Millisecond
	// The leader tests its access to the store every accessCheckInterval while a pack is staged for longer than that.
	accessCheckInterval = 5 * time.Second
	// A follower must pass that test in half of the leader's time, so a store that is slow for all moves no leader.
	leaderAccessTimeout   = 10 * time.Second
	followerAccessTimeout = leaderAccessTimeout / 2
)

// CheckStore implements staging.Policy.
func (m *Manager) CheckStore(ctx context.Context, key string) error {
	if key == "" {
		return m.checkAccess(ctx, followerAccessTimeout)
	}
	_, err := m.config.Store.Get(ctx, key, 0, 1)
	return err
}

// confirmKey returns nil once a majority of the voters has key, which this server has written and read back.
// A server that was left on a copy of the store passes its own read-back, since a copy has the marker too.
func (m *Manager) confirmKey(ctx context.Context, key string) error {
	if err := m.askVoters(ctx, key, len(m.ListVoterNames())/2); err != nil {
		return errcode.Unavailable.Errorf("no majority of the servers finds the object %q that this server wrote; "+
			"check that all of them reach the same store: %s", key, err.Error())
	}
	return nil
}

// askVoters returns nil once CheckStore of key has succeeded on requiredCount other voters.
func (m *Manager) askVoters(ctx context.Context, key string, requiredCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names := slices.DeleteFunc(m.ListVoterNames(), func(name string) bool { return name == m.config.ServerName })
	results := make(chan error, len(names))
	for rank, index := range rand.Perm(len(names)) {
		isSpare := rank >= requiredCount
		go func() {
			if isSpare {
				sleep(ctx, spareVoterDelay)
			}
			results <- m.peers.CheckStore(ctx, names[index], key, requestTimeout)
		}()
	}
	var failure error
	for remainingCount := len(names); requiredCount > 0; remainingCount-- {
		if remainingCount < requiredCount {
			return cmp.Or(failure, errcode.Unavailable.Errorf("the cluster has too few other voters"))
		}
		err := <-results
		failure = cmp.Or(failure, err)
		if err == nil {
			requiredCount--
		}
	}
	return nil
}

// checkAccess returns nil if this server can write an object that a majority of the voters finds.
func (m *Manager) checkAccess(ctx context.Context, timeout time.Duration) error {
	m.peers.SetServers(m.listPeers()) // With staging off, nothing else sets them.
	// The probe must not wait behind this server's own flushes.
	ctx = store.WithMount(store.WithClass(ctx, store.ClassDemandRead), "access check")
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return m.config.Store.RunProbe(ctx, m.confirmKey)
}

// resignIfCutOff runs on the leader. It resigns if it cannot use the store both before and after a follower can.
func (m *Manager) resignIfCutOff(ctx context.Context) {
	oldest := m.state.Load().oldest
	isFlushLate := oldest != nil && getAge(oldest) > accessCheckInterval
	if len(m.ListVoterNames()) == 1 || (!isFlushLate && !m.config.IsStoreSuspect()) {
		return
	}
	if m.checkAccess(ctx, leaderAccessTimeout) == nil || m.askVoters(ctx, "", 1) != nil {
		return
	}
	getProgressCount := func() uint64 { return m.flushedCount.Load() + m.config.GetConfirmedCount() }
	progressCount := getProgressCount()
	startedAt := time.Now()
	err := m.checkAccess(ctx, leaderAccessTimeout)
	// In an overload the leader's queue is longer than a follower's, and its successor's would be too.
	isOnlyBusy := time.Since(startedAt) >= leaderAccessTimeout && getProgressCount() != progressCount
	if err != nil && !isOnlyBusy && ctx.Err() == nil {
		m.config.Node.Resign("another server can use the store, and this one cannot: " + err.Error())
	}
}
